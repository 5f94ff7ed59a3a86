# A second TRUNCATE made the first look like a rewrite

**Found by:** an intermittent failure of `test_late_standby_is_skipped_if_partition_events_postpone_every_version`, whose two connections both truncate a partition.

A partition's new file is harmless if its first index has the next file node, which only `TRUNCATE` leaves. The table's file node came from the reading of the catalog, and the index's from a later query.
After another `TRUNCATE` between the two they no longer matched, and the table was repaired for nothing. No result was wrong.

The catalog's one statement now compares both. `test_truncation_just_after_the_reading_of_another_needs_no_repair` puts the second statement at exactly that point.
