# Fan-outs

## Problem

The view is stored flat, so one customer's tier change touches 3M of 13M rows, and a new rate card touches every
row that has a shipment. A version must have all of such a change or none of it. The plain rewrite does it in one
step, in the workers and then in the gateway, and every other source waits for both.

## Overlays

An update keeps its row's id. If it also keeps every column that is a join key, is in a filter or is combined with
another table's columns, the view keeps the same rows, and a patch of one row describes the change. The gateway
applies patches at query time and folds them in by a background copy.

On a quiet 32-core machine, with 10M orders and 3M shipments at 50,000 changes/s, three alternating runs:

| Commit | A 3M-row tier change shows after | The orders' maximum lag |
|---|---|---|
| df94038, plain rewrite | 1.6 to 3.0 s | 3.7, 2.5, 3.3 s |
| 16e1f08, overlays among other changes | 0.3 to 0.5 s | 0.78, 0.88, 0.81 s |

Analysts pay until the fold. CPU milliseconds of a group-by on the tier over 13M rows:

| Form of the overlay | CPU ms |
|---|---|
| None | 98 |
| `CASE` with 1 key, with 8 keys | 307, 356 |
| `LEFT JOIN` | 589. It also slowed a query that does not use the tier from 17 to 240 |
| `LEFT JOIN` to a grouped subquery | 577. DuckDB prunes it when it is unused |

The grouped join was the first choice. The gateway now uses `CASE` or a list for few or dense references
([gateway-apply.md](gateway-apply.md)).

Overlays leave out inserts, deletes, join keys, filter columns and outputs such as `o.amount * r.rate`.

## Options for the rest

Only the last was built. The others were rejected on paper, apart from the query times below.

| Option | Outcome |
|---|---|
| Give the changed dimension rows new ids, and let queries hide a set of references | Old rows need no rewrite. But a padded row has no reference, so an insert cannot hide it. A large change makes the filter a join, and deleting the old rows needs a second pass of slices |
| Keep the pending delta in side relations that query nodes preload | The switch must still apply millions of deleted keys, or every query must anti-join them. Each reader needs code for two more relations |
| Build a successor from the view's own mirrors | Little new code, but it doubles memory, and costs the whole view for a fan-out of any size |
| Widen overlays: store the operands, and evaluate the combined output in the query | Independent of the fan-out, but helps neither keys nor filters nor inserts. Even a decimal product can overflow, and finding out takes a visit to every row. Without that visit the view would be published as fresh, and then fail analysts' queries, compaction and the export. Storage would also need DuckDB to fold a patch |
| Staged: store both snapshots, with a tag on each row | Chosen. One integer comparison for readers, whatever changed. Writes each row twice |

A grouped sum of `amount * rate` over 13M synthetic rows and 200 rates, in CPU ms on shared cores, median of 5:
252 stored flat, 244 behind the tag filter, 413 as a widened overlay with a list, and 540 with a join.

## The staged design

`model/fan_outs.py` has the stored form, and `engine/staging.py` the argument for its exactness.

1. A worker that finds a large fan-out rejects the step, and the coordinator runs the version again as the start of
   a fan-out. A vote between the workers would have added a round of exchange to nearly every step.
2. The mirrors advance at once. The replicated relation keeps its old rows beside the new ones, and the record keeps
   the source's old position for readers. Capture, repair and seeding see only mirrors, and did not change.
3. A watermark moves over the row ids of the driving table, by one slice per version. Row ids interleave across
   workers, so all of them work on each slice, and the worker count may change half way. They are also the
   gateway's sort key, so a slice's deletes scan few row groups.
4. The last slice carries a one-row patch that deletes all old copies by their tag. Compaction drops them like any
   patched row. The gateway runs one `DELETE` by predicate, with no key to join.

All state is in the layers and the record, so recovery has no code of its own.

What the design had to allow for:

- **An overlay has one value per reference, and two snapshots have two.** A hidden row would refresh the gateway's
  entry and show its value early, and a fold would write the old value into hidden rows. So hidden rows carry the
  old values of overlay columns, and the switch publishes an ordinary patch.
- **An expression can fail in a late slice**, and its correction is in the log that is held back. A gap in that log
  is similar. Both cancel the fan-out: one version resets the watermark and then does the plain rewrite.
- **New rows could outrun the watermark.** Those newer than the fan-out all go in the last slice.
- **Old copies have no deleted keys**, so compaction would have counted them as live for ever. They are stored as
  pieces of their own kind.

No joined row crosses between workers under any design, because the view's stage runs after the last exchange.
`test_each_step_is_bounded_and_exchanges_no_joined_row` checks every message of a staged fan-out.
