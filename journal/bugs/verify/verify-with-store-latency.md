# `verify` never finished with 250 ms of latency to S3

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** It copied one segment at a time, and capture writes one every 0.2 s. Each pass was longer than the last, and could not be stopped.

**Fix:** A pass has up to 16 requests at once, and sends no more after `close`.

Before this fix, one `verify --repair --force` in 31 also hung for 127 s, on a heavily loaded machine with no proxy. Each copied segment is synced to disk, so a
slow disk probably had the same effect. No stack was recorded. With the fix, 100 runs under writes took at most 9.2 s.

**Test:** `test_segments_are_requested_concurrently_and_read_in_order`
