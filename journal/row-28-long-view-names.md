# One view returned another's rows

Found by the independent operations tester, with two view names that were equal in their first 63 bytes.

**Cause.** PostgreSQL truncates identifiers, so both names resolved to one relation.

**Fix.** The configuration is refused, with both names. A long name that stays distinct is still accepted.
Two such column names give no wrong rows: the gateway's PostgreSQL refuses the definition, which is logged, so only DuckDB's
dialect reads that view.

**Test.** `tests/model/test_long_view_names.py`.
