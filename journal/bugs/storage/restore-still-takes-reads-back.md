# DATA-20: after its fix, a restored backup still took reads back in three ways

**Found by:** the tester of the restore fixes, on the programs. Each script showed its bug at least twice, and its control passed.

| The restored backup | Effect | Cause |
|---|---|---|
| Lacks a view that the file has added since, in another group | With 600,000 changes to replay, that view served the values 3 and 4, after 30 | Only the restored groups were withheld. The new one copied a shared mirror, which counts as published |
| Has a ClickHouse source | Its position went from poll 38 to 15, and from 42 to 12, in one generation | That offset counts polls, so a new poll does not pass the lost ones |
| Lacks its last commit, and has a shard without segments | The reload stayed in generation 1, instead of 10⁶ | Shards were listed only by their segments. Capture then took its earlier record from `records/` |

**Fix.** A new group takes the latest `withheld_until` of the others. A field in the catalog was rejected by reasoning: nothing would clear it, and a clock that is set back would then withhold every new view.
`crossfeed restore` raises the offset of a ClickHouse checkpoint to the clock's number, as it does for versions. Taking it from the clock in every session was rejected, since `verify` relies on consecutive numbers.
A new log was rejected too, since it costs a repair. The reload also lists the shards that have only a copy of their record.

**Cost.** A view that is added while another is withheld waits for one probe of its sources. A restore lists `records/` once more.

**What held.** 30 random edits, kills and pauses of captures and coordinators, many with etcd paused so that a segment could stay unregistered: 3,109 exact reads of PostgreSQL and MongoDB, none backward, in generation 1.
Restores with query nodes, an export, the clock, layered and aligned views, and an edit that had yet to copy its mirror.

**Tests:** `test_group_that_is_added_after_a_restore_is_withheld_like_the_others`, `test_clickhouse_position_stays_above_the_polls_that_the_backup_lacks`
and `test_reload_gives_a_shard_without_segments_a_new_generation`.
