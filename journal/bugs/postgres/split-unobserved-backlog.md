# DATA-16: the wait for a standby split a backlog that had to be one version

The independent tester of failover gates attached and detached a partition while Crossfeed was stopped, and stalled a standby between the two.
A `fresh` version had a position at which the partition was attached, and none of its 100 rows.

Cause: after a pause, no checkpoint may precede the head. That bound was left out if the first part already reached the head, to save a marker. The
gate later learned to split a part at what the standbys have flushed.

Fix: the bound is left out only if the head is at the part's *start*. The other uses of the part's end err on the safe side if it is split.

Cost: one more marker when capture reconnects to an idle source with partitions. The next version had the right rows, so an upgrade has none to correct.

Test: `test_late_standby_does_not_split_an_unobserved_backlog`.
