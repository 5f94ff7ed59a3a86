# A change to a detached table repaired every partitioned table of its shard

The independent tester of the PostgreSQL fixes found three ordinary causes: a writer that `DETACH CONCURRENTLY` waits for, a write after
a `DETACH` on 14, and an open writer of a table whose last view is removed.

Cause: a Relation message of an unpublished OID counted as a partition that had joined and left unnoticed, in any of the tables.

Fix: that inference is deleted. Such a partition's changes were always ignored. Its positions are now skipped (see ROW-34), and
[scans omit it](reads-by-name.md), so it needs no repair.

Reviewing that argument, the developer found rows that stayed in a view permanently. A partition joined, was written, left, was truncated
and joined again, all unnoticed, as during an outage. It was empty, so it was not read, and its logged inserts were applied. An empty
partition is now read like any other unless it has its first file and was never vacuumed.

Cost: attaching such an empty partition during a load, or with only column grants, repairs its table.
Tests: `test_write_that_a_concurrent_detachment_waits_for_needs_no_repair`, `test_partition_that_was_emptied_between_two_memberships_has_no_rows`.
