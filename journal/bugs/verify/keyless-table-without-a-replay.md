# `verify` failed on right keyless tables that the release verified

The exact count needed capture to pass the read, a free replication slot, and a log without a large transaction. PostgreSQL writes WAL by itself, so with a stopped pipeline `verify` waited for its
stall timeout and exited with 1. It also failed on a table that nobody wrote, if the slots were taken or another table had a large transaction.

- The copy of the slot can carry the snapshot backward as well. The first read now uses capture's current checkpoint, and undoes the later transactions that the snapshot has. Only a difference waits for
  capture to pass a second read, since only capture detects a detached partition or another gap.
- If the replay fails, and capture's log has no change to the table since the mirror's position, the snapshot needs no correction.

Decoding without streaming would also handle a written table beside a large transaction. It was rejected because the server then writes that whole transaction to a temporary file.

A second fault cost egress. Rows that fail a pre-filter are read by key, 5,000 at a time, but PostgreSQL's reader ignores a predicate on `bytea` or `interval`. That made up to 20 reads of the whole table.
A read that returns over 100,000 rows is now followed by one without a predicate, and no other.

**Cost:** Not timed. The same WAL is decoded. A `verify` of a right table no longer waits for a late log.

**Tests:** `test_stopped_capture_verifies_only_a_right_keyless_mirror`, `test_unwritten_keyless_table_needs_no_replay`, `test_key_that_no_predicate_can_select_costs_two_reads_of_the_table`
