# LIMIT-9: a slow or lost capture kept its lease too long

Both parts were known from the manual.

**A slow route to the source** was no part of the probe by which a holder and its standby are compared. A capture's probe now also connects to
its source and asks for its identity, and the larger of the two delays counts. A source that is slow for both moves nothing.
Test: `test_lease_leaves_a_capture_with_a_slow_route_to_its_source`.

**The lease grows by 3 s for every 40 shards. This is open.** The growth bounds the captures' total requests to etcd, with six renewals in each lease.
Three renewals would only move the limit from 134 to 267 shards, and would lose leases to short stalls. The coordinator could release the lease of a capture whose
connection has closed, but an overloaded coordinator closes all of them at once, and would then restart every session. That needs a
test with hundreds of captures, and was not built. `test_lease_of_one_of_many_shards_expires_within_10_seconds` is expected to fail.
