# A stored plan lacked the error columns of a fix

**Found by:** the independent tester of operations.

**Symptom:** After an upgrade from format 2, an overflowing ClickHouse `Decimal` stopped its whole source, or left its
view stale after the value was corrected.

**Cause:** The fix of ROW-22 gave `Decimal` columns error columns, but only in new plans. So did the fix of maps with a
repeated key, and a migration from format 1 adds none while a source is down.

**Fix:** The coordinator describes the tables of each build from an earlier release, until its sources answer. A build
that lacks an error column gets a successor. The others are marked as checked.

**Cost and limits:** One description of each table after the upgrade. A column that gains an error column is read again,
and the other columns are copied.

**Test:** `test_column_gains_the_cell_errors_of_the_new_release`, on an archive that the earlier release wrote.
