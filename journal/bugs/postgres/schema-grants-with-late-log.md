# Repeated grants on a schema kept a late log from every checkpoint

The independent tester of the PostgreSQL fixes committed `GRANT ... ON SCHEMA` every 5 s with the log 8 s late. No view
advanced. This was a regression from [the detection of reverted renames](reverted-rename.md).

Cause: a grant leaves the same catalog as a reverted rename, and each one moved the next checkpoint to the log's head.

Fix: a reverted rename lies between two readings of the catalog, so only that range of LSNs has no checkpoint. A late log keeps
its checkpoints before and between such ranges. A range starts at the LSN of the last reading but one, since the last reading shows all
DDL before that LSN. The ranges are stored, and a new session that finds any skips to the head once. Lookups keep their
snapshots, because they and the log identify the table by OID.

Rejected: ignoring the schema's row, or counting it only in a session's first reading. Both bring back the wrong versions.

Cost: the catalog is read each second while a range is pending. Ranges merge if grants recur within two readings.
Tests: `test_late_log_has_checkpoints_before_a_possible_rename_but_not_during_it`, and the expected failure
`test_late_log_has_checkpoints_with_a_schema_grant_in_every_batch` for that limit.
