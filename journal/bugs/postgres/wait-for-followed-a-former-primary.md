# DATA-19: `wait_for` returned without a commit on the new primary

Known, and shown by the independent tester of failover gates: capture was cut off from a standby in its URL, which was promoted while the old primary
stayed writable. `wait_for` returned without the caller's commit. [That had been chosen](former-primary-was-followed-as-fresh.md), so that a dead standby would hang no call.

| Option | Verdict |
|---|---|
| Wait while the lag is unknown | Not enough. The lag becomes unknown only at a probe of the hosts, up to 10 s after the cut |
| Delay each call until the next such probe | Up to 5 s for every call |
| With each probe of the head, confirm that every other host is still a standby (chosen) | A reachable host answers itself. For an unreachable one, its WAL sender must flush a new barrier within 0.5 s |

A call with a position waits too, since the former primary's LSNs say nothing of the new one's.

Cost: two requests a second to each standby in the URL. While a listed host is dead, as after an ordinary failover, `wait_for` does not return until
the host is back or is removed. The views go on.

Tests: `test_head_is_sufficient_only_while_no_host_can_have_been_promoted`. `test_dead_standby_stops_no_view_and_holds_wait_for` replaces the test that asserted the old choice.
