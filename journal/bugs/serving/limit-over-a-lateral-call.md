# `LIMIT` over a lateral call was wrong for some calls, and slow for the others

The [first fix](order-of-calls-on-a-view.md) sorted the rows of a lateral call, except under `LIMIT` over a view and one `unnest`, which DuckDB was assumed to turn into a projection.
1,085 queries were compared with PostgreSQL, with and without query nodes.

**The assumption was wrong.** DuckDB keeps the join for `unnest(ARRAY[a, b, 3])` and for an argument with a subquery, and `LIMIT 1` then returned the last element.
The test had missed it: `LIMIT 2 OFFSET 1` of four elements is the same multiset in both directions. `LATERAL (VALUES ...)` had no order at all.

| Option | Outcome |
|---|---|
| Exempt any call whose arguments have no subquery | Wrong. `generate_series(a, b)` stays a join too, and no rule predicted which calls do |
| Emit the call in a select list over the view | Chosen. There is no join to remove, so it holds for every function, `CROSS JOIN` and `WITH ORDINALITY` |

A query with a subquery in an expression is always sorted. A lateral `VALUES` list is numbered like a call. A pattern that cannot end in the padding of a `char(n)`,
and a cast to `text`, now read the stored value.

Milliseconds on 2M rows with two threads, the least and the greatest of three runs on a busy machine:

| Query | 0.3.0 | First fix | Now |
|---|---|---|---|
| `v CROSS JOIN unnest(stops) ... LIMIT 5` | 22-24 | 872-1,160 | 2-3 |
| `unnest(stops) WITH ORDINALITY` | 19-23 | 1,599-1,787 | 23-26 |
| `generate_series(1, n)` | 12-38 | 414-494 | 12-14 |
| `json_array_elements_text(doc)` | 21-24 | 2,728-2,952 | 20-22 |
| `sku LIKE 'k10%'` | 52-68 | 120-140 | 39-43 |
| `upper(sku) = 'K10'` | 213-229 | 242-264 | 58-66 |
| `LATERAL (VALUES (id), (n)) ... LIMIT 5` | 353-425 | 296-304 | 640-721 |
| `ORDER BY stop DESC LIMIT 5` | 449-501 | 959-1,136 | 1,084-1,277 |
| `(SELECT ... FROM v, unnest(stops)) t WHERE id > 1 LIMIT 5` | 17-25 | 1,020-1,282 | 1,016-1,191 |

The last three sorted, since a condition above the call can become a join, and DuckDB may exchange its sides. The last one no longer
does: comparisons of columns with constants never become joins.

**Differences that are no faults.** After another join or a `UNION`, PostgreSQL's own order depends on its plan. It may show any of a group's equal `char` values. With one
expression listed as two keys of `ROLLUP`, the rows are equal, but PostgreSQL treats the two as one in `ORDER BY` and `PARTITION BY`, so that its result is not sorted as requested.

**Test:** `tests/serving/sql/dialect/test_call_order.py`
