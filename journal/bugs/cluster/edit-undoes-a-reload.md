# DATA-14: An edit brought back a row that `drop --view` had corrected

**Found by:** the independent tester of backups.

**How it showed:** After an unlogged update, `drop --view` corrected one view of a group from 20 to 21. Its next edit served 20 again, as `fresh`.

**Cause:** The reloaded view got a second mirror, and its edit imported the group's first one with those columns. The same row returned to a view that runs alone, after a reload or a
repair, if an edit needed a column that another view had: [an earlier fix](rebuild-copies-wrong-mirror.md) had left that case.

| Option | Result |
|---|---|
| Prefer the view's own or the newest mirror | Fails once the edit needs a further column, and the newest may be a copy of the wrong one |
| Never give any view an older scan than it has | Views that were added at different times could no longer share mirrors or copy columns |
| Repair every mirror of the table at a reload | Makes other views `stale` for a comparison that nobody asked for |
| Order the mirrors by their oldest scan, and give only corrected views a minimum | Chosen: `catalog/corrected_tables.py` |

**Upgrade:** Release 0.4 kept no trace of a reload but `drop_count`, which `DROP` also raises. A view with such a count that imports a mirror older than itself may have the wrong row.
The corrected mirror is gone by then, so the first coordinator has the imported one compared with its source, once. Its readers are `stale` meanwhile, also in a gateway that starts first.

**Cost:** After a reload or a repair, a column that an edit adds is scanned if only older mirrors have it. The comparison at the upgrade also runs for a view that was dropped and
defined again in SQL. The other views keep their wrong row until they are reloaded or repaired themselves.

**Tests:** `tests/system/rebuild/test_reloaded_views.py`.
