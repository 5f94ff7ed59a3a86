# An export never resumed after it had found a corrupt file, or lost its state object

**Found by:** an independent tester of the operator's tools.

**How it showed:** The exporter retried forever, with no hint, once it had read a corrupt deletion vector or Parquet file, or had started without its newest `_crossfeed/state-*` file.

**Cause:** Only a missing file caused a [rewrite](loses-a-file.md). Corruption had another error type, and compaction and the read of the state object were outside that handler.

**Fix:** A corrupt vector or data file causes the same rewrite, also during compaction. The error for the state object says how to reset the export.

**Cost:** One rewrite of the table for each such fault.

**Open:** The state object has the exact commit, the live files and the positions. A rewrite without it would have to replay `_delta_log`, which may lack the last commit while a paused
predecessor can still publish it. That was not attempted: the table stays readable at its last version, and the error is reported.

**Tests:** `test_table_is_rewritten_once_the_exporter_reads_a_corrupt_file`, `test_lost_state_object_is_reported_with_a_remedy`.
Expected failure: `test_table_that_has_lost_its_state_object_is_rewritten`.
