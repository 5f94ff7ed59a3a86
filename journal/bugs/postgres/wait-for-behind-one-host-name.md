# Behind one host name, `wait_for` followed the former primary

Found by the tester of the connectors' fixes. A standby was promoted and the URL's only host moved to it, while open connections stayed on the writable former primary. `wait_for` returned without a commit on the new one.

[The earlier fix](wait-for-followed-a-former-primary.md) asks the URL's other hosts, and there were none. A single host was probed only every 5 s.

While the primary has standbys, each probe of the head now counts them. For 5 minutes after one has stopped streaming, it also opens a new connection to the URL. That costs two more requests a second, and then two connections a second.

Still open: a promoted standby whose WAL sender lingers, as in a network partition, a name that moves after those 5 minutes, and a server that never was a standby. Those leave the window of 5 s.
A new connection for every head would close it, but starts two server processes a second for every source.

Tests, in `tests/sources/postgres/failover/test_standbys.py`: `test_head_is_insufficient_once_the_only_host_leads_to_the_promoted_standby`, and the expected failure after it.
