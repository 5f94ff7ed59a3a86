# A lost commit file silently took an export's readers back

> Superseded in part by [stopped-copy-resumed-and-changed-bytes.md](stopped-copy-resumed-and-changed-bytes.md) and [A damaged commit misled readers until the next interval](damaged-commit-until-the-next-interval.md)

**Problem.** The exporter checked data files, but trusted `_delta_log` once it had written it. Without the newest commit, deltalake returned the previous
version with no error. The next commit then left a hole, and reads failed until the next checkpoint, up to ten commits later. A commit that had lost only its last
line gave wrong rows. A `_last_checkpoint` that was not JSON raised `DecodeError`, which ended the process and so every export.

**Fix.** Each interval reads the files that a reader of the head needs: the last checkpoint, its pointer and at most ten commits.

| Damaged | Repair | Why |
|---|---|---|
| The head's commit | Copied again from the state object | Its bytes are fixed by the compare-and-swap, so this is what a successor does anyway |
| Any other | A checkpoint at the head | The exporter no longer has those bytes, and the head does not need them after a checkpoint |

A head that is valid JSON, and not a prefix of ours, is still another writer's, and stops the export. The pointer is no longer parsed at all.

| Option | Result |
|---|---|
| Check only that the files exist | Misses a truncated commit, the one case that gives wrong rows for ten versions |
| Keep the checksums in memory, and write a checkpoint after each start | Worked, but added 9 kB to a commit of 30 changed rows, which `test_small_change_writes_little` refuses. The checksums are now in the state object |

**Cost.** At most 15 more small reads an interval. **Remaining window.** A reader that comes between the damage and the next interval gets the earlier version. No writer
can close that, because a Delta Lake reader has nothing to compare the log with.

**Tests:** `tests/export/test_lost_files.py`
