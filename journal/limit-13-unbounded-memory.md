# LIMIT-13: three kinds of work have no memory bound (open)

**Found by:** the review of the manual's limits against the promises. Under a cap of 3.5 GB, a worker was killed in one backfill of three, and a sharded top N
of very many groups failed at 8 GiB.

| Cause | What a fix needs | Test, expected to fail |
|---|---|---|
| One reply has all rows of a batch of lookup keys | Paged lookups in every connector, and steps that end inside a key | `test_reply_to_a_lookup_of_one_key_is_no_larger_than_a_step` |
| A step is sized by its input, and holds the whole result of its joins | Steps that store their result in parts | `test_backfill_step_holds_a_bounded_part_of_a_large_join_result` |
| A group's rows are on all shards, so each shard sends all groups before the gateway ranks them | An exchange between query nodes, or several rounds with thresholds | `test_top_groups_are_found_without_gathering_all_groups` |

No fix was attempted: each is a new protocol, and none of the three loses data or gives a wrong answer. The tests show the mechanisms at a small size. They do not
show which allocation ended that worker.
