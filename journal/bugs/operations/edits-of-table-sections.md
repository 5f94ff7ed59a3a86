# STOP-32 and LIMIT-1: the digests of a table's section covered too little, and too much

The independent tester of the stores found that an edit of `primary_key` was ignored if the section's letter case differed from the
table's: connectors match the name in any case, and the digest did not. The independent tester of operations found that a PostgreSQL
table's first section, and an appended shard, changed the digest of every column, so the table was read again.

Computing the digests differently would have rebuilt every stored view. So they stay. A stored digest now also counts as current if it differs only in the
number of shards or in whether a PostgreSQL table has a section, and the shard count and a section in another case are compared with the
plan itself. A mirror with fewer shards can be a donor, and repair compares the old shards and fetches the new ones.

The view is still `stale` while a shard is added. Letting the old build go on was rejected: it would be `fresh` without rows that have moved to the new shard.
Tests: `tests/catalog/test_reconfiguration.py`.
