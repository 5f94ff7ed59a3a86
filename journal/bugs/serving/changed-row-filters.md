# LEAK-2: A changed row filter showed hidden rows after a rollback, or denied its view for good

**Found by:** the tester of the catalog's fixes, in the [first fix](misspelled-row-filter.md).

| Trigger | How it showed | Cause | Fix |
|---|---|---|---|
| An earlier file is applied again, which has the filter in the view's SQL | 12 of 145 and 22 of 196 answers had the hidden rows | A file with a replaced digest counted as outdated, so its filter applied before its edit had a build | A grant records its file's SQL. Only a file that has kept that SQL is outdated |
| Two gateways have different users, and one restarts with a moved filter | The hidden row, until the rebuild ended | Each gateway wrote the whole record | It writes only the users whose grants it has changed |
| A filter changes during an edit, which is then undone | 42501, also after a restart | The grant named a build that had been removed | The minimum never exceeds the first build with the current SQL |
| A filter changes during a rebuild with the same SQL (found by reading) | 42501 until that ended | The grant named the newest build | The same |

**Rejected:** Treating every file that differs from the applied one as unapplied. A gateway's file may keep outdated views, and its filters could then never change.

**Cost:** A gateway that restarts with both outdated views and a changed filter denies that view until its file is current, if another gateway has stored a later file's digest.
A user who is removed while the gateways are stopped stays in the record.

**Tests:** `tests/catalog/test_filter_grants.py`. Four of the five fail without the fix.
