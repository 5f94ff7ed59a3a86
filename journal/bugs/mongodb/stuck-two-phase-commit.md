# A stuck two-phase commit in another database holds a sharded source (open)

The author of the list of promises found it in the manual. The commit barrier waits for every transaction in two-phase commit, since any of them may have written a captured collection.
The views are right, and report the wait.

The developer blocked one shard's `commitTransaction` on MongoDB 8.3, with 200,000 documents in each of two databases, and looked for a way to tell which one the transaction had written:

| Probe | Result |
|---|---|
| `$currentOp` of the participants and the coordinator | It has lock modes and counts, but no namespace |
| A snapshot read with a limit, or covered by the `_id` index | It returns in both databases, so it misses a prepared update |
| A snapshot scan of the whole collection | It blocks only in the written database, and took 0.13 s in the other |

Only the last is a proof. At that rate, 600 million documents take over six minutes of the source's time for each slow commit, so it was not built.
A commit that is stuck on an unavailable shard would gain nothing either, because the merged stream waits for that shard too.

Expected failure: `test_two_phase_commit_in_another_database_delays_nothing`.
