# A kill during the write of a record's copy lost the export

**Found by:** one run of `test_views_and_the_export_go_on_after_the_metadata_file_is_restored` on an overloaded machine. After `crossfeed restore`, the exporter refused its own table.

Its lease had the epoch 1001 instead of 1003, so the restore had found no readable record. That the last copy was empty is inferred from that, since the files were gone.

| Cause | Effect | Fix |
|---|---|---|
| A local object was written under its final name. That was safe while an object was read only once a record named it, but a restore finds copies by listing | A kill left an empty last copy. For a capture or the history, every view would have been loaded again | The file is renamed when it is complete. The rename precedes the sync, so no write costs a second commit of the file system's journal |
| The restore read only the last copy. A power cut can still leave a part of one | The same | An export and a capture take the last readable copy. A part of the history's last copy still costs a reload, because it cannot be told from a corrupt one that was served |
| The first copy followed the table's first commit | A crash during the first export left a marker whose id no copy had | The record is copied before the location is claimed |

**Tests:** `test_restored_record_continues_the_table_after_a_crash_at_any_write`, `test_local_object_has_no_name_until_it_is_complete`
