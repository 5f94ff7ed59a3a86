# A replaced machine took reads back, and its `drop` destroyed the running pipeline

**Found by:** the independent tester of backups. `crossfeed restore` had moved a pipeline to a second machine.

| Then | Effect |
|---|---|
| The first machine boots while the source is idle | It restored itself, and outranked the second. At that one's next restart, a client read versions 31, 4, 5 and 6, and a confirmed `CREATE VIEW` was lost |
| `restore` runs beside an idle pipeline | The same |
| The operator runs `drop` on the first | It dropped the active slot, and deleted every object |

**Cause.** Three seconds without a commit counted as proof that nobody used the objects, and an idle coordinator makes none. A running coordinator never looked for a later history. `drop` checked only its own machine's lock.

**Fix** (`storage/ownership.py`).

- `restore` records itself in the objects. No node recovers, and no `drop` accepts, a metadata store from before that record. Comparing the marker's address was rejected: a replacement can have the same host name, and a container gets a new one.
- `restore` and the `drop` of a lost pipeline write a probe object, which an idle coordinator answers with a commit. A heartbeat would cost a write instead of a read.
- A coordinator that has made no commit for 2 s lists the history before its next one, and ends if that is ahead. This covers one that was paused during the restore.

**Cost.** An idle coordinator makes one read a second. A commit after an idle time waits for a listing, for at most 0.5 s. `restore` takes 2 to 5 s longer. A backup of the metadata from before a `crossfeed restore` needs that command again.

**Tests:** tests/storage/test_ownership.py.
