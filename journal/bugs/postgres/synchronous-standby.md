# SEC-1: capture became the synchronous standby

The independent tester of PostgreSQL set `synchronous_standby_names = '*'`. Commits were confirmed on capture's
acknowledgement alone and lost in a failover, and `SET NOT NULL` waited for capture while capture waited for it.

In the server's `syncrep.c`, a sender is a candidate if the setting matches its name and its flush position is valid. In
`walsender.c`, only a valid flush position advances the slot. Three changes:

- `check` and each new session refuse a setting that matches, with the fix.
- The setting is read again just before each acknowledgement, so a later `*` confirms nothing.
- Each acknowledgement is followed at once by a status without a flush position, and the periodic status has none. A
  capture that waits for its store therefore cannot take the place of a real standby when the setting changes.

Rejected, by reading the source: following under `*` by acknowledging only LSNs for which no commit waits. While the
server saves the slot, the position is valid, and a real standby's reply in that time releases nobody, so commits could
stall until its next reply. Advancing by SQL needs an inactive slot, hence a new stream each time.

A reload of the setting within the one round trip between the check and the acknowledgement is not seen.
Cost: one query per acknowledgement, and `pg_stat_replication.flush_lsn` is NULL for capture.
Tests: `test_synchronous_standby.py`.
