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
`true::text` return `t`. A thread now reads the files every 5 s, and discards the directory. Doing that in the check of sizes was rejected: that one holds up
analyses, by up to 0.7 s on saturated cores, and reading takes five times its system calls. So an answer can be wrong for those 5 s, and pages that
were added for the views' definitions are not covered. Test: `test_directory_with_a_zeroed_page_is_replaced`.
