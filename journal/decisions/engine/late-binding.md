# Late-bound dimensions

A view is stored as fact rows, plus the small tables that are joined to them on a unique key. Readers do that join, so
a change to such a table writes its own rows and nothing else. This replaces [overlays and staged
fan-outs](fan-out.md). The last commit that has them is a986771.

Overlays covered only updates of plain output columns, and slowed the first analyst query from 819 ms to between 2,851
and 5,149 ms while one was pending. Staging covered the rest, at three times the dimension's lag, and gained nothing
without spare CPU in the gateway. In a scan kernel, a lookup in a dimension took the cost of a row from 1.6 to 2.4 ns.

## Expressions that can fail

`amount * rate` can overflow, and a published version must be readable. This was the reason to reject wider overlays.

| Option | Outcome |
|---|---|
| Let the query fail | The view would be fresh and unreadable, and so would its export |
| Bind late only if nothing can fail | Excludes nearly all arithmetic |
| Evaluate the affected rows at each change | The work of a fan-out, without the writes |
| Keep the largest magnitude of each operand, and evaluate only if the bounds do not exclude a failure | Chosen, with the previous option as the fallback |

Bounds only rise, so they need no rollback. A worker computes them again when it loads the view.

## Migration from format 1

| Option | Outcome |
|---|---|
| Keep reading the old form | Keeps both mechanisms in every reader |
| Start a successor with the old build as its donor | Online, but the old build would have to be served meanwhile, and a partial mirror cannot be a donor, so its source would be read again |
| Compute the stages again from the stored mirrors, before any role starts | Chosen. It reads no table of a source, and works for partial mirrors |

The price is a time in proportion to the mirrors, in one process, and one rewrite of each Delta export. At first
nothing was served during it. Three ways to stay queryable were compared on paper:

| Option | Outcome |
|---|---|
| A successor build, once more | It would use all workers. But it needs new cases for partial mirrors, pending repairs, unfinished backfills, and builds that need a second successor for their column types |
| A gateway reads format 1 itself | A second reader, and a sharded gateway has no memory for the rows |
| Convert the last version to a format 2 view without dimensions | Chosen. Gateways and query nodes read it like any other. The coordinator only reports the records until a worker has finished |

The conversion only renames pieces, unless the view has patches or a staged fan-out. Then it is one pass over the
view's rows, with a thread for each range. Treating patches as a dimension would avoid that pass, but a patch applies
only to the rows that are older than itself.

## What still rewrites rows

A change to a partitioned table, to one of more than 10M rows, or to one with a left join condition on both sides is
applied in one step, and the view's other sources wait for it. Staging used to slice some of these.

A rewrite of 3M rows first took about 10 s. Of the workers' 8.7 CPU-seconds, 3.8 were one `np.isin` and 1.5 Arrow's
dictionary encoding of distinct slots. Without those it takes 4.7 to 6.4 s.

## Changing every row of a dimension

Re-tiering 1M customers still raises the orders' lag by 2 to 3 s, because they share its version. With two workers:

| Phase | Seconds |
|---|---|
| PostgreSQL decodes, and capture stores. Orders still advance | 1.8 to 2.3 |
| One worker reads and routes the changes | 0.1 to 0.4 |
| Workers resolve them against the mirror | 0.1 to 0.4 |
| Every worker receives and applies all of them, for the check of errors | 0.6 to 0.9 |
| The layer is written | 0.1 |
| The gateway applies it | 0.7 to 0.85 |

Looking up dense ids in an array took the gateway's part from 0.85 to between 0.15 and 0.3 s in a warm process. In the
pipeline it gained little, and the time is in calls that first touch new memory. Raising glibc's thresholds changed
nothing in the warm process. An added lag of 0.5 s would need the change to be prepared beside the versions, which is
staging again. That was not built.

## Endless queries

Eight endless self-joins triple or quadruple another user's p95. The interpreter lock is held only 23% of that time,
while DuckDB's pool, at niceness 10, fills all cores beside scans at niceness 5. `SCHED_IDLE` for the pool is the next
thing to try, but short queries use the same pool.
