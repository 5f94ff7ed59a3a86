# A timestamp beyond the year 9999 in a Delta checkpoint ended capture at every start

The independent tester of the connectors wrote such a value to a table with `writeStatsAsStruct`. The reader converted the whole `add` action to Python
objects, with its typed statistics and partition values, and `datetime` overflowed.

The typed partition values are now dropped. Typed statistics are converted only where there is no JSON, and a file whose bounds Python cannot hold has none.
Test: `test_struct_statistics_beyond_the_year_9999_are_ignored`.
