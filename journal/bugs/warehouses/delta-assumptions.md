# ROW-38: two assumptions of the Delta reader

The author of the list of promises found both in the manual and the journal.

When log cleanup had removed the version at which capture resumed, each `add` and `remove` counted as new, so a repeated
action changed rows. The reader now needs that version, and otherwise repairs the table. Cost: a repair after an outage that
cleanup has only just caught up with. Test: `test_commits_are_not_interpreted_without_the_files_that_preceded_them`.

Open: a timestamp partition value without a zone. The protocol leaves it in the writer's zone, and records that zone nowhere.
Writers in two zones produce the same log and files for different instants, so no reader can be right for both. Making such
values errors would refuse every table that `deltalake` partitions by a timestamp, which are in UTC. The writer's name does not
help either: checkpoints omit it, and it does not give the zone.
Expected failure: `test_partition_timestamp_of_a_writer_outside_utc_keeps_its_instant`.
