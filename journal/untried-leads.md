# Leads that nobody has reproduced or ruled out

From the independent testers and the developers. Each is a suspicion from reading the code or a single observation, and has no test.

- **Queries.** `generate_series(min(id), max(id))` in a select list is
  limited to 100,000 values, although it has one input row. A large series under `LIMIT` is sorted first. `stddev` of very large integers
  overflows. `txid_current()` is denied in DuckDB's dialect.
  The type `clock_text` shows in `pg_type`. A query that loses two nodes of a shard fails, also in a rolling restart.
- **Gateway.** `/health/fresh` may stay 200 if one backend of a gateway's PostgreSQL is paused. Zeroed pages
  and `pg_xact` of that PostgreSQL have no checksum. A view's own SQL has no guard against deep JSON.
- **PostgreSQL.** A cut of the active capture's link to its source cost 11.4 s.
- **MongoDB.** On 8.2, a shard that is both added and removed during one outage.
- **Cluster.** An upgrade with separate `crossfeed node` processes. The exporter under lost replies.
- **Fault tests.** The cluster fault tests never reach their first fault with about 0.6 cores each.
