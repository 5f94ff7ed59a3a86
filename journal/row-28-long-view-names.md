# One view returned another's rows

Found by the independent operations tester, with two view names that were equal in their first 63 bytes.

**Cause.** PostgreSQL truncates identifiers, so both names resolved to one relation.

**Fix.** The configuration is refused, with both names. A long name that stays distinct is still accepted.
Column names have not been examined.

**Test.** `tests/model/test_long_view_names.py`.
