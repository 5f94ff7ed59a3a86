# LEAK-2: a row filter with a misspelled view name was ignored

The independent tester of projects gave a user `views = ["sales"]` and a filter for `sale`. Once any user had `can_define_views`, the file was accepted, and the user read all rows.

Cause: such a name can be a view that a statement defines, which the file does not know, so the test was skipped.

| Option | Verdict |
|---|---|
| Refuse the file unless the view exists | A dbt model exists only after the pipeline has started, and a later `DROP` would prevent the next start |
| Warn in `check` | Done, but no fix: nobody has to run it |
| Deny the user's views without a filter while a filter names no view (chosen) | Those are the only views that a misspelled name can expose. A name that `views` repeats counts as intended |

The tester also read that one `apply` which moves a filter into the view's SQL shows the hidden rows until the rebuild ends. The test confirmed it, also with a restart.

| Option | Verdict |
|---|---|
| Deny restricted users every view that is being rebuilt | Any edit would then cost them hours |
| Keep applying the old filter | Result caches, subscriptions and `EXPLAIN` all key on the login's filter |
| Store each user's filters, and let a changed one apply from the newest build on (chosen) | Without an edit in progress, that is the served build, so nothing changes |

Cost: the record `serving/filters`, and a denial during a rebuild if a filter is changed in it, even to a stricter one. A view that is *granted* during its edit shows its old rows.

Tests: `test_filter_of_an_unknown_view_denies_the_unfiltered_ones`, `test_filter_that_moves_into_the_sql_of_its_view_shows_no_hidden_row`.
