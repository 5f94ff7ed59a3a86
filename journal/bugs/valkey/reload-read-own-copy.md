# A reloaded view came from capture's copy of Valkey

The independent tester of the operator's tools made an unlogged write, ran `drop --view`, and started again. Another view kept the session's copy of the keys alive,
so the reloaded view had the same wrong row. Only a repair made the session scan.

Every new backfill that reads its source now does. Cost: one scan for a view that no other view's mirror can supply, during which the source's position waits.
Test: `test_view_without_donors_reads_the_server_and_not_captures_copy`.
