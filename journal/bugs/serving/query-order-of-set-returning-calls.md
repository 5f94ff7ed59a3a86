# ORDER BY and LIMIT shuffled the rows of a set-returning call

> Superseded in part by [The elements of `unnest` on an unsorted view reached windows and aggregates out of order](order-of-calls-on-a-view.md).

**Found by:** the independent tester of queries.

**Symptom:** `SELECT id, unnest(stops) FROM orders ORDER BY id` returned each array's elements in any order. `(SELECT unnest(stops)::bigint LIMIT 1)` returned any element,
and so did LIMIT over a correlated VALUES list.

**Cause:** PostgreSQL evaluates such a call after the sort, and DuckDB before it. A correlated LIMIT becomes a window, which got an ordinality only if the call was the whole select list.

**Fix:** A sorted select gets two further keys: the input row's number, which keeps its rows together under ties, and the calls' ordinality. LIMIT, `ARRAY(...)` and concatenating
aggregates get the ordinality of a select without FROM, or of VALUES, if that is their only source.
A first attempt exposed it through joins too. `array_agg(x) FROM orders, LATERAL (SELECT unnest(stops) + 1 AS x) s` then listed all first elements first.

**Cost:** With `ORDER BY id LIMIT 5` on 3M rows of three elements, 1.6 to 2.7 s instead of 0.7 to 1.1 s. With two shards, 2.8 to 4.0 s instead of 2.5 s.

**Still open:** A call on an unsorted view, read by a window, an aggregate or a correlated LIMIT. Numbering the view's rows would sort whole joins that now stream.
`test_rows_of_a_call_on_an_unsorted_view_keep_their_order` is expected to fail.

**Test:** `test_rows_of_a_select_list_call_or_of_values_keep_their_order`, `test_ordinality_splits_no_ties_of_a_limit`
