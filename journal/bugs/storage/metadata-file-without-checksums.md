# A flipped bit in the metadata file changed a stored plan

**Found by:** the independent tester of disks and commands.

**Symptom:** `amount * 77001` became `amount * 37001` for every later row, without an error.

**Cause:** Neither SQLite nor the records had a checksum.

**Fix:** Each row has a CRC of its key and value, in a column that the first write adds. A record of an earlier release gets one when it is next written.
Opening the file runs `PRAGMA integrity_check`, since a damaged index hides a row. A prefix in the value would have made the file unreadable for the previous release.

**Cost:** A corrupt file stops the pipeline, which must be dropped.

**Tests:** `test_flipped_bit_in_the_metadata_file_is_an_error`, `test_metadata_file_has_records_with_and_without_checksums`
