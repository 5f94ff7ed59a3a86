# A lambda that returns a plain `numeric` column was refused

Found by the independent tester of views, as a lead: `list_transform([1, 2], lambda x: amount)` gave "this form of select list is not supported".

Cause: the lambda's result becomes a `DECIMAL(38,18)`, but the rewriter did not record that it had changed the SQL. So the binder
compared the type with that of the original SQL.

Fix (`planner/source_types/rewriter.py`): a lambda whose result has a source type records that, as every other operator does. It costs nothing.

Test: `test_lambda_may_return_a_plain_numeric_column` in `tests/sources/postgres/values/test_source_type_lists.py`.
