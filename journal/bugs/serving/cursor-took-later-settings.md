# QUERY-7: a transaction or a cursor took a later definition, dialect or search path

The independent testers of team features and of readers found that a cursor is planned only at its first `FETCH`, and that a saved query was expanded anew at each use.

| Case | Fix |
|---|---|
| A saved query is replaced or dropped during a transaction | The transaction keeps all saved queries from its first use that reads rows. Taking them with the snapshot was rejected: a query that names none does not refresh them, so they could be older than a finished `CREATE` |
| The dialect or `search_path` changes between `DECLARE` and the first `FETCH` | 0A000. The cursor works again once the setting is back |
| The dialect changes between `PREPARE` and `EXECUTE` | 0A000 |

Unchanged on purpose: a prepared statement follows `search_path`, as in PostgreSQL. One that a driver has prepared through the protocol follows the dialect too, because drivers reuse such
statements by their text, and the application then means the new dialect.

`FETCH 0` (QUERY-12) returned no row where PostgreSQL repeats the current one. It is now refused while the cursor is on a row. Before the first row it still gives only the columns, which clients rely on.

Tests: `tests/serving/test_cursor_settings.py`, `test_transaction_and_cursor_keep_the_definition_of_their_first_use`.
