# ROW-9: a stale Sentinel sent capture back to the old primary

The independent failover tester stalled the link to the current Sentinel, and 100 rows became 1. Capture compared
epochs only within one round of answers.

The resume token now has the highest epoch and its primary, in a field with a default. It stands for any Sentinel that
does not answer. A lower epoch is accepted if all answer, because recreated Sentinels start at 0 and would otherwise
stop capture for good.
Test: `test_sentinel_with_a_lower_epoch_does_not_replace_the_primary`.

## Two leads

Both came from the tester of the connector fixes, and tests confirmed them.

The identity check before each session ignored the stored epoch. So it asked the old primary, and could not pass while that was down.
It now uses the resume token. Test: `test_identity_is_that_of_the_primary_with_the_stored_epoch`.

Behind one load-balanced host, a single stale Sentinel is "all of them". A lower epoch with another address is now refused while the stored
primary answers as a primary with the stored replication ID. Staying on that primary would be wrong if the Sentinels were recreated for
another one, so the views are stale instead, until a current Sentinel answers or one primary is left. If the stored primary
does not answer, the lower epoch is accepted, unless its Sentinel is [isolated](isolated-sentinel.md). Test: `test_lower_epoch_behind_one_host_is_accepted_only_once_the_primary_is_gone`.
