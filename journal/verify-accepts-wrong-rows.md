# `verify` accepted two kinds of wrong row

**Found by:** the independent tester of the stores. Each followed a write that the log lacked, and `verify --repair` printed "No differences."

| Wrong row | Cause | Fix |
|---|---|---|
| A Valkey hash with a wrong field, while another field was incremented | Any logged row excused all of its columns. But capture builds Valkey's rows from its own copy, which had the same wrong field | In a log of net changes, an update excuses only the columns in which it differs from the mirror |
| A deleted row in a `lookup` mirror, whose key had no reference. It joined the next order with that key | Extra rows were tested for a reference, like missing ones | An extra row need only pass the predicate |

**Rejected:** Keeping a difference whenever the source's value is none of the logged ones. A counter is read between two checkpoints, so it would be reported.

**Still open, as expected failures:** A wrong counter that is itself incremented looks like a right one. A missing row matters without a reference only if a
worker has cached its key, which nothing stores.

**Cost:** For logs of net changes, the scratch database also holds the logged values.

**Tests:** `tests/rebuild/test_verify_unlogged_changes.py`
