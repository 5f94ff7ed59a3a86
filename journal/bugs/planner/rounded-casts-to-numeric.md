# A median, a default or a recursion was rounded after a cast to `numeric`

**Found by** the tester of the source types' fixes.

**How it showed.** In DuckDB's dialect, `median(id::numeric)` of 1 to 6 was 3, `lag(id::numeric, 1, 0.5)` began with 1, and a recursive sum from `0::numeric` was 17 instead of 16.76.
`VALUES (1::numeric), ('2.5')` had a 3. Queries were right on release 0.4.0, and got the fault with the views' rewriter. Views had the first two already.
Also, `lower(string_agg(x, ','))` folded `É` under the collation `C`.

**Cause.** The cast yields a `DECIMAL` with the scale of its operand, and DuckDB rounds these results to the type of one operand. `string_agg` dropped the collation.

| Option | Outcome |
|---|---|
| A wider scale for every cast | Not built. It changes the text and the exported type of every such column, and still rounds |
| A plain `numeric` for every cast in a statement with such a call | Not built. Unrelated columns of a view would be exported as strings |
| A plain `numeric` for the casts that give such an operand its type | Chosen, as `source_types/exact_casts.py`. It follows aliases by name |

**Cost.** Such a median is a `DOUBLE`, like PostgreSQL's `percentile_cont`. What a plain `numeric` lacks is now refused instead of rounded: a descending percentile, and a recursion with `UNION`,
or with a `DECIMAL` in the other branch. The first two have strict expected failures. A marked cast also does not match the same cast in `GROUP BY`, which fails with 42803.

**Not covered.** A cast in another view, whose column is a documented `DECIMAL`.

**Upgrade.** The plans differ in `numeric_input` or `translate`, so such a view is rebuilt from its mirrors. Five views of release 0.4.0 had PostgreSQL's rows afterwards, and passed `verify`.

**Tests:** `test_query_in_duckdbs_dialect_has_the_answer_of_postgres`, `test_view_has_the_rows_of_postgres`
