# Layers inside `serving`

Ten subpackages of `serving` imported each other in cycles, and two contracts forbade only some of those imports. Most cycles had one of three causes.

| Cause | Change |
|---|---|
| `wire` and `sql` each held both basic types and a client's session. `administration`, `definitions`, `subscriptions` and `sharding` each had a part of that session | Those parts are in `sessions` |
| `store`, `scan` and `planning` each held a class that runs whole queries | Those are in `execution`. `encoding` has the row formats, which need `sql` and `store` |
| A table owns its result registry, which created the change log, which scans tables | `get_advice` receives the log's constructor from the scan that wants a result |

Passing that constructor down through the followers and `StoredTable` was rejected without being built: it would change five constructors for one call. Ignored imports and re-exports were not needed.
The layers contract is exhaustive, so a new subpackage must be added to it.
