# Restores after writes that had no copy

**Found by:** listing every writer of the records that [a restore](../../decisions/storage/restore-from-objects.md) takes from the objects. Only the coordinator wrote copies, but two commands also write the catalog.

| Trigger | Effect | Fix |
|---|---|---|
| `crossfeed run` starts with a file that lacks a view, the metadata is lost before the coordinator's first commit, and the file gets the view again | **The view silently lacks changes.** Capture had omitted its table, and the restored catalog showed no gap | That start sets the key of an uncopied catalog, so captures wait for the coordinator's copy |
| The metadata is lost or rolled back after `drop --view` | The view returns without its objects, and its source's record without its slot. The backup counted as current | `drop` commits in two phases, in the last coordinator's epoch, and copies the released capture's record |
| The coordinator ends while a catalog has no copy, as with a full bucket | No capture starts a session, so an idle successor never commits, and nothing clears the key | A coordinator that finds the key writes the copy |
| `metadata.sqlite3` is replaced by a backup that has the last commit, as any of an idle pipeline does | Every table is read again, although an older backup would have been restored | An applied commit's record is one above its copy, which the comparison now allows |

**Tests:** tests/cli/test_restore.py, and in tests/storage, test_two_phase_store.py and test_restored_metadata.py.

## Open: a renewal confirms a backup

[The suspicion](commits-that-wait-for-a-store.md) holds. A backup from after a capture's last renewal lacks up to half a second of commits, and that capture's next renewal succeeds in it. A gateway that cannot list the bucket
accepts this. It also needs every node that has read those commits to be dead or paused. No surviving node then knows the last commit, so the only fix is to fail queries and takeovers whenever the
bucket is down and a gateway has paused or a coordinator has died. Those are far more frequent, so the choice is left open.

Expected failure: `test_renewal_of_a_lease_does_not_confirm_a_backup`. It uses the guard and real stores, but no nodes.
