# ROW-21: a repair of Valkey compared the view with capture's own copy

The independent tester of the operator's tools made an unlogged write. `verify --repair` printed "Repaired." and left the row
wrong, because a Valkey session serves chunks from its stored copy of the keys.

A session is now told which tables are in repair, and scans them first. The difference goes into the log, so it also corrects
the table's other views and later `HINCRBY`s. Cost: one scan for each repair, during which the source's position waits.
Test: `test_repair_reads_the_server_and_not_captures_copy`.
