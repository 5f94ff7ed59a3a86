# A constant that equals a key of `ROLLUP` became NULL

> Superseded in part by [Equal keys of `ROLLUP` shared one value](equal-keys-of-grouping-sets.md).

**Found by:** the independent tester of queries, as a lead.

**Symptom:** `SELECT 1, count(*) FROM t GROUP BY ROLLUP (1) HAVING count(*) > 1` lost its total row, and `count(*) + 1` was NULL in that row.

**Cause:** PostgreSQL's parser replaces every expression that equals a key with a reference to it. Its planner restores those that have no column. The
gateway reads the parser's tree.

**Fix:** `_convert_constant_key` restores them too, except in the target entry that `GROUP BY` lists.

**Cost and limits:** A key that is a subquery of a table, and one constant listed as two keys, still share one value
(`test_copy_of_a_constant_grouping_key_is_independent`, expected to fail). No fix was attempted for those.

**Test:** `test_constant_that_equals_a_grouping_key_keeps_its_value`
