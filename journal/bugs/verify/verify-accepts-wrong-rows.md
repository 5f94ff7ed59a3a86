# `verify` accepted two kinds of wrong row

> Superseded in part by [`verify` accepted a wrong Valkey counter that equaled one read](wrong-valkey-counter-equals-a-read.md).

**Found by:** the independent tester of the stores. Each followed a write that the log lacked, and `verify --repair` printed "No differences."

| Wrong row | Cause | Fix |
|---|---|---|
| A Valkey hash with a wrong field, while another field was incremented | Any logged row excused all of its columns. But capture builds Valkey's rows from its own copy, which had the same wrong field | In a log of net changes, an update excuses only the columns in which it differs from the mirror |
| A deleted row in a `lookup` mirror, whose key had no reference. It joined the next order with that key | Extra rows were tested for a reference, like missing ones | An extra row need only pass the predicate |

**Rejected:** Keeping a difference whenever the source's value is none of the logged ones. A counter is read between two checkpoints, so it would be reported.

**Cost:** For logs of net changes, the scratch database also holds the logged values.

**Tests:** `tests/system/rebuild/test_verify_unlogged_changes.py`

## A wrong counter that keeps being incremented

Its log has a new value at every checkpoint, and a read has the offset of none. `verify` now reads the keys whose differences it has dropped, applies a second replication
stream to those values up to a later checkpoint of capture, and compares them with the last logged rows there. A difference of 1 is found.

| Other option | Why not |
|---|---|
| Exit with 1 if a row was never seen equal | Every busy, correct counter would fail `verify` |
| Accept a value between two logged ones | It misses small errors, and reports counters that also fall |
| Let capture read incremented keys again | Each read holds the position until a late log reaches it |

**Cost:** The stream's egress and the wait for two more checkpoints, if keys have changed. `verify` exits with 1 if a primary then lacks its `min-replicas-to-write`.

**Limit:** A key is replayed only if it differed at the first read. A counter can be too high by exactly its increments until that read.
Expected failure: `test_counter_is_found_although_its_error_equals_its_increments_until_the_first_read`.

**Failed attempt:** Always wait for capture to pass the first read, and replay every key that the log has written. That found the counter. But a correct view of a stopped pipeline
then failed `verify` after a write to any other key, where it had printed "No differences." Without capture's log, the two cases give the same rows and offsets.
Accepting a stalled capture instead would add the stall timeout to each such table, and still miss the counter then.

The first version reported a correct row under a load with `HPEXPIRE`, although it replayed twice: even a primary hides an expired field before it deletes it. A field that
either side lacks is no longer compared, since capture's own reads omit it too. A wrong one that is being incremented exists, and the reads find one that is not being written.
Test: `test_last_logged_value_is_compared_unless_a_read_may_have_hidden_an_expired_field`.

The developer also found that the wait for capture never ended if the replication ID changed during it. It now reads the heads again.

**Tests:** `tests/sources/valkey/test_replay.py`, `test_replay_has_the_rows_of_every_primary_at_a_checkpoint`, `test_head_check_of_verify_passes_after_a_promotion`

## A missing row of a key without a reference

Workers cached the keys that had lost their last reference, and did not look them up again. Nothing stored that cache, so `verify` could not know that the mirror
had to hold their rows. The cache is deleted: a mirror is now trusted for exactly the keys that `verify` compares. Storing it would add a relation to every version,
and clearing it on request would make `verify` a writer.

**Cost:** One more key in a batch's lookup whenever a key regains a reference. [The cache had shown no gain](../../decisions/planner/access-paths.md).

**Limit:** A PostgreSQL lookup can read a snapshot that is some seconds older than an unlogged write. Its key is then referenced, so the next `verify` finds the row.

**Test:** `test_inserted_row_that_verify_does_not_compare_joins_its_keys_next_reference`
