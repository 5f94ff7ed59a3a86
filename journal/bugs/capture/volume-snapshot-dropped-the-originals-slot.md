# A volume snapshot of a pipeline dropped the original's slot

**Problem.** The files of previous URLs name their directory's inode, so a copy ignores them. A volume snapshot keeps inodes. Pointed at a staging database, it
dropped production's slot and publication, which release 0.3.0 never did. The earlier entry took this for a rare case, but "an active slot is never dropped" protects little:
a polled slot is inactive, and the snapshot retried every minute until production's next restart. All three cases of the test failed: a polling original, which went to generation 2,
a stopped one, and `drop` in the snapshot.

| Option | Result |
|---|---|
| Add the host name or the device to the file | A container gets a new one at each start, so every edit of a stopped pipeline would leak its slot |
| Give up once the slot is seen in use | The user can be this pipeline's own dead connection, after a partition. And it misses a stopped original |
| An owner token on the publication | A snapshot of a running pipeline has the token too |
| **Keep a slot that is past this pipeline's last checkpoint in that database** | Chosen. Capture acknowledges only stored checkpoints, so another pipeline has advanced it |

The offsets are in the capture record, not in the files, because a standby may have captured beyond what this node knows. They are kept by database and not by URL, since two nodes can
have different URLs for one. A temporary copy of the slot now counts as a use, and its name has the shard's digest. On an idle source a live original would never advance,
so an attempt that finds the slot in use commits an empty transaction. A live reader acknowledges that, and a dead connection does not.

The same rule stops a paused capture that wakes after its successor has returned to the previous URL.

A slot that has not been released is now also a warning in `crossfeed status`. It travels in capture's report, so no second thread writes the record.

**Cost.** No further query, except one for the database's identity in `drop`. The record has one integer for each database that the shard has left.

**What remains.** An original that is stopped, and has not advanced since the snapshot, is the same bytes as a pipeline that has moved to another machine. It is repaired at its next start.
After a restore of the metadata together with an edit of the URL, the slot counts as another's, and is only logged.

**Test.** `test_volume_snapshot_keeps_the_slot_of_the_original`
