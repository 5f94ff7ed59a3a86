# ANS-23: wait_for and the lag compared two machines' clocks

**Found:** In the manual's list of limits. With capture's clock ahead, `wait_for` without a position returned early, and
the lag was too small.

**Cause:** Capture set `complete_at` by its clock, and the gateway compared that with its own.

**Fix:** `wait_for` waits for the log's head as an offset (see ANS-6). For the lag, captures and gateways estimate the
coordinator's clock from a round trip every 2 s, and make the smallest correction that is consistent with it, so a slow
round trip does not spoil the estimate. A timestamp in each report was rejected: its time in transit would count as
freshness.

**Cost and limits:** Two more message types. The lag is off until the next version after the coordinator's own clock
changes.

**Test:** `test_capture_clock_that_is_ahead_does_not_end_the_wait`,
`test_clock_keeps_the_precision_of_the_shortest_round_trip`

**Remainder:** An independent tester started a gateway with a slow clock while no coordinator ran. It used its own clock, and showed `fresh` with a lag of 0. Until its first sample, a gateway now
shows an infinite lag, and so never `fresh`. That also costs a gateway with a right clock its figure. Test: `test_gateway_that_has_not_read_the_coordinators_clock_has_no_bound_on_the_lag`.
