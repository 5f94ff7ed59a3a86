# A clock that is set back hid a backlog

Every `complete_at` was a Unix time of the coordinator. After that clock was set back, the times stored in cursors and
segments were later than "now", so the lag of a backlog was 0. In `tests/cluster/runtime/test_clock_steps.py`, a view whose workers
were paused showed a lag of 0.0 s, 1.8 s after an insert.

| Option | Result |
|---|---|
| Ignore times in the future | Passes the unit test of a one-day step. A step of 30 s under a backlog of 35 s still shows 5 s, and `fresh` |
| Name the clock in every time, and convert | Changes segments, cursors, reports and capture records |
| Slew back to Unix time | Understates every lag by the slew rate |
| **One clock that never runs slower than real time** | Chosen, with the first option as a guard for times of an earlier release or of an unsynchronized capture |

The active coordinator's time is the later of its Unix time and its previous time plus the monotonic time since.
It stores a record every 5 s. A successor continues from:

1. its own samples, if it was a standby. The error is one round trip;
2. the record's monotonic time, in the same boot of the same machine. That is exact;
3. otherwise the record plus the difference of the Unix times, and at least 15 s. The elapsed time cannot be measured there, so
   the lag can be too small by a step during the outage. But no time from before the outage is `fresh`.

My first plan persisted only the highest time. That makes a restart take no time on the clock: a pipeline that was stopped
for an hour, while the clock was set back by an hour, would start as `fresh`.

The clock stays ahead of Unix time after a step. Only `crossfeed.shards.complete_at` shows it, and the gateway subtracts the
difference to its own clock there, in whole seconds.

The cost is one metadata write of about 130 bytes every 5 s, one read at each node's start, and one request of each standby
every 2 s.
