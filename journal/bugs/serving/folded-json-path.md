# A JSON path that DuckDB folds passed the depth guard

**Found by:** the independent tester of the query fixes. 150,000 wildcards ended the gateway.

**Cause:** The guard skipped a path that names a column. DuckDB's binder folds `typeof(column)` and `column || NULL`, and then accepts the path's wildcards.

**First attempt:** Counting the wildcards in the literals of every path missed `repeat`, and the parse tree does not show what the binder folds.

**Fix:** Each path or subscript that is no literal is wrapped in a lambda that counts its asterisks. DuckDB folds it with the path, so wildcards and a struct's
computed key still work. That also covers what the tree could not show: a subquery that the planner inlines, a computed subscript, JSON escapes, and named
arguments in another order. The guess whether a path is constant is gone, and with it the refusal of `doc->>name` beside an alias `name`. DuckDB's `error`
is volatile and would prevent folding, so the guard fails by a cast. The tree's locations do not span whole operands, so the tree is rewritten and not the text.

**Cost:** Such a query is parsed and formatted once more, and each computed text key is scanned. Not measured. `EXPLAIN` shows the guard. `UNPACK` in
the arguments of a path function is refused.

**Test:** tests/serving/sql/test_nesting.py. The query with 150,000 wildcards now fails with 54001.
