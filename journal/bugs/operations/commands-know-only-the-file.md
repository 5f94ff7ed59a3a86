# HANG-12: Commands knew only the views of the file

**Found by:** the independent testers of projects and of backups.

| How it showed | Cause | Fix |
|---|---|---|
| An edit removed the last `now()`, and the old build was `stale` | The clock source followed the new SQL, so the old build's table seemed redeclared | A reconciliation keeps the clock while a stored build reads it |
| `drop` failed for good if only a SQL-defined view read the clock | It looked the source up in the file | It adds the clock if a capture record has that type |
| `check` refused a file that reads a SQL-defined view, and missed a broken one | It never added those views | It does, and also compares their names with the file's |
| `DROP ... CASCADE` of a view that the file reads said that the name "is not a view" | The planner found it, for the reader | The statement names the reader. The SQLSTATE is still 42P17 |

Of the other commands, `explain`, `verify` and `apply` already added those views. `drop --view` and `status` now also know one that has no build.

**Cost:** `check` describes the tables of the SQL-defined views too.

**Tests:** `tests/catalog/test_statement_views.py`.
