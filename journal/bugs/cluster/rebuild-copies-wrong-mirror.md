# A rebuild copied another view's wrong mirror

**Found by:** a developer, as a lead from reading the code. A planted wrong row then showed it in four ways. The view was `fresh` in each.

| Trigger | Cause | Fix |
|---|---|---|
| A right view is edited, and a newer view has a wrong mirror | Among equal donors, the newest build won | The view's own mirror wins |
| A view is edited, or planned again, during its repair | Its own mirror is frozen, and any captured one was preferred. Only a frozen donor is compared with the source | A view that is frozen as damaged is its successor's only donor |
| A repair is requested while the pipeline is stopped, and it starts with an edit | The request named only the builds that existed then | The coordinator adds the dependent builds when it freezes one |
| A view's rebuild is published between its comparison and its donor's repair. `verify --repair` printed "No differences." | Each view was compared once | Views whose build has changed since their comparison are checked again |

**Not changed:** A build that needs another view's columns trusts that view's mirror. Comparing every copy would cost the source a scan for each edit.

**Cost:** A column that an edit adds during a repair is scanned, even if another view has it. Unpublished builds also start again if their donor has lost an object.

**Tests:** `test_edited_view_does_not_copy_the_wrong_mirror_of_another`, `test_repair_compares_a_view_again_if_it_was_rebuilt_from_a_wrong_mirror_meanwhile`
