# LIMIT-13: three kinds of work have no memory bound (partly fixed)

> Superseded in part by [Steps of any size in bounded memory](../../decisions/engine/bounded-steps.md).

**Found by:** the review of the manual's limits against the promises. Under a cap of 3.5 GB, a worker was killed in one backfill of three, and a sharded top N
of very many groups failed at 8 GiB.

| Cause | What a fix needs | Test, expected to fail |
|---|---|---|
| One reply has all rows of a batch of lookup keys | Paged lookups in every connector, and steps that end inside a key | `test_reply_to_a_lookup_of_one_key_is_no_larger_than_a_step` |
| A step is sized by its input, and holds the whole result of its joins | Steps that store their result in parts | `test_backfill_step_holds_a_bounded_part_of_a_large_join_result` |
| A group's rows are on all shards, so each shard sends all groups before the gateway ranks them | An exchange between query nodes, or several rounds with thresholds | `test_top_groups_are_found_without_gathering_all_groups` |

None of the three loses data or gives a wrong answer. The tests show the mechanisms at a small size. They do not
show which allocation ended that worker.

## The backfill step

100,000 orders that each join 200 rates fit in one step. Its 20M rows took one worker to 2,559 MB. A worker now counts a join's matches in batches, and refuses
a backfill step in which they exceed its input by 2M. The coordinator reads each table's chunks again in 16 steps, and then in 256, which have no limit, since one
row may exceed it. All are one commit, so no stored format changes. The worker's peak fell to 493 MB. The first answer came after 12 s, and after 18 s before
(one run each, on overloaded cores). Tests: `tests/cluster/coordinator/test_step_splitting.py`.

Cost: in a backfill, a join that is not on a unique key probes twice. Sizing steps by earlier results was rejected, because the first step is the one that fails.
So was keeping the split for later commits, where one hot key would slow a whole backfill.

Not split: a change from the log, rows that arrive on a join's right side (the expected failure above), and a view that joins groups or ranked rows, which every
part would join again. The limit counts rows, not bytes.

A split step with two looked-up tables and concurrent writes stayed exact in two runs on a pipeline. In one, capture was killed, which ends the history
of its lookups. In the other, each worker was paused for 12 s.

## Not attempted

A lookup's rows all enter the worker's mirror, and a top N needs an exchange between query nodes. Each is a new protocol.
