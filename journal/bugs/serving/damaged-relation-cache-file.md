# A damaged relation cache file changed answers

**Found by:** the gateway's developer, from the limits of [ANS-10](private-postgres-checksums.md).

**Symptom:** One flipped bit in `pg_internal.init` renamed `pg_class.relpages` for every new backend of the gateway's PostgreSQL.

**Cause:** A backend reads the catalogs' definitions from that file, which has no checksum.

**Fix:** The gateway keeps both such files in memory from the server's start. Before each new connection it removes one that differs, and PostgreSQL
reads the catalogs instead. A directory in the file's place worked too, but took every connection from 6 to 10 ms, and makes each write the file, also on a full disk.

**Cost and limits:** A new connection reads 190 kB more. Damage between that comparison and the backend's own read is not detected.

**Test:** `test_damaged_relation_cache_file_is_never_used`

## Still open: temporary files

Changing the sort file of a half-read cursor that reads no view changed 58,100 of its 100,000 rows, without an error. PostgreSQL has no checksums for these files,
and the gateway never sees what was written to them.

| Option | Result |
|---|---|
| No temporary files: `temp_file_limit = 0` and `work_mem = 512MB` | Tried. Counting a series of 15M rows, or 2M distinct texts of 200 bytes, failed with 53200. Each takes under 2 s with the files |
| The same without the limit of 512 MiB on a backend | Not tried: each of 200 backends could take gigabytes outside `memory_limit` |
| The files in `/dev/shm` | Not tried: the same memory, and a container has 64 MB there |

`test_damaged_temporary_file_changes_no_answer` and `test_catalog_that_is_truncated_between_checks_changes_no_answer` are expected to fail.
DuckDB's spill files are not affected: flipped bits in one failed the `FETCH`.
