# Leads in the connectors and the export that showed no bug

| Lead | Experiment | Result |
|---|---|---|
| A Valkey URL is edited from a primary to its late replica | A reload of a running pipeline, with the replica 900 of 1,000 rows behind | The view kept 1,000 rows, was `stale` with the cause, and continued once the replica had caught up |
| `verify` during a Valkey resharding | 12 runs on 30,000 keys, 6 of them under increments, while 3,000 slots moved back and forth | No false report and no failure |
| A paused exporter overwrites `_last_checkpoint` | Its writes were delayed until a successor had deleted that version, with and without the checkpoint file | The pointer does go back until the next checkpoint. `deltalake`, Polars and ClickHouse read the current rows. Spark was not tried |

MongoDB 8.2 remains untried, since the available builds of conda-forge include none.
