# A stopped copy of a pipeline resumed its export, and one changed byte stopped the original's

A test of the [log repair](lost-log-files.md) and of the [grace period](copy-deleted-uncommitted-files.md) found four faults.

| Fault | How it showed | Fix |
|---|---|---|
| A copy of the pipeline was stopped only by the conflicting commit file. After `retention_seconds` the original deletes that file, which looks like damage | The copy published old version numbers, moved `_last_checkpoint` back, and collected garbage among the original's files | A repair, a checkpoint and each retry first list `_delta_log`, and stop at any later commit |
| A head commit with a changed byte is usually valid JSON, so it counted as another writer's | 42 of 60 random bit flips stopped the export for good | A file of the same length that differs in one byte is damaged. Two writers' commits differ at least in two timestamps |
| A checkpoint made a truncated commit unnecessary, but left it | Reading that earlier version returned wrong rows with no error | The file is deleted after the checkpoint, so that read fails |
| Tombstones were copied from a checkpoint that was known to be damaged | 1 of 60 damaged checkpoints had another schema, and raised `ValueError` | Files with a wrong checksum are skipped. After a restart, where the checksum is unknown, the schema is checked |

Calling a commit damaged if only one *line* differs was rejected. When the clock is behind, two writers choose the same timestamp, and would overwrite each other's commit.
Damage of several bytes that leaves valid JSON still stops the export with an error.

**Cost.** One listing of `_delta_log` for each checkpoint, which is every tenth commit.

**Tests:** `test_copy_of_a_pipeline_stays_stopped_after_its_versions_expire`, `tests/export/test_lost_files.py`
