# ANS-26: a replaced primary or a late replica looked `fresh`

The author of the list of promises found it in the manual. The head of the log was the offset of whichever server capture followed.

While no Sentinel answers, the head now counts only if every replica that they knew still follows the primary, since only such
a replica can have been promoted. For a replica's URL, the head is its primary's offset. Where that primary cannot be asked, 11 s
without the primary's PING makes the source unreachable.

The first version took the number of replicas from `num-slaves`. That includes capture itself after ten seconds, so any outage of the
Sentinels stopped capture. It now comes from `SENTINEL REPLICAS` at the start of a session, and from the replicas that capture has seen since.

The developer found that only a session's start looked for the primary. A cut of that link ended the session, and the next one silently measured the lag at the replica for good.
Capture now asks again every 20 s, and meanwhile reports that the replica's lag is unknown. Cost: up to 2 s more reported lag at each attempt.
Test: `test_lag_is_reported_as_unknown_until_the_primary_answers`.

The views were still `fresh` with a replica whose primary capture cannot reach, and whose stream flows but is late. The stream has no timestamps, so that
replica looks like a current one: a stream that is always 60 s late has the same bytes at the same intervals as that of a primary whose writes came 60 s later.
Counting PINGs would show only a growing delay, and the times in `PEXPIREAT` include an unknown TTL. Refusing such a replica would refuse a documented setup. Cost: one more connection, and 2 s at the start of a session if the primary does not answer.

Tests: `test_head_is_confirmed_without_sentinels_only_while_every_replica_follows`, `test_head_of_a_late_replica_is_its_primarys`,
`test_replica_with_a_silent_link_has_no_head`.

Since the delay cannot be measured, capture's record and each cursor now carry the reason. The view advances, but is `lagging` with an infinite lag, and `/health/fresh` fails.
Freezing `complete_at` was rejected: `crossfeed.wait_for` would never return in a setup that the last release documents, and a first start has no earlier time to keep.
That call, without a position, therefore still refers to the replica. Cost: a current replica is `lagging` too if its primary cannot be queried.
Test: `test_view_is_not_fresh_while_its_replicas_lag_is_unknown`.

Two costs that the tester of the connector fixes pointed out are kept. A dead replica that the Sentinels list counts as one that may have been
promoted: ignoring those with `s_down` would trust a Sentinel on the old primary's side of a partition. And with a `repl-ping-replica-period`
above 11 s, an idle replica whose primary capture cannot ask is unreachable between PINGs, because it looks like one with a dead link.

The replica count does not fall within a session, also after a planned removal. That is kept: `SENTINEL RESET` empties the list for up to 10 s, and so does a missing
permission, so a shorter list does not show a removal. It matters only while no Sentinel confirms the primary, and the next session counts again.

## A failed attempt at `wait_for` with an unknown lag

Capture was changed to report no head while the lag is unknown, so that the call could not return early. On a current replica whose primary denies `INFO`, the call then ran into its
10 s timeout although the view had every write, and would never have returned. The change was undone, since the last release documents that setup and that call.

Nothing else can stand in for the primary's offset. A replica refuses `WAIT` and `WAITAOF`, and its `ROLE` has only its own offset. A `PING` in its stream may have been sent before the call.
Expected failure: `test_wait_includes_a_write_that_a_replica_with_an_unknown_lag_lacks`.
