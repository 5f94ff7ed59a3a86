# The timeout for a late standby did not bound the delay

> Superseded in part by [DATA-5](outage-counted-as-standby-delay.md).

Capture waits up to 30 s for a standby in the URL. A review of that wait found four ways to wait for longer, and one to give up too early.
Each has a test in `tests/sources/postgres/failover/test_standbys.py` that failed first.

| Trigger | Cause | Now |
|---|---|---|
| Sessions restart while the standby is dead | The timer and the probes of the head belonged to the session | Without an earlier probe, the age comes from the commit's time and the source's `now()` |
| A standby with too little bandwidth | Each part got a further second, and a part that passed within it skipped nobody. The test emulates this with an infinite grace period | A standby that lacks what the primary had 30 s ago is skipped at once |
| Partition events recur faster than the standby's delay | The timer counted from the last part that passed, although none of them had a checkpoint | It counts from the last checkpoint |
| The same, a little slower, with lookups | Each event discards the lookup history, and the next snapshot is one more delay away | While views need lookups, only a checkpoint with a usable history counts |
| A standby is 15 to 30 s behind | A part waited for its end. The next part then spanned one delay and waited for another | A part is split at the last commit or probe that the standbys have flushed |

A fifth fault was in the lag. A cascading standby names a slot on its upstream server. If the primary had a slot of that name, its progress
stood in for the cascading standby's, even after that was promoted. A name that two hosts of the URL report now identifies neither. An unlisted
upstream with the same slot name cannot be recognized, so the manual asks for distinct names.

| Option for a timer that spans sessions | Verdict |
|---|---|
| Keep the probes in the process | A restarted process loses them, and after a failover their LSNs mean something else |
| Store the start of the wait | State is stored only with a checkpoint, which is what the wait withholds |
| The capture record's `complete_at` | It includes idle time and outages. After a restart of the primary, a standby that needs 5 s to reconnect would be skipped |
| The commit's time (chosen) | One request per poll, only after a second of waiting. A wrong clock changes only when a standby is skipped |

A session that sees no captured commit has no such time, and still waits for 30 s. No row is late then, but the position and `wait_for` are.

## Measurements

Whole pipelines with four writers at about 110 transactions/s, prepared transactions, a lookup view and a keyless one. A reader recorded every
version's rows. Each run ended by killing the primary and promoting the standby. One run each, on a busy machine:

| Fault | Before | After |
|---|---|---|
| Dead standby for 72 s, capture killed every 12 s | Longest delay 78 s, until the standby returned | 31 s |
| Standby 25 s behind | Skipped after 30 s. The failover removed 3,067 served rows | Awaited, with delays of 25 s (median) to 29 s. No served row was removed |
| Standby 3 s behind, two failovers with slot synchronization, `verify` and repairs | | The source lost 697 confirmed commits, of which none was served |
| Synchronous standby absent for 140 s, polling | | The status named the transaction. Polling timed out, the stream took over, and no commit was lost |
| Standby 12 s behind, `ATTACH` every 9 s | | Skipped after 30 s, so the failover removed served rows. Waiting would have stopped the views |

A standby that keeps up costs no further request. Splitting was the riskier part, so the tests of partitions, inheritance, keyless tables and
DDL also ran on PostgreSQL 14 with 60% of the parts split at a random commit. No row was wrong.
