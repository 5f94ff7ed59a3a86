# SEC-9: rows travelled unencrypted off loopback by default

**Found:** By reading the code and the manual's examples.

**Cause:** TLS was optional everywhere, and so was a login to etcd.

**Fix:** Off loopback, a node needs the cluster's TLS files, etcd needs TLS and a login, and a gateway needs a
certificate. `cluster.trusted_network` and `gateway.allow_plaintext` allow the rest explicitly. The manual and deploy/
use TLS.

**Cost and limits:** A cluster without TLS must add those keys before it upgrades.

**Test:** `test_listening_off_loopback_needs_tls`, `test_etcd_off_loopback_needs_tls_and_a_login`,
`test_listening_off_loopback_needs_users`
