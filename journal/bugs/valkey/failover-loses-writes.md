# ROW-41: a Valkey failover takes published writes out of a view

> Superseded by [A Valkey failover removed served rows](failover-removes-served-rows.md).

The author of the list of promises found it in the manual. No fix is possible.

Let a primary acknowledge a write while its replica is cut off. In one run the primary lives on, so the write must be served
within 60 s. In another it dies after that, and the replica is promoted. Capture sees the same until then, so it has served the write
in both. In the second run the source now lacks it, and a version must equal the source. Keeping the row breaks that, and
dropping it is this bug.

Serving only what every replica has acknowledged gives up the 60 s whenever a replica is down, and does not help a server without
replicas that restarts from an older file. The loss is visible, as a higher `generation`.
Expected failure: `test_published_write_survives_a_failover_that_loses_it`.
