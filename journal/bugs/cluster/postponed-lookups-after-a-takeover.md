# A capture's takeover made a pre-filtered view read its table again

**Found by** the fault matrix with `--access prefilter`, at 67e67a2. `partition:capture-erp` cost 70.6 s, and the view was repaired with the cause
"a version took longer than the source keeps the history". `kill` and `empty-disk` of that capture cost 11.1 and 11.3 s.

**Cause.** A regression from [STOP-10](locked-table-stops-view.md). The lookup that was in flight failed after 3 s, so its source was held for
three times as long, although the standby had taken over at once. Meanwhile the other sources' changes needed lookups at the held position, which
precedes the new session's first snapshot. Three such failures in a row counted as an outrun history, and widened the mirror.

**Fix.** A new session of capture ends the delay.

**Failed attempt.** Not counting any attempt during the delay made `test_mirror_is_widened_by_a_repair` fail. A source refuses a position before
capture reports that, so a version that really outlasts the history is postponed first, and has to be counted afterwards.

**Test.** `test_postponed_lookups_resume_when_another_capture_takes_over`.
