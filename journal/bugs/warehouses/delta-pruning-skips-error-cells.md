# Delta statistics hid error cells from a pushed condition

The independent tester of the connectors read invalid strings as NULL, and filtered by `IS NULL`. The file's null count was 0, so it was skipped. A row with an
error cell must count as passing, and the pruning ignored that for every operator.

Each comparison of a column that can fail now also keeps the files that may have an error. Valid bounds rule one out for integers and times, and only
equal bounds do for strings. Cost: a condition on a string column that is no partition column skips few files. Lookups by keys are not affected.
Test: `test_statistics_exclude_no_error_cell`.
