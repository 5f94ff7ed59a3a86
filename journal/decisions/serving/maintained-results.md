# Maintained results and rollups

> Superseded in part by [the change log](change-log.md).

## Problem

At 100 million rows a query of the fair mix cost 103 ms of CPU, of which 91 were scans. The tenth of the queries that read all
history took three quarters of that. Half of a dashboard's queries are repeats, but the result cache ends with each version,
four times a second. So a repeat read 100 million rows to learn the effect of about 100,000 changes.

## The delta

`scan/deltas.py` computes the signed delta of **any two versions** from their immutable parts. A fact row is left out only if both
have it live in the same segment, and its slots have equal values in the dimensions' columns that the query reads. Each side is
a delete bitmap over that version's own segments, so the query's own program runs on it, with the old dimensions for removed rows.

| Option | Why it lost |
|---|---|
| The writer emits a log of flat rows for each version | The writer gathers every column of every deleted row, also when nobody reads them. A fan-out of 3M rows would delay its version by 0.5 s. An old transaction needs the log in reverse |
| The writer updates the results | It has no DuckDB and no kernel, and a version would wait for up to 500 results, of which a tenth are read before the next |
| Partial results for each segment | Every segment loses rows in every version, since a tenth of the updates are uniform |
| Versions of each result, for old transactions | Not needed: the delta is symmetric, so a later result answers an earlier version |

The price is that a merged segment is in both sides. Those rows are dense, so they cost less than the scattered deletes.
`SUBSCRIBE` must cancel them, by comparing the two sides' rows.

## Measures

| Aggregate | Kept as | Why |
|---|---|---|
| `count`, exact `sum` | Integers of 64 and 128 bits | |
| `sum` of doubles | Two fixed-point limbs, from 2^52 down to 2^-72, and a count of the values that fit | See below |
| `bool_and`, `bool_or`, the guards of errors | Counts of true values | An error then leaves with its row |
| `min`, `max` | The word | A group is scanned again if a removed row had its extremum and no added row reaches it |
| Distinct counts, quantiles | Each group's sorted words with counts | One linear merge serves both, and a shard's summaries too |

I first meant to subtract doubles and to bound the error. That fails on small groups: a customer whose only row goes from 5,000 to
0.01 would show 0.010000000000218, which no order of summation gives. Limbs have no history. If a value does not fit them, such as NaN or 1e-300, the scan runs.

## Rollups

A rollup is the same kind of result, for the scan without its conditions on small columns and without its range of time. Those
columns and the UTC day become keys. The query's own keys stay, so its time zone needs no rule: a local day merely splits a UTC day in two.
The ends of the range are scanned. Any rollup with enough keys and measures answers, and one is built with the measures of all scans that have asked for it.
Extrema are left out, since groups of a few rows lose theirs in every version.

## Sharing

With 16 readers, private results would be built 16 times, and each would be 16 times as far behind. So the writer holds them in shared
memory, counts the uses of all readers, and lets one reader build. A lookup is one call to the writer, which only scans of 2M rows make.
The registry republishes the versions that its results pin. Without that, the sharing layer would send their replaced segments again for each query.
The pinned versions are copies, because the merge policy would take the original for a long transaction and let dead rows pile up.

A result of plain sums with few groups is kept at its first scan, since that costs nothing more. Others wait for the second or third.
Eviction is by saved rows for each byte, with a half-life of 20,000 lookups.

A result has at most 128 MiB, since the writer copies it under its interpreter's lock. A scan neither reads a rollup that has more than 4 bytes for
each of its own rows, nor rebuilds one that has fallen behind.

## Measurements

```sh
python -m benchmarks.query_mixes --mix fair --mix dashboards --rows 40000000 --change-rate 20000 --queries 1000 --warm-up-queries 2500
```

These are single runs of the same 1,000 queries, on a machine with a load over 100 on 32 virtual cores. They include [the kernel's new operators](kernel-gaps.md),
which the fair mix does not use, and predate the three limits of the last paragraph. The earlier code ran without the warm-up, which adds about 8 ms to its mean, mostly for the lookups' indexes.

| Fair mix, CPU ms | Before | After |
|---|---|---|
| Mean | 65 | 37 |
| p50, p99 | 18, 791 | 14, 452 |
| Sums | 63 | 35 |
| Distinct counts | 95 | 78 |
| Maxima | 51 | 30 |
| Medians | 45 | 32 |

The warm-up is only six seconds of traffic, so results were still being built. The 37 ms were:

| Part | Share of the queries | ms of the mean |
|---|---|---|
| Large scans without a result, mostly with too many groups to keep: by customer and day, or distinct customers in many groups | 2% | 9.4 |
| Small scans | 67% | 6.8 |
| Building results and rollups | 5% | 7.3 |
| Updating results, of which the delta itself is 0.6 | 11% | 4.1 |
| Decoding results, and finding their top groups | | 3.5 |
| Planning, finishing and encoding | All | About 6 |

So an update costs 37 ms on average, but most of that is in the few results with millions of groups, which are copied and decoded whole.
The target of a tenth of ClickHouse's CPU is missed, and 100M rows were not measured. What stands in the way, in order:

1. Top-N queries with nearly a group for each row. Hashing takes 50 ns a row, and no result is small enough. Keeping only the leading groups, with a bound on the others, would be.
2. The first scans of new literals on `amount`, which no rollup covers. [Compiling them](compiled-scans.md) did not pay.
3. A result of many groups should be decoded only for its top groups.

The rollups' own gain was not measured apart. `--disable uses_rollups` does that.

The dashboards mix took 75 ms over its first 2,500 queries at 40M rows, builds included. Scans without a result were 28 ms of that, of which 16 sorted
values for distinct counts. It has no figure from before at that size, and the rich mix has none from after.

Before maintained results, with reader processes, the whole pipeline ran `crossfeed benchmark --mix dashboards` with 40M orders three times on an idle 32-core machine.
The median query took 0.12 to 0.26 s, p99 was 2.8 to 7.2 s, and the gateway used 520 to 640 ms of CPU for each query. Those orders span 46 days, so nearly every query reads all of them.
That run has not been repeated since.
