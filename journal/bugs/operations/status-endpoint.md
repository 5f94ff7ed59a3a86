# SEC-7: the status endpoint showed source values to any machine

**Found:** By reading the code. The Kubernetes example binds it to every interface, for probes and metrics.

**Cause:** It has no logins, and the page, the JSON and the reasons of `/health/fresh` quote keys and values.

**Fix:** Other machines get only metrics and health without reasons, unless `monitoring.allow_remote_details` is set. A
password was rejected, because the endpoint has no TLS to protect it.

**Cost and limits:** A remote page needs a tunnel or that key. Any user of the coordinator's own machine can still read
it.

**Test:** `test_causes_reach_other_machines_only_if_allowed`
