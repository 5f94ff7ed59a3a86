# ClickHouse replicas passed as shards at the first start after an upgrade

**Found by:** the author of the fix for [ROW-8](../capture/shards-of-one-database.md).

**How it showed:** Without `SELECT` on `system.replicas` or `system.zookeeper`, capture accepted two replicas of one table, which doubles its rows in a `fresh` view.

**Cause:** The proof that shards differ ran in planning, and when an edited URL had other locations than the stored ones. An upgrade need not plan a view, and its records have no locations.

**Fix:** A capture whose record has no URL digest runs the proof too. It stores the digest only once a session has opened, so a restart does not skip the proof.

| Other option | Why not |
|---|---|
| Tell replicas by what `SELECT` on the tables shows | Two replicas with an undelivered insert each look like two shards with one insert each: one path template, and different rows |
| Check only in a capture that lacks the grant | Another capture, which has it, would add the second copy of the rows |
| Wait for every shard, as after an edit | A capture that reaches only its own shard could never start. With the grant, it now skips an unreachable one |
| Check at every start | An outage of Keeper or of another shard would stop capture |

**Cost:** A correct pipeline whose shards have one path template, and whose user lacks the grant, is `stale` after the upgrade until it has it. The message names the grant.
Where the proof needs Keeper, the first start also waits for Keeper.

**Limit:** If only one of two replicas has the grant, and its capture cannot reach the other, only the other's capture refuses. The view is `stale`.

**Tests:** `test_possible_replicas_are_refused_at_the_first_start`, `test_first_start_waits_for_an_unreachable_shard_only_without_the_grant`. Their servers' replies are written out.
A script also upgraded a `fresh` pipeline of afdb2f6 on two real servers with empty, read-only replicas, and a view in place of `system.zookeeper`. The pipeline's view was `stale` with the hint,
stayed so with equal table ids, and became `fresh` with different ones, without a restart.
