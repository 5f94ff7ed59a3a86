# A shard that was restored before its migration committed lost the chunk unnoticed

> Superseded in part by [A restore was missed while a migration's donor was suspended](restore-while-a-donor-is-suspended.md)

The recipient has confirmed its last write, and the config server is slow to commit. The recipient is restored, and capture reconnects. `config.chunks` does not have the migration
yet, so the session passed its checks, and the commit then removed the documents from the collection without an event. A failpoint that delays `_configsvrCommitChunkMigration` showed it.

The donor blocks reads of the collection during that commit. So the session now sends a `count`, which scans nothing, for each captured collection before it reads `config.chunks`.
It returns after the commit, or times out, and the session is tried again.

| Other option | Why not |
|---|---|
| Wait for every migration in `$currentOp` | A migration can copy for minutes, and the views would stop for that long after an election |
| Poll `config.chunks` after the session's start | It cannot tell a migration that began before the restore from a later one, so every later one would be a gap |

**Cost:** One query for each collection after a change of a primary.

**Not covered:** The donor begins to block reads a few statements after the recipient's reply. A donor whose thread is suspended there for a whole restore, while its other threads answer, is not detected.

**Test:** `test_session_that_starts_during_the_commit_of_a_migration_detects_a_restore`
