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
Test: `test_former_primary_that_is_listed_first_is_not_followed`.

That left a capture which never loses its connection to the former primary. So a thread of each session now probes the hosts every 5 s, and
another primary ends the session. The next one applies the rules above. A URL with one host is probed too, because a proxy or a DNS name
moves only new connections. Probing in the log's thread was rejected: a host that drops packets would delay batches by 2 s.

Cost: one short connection to each host every 5 s, and one query on a primary. A former primary that returns as writable now makes views
`stale` at once, not at the next reconnection. Its timeline does not show which server the application uses.
What remains: a capture that cannot reach the new primary. Nothing that it can observe differs from a standby's outage, which must not stop it.
Tests: `test_running_session_notices_a_second_writable_host`, and the three that follow it, of which the last is an expected failure.
