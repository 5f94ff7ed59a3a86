# MySQL: statements that the log reader misclassified

Found by reading `log/statements.py`, and reproduced on MySQL 8.4 and MariaDB 10.11 with a replica of the connector. The same statements without the trigger passed.

| Trigger | Result | Cause and fix |
|---|---|---|
| A line with only `--` directly before a statement or a clause, as in `mysqldump`'s comment blocks | A `TRUNCATE` or an `ALTER TABLE` was skipped | The pattern took the newline as the comment's required space, and so the next line as its text. It now only looks ahead |
| `SET STATEMENT ... FOR ALTER TABLE`, `/*!*/ ALTER TABLE` | After the repair, rows were decoded with the old order of columns | An unknown statement was a gap, but kept the layout. Now only DML keeps the layout of a table that it may name |
| `/*M! GRANT */ TRUNCATE` on MySQL | Skipped | Only MariaDB runs such a comment. A statement that starts with one is now unknown |
| MariaDB's `ANALYZE DELETE` in statement format | Skipped | Only `ANALYZE TABLE` is inert |
| DDL that copies a table with a stored generated column, in another time zone | The column's new values were missed | The copy computes them again, without row events. On such a table only `TRUNCATE` is followed now |
| A table with a `TABLESPACE` | Refused as not InnoDB | `SHOW CREATE TABLE` prints that clause before `ENGINE` |

Tried without a find: temporary tables that shadow a captured one, prepared and stored DDL, `ALTER IGNORE`, partition DDL, two-phase `ALTER`, several
positioned `ADD` and `DROP` clauses, functional indexes, `PAD_CHAR_TO_FULL_LENGTH`, `NOBLOB` and `MINIMAL` images, savepoints beside MyISAM and temporary tables,
and foreign keys with `MATCH FULL` or another case of a column's name.
