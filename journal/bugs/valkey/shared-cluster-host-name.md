# Capture reads one Valkey cluster node for all primaries, and serves a third of the rows

Found by the independent tester of stores.

**Trigger.** The nodes have different IP addresses, one port, and one `cluster-announce-hostname`, such as the name in a shared certificate or a service's name.
`cluster-preferred-endpoint-type` has its default, `ip`, so other clients use the addresses and work. The URL lists the three addresses. There is no fault.

**Effect.** The view is `fresh` with one node's keys. `wait_for` returns, `check` prints "No problems found", and `verify` prints "No differences".
The position has the same replication ID three times.

**Figures.** 98 of 300 rows. Without the host name, 300.

**Promise.** B1 and F11.

**Cause,** read from the code. `list_primaries` prefers the host name, whatever the preferred endpoint type. Neither `Cluster.create_copies` nor `connect_to_primaries` checks
that the server at an address has the expected node ID: `_check_primaries` compares only the list of primaries, which every node has.
So an outdated DNS record that leads to another node should have the same effect, which was not tested. Compare the `myself` line with the expected ID.

**Fix.** A host name that two nodes announce with one port is not used. Each connection to a primary also compares the node's own ID with the expected one, and falls back to the IP address.
Stored copies that had followed one node several times match only that node, so the others are scanned at the first start.

**Cost.** One `CLUSTER NODES` for each connection. **Test.** `test_host_name_that_leads_to_another_node_is_not_followed`.
