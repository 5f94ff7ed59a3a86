# One view returned another's rows

Found by the independent operations tester, with two view names that were equal in their first 63 bytes.

**Cause.** PostgreSQL truncates identifiers, so both names resolved to one relation.

**Fix.** The configuration is refused, with both names. A long name that stays distinct is still accepted.
Two such column names gave no wrong rows, but the tester of the cluster fixes showed that two aggregates without aliases then make
a `fresh` view "not exist". Each such column is now declared with its number as a suffix. A view with over 1,600 columns, which had
the same symptom, gets an error that names the limit.

**Test.** `tests/model/test_long_view_names.py`, `tests/serving/sql/test_long_column_names.py`.
