# STOP-6: one table without a privilege stopped its shard

The independent tester of migrations replaced a table under a publication that the owner had created. The role could not
publish the new table, and a session started only if all of its tables passed every check. Revoking one grant and enabling
row-level security, which were leads, had the same effect.

A resumed session now leaves such a table out, and reports the cause as that table's error at each checkpoint. It checks
the privileges every 2 s, and ends once they are there. The stored state names the tables that were left out, so the next
session reports a gap for them. A shard whose tables all lack a privilege still stops.

The independent tester of the fixes then lost the slot in that state, and the repair did not start, because a new log
required all privileges. It now allows what a resumed session allows.

Cost: a repair of that table. Test: `test_table_that_lacks_a_privilege_is_repaired_once_it_has_it`.
