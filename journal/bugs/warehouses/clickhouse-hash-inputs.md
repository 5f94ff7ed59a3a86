# ClickHouse row hashes were compared across different columns

**Found by:** the independent tester of the stores.

**How it showed:** One edit removed a view and added another of the same table. An unedited third view then had 530 of 540 rows, for good.
Separately, after `primary_key` was reordered, each one-row change downloaded 3.4 MB instead of 11 kB.

**Cause:** The stored index did not record the inputs of its hashes and slots. RowBinary has no names or types, so an updated row could have the old hash of other columns.
Moving `Nullable` from one column to another had the same effect.

**Fix:** The resume token has a fingerprint of each table's hash expression, slot expression, types and nullability. If it differs or is missing, all rows are stale.
The keys are kept, so deletes are still reported. The fingerprint changes only once the table's diff has succeeded. A filter is no input of a hash or slot.

**Test:** `tests/sources/clickhouse/test_hash_inputs.py`

**Cost:** The first poll after an upgrade downloads each table once.
