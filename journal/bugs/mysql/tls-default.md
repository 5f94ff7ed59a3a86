# LEAK-5: MySQL's default allowed plaintext and verified no certificate

The review of known faults listed it as C4. The default `ssl_mode` was `preferred` for every host, although the cluster's own links refuse that off loopback.

The default is now `verify_identity`, except for a loopback host without `ssl_ca`. It applies to listed replicas too. `required` would have kept more URLs working, but lets anyone on the path take the password.
A URL to a server with a self-signed certificate, or without TLS, now fails until it has `ssl_ca` or an explicit mode. The error names both.

Test: `test_certificate_is_verified_unless_the_host_is_loopback` in `tests/sources/mysql/test_prerequisites.py`.
