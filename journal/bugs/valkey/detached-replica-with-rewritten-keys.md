# DATA-22: a detached replica kept its primary's rows if its keys were written again

**Found by:** the developer of [the first fix](detached-replica.md), who left this case open.

A replica is detached, which flushes it without a log entry, and takes the slots of its failed primary during an outage of capture. Capture scanned such an heir only if it lacked one of 200 sampled keys.
Once the application had written every key again, increments were applied to the old values.

| Option | Result |
|---|---|
| Scan if the set of primaries has changed too | Here it looks exactly like a failover |
| Require a sampled key that no command has written | Scans after an ordinary failover of a small, busy table |
| **Apply the commands since the promotion to an empty copy, and require a sampled key whose real value differs** | Chosen. One such key rules out a flush |

**Cost.** The commands since a promotion are interpreted twice. An heir is scanned, in the same generation, if its tables were empty or every sampled key has been overwritten.

**Test:** `test_detached_replica_whose_keys_are_written_again_does_not_keep_the_stored_copy`
