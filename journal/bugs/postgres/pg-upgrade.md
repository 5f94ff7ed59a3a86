# No repair started after `pg_upgrade` to PostgreSQL 18

An untried lead. A running pipeline's source was upgraded from 17 to 18. Capture refused the new system identifier, as the manual
says, but editing the URL then started no repair: the publication had "options that omit changes".

Cause: `pg_upgrade` keeps the publication, which was created before `publish_generated_columns` existed. Capture required that
option, and never set it on a publication of its own.

Fix: a new log sets it first. A log that continues cannot lack it, because any `ALTER PUBLICATION ... SET` is a gap. A publication
of another owner is still refused, with the statement to run. Cost: none.
Test: `test_new_log_updates_an_owned_publication_from_before_pg_upgrade`.
