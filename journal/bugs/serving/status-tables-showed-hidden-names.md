# LEAK-4: the status tables showed a hidden view's name, and egress

The independent tester of team features found both.

| Leak | Cause | Fix |
|---|---|---|
| `group_name` named a view that the user may not read | A default group has its first view's name | Such a group is shown under the first of the user's own views in it, so equal names still mean equal positions. A name from the file stays |
| A user with a row filter saw the source's egress, which includes the hidden rows | It was hidden by view, not by user | A user with any row filter gets none, as the manual said |

Tests: `test_group_is_not_named_after_a_hidden_view`, `test_user_with_any_row_filter_gets_no_egress`.
