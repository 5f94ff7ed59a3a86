# `verify` accepted any count of a keyless row that was being written

> Superseded by [`verify` accepted a wrong keyless count that concurrent writes could explain](keyless-count-under-writes.md).

**Found by:** the developer of the engine, from a tester's suspicion about rewritten rows. An update that leaves the captured columns equal is not in the log, and was harmless.

**How it showed:** A mirror lacked all ten copies of a row. After a delete of two copies in the source, the comparison found no difference. If a view reads only
columns with few values, every distinct row is written all the time.

**Cause:** Any logged write excused a difference in its row. That holds for a keyed table, whose writes replace values. A keyless table's writes are added to the wrong count.

**Fix:** The read includes some of the writes after the mirror's position. So the source's count minus the mirror's must be at most the number of inserts, and at least minus the
number of deletes. Any other difference is reported.

**Rejected:** Accepting only the running totals of the log. Commits can become visible in another order, so a correct mirror could be reported.

**Limit:** An error within that range is still missed, since the read has no position in the log. One case of the test is expected to fail.

**Cost:** One more column for each logged change in the scratch database.

**Test:** `test_copy_count_is_reported_only_if_it_is_wrong`. On a running pipeline with four writers, eight runs of `verify` reported nothing. With one writer,
5,000 unlogged inserts were found and repaired.
