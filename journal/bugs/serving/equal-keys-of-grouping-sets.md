# Equal keys of `ROLLUP` shared one value

Replaces [query-constant-grouping-key.md](query-constant-grouping-key.md)

PostgreSQL's parser points every copy of an expression at the first equal key, and the gateway reads the parser's tree. `SELECT 1, 1 ... GROUP BY ROLLUP (1, 2)` thus lacked
the row `(1, NULL)`. A differential test of six keys and six groupings showed that columns have the fault too, not only constants.

The conversion now follows PostgreSQL's planner:

- A target entry that `GROUP BY` lists reads its own key, by `ressortgroupref`.
- Another copy of a key without a column is evaluated again. The columns of a subquery's own tables no longer count as columns.
- Another copy of any other key reads the first such entry of the select list. The guess that it reads the first key of `GROUP BY` failed on `CUBE (2, 1)`.

A refusal would have been shorter, but no case needed one. The cost is one more evaluation of a repeated subquery.

Test: `test_copies_of_a_grouping_key_are_null_where_postgres_has_null`.
