# A copy of a pipeline deleted a file that the original then committed

**Problem.** After a failure, an exporter deletes the files that were written for a version after its head. A fenced write of its record proves that no successor
exists. A copy of the pipeline has a copy of that record, so the write proves nothing about the original, whose commit then named a missing file.

| Option | Result |
|---|---|
| Never delete another process's files | A crash during a first export would leave a volume full for good |
| An owner id in the location | The copy has the same ids, and a takeover looks the same as a copy |
| A grace period of 10 minutes for other processes' files | Taken. The process's own files still go at once, so a full volume recovers as before |
| Check each new file just before the commit | Taken too, since the export of a large view can outlast any grace period. It costs three one-byte reads for an ordinary commit |

A missing file now needs an export of over 10 minutes, and a deletion in the milliseconds between that check and the commit. The check of the head's files then rewrites the table.

Since each interval now compares the head's commit, the pipeline that loses a race for one commit number also stops, instead of building on the other's commit.

**Tests:** `tests/export/test_leftover_files.py`
