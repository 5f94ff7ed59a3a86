# A paused PostgreSQL process blocked a query beyond its timeout

**Found by:** the independent tester of queries, who sent SIGSTOP to the backends of a gateway's PostgreSQL.

**Symptom:** The next query ignored `statement_timeout` and cancel requests. With a query node's PostgreSQL paused, queries with `initcap` timed out.

**Cause:** libpq's calls block, and the gateway cancels them with SIGINT, which a stopped process does not handle.

**Fix:** These are the node's own processes, so it sends SIGCONT to a backend that it borrows or interrupts, and to the postmaster before it
connects and when it stops the server. A running process ignores that signal. SIGKILL was rejected, since it ends every other statement too.

**Cost and limits:** One system call for each borrowed connection. Internal statements, such as those that apply settings or read
the catalog, have no cancellation and still blocked. So every backend in use now gets SIGCONT at least twice a second. A backend's id is unknown
while its connection is being opened, so after a second of that the postmaster and all its children get the signal. The children are read from
`/proc/PID/task/PID/children`. On a kernel without that file, only the postmaster is resumed.

A server that was paused during its own start blocked that start forever. The wait now has a timeout for each ping, and sends SIGCONT between pings.

**Test:** tests/serving/sql/test_paused_postgres.py
