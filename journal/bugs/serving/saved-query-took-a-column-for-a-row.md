# QUERY-2: A saved query took its caller's column for a table's whole row

**Found by:** the tester of the catalog's fixes. The [first fix](saved-query-took-an-outer-column.md) had left it as a lead.

**How it showed:** `SELECT id FROM region WHERE region IS NOT NULL` had 2 rows, and none in a subquery of a caller with a column `region`.

**Cause:** PostgreSQL looks for a column at every level before it takes a name as a whole row. So the query binds by itself, and differently as a subquery. DuckDB prefers the inner row.

| Option | Verdict |
|---|---|
| Write `region.*` | That expands in a select list |
| Refuse a caller with such a column | It would refuse plain joins, which are right |
| Move a query whose own analysis has a whole row into a top-level CTE (chosen) | Every other query keeps its text and plan |

**Cost:** One lookup of a cached analysis for each use of a saved query. A caller that has its own `WITH` inside parentheses around the whole statement fails with 42601 for such a query.

**Test:** `test_whole_row_is_not_taken_for_a_column_of_the_calling_query`.
