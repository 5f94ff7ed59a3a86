# GROUP BY and DISTINCT lost a sorted subquery's order

**Found by:** the gateway's developer, from a limit that [an earlier fix](query-order-in-windows-and-distinct-on.md) had recorded.

**Symptom:** `SELECT k, count(*) FROM (SELECT * FROM t ORDER BY k) s GROUP BY k LIMIT 3` returned any three groups, and PostgreSQL the first three.
`row_number() OVER ()` and `array_agg` over those groups differed too.

PostgreSQL guarantees no order there. These were its plans with 71, 997 and 150,000 values of `k`:

| Input order | Keys | Plan |
|---|---|---|
| `k`, or `k, id DESC` | `k` | Always groups adjacent rows, so the order stays |
| `k DESC`, or `id DESC` | `k` | Always a hash table |
| `k, j DESC` | `k, j` | A hash table or a sort, by size |

**Cause:** `InputOrder` stopped at every grouped or distinct query.

**Fix:** In the first case, the group keys are the order that LIMIT, windows, DISTINCT ON and outer aggregates get. The check changes no subquery,
so every other grouped query is translated as before. Reusing `_find_source_order` was rejected, since it adds outputs and ordinalities to what it inspects.

**Cost:** A sort of the groups, where something reads their order.

**Still open:** A ROWS frame with EXCLUDE GROUP or TIES reads tied rows in any order. A further key of the window would change which rows are excluded, and
the call's own ORDER BY does not move the frame. `test_input_order_reaches_a_rows_frame_that_excludes_peers` is expected to fail.

**Test:** `test_groups_keep_the_order_of_an_input_that_ascends_by_their_keys`
