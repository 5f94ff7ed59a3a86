# STALL-3: after an outage, planning read segment headers one at a time

**Found by:** the independent reviewer with a model, and reproduced by the independent tester of stalls.

**Cause:** A version read up to 501 headers of each shard, of which only 64 concurrently. The cache evicted its oldest header for each one that it read,
and those were the next that it needed. With 244 shards, a minute's outage would never have ended.

| Option | Outcome |
|---|---|
| Each capture keeps its headers, and sends a range on request | Not built. A restarted capture has none, so the reads from the store must be fast anyway |
| Capture writes fewer, larger segments while many are unread | Not built. One stopped view would raise the lag of all others |
| A full cache refuses new headers instead of evicting old ones | Not built. A backfill holds the log for minutes, and live views need the newest |
| **A bounded window, read in the background** | Chosen |

## Fix

- A version examines at most 16,384 headers in all, or 16 of each shard. 64 threads read the missing ones, and those of the next window during the version.
- Planning waits for each log's first header, and 0.5 s for the others. The version ends at the last checkpoint that is known by then.
- Headers that were read evict no reported one. A reported one is dropped once capture has released its segment, so the cache is small without a backlog.
  It holds 262,144, which is 3.5 minutes of 244 shards.
- A long transaction, a repair and a consolidated step read their headers 64 at a time.

At full size, two minutes without workers then need no read. Two minutes without a coordinator leave about 24,000 headers, since captures write less often
meanwhile. Neither has been run at that size.

## Figures

Five cores of a shared machine, one run each. The time budget of [STALL-2](backlog-delays-other-sources.md) was already in place.

| Script | Before | After |
|---|---|---|
| `serial_header_reads.py` | Still 42 s behind after 150 s | Fresh after 35 s. Most of that was the workers' reads of 9,000 tiny segments |
| `evicted_headers_never_recover.py` | The lag grew from 393 to 605 s, by the tester's figures | No result. Beside other tests it had made only 13,000 of its 70,000 segments in 7 minutes, and I stopped it |

**Cost:** A full cache takes about 240 MB of the coordinator's memory, four times as much as before.

**Tests:** `test_pending_logs.py`
