# An upgraded view was fresh with the rows of an earlier release

> Superseded in part by [Wrong rows of earlier releases survived an upgrade](wrong-values-survived-an-upgrade.md)

A view whose plan may give wrong rows was `fresh` until its rebuild was published, and rows that an earlier connector had lost stayed
lost until an operator ran `verify --repair`. With the compactor paused, the released program showed such a view without any message.

The coordinator now reports the cause while the build has an outdated plan. That alone left the seconds before its first report, so a
gateway also derives a cause from the stored records.

| Way to request the repair | Result |
|---|---|
| Report the builds as damaged, as `verify --repair` does | Compares every source. Delta Lake has no checksums, so that reads all its tables, which the archives' tests forbid |
| A table gap in the capture's record | Needs an offset after the checkpoint, which an idle source may never reach |
| A step in `migration/` | Format 2 has no migration, and a step would race with the coordinator's first write of each record |
| **The coordinator adds a repair to each record, before its maintainers start** | Chosen: it is fenced, and selects shards |

Only builds with planner version 0 are repaired, which are those of the releases before 0.3.0. One that is still loading starts again.
Delta Lake sources are left out, so for them `verify --repair` remains an upgrade step.

The cost is one checksum comparison of each table, during which its views are `stale`; a Valkey source is scanned. In the archived
PostgreSQL pipeline, 19 updated orders caused a fetch of 19 of 26 buckets, and no other table's comparison fetched a row.
