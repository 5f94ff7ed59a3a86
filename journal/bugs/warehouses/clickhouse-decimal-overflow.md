# ROW-22: a ClickHouse Decimal beyond its precision counted as 0

The independent tester of the stores found it with a `SummingMergeTree`. The server does not enforce the precision, and
Arrow's cast to the same type checks nothing. Values are now validated, `Decimal` columns have error columns, and pushed
filters keep such rows. Cost: a validation pass, not measured.
Test: `test_value_that_does_not_fit_is_an_error_cell_that_no_predicate_hides`.
