# SEC-5: capture counted for `min-replicas-to-write`

> Superseded in part by [Capture counted for `min-replicas-to-write`](capture-counts-for-min-replicas-to-write.md).

The independent tester of failovers found that a primary without replicas accepted writes while capture ran.

The server counts every online consumer whose last acknowledgement is recent, and drops one that sends none, so there is no way to
receive the stream without counting. Refusing the setting would exclude most Sentinel and cluster deployments. Capture now counts the
real replicas in each `INFO`, twice a second, and disconnects or stays away unless they suffice.

The tester's script first waits for a `fresh` view of a primary that has the setting and no replica. That state needs the stream, which
is the bug, so the script cannot pass as written: a first start against such a primary now fails its check of the source, and a running
pipeline's views are `stale`. The test shows that the write then gets `NOREPLICAS`.

Cost: the user needs `+config|get` where the setting is on. Writes can still be accepted for about half a second after a replica
disconnects. Tests: `test_capture_does_not_stand_in_for_a_lost_replica`, `test_check_names_the_permission_that_a_write_quorum_needs`.

## Two regressions

The tester of the connector fixes found both.

One primary without its replica ended the session of a whole cluster, although the others accepted writes. Now only that node's stream is
suspended. Leaving it closed for good fails, because expiry and the last writes before the disconnect move the node's offset, and a cut needs
them. So the stream reconnects up to a known head, at most once a second. The primary accepts writes during those round trips.
Test: `test_primary_without_its_write_quorum_holds_no_other`.

A user with the manual's ACL, or a server without `CONFIG`, was refused although the replicas were healthy. Capture now assumes the
value 1 there, so `+config|get` matters only for a higher one. `test_write_quorum_needs_no_permission_for_config` replaces the test of the refusal.

## Without `CONFIG GET`

`INFO` shows that `min-replicas-to-write` is positive, but not its value: a primary with one good replica gives the same reply for 1 and
for 2. Requiring as many replicas as were ever seen would make the views stale whenever one of two replicas is down under the usual value 1,
and would still miss a first start. So a value above 1 stays open. Expected failure:
`test_capture_without_permission_for_config_does_not_stand_in_for_a_second_replica`.

`INFO` does show the server's own count of good replicas. That count, less the current consumers, now bounds capture's count, so a
`min-replicas-max-lag` below 10 holds too. Test: `test_capture_without_permission_for_config_does_not_stand_in_for_a_late_replica`.

## A suspended stream and `repl-backlog-ttl`

A primary without consumers frees its backlog after `repl-backlog-ttl`, an hour by default, and changes its replication ID. With a value of 2 s, a cluster node without its quorum was scanned
three times in 25 s, each in a new generation, and every checkpoint was right. That is kept, because connecting only to keep the backlog would let the primary accept writes.

## A single primary without its quorum

A scan, and `INFO` polls that show an unchanged offset, cannot replace the stream. Without a backlog the server does not advance its offset, so expiry, or writes while the setting is
lowered between two polls, would go unseen. Only a consumer creates the backlog.

## A script that can pass

Case KS9 fails before its check: its setup waits 90 s for a fresh view, and `run` has exited with "has 0 current replicas and min-replicas-to-write 1". A replacement keeps the check, with 200 writes over
10 s instead of one. It either accepts that exit, or sets the quorum once the view is fresh. Release afdb2f6 let the primary accept all 200 writes in both forms, and this one none.
A developer who did not write the fix confirmed that the setup needs the bug.
