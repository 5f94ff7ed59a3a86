# A union of a `char(n)` choice and text was refused

A tester of the fix for ROW-30 gave three leads.

1. `coalesce(char_col, text_col)` in a `UNION` with text was newly refused. The choice now has PostgreSQL's type, `char`,
   and every union of `char` and text was refused. Fix: such a union has the type of its first branch, as in PostgreSQL.
   Test: `test_each_char_value_keeps_its_own_padding`, which compares with PostgreSQL. It replaces the assertion of the
   refusal.
2. The output of `coalesce(char_col, text_col)` lacks the text's trailing spaces, which the second release kept. Left as it
   is: the value is a `char` in PostgreSQL, and every `char` is output as PostgreSQL's cast to `text` gives it. With the
   spaces, the column could not be served as a `bpchar`, whose stored values have none. `char_col::VARCHAR` keeps them.
3. `LIKE 'q_'` missed `'q '` in a `bpchar` column without a length. See [its entry](../postgres/bpchar-padding.md).

A second tester then found that the first fix gave `'a ' UNION ALL 'b' UNION ALL char_col` the type `char`. PostgreSQL
resolves a pair of branches at a time, so two leading literals or NULLs make the column `text`. The binder now does the
same. Test: `test_union_resolves_its_type_for_one_pair_of_branches_at_a_time`.
