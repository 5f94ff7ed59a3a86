# Through a connection pooler, settings reached other clients and slots leaked

**Problem.** The manual said that a pooler cannot carry replication, so nothing looked for one. PgBouncer carries it since 1.23.
In transaction mode, Crossfeed's `SET`s stayed on the shared server session, so the role's other clients committed with
`synchronous_commit = local`. One `crossfeed check` was enough, also on 1.18. In session mode, each start left a temporary slot
copy, because `DISCARD ALL` keeps slots. `check` passed on 1.18 too, which refuses every replication connection.

| Option | Result |
|---|---|
| Support poolers with `SET LOCAL` and explicit drops | Not built. Slot copies, exported snapshots and the timeouts that end them after a crash all need a session that ends with its client |
| Refuse if `pg_backend_pid()` differs from the PID in `BackendKeyData` | The first plan. It also refuses proxies that only route cancellations. Neon's makes its own key (its pull request 1052), and gives each client a session |
| Also accept if `pg_settings.source` of `application_name` is `client` | No second connection, but a pool whose own startup packet names `crossfeed` would pass |
| Always send a random token in `options` | Sound, but changes every user's startup packet, and overrides `PGOPTIONS` and service files |
| **Compare the PIDs. Only if they differ, reconnect with the token, appended to the effective options** | Chosen. A session that has the token was started for this connection. PgBouncer refuses the parameter or drops it |

The test is in `open_connection`, which every command uses, and is part of the query that already read the server's start time.
That query now runs before the `SET`s. `check` also opens a replication connection, unless the slot is active:
a running capture may hold the last of `max_wal_senders`. Planning does not, so that `apply` needs no spare sender.

**Cost.** No additional request for a direct connection. Behind a key-replacing proxy each connection is opened twice:
an identity query took 16 to 29 ms instead of 10 to 14 ms (three alternating medians of 60, loopback, a loaded machine).

**A wrong guess.** I expected `pg_settings` to be identical afterwards. PgBouncer itself sets each client's `application_name`
on the session, and leaves it to a next client that sends none. That label is the one remaining trace.

**Limits.** A pooler that reports the real PID is not recognized, and fails only if it refuses replication. The key-replacing proxy was imitated in the client.

**Tests.** `tests/sources/postgres/test_pooler.py`, run with Debian's PgBouncer 1.18 and a build of 1.26.2. conda-forge has none.
