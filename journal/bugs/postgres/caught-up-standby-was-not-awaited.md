# A standby that has caught up is not awaited while views are being created, so a failover removes served rows

Found by the independent tester of histories.

- **Trigger.** The URL lists the primary and its standby. The standby was skipped once: it was down when capture first started. It returns and catches up. Meanwhile a user runs one
  `CREATE MATERIALIZED VIEW` over a new table every few seconds, as a dbt run does. After 30 s the standby's link stalls for 1.5 s, and the primary fails.
- **Effect.** Capture still serves commits that the standby lacks, although it has been current for 30 s. The failover removes served rows: 855 become 810, and 869 become 823. The view is `fresh`, with no message.
- **Figures.** 2 of 2. The control, which creates no view, lost no row. A history under load found it first: a standby was rebuilt during a repair, whose comparisons restarted
  capture's session twice. A failover 6 s after the standby's return removed served commits from all four views.
- **Promise.** B2 and PG21. postgres.md: views go on without a skipped standby "until it has caught up". It differs from DATA-5, in which an awaited standby is skipped wrongly.
- **Cause (read).** `PrimaryMonitor._probe_hosts` in `sources/postgres/failover/primary_monitor.py` awaits a known host again only at a session's second probe, 5 s after the first, because `_previous_lsn` starts at 0.
  Each new backfill, repair or reconnection starts a new session, and `StandbyState` carries only `is_awaited = False` over. So sessions of under 5 s never await it, and each restart of Crossfeed has a window of 5 s.
  The first probe can compare the standby with the session's checkpoint, or with the primary's LSN that was read just before.

Script: `caught_up_standby_is_not_awaited.py`.

**Fix.** The LSN that a standby missed is stored with the session's state, and a session's first probe resumes the wait if the standby has it. A new timeline clears it.

**Cost.** A standby that is steadily over 30 s late delays each new session once, for up to 30 s.
**Test.** `test_skipped_standby_that_has_caught_up_is_awaited_from_the_start_of_a_session`.
