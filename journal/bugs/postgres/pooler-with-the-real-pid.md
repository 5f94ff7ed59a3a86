# LEAK-5: a pooler that reports the server's PID was not recognized

A limit that [the first fix](connection-poolers.md) had recorded. Capture's session settings could reach such a pooler's other clients.

Fix: a connection counts as direct only if `application_name` also came from its startup packet. A pooler sets it with `SET`. Otherwise the token decides, as before.
Always sending the token was rejected again, because it overrides `PGOPTIONS` and service files.

Cost: the first query of each connection reads `pg_settings`. A pool that reports real PIDs *and* starts its sessions with the client's name still passes.

Test: `test_pooler_that_reports_the_real_pid_is_refused`, with PgBouncer and an imitated PID. No real pooler of that kind was run.
