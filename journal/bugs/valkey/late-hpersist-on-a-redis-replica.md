# DATA-22: a late `HPERSIST` made a field NULL through a Redis replica's URL

**Found by:** running the connector's tests on Redis 8.

A Redis 8.8 replica ignores an `HPERSIST` that arrives after the field's deadline, and from then on lacks a field that its primary has. Capture read a key again after each such command, in case the replica had hidden the field, and so replaced the right value with NULL.

**Fix.** The key is read again only if the copy lacks a named field. A known value stays, as the log says. That also saves reads. `verify` reads the replica, so it reports that field as a difference.

**Open.** A later read of the key, as in a first scan, still gets the replica's NULL. Neither remedy that was considered covers that:

| Option | Why not |
|---|---|
| An error cell if the field is absent after an `HPERSIST` | The logged command may name a field that never existed, so right rows would stop their views |
| Read that key from the primary | A scan that starts after the command has no sign of which keys the replica has lost. Reading all keys there is what the primary's URL does |

**Tests:** `test_field_outlives_a_late_hpersist`, whose case with a late scan is an expected failure.
