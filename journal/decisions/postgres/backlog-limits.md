# What limits a backlog and a large transaction

> Superseded in part by [the server's time](backlog-server-time.md).

Supersedes in part: [reading the log](log-reading.md)

**Problem.** Ten minutes of log at 40,000 changes/s took 92 s in one run on an overloaded machine, although four copies of the slot already decoded ranges. The target is 40 s, or 640,000 changes/s.

`benchmarks/backlog.py` keeps one backlog of 4.2M updates of 12 columns, so that each run reads the same WAL. **Every figure here is from a machine with a load average of 45 to 100 on 32 cores.** CPU times are
therefore higher than on idle cores, and wall times show only the order of events. The 10-minute backlog itself was not run.

## The server's limit

CPU time of one server process for 600,000 changes, in two runs:

| Call | µs a change | Bytes |
|---|---|---|
| Advance a slot | 0.4 | |
| Decode, and count the messages | 2.9 to 3.3. With `work_mem = 256MB`, 3.2 to 3.4 | |
| Decode, and send whole messages over TLS | 3.7 | 277 |
| The same, cut to a fixed prefix | 3.5 | 84 |
| The same, with the projection of 4 columns | 5.1 to 6.1. Without JIT, 4.9 to 5.5 | 88 |

A whole catch-up costs the server 5.6 to 5.8 µs a change, and capture 1.0 to 1.3. With stock settings half of the free slots are 4 copies, so the limit is about 700,000 changes/s on such cores.
Workers took 2.4 µs and the gateway 2.8 µs, in one run. The gateway's apply would be the next limit.

## Changes

| Change | Evidence | Gain |
|---|---|---|
| A slow call ends polling only if it mostly read old WAL | The limit of 5 s for a current log also applied to the last large range of a backlog. Capture then streamed, from a restart point far behind. That happened in all three runs of the old code: in the one of a whole pipeline, the stream then took 34 of 50 s | No fallback in three runs. Capture alone gains nothing at this size: 12.4 to 13.5 s against 12.5 to 12.7 s |
| A thread starts the ranges, and two finished ones may wait | A range started only when the caller asked for a part, and a finished one kept its copy | Not measurable at this size. Four calls now run from the second range to the last |
| Ranges shrink to 10 s, and the end of a backlog is divided among the copies | A call that reaches its timeout of 30 s also ends polling | Not measured by itself |

**Not built:** a fixed prefix that the client verifies, when the used columns come first. It would save up to a third of the server's time, but a value that it cuts needs a second read from a new copy.

## A large transaction

One WAL sender decodes it, and over TLS writes each message separately, at about 100,000 a second, of which the other load takes 40,000. So 10M rows need about 165 s from the first write, whatever the client does.

| Option | Why it was not built |
|---|---|
| Ranges on copies | A new reader sends an open transaction again from its start |
| One SQL call after the commit, at 3.5 µs a row | Over twice as fast, by estimate. But the server first stores the whole result, 2.7 GB here and without a bound, on a disk whose free space capture cannot see |
| Decode the blocks as they arrive | Saves at most capture's 1 µs a row after the commit. The schema checks hold only for committed DDL, and aborted subtransactions are known only at the end |
| Workers run the segments before they are registered | Saves about 2 µs a row. It needs versions that wait for a segment, in the coordinator's scheduler |

The last two would save about 30 s of 10M rows' time, and nothing of the sender's. `benchmarks/backlog.py transaction` measures the case, and has not been run at that size.
