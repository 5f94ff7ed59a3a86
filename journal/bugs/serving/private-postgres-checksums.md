# ANS-10: a flipped bit in the gateway's PostgreSQL changed answers

**Found:** By the independent storage tester, who turned `>` into `<` in `pg_operator`. A truncated file failed queries
for good.

**Cause:** `initdb` ran without page checksums, and only a crash made the gateway rebuild the directory.

**Fix:** Checksums are on. A damaged or missing file, an I/O error or a refused connection discards the directory, and
the analysis is repeated on a new one.

Checksums alone missed the truncation: a sequential scan just ends early. The files' sizes are checked once a second.

**Cost and limits:** A query that reads no view fails once with 57P03. PostgreSQL has no checksums for
`pg_xact` or its relation cache file. Zeroing the former changed none of five answers, and the latter was not tested.

**Test:** `test_damaged_catalog_changes_no_answer`

**A page of zeros** passes its checksum. A tester's lead was right: of 13 zeroed pages of three catalogs, six failed queries, and one made
`true::text` return `t`. A thread that read the files every 5 s left answers wrong for that long, and did not cover the pages of views' definitions.
Reading them for each query would take five times the system calls of the size check, which already holds up analyses by up to 0.7 s on saturated cores.
Keeping the directory in `/dev/shm` was rejected: a container has 64 MB there, and a killed gateway would leave its files behind.

So PostgreSQL no longer reads pages from the disk. At its start, `pg_prewarm` loads every relation into the shared buffers, which verifies the checksums, and the files
are then searched for zeroed pages. Later pages begin in a buffer, and none is evicted while a buffer is free. If edits grow the catalog to three quarters
of the buffers, the server starts again. The thread is gone.

A server takes about 14 MB of shared memory, and needs `pg_prewarm`, which is packaged with `citext`. Zeroing each 512-byte and each 4 KB block of the relation cache files in turn gave
278 right answers, 140 refused connections, which discard the directory, and no wrong answer. Still without a check: the temporary file of a statement
that spills inside PostgreSQL. A sequential scan can still end early in the second after a truncation.

Tests: `test_damaged_page_is_never_used`, `test_zeroed_files_change_no_definition_of_a_view`. A bit that flips after the start is no longer read or logged,
so `test_damaged_catalog_changes_no_answer` expects the log line only for its other two cases.
