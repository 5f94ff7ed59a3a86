# ROW-6: a repair in a LATIN1 database deletes rows

The independent PostgreSQL tester saw a repair delete about 300 of 400,000 unchanged rows, all with non-ASCII keys.

- **Cause.** `record_send` converts text to the client's encoding, which in a parallel worker is the database's. A key's
  bucket thus depended on the process that scanned it.
- **Fix.** Text enters the record as `convert_to(text, 'UTF8')`.
- **Cost.** One more copy of each text value in the server, not measured. Checksums are not stored.
- **Test.** `test_parallel_workers_hash_text_as_utf8`. Its planner settings make workers scan all of a small table.
