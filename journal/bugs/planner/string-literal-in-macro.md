# A string literal beside a column stopped the view

Found by the independent engine tester: `coalesce(valid_to, '9999-12-31') - valid_from` passed `check`, and failed
with a binder error at the first row.

Cause: the engine defines each expression as a macro, which DuckDB binds when it is created. Its parameters had no
types, so the `coalesce` was text.

Fix: the parameters have the types of the columns. Cost: none measured.

Test: `test_string_literal_takes_the_type_of_a_column`.
