# Scheduled verification

**Problem.** A change that no log has, or a fault of our own, stays in a view until someone runs `crossfeed verify`. Running that from cron has no budget, and leaves nothing in the status.

No option below was measured against another. A comparison's cost is that of [the checksums](../capture/checksum-diff.md).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it runs | A role of its own, with a lease, at a lower priority | In the coordinator or the compactor: a comparison takes up to 2 GB and whole cores, and its crash would stop commits or compaction. In capture: it has no copy of the view |
| How load is limited | One query at a time, and a pause after the comparison | Pauses between its queries. They would hold a keyless table's snapshot, fill Valkey's output buffer, and lengthen the log that the verifier must copy |
| The budget's state | One time for each shard, at which it has a whole day's budget again | A balance and an estimate for each table. The first comparison has no estimate, and one that is stopped on a partial balance says nothing about whether the table fits |
| A table that needs more than a day's budget | It is stopped, and the status names the limit | Saving up over several days. The load would still come at once, which is what the limit forbids |
| A crash | A day is charged before the comparison, and the rest refunded | Charging afterwards: a verifier that runs out of memory would scan the source at each restart |
| Repair | Once, until the view has been found equal | At every difference. `verify` has known false differences, which would then rebuild a view forever |

The meter that every connector already reports to raises the error, so no connector changed. It sees a request only when that starts and as its reply arrives, so one long query can overrun the time. The overrun is charged.

A repair runs in capture, where no budget can stop it without leaving the view stale. It is charged what its comparisons last took, which omits the lookups of a partial mirror.
