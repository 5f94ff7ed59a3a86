# A Valkey migration could split a transaction

The developer found it with a test of the fix for aborted migrations. A key was renamed, and then its slot moved. A checkpoint had the old name from the source, whose
stream was behind, and the new name from the target: 121 rows for 120. Any transaction that creates a key could be split that way. Later checkpoints were right.

A cut was tested for a delete without its arrival, and for two values of one key. An arrival of a key that the source's copy did not have yet passed both.

After a `RESTORE-ASKING`, the other streams are now received up to their heads, and applied past their commands on that key. After an atomic migration they are applied to
their heads, since the source deletes its keys only later. Each arrival is tested once, so a copy that is still being written on the source cannot postpone the cut for good.

Cost: a late stream now also delays the positions after an arrival.
Test: `test_key_that_is_renamed_before_its_slot_moves_has_one_row`.

With six slots a second moving among three nodes, the old and the new code both gave about 200 checkpoints in 25 s. With one stream 0.5 s late, both gave at most one until the
resharding ended, since each moved key needs a read. That is [the limit for commands that need reads](../capture/waits-and-repairs-of-stores.md).
