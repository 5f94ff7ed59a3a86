# A review of the change log and of the search for the first groups found no wrong row

The review read the code of the [change log](../../decisions/serving/change-log.md), the [search](../../decisions/serving/top-groups.md),
the sharing of versions, slot renumbering and the new encoders. It then compared answers with those of PostgreSQL on the same rows.

## What was tried

| Target | Cases | Result |
|---|---|---|
| Maintained results, rollups and the search, in one process, with the size thresholds removed | Over 40 seeds of a view with two left or inner dimensions, on 0 to 3 shards. Updates, deletes of extrema and of whole groups, up to 27 changes between two reads, old transactions, full dictionaries, terms that are too large, renumbered slots, NULLs, infinities, the limits of `bigint`, three time zones | About 6,700 equal answers. The log served 2,500 updates, and 600 searches ended with a proof |
| Real pipelines with the default thresholds, under continuous changes | 540,000 and 620,000 rows on three readers, in one run with three `SIGKILL`s of a reader, and 1,150,000 rows on two query nodes. Each answer was compared with a snapshot of the source at its version | 1,864 equal answers |
| Source types in a dimension | Enums with added and renamed labels, `citext`, `char(3)`, `uuid`, `interval`, `numeric` with NaN, and an edit of the view that starts to read the join column | 103 equal answers |
| Sort keys of the search | 55 aggregates in three directions, keys with equal variants, `WITH TIES`, `OFFSET`, `HAVING`. A first group that is moderate on each of four shards, and one that is large on one and negative on the others | Equal |
| Distinct sets and quantiles in ranges of a clustered key | Negative values, gaps of 2^32 and 2^51, NULL keys | Equal |
| Extracts | 25 types at their limits, as text. Seven select lists in binary form, through `COPY`, and in interleaved cursors with an unusual value in a late batch | Equal |
| Renumbering before and after a checkpoint's restart, during the build of the key index | Keys with gaps and blocks of NULLs | Equal to DuckDB's join |
| Admission | 40 connections on one thread, with a timeout of 0.05 s and failing queries | No wrong answer and no leaked slot |

## Differences that are no fault

- `SELECT g, 1 / (count(*) - 1) ... ORDER BY count(*) DESC LIMIT 4` returns rows if only a group beyond the limit divides by zero and there are many
  groups. It did so before the search too. PostgreSQL raises the error for this query, but not after twelve more operators are added to the
  expression, since it then evaluates that after the sort. So the error depends on the plan in both systems.
- A group that has both `0` and `-0` as its key may print either.
- `stddev` of nearly equal doubles, and `avg` of doubles that cancel, differ by their rounding errors.
- `time + interval '2562047788 hours'` overflows 64 bits in PostgreSQL, which returns the wrapped result. The gateway returns the exact one.

## Not tried

A killed replica of a shard with affinity, a killed reader of a query node, and the real sizes of renumbering (4 million rows) and of checkpoints (20 million).
