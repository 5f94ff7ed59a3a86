# The scan kernel

## Problem

DuckDB needs 8 to 46 ns a row for a dashboard's aggregate, and more when it reads [our segments](serving-store.md) as a
stream. Memory delivers the 8 bytes that such a query reads in 0.3 to 0.7 ns.

## Options

From the [prototypes](serving-prototypes.md), on 100M rows, in CPU milliseconds:

| Executor | Sum by tier | Cost by month and tier | Why not |
|---|---|---|---|
| DuckDB, with the bitmap and the dimensions as Numba functions | 1,217 | 4,029 | |
| A kernel compiled for each shape of query | 223 | 277 to 399 | 0.4 to 0.6 s for each new shape |
| A precompiled interpreter of vector instructions | 284 | 522 | Chosen |
| Aggregates kept up to date from the changes | 1 to 17 | 2 to 45 | See below |

On a mix of 3,500 queries, the interpreter took 151 CPU-seconds, 90 with cached aggregates, and 78 with their filters
lifted into the key. DuckDB took 702. Medians took another 58 in every variant, so quantiles and distinct counts came
first. Cached aggregates are not built: a new rate card invalidates them, and a cached `max` was invalid in half of its
reads.

## Design

Every value is an int64 that sorts like it, and the least int64 is NULL. So one set of instructions serves integers,
decimals, dates, timestamps, doubles and dictionary codes, and there are no validity vectors. A chunk with a value that
has no such word stays an Arrow array, which DuckDB reads.

The kernel cannot fail. Arithmetic is compiled only where the chunks' bounds prove that it fits DuckDB's result type.
Any other function is a table that DuckDB fills for all possible inputs. If that fails, perhaps on a deleted row's value,
the query takes the stream, and DuckDB raises the error only if a selected row has it.

Calendars are tables over buckets of 15 minutes. DuckDB evaluates both ends of each bucket, and the table is used only
if they agree, which they do not in Monrovia before 1972.

## What each change gained

CPU time on a machine that other jobs kept busy, so differences under 1.5 times are noise.

| Instruction, by itself | ns a row |
|---|---|
| Load a 4-byte column | 0.2 |
| Load and filter; with a fifth of the rows kept and compacted | 0.3; 0.7 |
| Bind one of 200 rates; one of 1M tiers | 0.7; 1.8 |
| A timestamp's bucket | 1.1 |
| Count in one group; in five | 2.7; 1.0 |

| Change | Before | After |
|---|---|---|
| Eight sets of states for few groups, so that an update does not wait for the last store. An ungrouped sum of 30M rows | 168 ms | 70 ms |
| Sorting the groups, and locating their runs in one pass instead of by binary search. Two distinct counts by city and customer, 2.5M rows | 4.3 to 5.0 s | 0.4 to 1.3 s |
| That, with a higher limit for directly indexed states. The fair mix's mean on 16M rows, through a gateway | 81 ms | 50 ms |
| Filling a block at once if its zone lies in one calendar period | Not measured by itself | |

## Wrong guesses

- One group looked like the cheapest case. It was the slowest, at 10 cycles for each dependent store.
- Canonical NaNs kept the order of computed doubles, but DuckDB prints `inf * 0` as `-nan`. The random test found it.
  Arithmetic on doubles is now compiled only if bounds prove its result finite.
- `functools.cached_property` takes one lock for all instances in Python 3.11. It would have made every session's
  median wait for any other's.

## Fewer passes over the states

Timing each prefix of a program showed where 10 to 15 ns a row went. Vector instructions cost 0.1 ns. Nearly all of the
rest was scalar: gathers, compaction, and one read-modify-write pass for each count and each sum. Figures are ns a row on
four cores of a busy host, one run each.

| Change | Before | After |
|---|---|---|
| One pass adds up to three terms, two counts share a word, and the block's states are prefetched. A count and a nullable sum in 1M groups | 13.5 | 3.2 |
| The prefetch alone, in a loop by itself | 7.2 to 9.2 | 1.6 to 2.3 |
| 16 sets of states for five groups, against 4 and 1, in a loop by itself | 0.65 and 1.54 | 0.49 |
| A table that fits one word is a shift and a mask | 0.7 to 1.0 | 0.13 |
| A gather only copies, and vector loops clamp and decode. The mean of all gathers | 1.04 | 0.58 |
| Compaction from a table of positions for each byte of the mask; with it, the whole filter | 0.88 | 0.37 |
| A block with one group is reduced in vector registers | 0.5 to 1.0 a term | 0.16 for two |

A sum needs no test for NULL and no carry. The NULL word changes only bit 63, so sums are kept modulo 2^63. Where bounds
do not prove that this suffices, the sum of `word >> 31` supplies the high part.

Together, a full scan of 30M rows went from 427 to 203 ms (two sums by tier), and from 142 to 73 ms (no groups).
[Large aggregates](large-aggregates.md) has distinct counts, quantiles and very many groups.

What did not work:

- Prefetching the next block's columns moved the wait but did not hide it. Loads went from 0.46 to 0.34 ns, and are now a
  third of a scan, at about 13 GB/s a core. The prefetches would have to be spread over the other instructions.
- A branch-free maximum, and then one that first finds the rows that raise it, left two extrema in 1M groups at
  570 to 700 ms for 30M rows. The second is kept, and was not timed for few groups.
- A loop over eight lanes was not vectorized, so compaction writes four 16-bit positions at a time.

Compiling each shape with llvmlite was not tried. Widths differ between segments, half of the queries read under
100,000 rows, and it would be a second executor.

## What is left

A key that is computed from a double, such as `floor(weight / 250)`, and `stddev` take the stream, at 60 to 110 ns a row.
So does any function of unique text, apart from a test for NULL.
