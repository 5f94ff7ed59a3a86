# TEST-1 to TEST-3: fault checks that could not fail

**Found by:** the reviewer who listed the promises.

**Symptom:** `delay-log:erp:600` passed with a lag of 25 s. The suite ignored even the 60 s limit, and the checker gave
a silent source 30 s.

**Cause:** The proxy delayed only replication streams, and capture switches to polling through SQL when it is far
behind. Nothing checked that a fault had an effect.

**Fix:** The proxy also delays polls, and `fault_effect` fails a run whose log was not late. With a delay of 80 s, the
lag now reaches 93 s. The suite asserts the 60 s, and a silent source gets 15 s. A further test keeps a coordinator and a capture slow
until their standbys hold the leases. It fails for both when `MIN_SLOW_DELAY` is out of reach.

**Cost and limits:** The checker still compares only sampled versions, and its oracle follows no change of generation.
[The catch-up after 10 minutes](../../decisions/testing/fault-matrix.md#postgresqls-log-10-minutes-late) misses its limit.

**Test:** `test_delay_without_an_effect_fails_the_run`, `test_view_must_be_stale_within_15_seconds_of_a_silent_source`,
`test_lease_moves_from_a_slow_node_to_its_standby`
