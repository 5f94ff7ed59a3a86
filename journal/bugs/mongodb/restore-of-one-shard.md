# ROW-35: the restore of one MongoDB shard could go unnoticed

> Superseded in part by [A restored MongoDB shard could lose a migrated chunk unnoticed](restored-shard-loses-migrated-chunk.md).

The author of the list of promises found it in the manual. Capture proved a history by its last event, and a restored shard that did not have that event
passed.

The first fix counted the last 100,000 events, within 300 s, and counted them again at a session's start. It missed a shard with no event in that window, and
[made failovers slow](session-start-rereads-oplog.md).

Heartbeats write to every shard, so a restored one has a hole in its oplog whether it is quiet or not. A mongos shows no no-ops, but `explain` of a change stream reports
the examined entries of each shard. A shard with a new primary must now have an entry in the last 5 s that the stream had passed, and the events of those 5 s are
counted again. `shard_continuity.py` has the argument. It needs no new privilege.

| Other option | Why not |
|---|---|
| Election terms, rollback ids, optimes | A mongos strips each shard's reply to `ok`. A restore from a backup of the current term also gives the term that a restart gives |
| `$collStats`, `$shardedDataDistribution` | Counts and sizes miss lost updates, and are not as of a position |
| The last event of each shard | Events do not name their shard, and a shard may have had none since the backfill |
| A repair whenever a shard's process id has changed | Every election would compare every collection |
| One `explain` with an end time | On 8.3 a bound on `clusterTime` becomes a filter, but no `maxRecord`. A snapshot read concern is refused, and an error in the pipeline loses the statistics |
| An interval of only the last heartbeat, with no event count | The entries that are written between the two scans would outnumber it |

Cost: after a change of a primary, every shard scans its backlog once to six times. An intact shard is repaired if the interval has no event of the database on it and
a scan takes over about 5 s, or if a scan takes over 600 s. The proof assumes that a restored shard's first write is later than the interval.

Open: a restore to a time in or after the interval can lose a chunk's arrival, which has no event. The view keeps the chunk's documents.
`test_restore_of_a_shard_that_loses_only_a_migrated_chunk_is_a_gap` is the expected failure.

| Attempt | Result |
|---|---|
| `showMigrationEvents` | A mongos refuses it, with error 31123 |
| `showSystemEvents`, `config.collections` | Neither shows the migration of one of a shard's several chunks |
| A gap if `config.chunks` shows an arrival since the interval, at a shard with a new primary | It detects the loss, but also repairs after a plain restart, so `test_sharded_mongodb_migration_and_shard_restart` fails. It needs a new privilege too |

An oplog entry after the arrival proves nothing, since the restored shard's new entries are after it too.

Tests: `test_restart_of_a_shard_without_a_captured_change_is_a_gap_only_after_a_restore`, `test_restore_to_a_time_after_a_recent_heartbeat_is_a_gap`,
`test_restore_of_a_shard_that_lacks_an_earlier_change_is_a_gap`, `test_restarts_and_elections_of_shards_under_load_are_no_gap`.
The repair of an intact shard is the expected failure `test_restart_of_a_quiet_shard_is_no_gap_if_its_oplog_grows_between_the_scans`.
