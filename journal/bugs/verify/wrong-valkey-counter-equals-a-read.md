# `verify` accepted a wrong Valkey counter that equaled one read

> Superseded in part by [`verify` accepted a Valkey row with a missing or an extra field](valkey-field-that-one-side-lacks.md).

Replaces [verify-accepts-wrong-rows.md](verify-accepts-wrong-rows.md)

Only keys that differed at the first read were replayed. A counter that was too high by exactly its increments until that read passed. An expected failure showed it.

The plan was to replay every key that the log had written, which an earlier attempt had found to work. That is not enough. A gauge that has lost a decrement is 1 in the mirror and 0
in the source. If the read sees a transient 1 that no checkpoint has, the key neither differs nor is logged. The test's second case does that, with capture paused.

`verify` now replays every key of the mirror, and those that the first read found missing. It compares them with the mirror's rows plus the log. It skips the replay only if the
stream has not moved since the version, which makes the read exact.

| Other option | Why not |
|---|---|
| Replay the logged keys | Misses the gauge |
| Open the stream before the first read, and replay the keys that it names | Cheaper, but needs a second interpreter mode that tracks unknown keys |
| Accept a stalled capture, as before | Without its log, a wrong and a right counter give the same rows and offsets. It now exits with 1 |

**Cost:** A second full read, and two checkpoints for each 32 MB of rows. With 200,000 hashes on four cores, alternating the versions:

| Load | Before | After |
|---|---|---|
| None | 3.8 s | 3.9 s |
| Skewed increments, deletes, renames, `PEXPIRE` and `HPEXPIRE` | 4.6, 4.7, 4.9, 5.3 s | 8.0, 9.6, 9.5, 9.2 s |

None of those runs reported a difference.

**Limit:** As before, the replay compares only fields that both sides have, since a read hides an expired one. The ordinary reads find the others, unless they are being created and deleted.

**Test:** `test_counter_is_found_although_its_error_equals_its_increments_until_the_first_read`
