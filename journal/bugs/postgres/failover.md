# ROW-41: a PostgreSQL failover loses published commits

> Superseded by [A failover to a late standby removed served rows](failover-to-a-late-standby.md).

The manual lists this as a limit, and `test_published_commit_survives_a_failover_to_a_late_standby` shows it. No fix exists
in Crossfeed. Let the primary commit T, let its standby be late, and promote the standby more than 60 s later. Until then,
capture sees the same as if the standby were never promoted, so freshness requires a version with T. Afterwards the source
lacks T, so every exact version lacks it. One of the three promises must break, and Crossfeed keeps exactness and reports a
new generation.

Waiting for standbys that `pg_stat_replication` lists does not help: a late standby may be disconnected, and is then not
listed. Only the operator knows which servers may be promoted, and `synchronized_standby_slots` says that. With it, both
streaming and polling hold a commit back until those standbys have it.
