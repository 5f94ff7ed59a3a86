# DATA-18: without Sentinel or a cluster, no Valkey replica was awaited

Known, and shown with default settings by the independent tester of failover gates: an operator promoted a replica, and 100 of 100 served rows reverted.

Cause: `replica_timeout_seconds` defaulted to 0 there, "since nothing is known to promote a replica". Kubernetes operators and managed services do.

Fix: the default is 30 everywhere. Capture connects to no replica that neither Sentinel nor a cluster lists, and uses the acknowledgements in the primary's `INFO`.

- If the URL leads to a replica, the gate had looked at that server's own replicas. It now waits for the primary's, unless the URL's is the only one.
- A replica that has been bypassed and is disconnected is forgotten. Nothing else says that it has been retired, and its warning would have stayed for good.

Cost: about 0.7 s of lag for a source with a replica, since acknowledgements come once a second.

Tests: `test_published_write_survives_a_failover[standalone]`, now without the setting, `test_other_replica_is_awaited_if_the_url_leads_to_a_replica` and
`test_retired_replica_is_forgotten_after_the_timeout`.
