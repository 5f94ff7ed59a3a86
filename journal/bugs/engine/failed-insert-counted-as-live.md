# The strings of a failed insert counted as live

A lead from reading the code, which the developer of the engine reproduced with a file size limit. After an insert failed on a full
disk, its long strings stayed in the heap's live size for good. Compaction starts when garbage exceeds that size, so the space
was reclaimed late, on a disk that was already full. No value was wrong.

Fix: a failed insert tells each column to forget the size that it has encoded.

Test: `test_values_of_failed_inserts_count_as_garbage` in `tests/columnar/test_mapped_storage.py`.
