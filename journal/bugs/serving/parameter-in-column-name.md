# A JDBC statement failed because a column's name held a parameter's value

**Found:** By the independent tester of the fixes, on that of ANS-2, in DuckDB's dialect.

**Cause:** JDBC reuses an earlier portal's description, whose names have the earlier values. Only the names that NULL
gives were excused.

**Fix:** The name of any column that depends on a parameter's value is not compared. Its type and all other names are.

**Cost and limits:** None.

**Test:** `test_portal_name_that_contains_an_earlier_parameter_value_is_no_change`
