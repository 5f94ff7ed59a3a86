# ROW-5: a partition loaded during slot creation counts as empty

The independent PostgreSQL tester saw its rows stay after `DROP`, and disappear when a sibling was truncated.

- **Cause.** The catalog is read before the slot exists. The next reading assumed that the log has all rows of each
  partition created since.
- **Fix.** The first check of the catalog after a table's log starts marks none of its partitions as empty. That covers
  a new slot and a newly published table.
- **Rejected.** Reading the catalog right after the slot's creation misses a commit that is logged but not yet visible.
- **Cost.** Such a partition counts as empty only after the periodic probe of its file.
- **Test.** `test_partition_loaded_during_slot_creation_is_not_empty`.
