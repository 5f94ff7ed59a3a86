# DATA-18: a failover behind one host name removed served rows

Known, and shown with default settings by the independent tester of failover gates: with a proxy or a DNS name in the URL, capture waited for no
standby, and a failover removed 99 of 100 served rows.

Fix: the gate also waits for each standby that the primary reports, with the same timeout. Capture connects to none of them.

| Problem | Decision |
|---|---|
| Without `pg_monitor`, `pg_stat_replication` has no LSNs | Any role sees a physical slot's `restart_lsn`, which is the flushed LSN. A standby with neither cannot be awaited, and `check` names it |
| An archiver flushes only whole segments, so each idle period would cost a 30 s stop | It has no `replay_lsn`. Without `pg_monitor`, a client counts only once it has reported an LSN inside a segment. The default names of backup tools are excluded too |
| An abandoned slot | Only a slot that has been seen streaming is awaited |
| A standby disconnects, which is when it matters | It stays in the session's state, across restarts, until the timeout or until its slot is dropped |
| A standby without a slot has no stable identity | Its name and address, numbered if those repeat. Its PID would make every reconnection a 30 s stop |
| After a failover, the promoted standby would be awaited | A new timeline clears the list |
| Listing the senders for each batch | Rejected for sources without standbys. A new standby is found by the probe, within 5 s |

My first query had an ambiguous column, and the probe's thread suppressed the error, so no standby was awaited and nothing said so. An error of the first probe now ends the session.

Cost: one or more requests to the primary for each batch while it has standbys, and two every 5 s otherwise. Stopping any standby pauses the views once, for up to 30 s.

Tests: `test_standby_that_is_not_in_the_url_is_awaited`, `test_dropped_slot_is_not_awaited`, `test_wal_archiver_and_abandoned_slot_are_not_awaited`.
`test_check_names_a_standby_that_cannot_be_awaited` replaces the test of the warning about `synchronized_standby_slots`, which is no longer true of an awaited standby.
