# An export's own files stopped it for good

> Superseded in part by [A copy of a pipeline deleted a file that the original then committed](copy-deleted-uncommitted-files.md).

**Found by:** the independent tester of the stores and the export.

| Symptom | Cause | Fix |
|---|---|---|
| Dead files had filled the volume, and were still there six retention periods later | Collection followed only a successful commit, and needed a newer checkpoint. Each failed attempt also left its files | An attempt that follows a failure first deletes uncommitted files, and those that had left the table by the last published version, once that is a retention period old. It writes nothing to the location |
| The location was emptied during a commit, and was then refused for "files that this pipeline did not write" | The commit wrote its files after the marker had gone | Files whose names have a known table id and a version after that table's last are ignored, and deleted |

A file of a later version may be a successor's. So the exporter lists first, and deletes only after a fenced write of its record has succeeded.

The independent tester of this fix restored the pipeline's storage from a backup. The record's head was then older than the table, and the exporter deleted the files of
published versions as uncommitted. An attempt after a failure now deletes nothing first if the log has a later commit, or another one with the head's number.
A running copy of a pipeline is not recognized before the original's next commit.

**Rejected:** Ignoring every file with the table's id. A restore that copies data files before the marker would lose them.

**Cost and limits:** Each retry lists the location. Until the next checkpoint, the log still names the expired versions. A location that is emptied in the
milliseconds between a commit and the write of its log file must be emptied again.

**Tests:** `tests/export/test_leftover_files.py`
