# DATA-5: capture's own outage counted as a standby's delay

The independent tester of failover gates paused capture for 35 s, with a partitioned table and a standby that was 3 s late. Capture skipped the
standby after one second, and a failover removed 179 served rows in a rerun.

Cause: the gate measured the age of the oldest *unpublished* commit. After a pause, partitions allow no checkpoint before the head, so that commit
was 35 s old although the standby had it. The measure had been added for [recurring partition events](standby-timeout-did-not-bound-the-delay.md).

Fix: it is now two measures, and neither includes an outage.

- The age of the first commit that the standby *lacks*. The time is taken before the standby is asked, so a pause between the two cannot inflate it.
- The time that the gate has itself spent waiting since the last checkpoint. Each interval between two polls counts for at most its batch's duration and 2 s.

The tester also read that a standby that is steadily over 5 s late was never awaited again, since it had to reach the previous probe's LSN. It now
has to reach that of five probes ago. Flapping costs nothing more, because either state bounds the lag by 30 s.

What remains: a standby that is unreachable, and whose slot is unknown, counts as lacking the first unpublished commit.

Tests: `test_outage_of_capture_is_no_delay_of_the_standby`, `test_skipped_standby_that_is_several_probes_late_is_awaited_again`. The five older tests of the timeout are unchanged.
