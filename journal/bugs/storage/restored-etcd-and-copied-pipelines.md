# Leads about restored, copied, dropped and lost storage

**Found by:** the independent testers, as leads.

**etcd is restored under running nodes: reproduced, open.** A member's data directory was replaced by a copy from 12 versions earlier. The coordinator took the lease and was
fenced once a second. The view kept its last version, as `lagging` or `stale`. The cause is the cache of `get_decoded_prefix`, which assumes that revisions never decrease.
After a restart of the coordinator, the view was repaired and had all rows, and likewise after a restart of every node.
Clearing the coordinator's cache was rejected without a trial. Each capture also keeps its newest snapshot, so it would release segments by cursors that no longer exist.
A restore is outside the guarantees, and the loop commits nothing. `test_cached_records_follow_a_restore_of_the_store` is expected to fail.

**A running copy of a pipeline deletes the original's uncommitted export files: reproduced with two exporters in a test, open.** It takes a copy of the metadata at the table's newest version, the same
`export.url`, and a failed attempt in the copy. The original then commits a version that lacks a file, and rewrites the table when its check of the files finds that.
A copy has the same record, table id and marker as a successor, which must delete those files to free a full volume. So nothing that is stored tells them apart.
`test_copy_of_a_pipeline_keeps_the_uncommitted_files_of_the_original` is expected to fail for the first of those two versions.

**An object is lost during a failing edit: reproduced, no bug.** The old version's rows are gone, and the only SQL that the configuration has fails. Queries got 55000 with
the failing row and expression. After the edit was reverted, the view was exact within 6 s.

**Workers that outlive `drop`: ruled out.** With etcd and MinIO, the worker stored no record after the drop, and exited with code 2 and "Restart this node" 2.4 s after
a new coordinator was started, as the manual says. After its restart it served the new pipeline.
