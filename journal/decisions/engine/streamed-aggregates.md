# Aggregates store no input, and run below the join of small tables

> Superseded in part by [`min` and `max` rank distinct values](extremes-of-distinct-values.md) and [Rate cards with validity periods](validity-periods.md).

## Problem

An aggregate stored every joined row, only to read its old values at a delete. Under `sum(amount * rate)` by tier and day, a new rate card
rewrote all of them: 27 s and 15 GB at 30M orders. A filter likewise stored a lineage entry for every row that passed.

## A delete evaluates the expressions again

The mirrors already have the old rows, so the delta rule with time reversed gives the deleted tuples exactly. The obstacle was the reason for
[the lineage](operator-graph.md): an expression may give another result after an upgrade.

| Option | Outcome |
|---|---|
| Evaluate everything again | A new Unicode or time zone table would leave wrong sums for ever. Rejected on paper |
| Store DuckDB's version in the plan, and rebuild when it changes | Every upgrade rebuilds every aggregate. Rejected on paper |
| Store only a hash of each row's outputs | Detects the change, but keeps a stored row for each fact. Rejected on paper |
| A list of *stable* constructs, whose results a test records. Any other stage stays as it was (chosen) | One of the benchmark's 40 views still stores an input, for a `max` |

The planner sets `is_stable` and `is_streamed`, so a stored plan keeps its layout and needs no migration. It gains at its next rebuild.

A stable expression must also *fail* for the same rows each time. DuckDB reorders the operands of `AND` and `OR` while it runs, so an operand that can fail is not stable there.
An implicit cast that overflows under `OR` is not seen by that test. A streamed stage then stops with a message, if a delete fails where its insert did not.

**Errors.** A streamed stage stores only its rows with an error, in the relation that used to have all rows. So the aggregate's code for blocking and deferred errors did not change.

**Sums** are added by a kernel in 256 bits, with the layout of Arrow's decimal256. A double is an integer times 2^(64 n), so the same kernel sums each n, and Python sees one number for each group and n instead of each row.

## Two levels

Write-path measurements had suggested a level below *each* dimension. Below the tiers, the groups are customer, carrier and day, which are nearly as many as the orders.
So only tables of up to 10,000 combinations get a lower level, and a tier change streams its orders. There are no column statistics, so the rule looks only at row counts and types.

| Question | Decision |
|---|---|
| An error in a fact that the upper join would drop | The lower aggregate groups by the error too, and passes it on. Deferring, as for subqueries, cannot cover an error in a key |
| A validity period on `time::DATE` | The first version grouped by the raw `time`, which is one group for each fact. The largest part that reads only facts is now the key, and a timestamp or decimal as such a key cancels the rule |
| A filter on the small table | Not applied: the semijoin that lets the facts' mirror hold only matching rows would be lost, and egress ranks above this gain |
| Doubles | Not applied: a rounded product does not distribute |
| One row's product overflows its own type | It no longer fails, since the product has 38 digits. The sum is the exact one |

## Figures

`benchmarks/groups.py fan-outs cost 10000000`: one thread, 2,000 rates, 720 days, so about 1.2M lower groups. The machine's load average was about 110 on 32 cores, which raises CPU times. Each has two runs.

| CPU seconds; added memory | Before | After |
|---|---|---|
| Backfill; state files | 27.8; 2,458 MB | 20.3; 1,678 MB |
| The tier of 3M orders | 13.8, 13.9; 1,043 to 1,728 MB | 3.7, 4.0; 496 to 514 MB |
| A rate card | 15.9, 16.0; 1,043 MB | 0.81, 0.79; 159 MB |

The tier change first took 5.1 s. Half of it was the search, which found the same orders for the deleted and for the added tier row, and scanned the key's index entries about six times to cut them into batches.
With one search and adaptive ranges of slots, 1.5M orders went from 2.0 and 2.1 s to 1.3 and 1.4 s. `itertools.tee` first shared that search, and kept up to 57 batches, which the test of memory found. The table is from before that fix.
What remains is the probe of shipments (25%), and reading the records once for each sign (20%).

The lower level costs ordinary changes something: twenty views took 5.35 µs for a change with it and 4.80 without, at 1M orders, where it reduces least.
Not measured: 100M orders. The tier change does not depend on that number, and the lower groups would rise to at most 5.8M.
