# A corrected cell error stalled the queries of every view

**Found by:** the independent tester of the cluster, with a view of 100 rows that was blocked for six minutes, and a round trip of 40 ms to the object store.

**Symptom:** The correction was served after 89 s. Until then, queries of all views waited for 30 s and failed with 57P03.

**Cause:** A blocked view still commits five times a second. The gateway read those commits' manifest nodes one after another, and each
transaction waits until all views are at their committed versions.

**Fix:** A node loads the view again if it is behind by more than 256 commits, plus one for each 10,000 of its rows. That also applies to an old checkpoint.
A fixed count was rejected: a large view on a fast store would be loaded for longer than its commits take to read.

**Cost and limits:** The figures are estimates, for 10 ms a request and a million rows a second. The wait no longer grows with the age of the error.

**Test:** `test_small_view_that_is_many_commits_behind_is_loaded_again`

## A large view still stopped the others

Its load takes over 30 s, and every transaction waited for it. Now a confirmation knows what its transaction reads, and the snapshot withholds each view that is below its committed version.

| Option | |
|---|---|
| Add a view to the snapshot at its own first query | It could then show commits that came after the transaction's first query |
| Never wait for the other views | Under load each is nearly always a little behind, so most transactions that read two views would fail |
| Wait for them for a fixed time | Every transaction pays that during the whole catch-up |
| Wait unless the view has been behind for 20 polls, or 50 for a query of the status. A statement that is known to end its transaction waits only for its own views (chosen) | Other transactions wait once, for up to 10 or 25 s |

The cost is that a transaction which begins with another view gets 55000 for a view that is 10 to 30 s behind, where it used to wait. Polls are counted instead of seconds, so that a gateway
that resumes from a pause waits for its short catch-up.

Tests: `test_slow_update_of_a_view_fails_no_query_of_another`, `test_single_statement_waits_only_for_its_own_views`, `test_transaction_waits_for_a_view_that_is_slightly_behind`.
