# ROW-9: a stale Sentinel sent capture back to the old primary

The independent failover tester stalled the link to the current Sentinel, and 100 rows became 1. Capture compared
epochs only within one round of answers.

The resume token now has the highest epoch and its primary, in a field with a default. It stands for any Sentinel that
does not answer. A lower epoch is accepted if all answer, because recreated Sentinels start at 0 and would otherwise
stop capture for good. So a URL whose one host balances over several Sentinels is not protected.
Test: `test_sentinel_with_a_lower_epoch_does_not_replace_the_primary`.
