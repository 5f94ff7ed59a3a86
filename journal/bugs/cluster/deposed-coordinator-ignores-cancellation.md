# A deposed coordinator never became a standby again

**Found by:** the lead developer, in the fault run of LIMIT-6.

**Symptom:** `partition:coordinator` cost 19.6 s against a limit of 10, because no standby took over. The other coordinator had been paused in
the previous fault. It logged "another process has taken over" once a second for the remaining ten minutes, and never waited for the lease. The
loss of the active coordinator would have stopped every view for good.

**Cause:** After the pause, the write of a version's objects timed out while its successor was being computed. The lost lease then cancelled
the view's task. `commit_versions` awaited the failed commit in a `finally` clause, so its `TransientError` replaced the `CancelledError`. The
maintainer retried, and the coordinator's task group waited for it for ever. The maintainer of a removed view could survive in the same way.

**Fix:** A cancelled chain discards the commit's outcome. No other `finally` clause of a role awaits anything. The only `asyncio.wait_for`,
which in Python 3.11 discards a cancellation that coincides with the result, became `asyncio.timeout`.

**Test:** `test_failed_commit_does_not_discard_a_cancellation`
