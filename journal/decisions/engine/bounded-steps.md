# Steps of any size in bounded memory

## Problem

A join built all of its changed tuples at once: 4 GB for 20M rows. A worker that was killed for it got the same step again. Only a backfill step could be split, by the coordinator, after a worker had refused it.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Split the step's input | One changed row can join 20M |
| Run the step once for each slice of the driving table, like a [fill](groups-fill-in-place.md) | Every slice repeats the probe of the changed key, and one driving row can have 20M matches |
| Find all tuples, and evaluate them in batches | 50 to 150 bytes for each tuple remain |
| Each join maps batches to batches (chosen) | Bounded in both directions, and the coordinator's splitting is deleted |

The batches of a delta need no order, because a relation and a layer both apply all of a step's deletes to the rows before it. So deleted and added batches go in pairs, and an update's two halves usually meet.

**Rounds.** All ranges must run the same rounds, but only each range knows its number of batches. A vote would add a round to every step. Instead a range with more than one batch sends a flag to all, in the round that it
takes part in anyway. Only then do further rounds follow, for that operator alone. An operator with hot inputs always runs alone, because other operators must not see its copies.

**Padding** used to deduplicate all affected left tuples. It now deduplicates the changed *keys*, whose left tuples are disjoint, and an update without a condition probes no left tuple for it.

**Aggregates** cannot write a group twice in a step, and a group with several inputs could vanish between two rounds. So differences that do not fit are spilled by group hash, and each round takes whole buckets.

**Retries.** Each attempt that loses a worker halves the memory and the step's input, four times at most. The coordinator cannot tell why a worker ended, and the only cost of a wrong guess is one smaller version.

## Figures

`benchmarks/groups.py fan-outs rewrite 20000000`: a rate card rewrites 20M view rows in one process, with the default of 256 MB. It first added 566 and 579 MB, since the search holds two batches for each sign.
Evaluating a quarter of a batch at a time gave 395 MB, and 42 s of CPU against 37 and 39 s under less load. At 5M rows it was 390 and 410 MB.

A smaller limit is slower. The tier change of 1.5M orders took 2.0 s with 256 MB, 3.2 s with 64 MB and 5.8 s with 16 MB, probably because its groups are then spilled.

`benchmarks/groups.py changes rejoined 500000 1000` backfills an aggregate that is joined again, in steps of 25M joined rows. The whole process, with its generator, peaked at 600 MB.

## Ordered operators and first matches

These built their whole delta, so one change at the start of a running sum held every row of its partition. They now yield parts, and each is applied before the next is computed.

| Operator | A batch |
|---|---|
| Window, as-of match | A range of ranks, cut between peers. A running function reads its carry from the batch before, which is already stored. A frame without a bound is cut only between partitions, since each batch would evaluate all of it |
| Ranking | Whole groups. A larger group is first cut to its prefix, one batch at a time |
| Group summary | Whole groups |
| First matches | Left rows, whose prefixes are independent. With several batches the probe starts from the left rows, since probing from the added right rows would repeat for each batch |

Their peak memory was not measured. A test checks that no query of a running sum over 50,000 rows has over 10,000 under a limit of 2 MB.

## Not built

- All rows of a lookup key still come in one reply. Paging needs a further request in every connector.
- A stored stage keeps 8 to 30 bytes for each changed row, and an ordered operator the index entries and ranks of its changed input rows. A ranking that indexes a large group sorts all of its keys at once.
- **Slices across versions**, which would let other sources advance during a rewrite. The single step takes about 2 µs of CPU for a row in this benchmark, so 20M rows hold a group for 10 s on four workers.
  Slices need the changed relation in two states over several commits, and readers that hide the slices until the last, as in [the staged design](fan-out.md). They were not measured against the single step.
