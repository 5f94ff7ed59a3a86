# A corrected cell error stalled the queries of every view

**Found by:** the independent tester of the cluster, with a view of 100 rows that was blocked for six minutes, and a round trip of 40 ms to the object store.

**Symptom:** The correction was served after 89 s. Until then, queries of all views waited for 30 s and failed with 57P03.

**Cause:** A blocked view still commits five times a second. The gateway read those commits' manifest nodes one after another, and each
transaction waits until all views are at their committed versions.

**Fix:** A node loads the view again if it is behind by more than 256 commits, plus one for each 10,000 of its rows. That also applies to an old checkpoint.
A fixed count was rejected: a large view on a fast store would be loaded for longer than its commits take to read.

**Cost and limits:** The figures are estimates, for 10 ms a request and a million rows a second. The wait no longer grows with the age of the error, but
queries of other views still wait for it, which for a large view is as long as its load.

**Test:** `test_small_view_that_is_many_commits_behind_is_loaded_again`. `test_slow_update_of_a_view_fails_no_query_of_another` is expected to fail.
