# A view joins its group by a fill, not by a merge

> Superseded in part by [What the views of a group share in a step](shared-work.md).

[Groups](../cluster/groups.md) has the coordinator's part, and the records.

## Problem

Twenty views take 21 times the state of one, since each has its own mirrors. A *group* is one dataflow with several outputs. The hard question is how a new or edited view enters a group that is running.

The first plan was to build it beside the group from a copy of the mirrors, let it catch up, and merge the two at equal cursors. That does not work as it stands. A stage's key is made of its
input rows' ids, and a build allocates those ids as it goes. Two builds that replay one log give a new row different ids, so after the merge a delete would not find the view's row.

| Option | Outcome |
|---|---|
| Derive a row's id from its position in the log | An update keeps the id, and a delete and an insert within one step collapse to an update. So the id still depends on where steps begin. Rejected on paper |
| Use the primary key as the id | Text and composite keys would widen every stage, layer and gateway index. Rejected on paper |
| The side build follows the group's layers instead of the log, and merges at an equal manifest | Exact. It needs a second copy of every mirror that it reads, an operator that imports deltas, a handover between replicas, and a second protocol for a table that the group lacks. Its cost is the column *apart* below |
| Add the stages to the running dataflow, and fill them in slices (chosen) | No copy, no catch-up and no merge, since the cursors are equal throughout. The group's steps get longer meanwhile |

## The design

**A group is a sequence of plans in which equal names mean the same relation.** Each view keeps a complete `Plan`, so `verify`, `explain`, the export and the gateways read it as before, and a relation lives for as long as
any plan names it. `planner/groups.py` only renames. I first meant to store one merged plan and project each view from it. That is smaller, but changes every reader of plans and the stored catalog.

**A fill.** Every tuple of a stage has exactly one row of input 0. So the stage over the rows whose id is below a *watermark* is itself an exact stage, and raising the watermark is an ordinary delta of that input.
`engine/joins/fill.py` has the equations. Only a new stage whose input 0 is old needs one. Aggregates, rankings and unions get new input stages instead, so they did not change.

| The watermark is on | Verdict |
|---|---|
| Slots | Not the same on a standby or after a resize, so progress would be lost with a worker |
| Partitions | Every slice would touch every page, and ranges would take turns |
| The first key column (chosen) | Nearly the order of slots, and interleaved across workers. Ids are sparse, so each range proposes the next watermark and the lowest wins |

**Hot keys.** A relation with two readers could not spread them, which would have cost either the sharing of `shipments_by_order_id` or its balance. Each reader already exchanges its own copies, so only the choice of keys is now made for the
whole group. A view whose join would break that choice waits until the conflicting keys are cold.

## Figures

`benchmarks/groups.py`, one thread, no stored layers, skewed keys, three runs each on a shared machine.

| A new view beside one of 10M orders, 3M shipments and 100,000 tiers | Apart | In place |
|---|---|---|
| A filtered join: seconds | 9.6 to 10.9 | 7.0 to 7.1 |
| Rows that it adds to the workers | 20.2M | 4.0M |
| An aggregate of the join: seconds | 14.9 to 16.0 | 13.5 to 14.6 |
| Rows that it adds | 26.9M | 13.7M |
| The group's step, with a slice of 250,000 rows and 10,000 updates: median; maximum | Unaffected | 0.14 and 0.3 s; 0.77 s |

*Apart* generates its rows, but omits reading layers, writing the copy, catching up and merging. *In place* includes the group's own updates. So the gain in time is understated, and the real gain is memory and simplicity.

| Ten views of 2M orders | CPU µs for a change: apart | Together | Stored rows: apart | Together |
|---|---|---|---|---|
| Joins and filters | 17.9 to 20.2 | 10.6 to 11.1 | 34.8M | 7.0M |
| Aggregates | 41.7 to 44.6 | 33.3 to 37.4 | 48.3M | 25.4M |

**Wrong guess: that shared mirrors would give most of the target** of 6 µs and three times one view's state for twenty views. They remove 27% of the CPU. In a profile of all twenty, joins and their expressions have 43%, the
aggregates 40% (of which rewriting their groups is 23 points), and storing the aggregates' inputs 12%. What remains to be done, in the order of that profile:

1. An aggregate takes its input's delta with old values, and stores no input. Its groups are updated by a kernel, not through Arrow tables and two probes.
2. Views with the same joins share one search for tuples. Here thirteen views each repeat the same three-table join.
3. A step reads each changed record once for all operators (17% is reading records), and simple expressions skip DuckDB (14%).
4. An output whose columns did not change emits nothing.

## Tests, and what they do not show

`tests/engine/test_groups.py` adds and drops random views during changes, rollbacks, resizes and hot keys, and compares every filled view with DuckDB after each version. It passed 150 seeds, and 60 aimed at shared hot keys.
Removing the watermark's test of unchanged rows fails 2 of 10 seeds, and leaving hot keys' copies out of a slice fails 4 of 60. Removing either rule about partners fails none, so those rules rest on the argument in `hot_keys.py` alone.

Not built: an index that a new view needs on an old relation is built in one step, which stalls the group. Stages are shared only if they are equal, not if one has more columns. A lower view is still inlined.
A view's error cells cover all columns of a shared mirror.
