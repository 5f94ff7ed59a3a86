# DATA-20: a restored backup of the objects took reads back, and repeated version numbers

**Found by:** reading the manual, which admitted it. The independent tester of histories then showed it on the programs: a subscriber resumed with `AFTER 13` from another history's version 13, and kept 12 of 23 rows.

**Cause.** `restore` went on from the backup's numbers, and served the backup's rows until the logs had been replayed.

## Options

A backup records nothing of the lost commits, and looks exactly like current objects. So every `crossfeed restore` must assume one.

| Option | Result, by reasoning |
|---|---|
| Skip a fixed number of versions | The second restore of one backup repeats the first one's numbers |
| A random range | Versions would go back half of the time |
| A new era | It reloads every table, and has the first option's fault |
| **The clock: 1,000 numbers for each 5 s of Unix time** | About 3.6 × 10¹¹ today, which is within an era. No view has 200 versions a second |
| Keep the views published, and have each reader refuse them | Gateways, query nodes, subscriptions and the exporter would each need that state |
| **Unpublish the views, and keep their rows** | They are `backfilling` to every reader, and get their next version like a new build |

**Fix.** The command takes the coordinator's epoch from the clock, and a first version starts above the epoch, rounded down to 1,000. It sets every output to `Building`. A view is published only once all its cursors' `complete_at` exceed
every stored one, which takes a probe of each source by a new session. The tester's script now ends with 55000 at the resumption, which it reports as a failure of its harness.
The tester of the restore fixes confirmed that the script is wrong: its subscriber had version 12, the restored view had 359,921,910,001, and 55000 is the documented answer for a version that this history has not sent. Its control passes.

**Cost.** After `crossfeed restore`, also of current objects, a view cannot be queried while its source is down or it has an error. A view that is edited before it is published again is scanned, unless its group has the mirrors.
The automatic recovery from a backup of the metadata does neither.

**Not covered.** A generation that rose after the backup is unknown, so the restored shard can show a lower one, with current rows. Versions can be lower, though not equal, if the lost history began an era, or dropped the view after another restore.

Both stay open, and no fix was built. A backup has no trace of the later numbers, so only the clock could outrank them. An era has 10⁶ generations, which is too few for a clock, and a higher generation causes a repair.
Versions would need the clock's term to exceed those of eras and drops, which changes all three. **Expected failure:** `test_number_stays_above_a_reload_that_the_backup_lacks`, for each of the two.

Later finds: [three more ways back](restore-still-takes-reads-back.md), and [an unfinished edit](restore-during-an-edit.md).

**Tests:** tests/cli/test_restore_running_copy.py.
