# QUERY-2: a saved query took a removed column from its caller

The independent tester of team features renamed a column that a saved query filtered by. A caller had a column of the old name, and the sum was 101 instead of an error.

Cause: the text was inlined as a subquery, which can be correlated. In DuckDB's dialect even a subquery in `FROM` can.

| Option | Verdict |
|---|---|
| Move each saved query into a CTE at the top | It changes the plans of all such queries, and must be merged with the caller's own `WITH`, `RECURSIVE` and `PIVOT` |
| Add unused CTEs only to validate | DuckDB does not bind an unused one |
| Bind each used query by itself first, nested ones included (chosen) | The query's text and plan stay as they were |

An edit can be published between that binding and the snapshot. So the views' columns are compared again once the snapshot is pinned, and the statement starts again if they differ.

Cost: one analysis for each saved query and session, until a view's columns change.

Test: `test_removed_column_is_not_taken_from_the_calling_query`.
