# A restored MongoDB shard could lose a migrated chunk unnoticed

> Superseded in part by [A shard that was restored before its migration committed lost the chunk unnoticed](restore-before-a-migration-commits.md).

Replaces [restore-of-one-shard.md](restore-of-one-shard.md)

A migration has no change events, so the count of the last 5 s of events did not cover it. A shard that was restored to a time after the start of that interval
passed every check, and the view kept the chunk's documents for good. An expected failure showed it. The older entry still has the rest of the proof.

When a shard has a new primary, the session now reads the last migration of a captured chunk from `config.chunks`.

| The migration's commit | Result |
|---|---|
| Before the interval | As before |
| In the interval | The shard must have an oplog entry between the commit and the interval's end |
| After the interval | A gap |
| Unknown, for lack of the privilege | A gap. `check` warns, and prints the grant |

The first attempt had made every migration since the interval's start a gap, and was dropped because a plain restart then failed
`test_sharded_mongodb_migration_and_shard_restart`. Its conclusion, that an entry after the migration proves nothing, was half wrong: it holds only for entries after the interval.
With the narrowed interval, that test passes unchanged.

Two more cases failed on the released code:

- The emptied chunk migrates on before capture resumes. So the query uses each chunk's `history`, and counts any chunk whose history no longer reaches back to the interval.
- The shard was added after the stored position. The old check skipped such shards, which have no captured event, but they can have received chunks.

| Other option | Why not |
|---|---|
| Compare the process's start time, which is in its id, with the migration | It trusts a clock, and misses a forced failover to an old process |
| Refuse to start without the privilege | It stops pipelines that follow the released manual |
| Repair only the collection | A restore is a new history of the source, and other restores raise the generation too |

**Cost:** One query and one heartbeat after a change of a primary: 21 to 89 ms with 200 chunks. An intact shard is repaired if it was added or has a new primary, and
a captured chunk moved to or from it while capture was not reading. With an active balancer, that is most outages of capture that include an election. The comparison of 200,000
unchanged documents took 5.1 to 6.2 s on four shared cores, and the views are `stale` meanwhile. Two existing tests had such a sequence in their setup, and now let capture
reconnect before the migration.

**Not covered:** A restore between the recipient's last write and the migration's commit, with the session's check in the same interval.

**Tests:** `test_restore_of_a_shard_that_loses_only_a_migrated_chunk_is_a_gap` and the three after it, and `test_documented_privileges_suffice`.
