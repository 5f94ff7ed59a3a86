# ROW-20 and STOP-17: plans and chunks from format 1 without error columns

Both were found by the independent tester of operations, in upgrades from 0.1.0.

**A bad value became NULL.** A view that is migrated while its source is down gets no error columns. Once a newer view read
the same Valkey column, the session had error columns, and `read_chunk` merely selected the old view's columns, which dropped the
error and left its NULL. A repair then published that. The same held for a backfill that 0.1.0 had not finished. The chunk now goes
through `Changes.conform_to`, which raises for an error that the table cannot hold, so the view waits, as in 0.1.0. No other
connector selects from a wider layout. Waiting for the source in the migration was rejected, since it would stop all views.

**An unfinished edit never finished.** Its plan gained error columns, which its `Donor.columns` and stored chunks lacked. They
counted as columns to scan, and the copy failed on them. `get_scanned_table` now looks only at value columns, and `copy_mirror`
adds the error columns that an input lacks. That is not in the migration, so it also frees a pipeline that is already stuck.

Tests: `tests/sources/valkey/test_error_columns.py`, `tests/stored_formats/test_unfinished_edit.py`.
