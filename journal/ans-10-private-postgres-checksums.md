# ANS-10: a flipped bit in the gateway's PostgreSQL changed answers

**Found:** By the independent storage tester, who turned `>` into `<` in `pg_operator`. A truncated file failed queries
for good.

**Cause:** `initdb` ran without page checksums, and only a crash made the gateway rebuild the directory.

**Fix:** Checksums are on. A damaged or missing file, an I/O error or a refused connection discards the directory, and
the analysis is repeated on a new one.

Checksums alone missed the truncation: a sequential scan just ends early. The files' sizes are checked once a second.

**Cost and limits:** A query that reads no view fails once with 57P03. PostgreSQL has no checksums for a page of zeros,
`pg_xact` or its relation cache file; damage there was not tested.

**Test:** `test_damaged_catalog_changes_no_answer`
