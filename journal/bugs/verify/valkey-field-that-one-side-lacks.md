# `verify` accepted a Valkey row with a missing or an extra field

A hash is created, or deleted, without a log entry. The first read of `verify` finds the row missing or extra. Then the application writes one field, and that logged write excuses the whole row,
although capture has built it from its wrong copy. The replay would have shown it, but ignored a NULL and an absent row. `verify` exited with 0 on three wrong rows.

They were ignored because a read omits an expired field before the stream deletes it. That state ends, and a wrong row does not. So such a key is now replayed again, until five replays in a row
have cleared no further key, much like the ordinary reads. So is a key whose value the replay could not compute, but it is never reported for that. The replay now tells an absent key from an unknown one.

| Other option | Why not |
|---|---|
| Report a NULL after one replay | Right mirrors fail under `HPEXPIRE` |
| Ask for the field's TTL | The server hides an expired field from that too |
| Let no logged write excuse a missing row | Every key that is created during `verify` would be reported |

**Cost:** Two checkpoints for each further replay. With 200,000 hashes under skewed increments, deletes, `COPY`, `PEXPIRE` and `HPEXPIRE` on four loaded cores, `verify` took 10.0 to 14.3 s, and the
release, alternately, 10.4 to 15.6 s. Those 4 runs reported no difference, nor did 12 on a cluster whose slots migrated continuously, by key and atomically.

**Test:** `test_missing_or_extra_field_is_found_although_the_log_writes_its_row_after_the_first_read`
