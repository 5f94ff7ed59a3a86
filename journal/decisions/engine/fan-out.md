# Fan-outs

> Superseded by [Late-bound dimensions](late-binding.md).

[Late-bound dimensions](late-binding.md) have replaced both designs in this entry. Commit a986771 is the last one
with their code and with `benchmarks/fan_outs.py`.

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
([gateway-apply.md](../serving/gateway-apply.md)).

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

## Measurements

`python benchmarks/fan_outs.py --orders 5000000 --order-rate 16000 plain overlay staged`: each design by itself, with
20,000 changes/s for 52 s, two tier changes of 1.5M rows, one rate card, 4 workers and 8 analysts. Sources, load,
pipeline and gateway shared 10 cores. Every run in this entry passed the oracle. Times are in seconds, and *lag* is
the orders' maximum.

| Design | Cores | Lag in fan-outs | Lag otherwise | Fan-out shows after | CPU: workers, gateway | MB from workers | Query ms: p50, max |
|---|---|---|---|---|---|---|---|
| Plain | Exclusive | 3.8 | 0.8 | 2.2 to 3.6 | 34, 52 | 126 | 84, 272 |
| Plain | Shared | 3.5 | 0.9 | 2.7 to 3.0 | 34, 51 | 130 | 82, 311 |
| Plain | Overloaded | 8.2 | 1.4 | 4.7 to 6.2 | 34, 51 | 136 | 148, 837 |
| Overlay | Exclusive | 1.0 | 1.2 | 0.3 to 0.4 | 27, 46 | 38 | 59, 404 |
| Overlay | Shared | 1.5 | 0.9 | 0.3 to 0.6 | 27, 44 | 37 | 101, 420 |
| Staged, not paced | Exclusive | 7.8 | 0.8 | 6.0 to 8.9 | 37, 75 | 182 | 74, 192 |
| Staged | Exclusive | 1.6 | 0.7 | 9.4 to 10.3 | 40, 71 | 206 | 87, 183 |
| Staged | Shared | 1.5 | 0.6 | 8.5 to 9.6 | 38, 69 | 193 | 67, 376 |
| Staged | Overloaded | 16.6 | 1.0 | 25 to 35 | 43, 77 | 169 | 159, 821 |
| Staged, slices of 10,000 | Exclusive | 1.4 | 0.6 | 13 to 15 | 40, 80 | 182 | 65, 247 |

At 10M orders there is one pair of runs, on cores shared with test suites. Its view filters on the tier and has
`amount * rate`, so no overlay applies. The lag was 4.2 s for the tier and 7.9 s for the rate card with the plain
rewrite. Staged, the two overlapped: the lag was 5.5 s, and each showed after 30 s. The gateway applied the last
slice of the 3M-row change, with the switch, in 0.29 s, against 0.3 to 1.4 s for the other slices.

## Wrong guesses

**That bounded steps were enough.** Workers wrote a slice every 0.2 s, and the gateway needed 0.6 s for one. It
caught up in ever larger transactions, with 1.5 times the plain rewrite's rows. At 10M orders, with the 10 cores
saturated by 42,000 changes/s, the lag was 40 s against 17 s for the plain rewrite. Commit a75bb2f has that version.
Versions now carry no slice until the readers report the previous one, which by itself took the lag from 7.8 to 1.6 s.

**That a slice should wait at most 1.2 s for a reader.** The paced rows above have that timeout. On overloaded cores
every slice took longer, and the backlog came back. A slice now waits until the fan-out's deadline, where the
remaining rows become one slice without old copies. In one later pair of runs on overloaded cores, the lag was 9.6 s
staged and 8.6 s plain, and the fan-outs showed after 21 to 28 s against 6 to 8 s. So staging needs spare CPU in the
gateway, and gains nothing without it.

One more run of each design, with the deadline, on 14 cores: the lag was 2.8 s plain, 0.7 s with overlays and 1.3 s
staged, against 0.6 s outside fan-outs. The changes showed after 2.0 to 2.6 s, 0.2 to 0.5 s and 7.8 to 8.8 s. Tests
shared the cores during the plain run.

