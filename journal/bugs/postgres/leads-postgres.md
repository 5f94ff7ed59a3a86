# PostgreSQL leads that were ruled out

| Lead | Experiment | Result |
|---|---|---|
| `pg_terminate_backend` with a timeout can fail with EPERM in `StreamReader.release_slot` | The server raised that error (XX000) for this statement three times in a row, under writes | Each cost one reconnection of about a second. The view had every row, without a repair |
| Upgrades with several URLs | Release 0.1.0 loaded two shards. Both got writes before the upgrade, which kept the URLs once and swapped them twice | The view became exact, no read had a row twice, and each server had only its own shard's slot and publication |

The stream reader does not share `slot.release_slot`, which ends whichever process holds the slot. A deposed capture would then end its successor's stream.
