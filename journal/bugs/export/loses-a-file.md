# An exported table that had lost a file stayed unreadable

**Found by:** an independent tester of the operator's tools.

**Symptom:** After one live Parquet file was deleted, every read of the table failed, while the export reported no error and a lag of 4 s.

**Cause:** The exporter reads a data file only to rewrite it.

**Fix:** Each interval reads the first byte of the next 16 files of the last version. A missing one causes the rewrite that follows a loss of the view's layers.

**Rejected:** A listing, which can be incomplete and grows with the retention. Checking every file each time, which is 1,500 requests at 500M rows.

**Cost and limits:** Up to 16 concurrent requests in each interval. A table has up to three files for each million rows, so one of 30M rows can stay unreadable
for six intervals. Files in `_delta_log` and the contents of files are not checked, and earlier versions are not restored.

**Test:** `test_table_that_has_lost_a_file_is_rewritten`
