# Dropping an unused column that the file declares stopped its table

The independent tester of migrations left this as a lead, and a test confirmed it. The check that catches a misspelled
name in `tables.NAME.columns` also ran at each start of a session. It now accepts a missing column if the table is already
published and has a dropped column. A renamed or retyped one still needs its declaration corrected, as the error says.

Cost: a misspelled declaration for such a table is ignored, which leaves the column an exact `numeric`.
Test: `test_unused_column_that_is_still_declared_can_be_dropped`.
