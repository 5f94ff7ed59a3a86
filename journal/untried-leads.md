# Leads that nobody has reproduced or ruled out

From the independent testers and the developers. Each is a suspicion from reading the code or a single observation, and has no test.

- **Queries.** A large series under `LIMIT` is sorted first. `txid_current()` is denied in DuckDB's dialect.
  The type `clock_text` shows in `pg_type`. A query that loses two nodes of a shard fails, also in a rolling restart.
- **Gateway.** Zeroed pages
  and `pg_xact` of a gateway's PostgreSQL have no checksum. A view's own SQL has no guard against deep JSON.
- **PostgreSQL.** A cut of the active capture's link to its source cost 11.4 s.
- **MongoDB.** On 8.2, a shard that is both added and removed during one outage.
- **Cluster.** An upgrade with separate `crossfeed node` processes. The exporter under lost replies.
- **Fault tests.** The cluster fault tests never reach their first fault with about 0.6 cores each.
