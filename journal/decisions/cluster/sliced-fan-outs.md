# Fan-outs in slices: apply the keys early, and replay the log once more

## Problem

A step is common to its group. Once related views were grouped by default, a rate card that rewrites every row of one view stopped all the others. In the last release those ran
alone, and lagged by at most 1.4 s. With 5M rows on two workers, the others' lag reached 17 s, of which about 70% was the workers' time and the rest the gateway's.

## Options

| Option | Verdict |
|---|---|
| One step | Fastest for the readers, and still used if no other live view would gain |
| Two states of the table, so that its readers also go on in their other sources ([built once](../engine/fan-out.md)) | Every operator downstream of the join needs both states, aggregates and rankings included. The earlier version had it for one last stage. Not built |
| A successor of the view on a second mirror, computed by a fill | Costs the whole view for a fan-out of any size, and restarts exports and subscriptions |
| Leave views with such joins out of default groups | Nearly every layered project joins a small table somewhere, and would lose its common positions |
| Freeze the readers, and apply the change by ranges of its keys' partitions (chosen) | No new state in the engine. The readers are `stale` meanwhile |

**Exactness does not depend on the slices.** The cursors stay, and the version after the last slice reads the same log as usual. Changes are blind writes, so that is a backfill's replay, and
it rewrites only what a lost slice has missed. The record needs one field, which the backfill already had: `previewed_sequences`. A new coordinator does not resume the slices, but finishes in one step.

**The gateway applies each slice to its unpublished table.** Otherwise the last version would still stop the group for the gateway's 30%. Query nodes do not, since their targets are published records.

## When to slice

An estimate from the row counts is not enough: an update of a column that no view reads, in a small and busy table, would keep its readers `stale` for ever. So the estimate only gives the step a limit. A join that passes
it fails the attempt, and the retry is sliced. A timer in the coordinator was no option, because a worker cannot be interrupted between two rounds.

## Figures

`benchmarks/group_lag.py --views 4 --tables 1 --rows 5000000 --change-rate 5000 --workers 2`. The machine's load average was 100 to 230 on about 20 real cores, so only the ratios mean much.

| | The other views' lag: p50; maximum | The rate card shows after |
|---|---|---|
| One step, one run | 6.9 s; 17.3 s | 17.5 s |
| Slices, two runs | 1.8, 1.5 s; 6.3, 4.2 s | 31, 27 s |

The 39 slices took 0.3 to 1.2 s each. The maximum came from the abandoned attempt, which computed a whole batch before it saw its limit. A limited step now has batches of at most that limit, which has not been timed.

## Limits

The readers' other sources wait, as in one step. One key is never split, so a single row with a large fan-out is one step. So is a shard's change with a truncation, a range delete or an update of a primary key.

## Wrong guesses

- That a slice is harmless at any time. After a partial replay, one shard's cursor can be past the sliced changes while another's is not, and a further slice would then overwrite a later change. Found by reading. Slices end once a cursor moves.
