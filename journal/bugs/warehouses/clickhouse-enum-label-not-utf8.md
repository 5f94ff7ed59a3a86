# A ClickHouse enum label that is not UTF-8 ended `crossfeed run`

The independent tester of the connectors reported the lead. The catalog's rows were cast to text, and a type's name contains its labels. Invalid bytes there are
now replaced, and a cell with such a label is an error. Test: `test_value_that_does_not_fit_is_an_error_cell_that_no_predicate_hides`.
