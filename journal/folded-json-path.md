# A JSON path that DuckDB folds passed the depth guard (partly open)

**Found by:** the independent tester of the query fixes. 150,000 wildcards ended the gateway.

**Cause:** The guard skipped a path that names a column. DuckDB's binder folds `typeof(column)` and `column || NULL`, and then accepts the path's wildcards.

**Fix:** The wildcards in the literals of every path are counted.

**Open:** A folded path can still compute its wildcards, as with `repeat`. Refusing functions in every path would refuse ordinary queries again, and the parse tree
does not show what the binder folds. A full fix must check the bound value.

**Test:** the cases with `typeof` and `|| NULL` of `test_deep_nesting_is_refused`. The one with `repeat` is expected to fail.