**That a limit of 32 slices bounds the held source's lag.** A change can wait for its own source's fan-out, another
source's, and then its own. Each fan-out now gets half of what the waiting sources have left of 45 s.

## Decision

Overlays come first: they cost the least CPU and bytes, and delay no source. Their price is the slowest queries, about
400 ms against 300. Staging takes what they cannot. At 5M orders with spare CPU it more than halves the other
sources' lag, for three times the
dimension's own lag, 35% more gateway CPU and 55% more bytes. `fan_out_slice_rows = 0` keeps the plain rewrite for
those who prefer that trade.

The gateway is the limit, at about 0.7M deleted or inserted rows a second. Once a fan-out needs more than its deadline
at that rate, staging gains little, and the view needs more query nodes. Smaller slices gained only 0.2 s, probably
because each checkpoint of the gateway's cache stalls it for 0.3 to 0.9 s anyway.

## Fan-outs that neither method covered

**A dimension in an earlier stage** was mostly the planner's doing: it joined replicated tables before any join that
needs a new stage. Carrying references and tags through an exchange would have changed every stage's format. Now a
replicated table is joined last, unless a condition on it makes the new stage smaller. Three alternating pairs, with
only that rule changed, on overloaded cores, with 2M orders, 5,000 changes/s and tier changes of 600,000 rows:

| Tiers are joined | The orders' lag in a tier change | Otherwise | The change shows after | MB from workers |
|---|---|---|---|---|
| Before the exchange | 1.05, 1.26, 1.98 s | 0.51 to 0.69 s | 0.9 to 1.9 s | 35 |
| Last | 0.55, 0.59, 0.73 s | 0.51 to 0.55 s | 0.3 to 0.4 s | 9 to 10 |

The command was `python benchmarks/fan_outs.py --orders 2000000 --order-rate 4000 --analysts 2 --interval 16
--duration 30 --sql SQL default`, with the freight view joined on `s.order_id = coalesce(o.order_id, 0)`. My first
attempt used `o.order_id + 1` and gained nothing: an addition can overflow, and a join that can fail comes after all
others ([planner-fallible-expressions.md](../planner/planner-fallible-expressions.md)).

**A dimension too large to replicate** now has overlays. A patch never needed replication, only a worker that sees
the dimension row change, and the copies of [hot keys](hot-keys.md) provide that. The reference column added 5% to
the stored bytes of the `chain` workload, and no CPU time. At first it had a replicated dimension's rule, four rows per
patch on average, so a bulk update made a patch of every dimension row. With 1M patches, the gateway's Python code
took 0.3 to 0.4 CPU-seconds for each later version (a first figure of 1.1 included one-time costs). Folding them from
100 pieces took 8 to 10 s, nearly four times as long as from 50. Now such a dimension's row is patched only if it has
100 matches in the worker, and the others are rewritten. The gateway also keeps entries that a version does not
change, which leaves 0.10 to 0.15 s.

**A dimension in the fact table's source** has overlays, but is not staged. It could be, on paper: apply the
dimension's changes first, and the same log range's fact changes with the last slice. But a position covers both
tables, so the facts would wait for the whole staged fan-out. With the same command, a filter on the tier and
`amount * rate`, one pair of runs showed a tier change after 1.9 to 3.0 s plain, and after 5.2 to 5.8 s staged. The
others' maximum lag was 4.5 and 1.9 s. So the busiest source would wait two to three times as long, and the view's
maximum lag would rise. Not built.

**A dimension on the `lookup` path** has overlays too. Staging it would need every new key looked up at two
positions, and coverage for each snapshot. Not built.

## Export and verification

Both need a version whose stored rows are the join of its mirrors. They waited for the fan-out's end, and timed out
if the view had stopped in it. Exporting the visible rows instead would have needed a scan of the whole view for the
hidden ones at the switch, and verification has no mirror at the held position. So the record now keeps the last
version before the fan-out, and garbage collection and capture keep what that needs. Neither reader waits any more.
