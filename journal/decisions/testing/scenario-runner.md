# One scenario runner

## Problem

`crossfeed benchmark`, `crossfeed fault-test`, the commands for a cluster that an operator starts, and the scenarios
for many machines each had a runner. Together they had 5,175 lines, with four sequences of phases, four reports, three
resource monitors, and two each of position readers, samplers and analysts. Each also lacked something that another
had: only one checked analysts' answers, only two had the query mixes, and the one for many machines ran none of the
history's checks. So no runner could check the whole target scenario with realistic queries.

## Options

| Option | Verdict |
|---|---|
| Share more functions, and keep four runners | The gaps would stay, since each sequence of phases decides what is recorded |
| Run everything as a scenario for many machines, with loopback addresses as hosts | Faults would follow a schedule instead of waiting for each recovery, and the benchmark would no longer test `crossfeed run`. That changes what is tested |
| One sequence of phases, history, checker and report, on an interface for deployments | Chosen. A deployment starts the pipeline, injects its faults, and supplies the load, the counters and the oracle |

## Decisions

**Three levels of checks.** The full history reads each gateway ten times a second, and wraps each analyst's query in a
transaction with the positions. That is three more statements a query, which would distort a measurement of serving. So a
scenario chooses `versions`, `history` or `clients`, and each command kept the clients, limits and seeds that it had.

**Answers are compared by type.** The four basic queries return the same text in DuckDB and PostgreSQL, and must match
exactly. The other mixes have averages, which DuckDB computes in doubles, and sums whose scale differs. Those compare as
numbers, with a relative tolerance of 1e-9 only for doubles. On 887 distinct queries of the three mixes, that comparison
found a real PostgreSQL and DuckDB equal.

**Overlapping faults nest.** `A+B` injects B in the middle of A, so that B meets a cluster that has already reacted. Two
lost nodes get the limit of 60 s, since 10 s is promised for one. Two partitions cannot overlap, because a repair heals
both, and neither can two outages, because the check of `staleness` assumes one cause.

**The director gathers every commit.** The test bed for many machines had [rejected that](many-machine-test-bed.md) without
a measurement, and its shards sent histograms of their lags. No check of a history can use those. With synthetic data for
456 shards, 5M commits and 1,200 versions, the report takes 10 CPU-seconds, the checks 9, and the process 750 MB. The
rows still stay on the shards, which join them and send checksums.

**Checked analysts run on the director.** `monotonic_reads` orders reads by their times, so a few milliseconds of skew
between two hosts' clocks would show as violations.

## Size

I expected about 4,400 lines. The result had 5,393, and 2,623 statements against 2,541 before. The runners had already
shared the checker, the lag and the oracle. Most of the rest starts and disturbs a particular deployment, and stayed.
The deleted copies made room for about as much new code: overlapping faults, answers and history checks on many machines,
and a report that survives a lost host.

## What the merge found

The check of answers ran each query with DuckDB's order of NULLs. Since the gateway follows PostgreSQL's, a correct
answer to `ORDER BY total DESC LIMIT 10` was reported as wrong whenever a total was NULL, which depended on the load.
