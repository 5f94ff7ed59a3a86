# Access paths: partial mirrors and their cost model

## Problem

Every view scanned and stored every row of its tables. A view of 2% of the orders read 303 MB for 5M orders, of
which it needed 12 MB.

## Where the lookup happens (reasoning; only the last was built)

| Option | Verdict |
|---|---|
| Capture enriches the log | The keys come from another source's log, and from a view's own position |
| A step reports its missing keys, and a second step of the same version adds the rows | Each view row is written twice. The first time it is padded, and an expression can fail on a row that never existed |
| A step aborts on a miss, and runs again | Nearly every step has a new order, so all work doubles |
| The mirror is resolved after the relation that references it, within the step | Two more rounds of exchange. The join does not change |

A looked-up row is an ordinary added row. No unchanged left row can match it, because that key would have been
covered. So the delta rule needed no new case.

## What may be evicted

The starting design kept only the keys of rows that are in the view, and evicted their other columns. That was
dropped on an estimate. A shipment's `_id` and two join keys are four fifths of its mirrored bytes, the view stores
the other columns anyway, and a tier change would have to look up the shipments of every order that it rewrites. So
referenced rows stay, and `max_mirror_bytes` bounds only the rest. The price is that a full view cannot meet a budget
below its own size. Wide documents would gain from the other design.

It also made the set of covered keys free: a key is covered if the left relation references it. Only released
keys, with or without rows, need a cache, and losing that costs one lookup. So it is not stored.

## Growing a mirror

A backfill's chunks are not exact at any position, so they cannot enter a published view. Repair could fetch the
rest, but stops the view meanwhile. Pages read as of each version's position reuse the lookup machinery and keep
every version exact.

## The cost model

The first plan priced mirror storage too. At $0.08 per GB-month, 3M mirrored shipments cost ten times their scan
each month, so storage would have decided everything, although users rank egress first. It became a constraint.

While running, the rule is that of ski rental: scan once lookups have cost as much as the scan. A forecast from the
recent rate was considered and not built, since a burst would trigger it. A mirror narrows only above its budget and
widens only below 80% of it, so it cannot oscillate.

A partial path first had to promise half of a scan. Between 50% and 85% selectivity that is more than 15% worse than a
fixed pre-filter, so it is now four fifths. The CPU constants (500 µs a query, 8 µs a key, 3 µs a row) are rough
estimates. PostgreSQL later measured about 7 µs a key.

## Scenarios

```sh
python benchmarks/access_paths.py
```

1M orders and 300,000 shipments; 2,000 and 500 changes/s for 45 s, eight times that for 15 s in a burst. MongoDB has
20 minutes of history, and its proxy enforces 2,000 queries/s. The figures are MB in both directions at the proxies,
backfill included: PostgreSQL + MongoDB. One run each, on a busy machine, at commit 80b5f9c. No request was refused,
and every sampled version was exact. Except per row, the lag was at most 5.6 s.

| Scenario | `auto` | `mirror` | `lookup` | `prefilter` | Per row | `auto` over the best |
|---|---|---|---|---|---|---|
| Full view | 70.0 + 5.2 | 70.0 + 5.2 | 70.0 + 7.5 | 70.0 + 7.6 | Timeout | 0% |
| Full view, 8 MongoDB shards | 70.0 + 7.9 | 70.0 + 7.7 | 70.0 + **28.4** | 70.0 + **28.4** | Timeout | 0.3% |
| 2% of orders | 24.1 + 1.1 | **78.0** + 5.2 | **78.0** + 1.1 | 24.1 + 1.1 | Timeout | 0% |
| 30%, with a budget of 12 MB | 39.5 + 3.0 | 78.0 + 5.2, **22.8 MB mirror** | **78.0** + 3.1 | 39.5 + 3.1 | Timeout | 0% |
| Hot keys that enter and leave | 23.0 + 0.9 | **80.0** + 5.1 | **80.0** + 1.0 | 23.1 + 1.0 | 80.0 + 3.6 | 0% |
| 2%, with a burst | 76.9 + 1.9 | **130.8** + 6.0 | **130.9** + 1.8 | 77.0 + 2.0 | 130.9 + 14.3 | 0% |
| 2%, then every new order, with a burst | 76.9 + 2.1 | **130.8** + 6.1 | **130.9** + 2.1 | 77.0 + 2.2 | Timeout | 0% |
| 83%; a burst outgrows a budget of 23.2 MB | 130.8 + 6.0 | 130.8 + 6.1, **23.7 MB mirror** | 130.8 + 7.5 | 121.5 + 7.6 | Timeout | 6.1% |

Per row is `lookup` with one key a query. Five of its backfills exceeded the timeout of 120 s, where the other modes
took at most 19 s. The 2% view is at that limit: it loaded in 112 and 117 s in two scenarios, and not in the third.
After the shift it was still behind 120 s after the load had ended. It reached under 200 queries/s on that machine, so
its own overhead stopped it before the cap did.

In the last scenario `auto` began with a full mirror and ended on `lookup` with 19.5 MB. No run is long enough for
lookups to cost a scan, so only the tests exercise the move in the other direction.

## The 2% view with default settings

It reads 11.2% of what mirroring everything reads, and the target is a tenth. Two thirds of that is the scan of the
shipments, because MongoDB's 5 minutes of history do not cover a log that is 10 minutes late. The scan would have to
fall from 14.8 to 12.4 B a document.

| Option | Outcome |
|---|---|
| Flat projections with one-letter names | 14.2 to 15.0 B |
| Replies of 700 documents, the best size tried | 13.6 B, with 360 times the requests |
| Columns built by `$group` | 16.7 B, and six times the server's CPU |
| Mirror only the keys | 6.8 B, but the other fields would still need the history |
| Look up, and scan once the log is late | Not built. After an outage of over 5 minutes, no page can be read at the position |

The default stays. With `max_log_delay = 300` and no change to the server, the view reads 4.0%.

## Wrong guesses

- Hot keys were expected to make `prefilter`, which caches nothing, lose against `lookup`. It sent the same bytes: a
  batch costs one query either way, and the keys are few. The cache has shown no gain yet.
- Lookups were expected to lose clearly on a full view. With one shard they cost 3% more in all, because PostgreSQL's
  log dwarfs them. They lose by 27% with eight, since every key goes to every shard.
- Filtering the backfill was expected to be most of the saving for good. PostgreSQL's log is 250 B a change on every
  path, and equals a full scan after one change per five rows. See [log-filters.md](../postgres/log-filters.md).

## Review

An independent model's review of the first version found six wrong answers and six stalls, after the randomized test
and the end-to-end tests had passed. Among them: lookups before a table's replay began, a `COLLATE` on one bound of a
`BETWEEN`, slices that shifted while a repair ran, and padded rows that made a fallible expression fail for good.
The randomized test caught none of five planted faults, probably because nearly every key of its tiny tables is
referenced. A variant with sparse references catches two, and a directed test the other three.

The test then got sparse and overflowing keys, restarts from stored deltas, failed lookups, staged fan-outs, and a
check that every covered key is complete. That alone still missed two of the first three planted faults. They needed
a workload in which most changes are partial updates of rows that are not stored. Of 14 planted faults it now catches
10, and directed tests the other 4. 900 random cases found no fault in the engine.

A second randomized test changes paths and views, kills processes, drops slots and truncates tables in a running
pipeline. 13 runs of 8 such events found none either.

Reading the code found that a mirror above its budget evicted again only after it had grown. If the view shrank
instead, the mirror stayed too large for good. The pass is now also repeated after a delay.
