# Views were repaired from a former primary that had returned

A tester once saw a stale view after the old primary of a URL with two hosts was started again. The developer reproduced worse: at
capture's next reconnection, the view was repaired from that server. It lost every write since the failover, and stayed `fresh`.

Cause: libpq takes the first host that accepts writes, and its older timeline counted as a log gap.

Failed attempt: taking the highest timeline. The independent tester noted that a standby which is promoted for a drill then wins over
the real primary.

Fix: with several hosts, each pool first tries all of them, and fails if two accept writes. Otherwise it puts the primary first, so a
running session stays with it. That does not help while the current primary is down, so a session also refuses a timeline from which its checkpoint's was promoted. A URL with one host is
repaired as before, which is how an operator goes back on purpose.

Cost: one short connection to each host for each pool, and 2 s for a host that drops packets.
What remains: a capture that never loses its connection to the former primary, or has no checkpoint from the new one while that is unreachable.
Test: `test_former_primary_that_is_listed_first_is_not_followed`.
