# STOP-33: `DateTime64(7)` and `DateTime64(8)` outside 1677 to 2262

The independent tester of the stores found the year 1 changed and the year 9999 refused. Capture converted such columns to
nanoseconds, in order to find fractions of a microsecond, and nanoseconds have a smaller range.

They now come as decimal microseconds, whose cast to an integer finds the same fractions. Cost: the row hashes of these
tables change, so the first poll after the upgrade fetches them once. Test: `test_fine_timestamp_keeps_its_whole_range`.
