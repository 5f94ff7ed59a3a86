# Row filters, resumptions and names in SQL definitions

Found by reading the code of definitions, subscriptions and row filters, and then as users of a pipeline with two shards of query nodes.

| Fault | Cause | Fix |
|---|---|---|
| A user with `row_filters = { quotas = ... }` read every row of the saved query `quotas`. dbt turns a table into a saved query with one word, and every seed is one | The entry gave the right to read the name, but filters exist only on stored views | Such a saved query is denied, also inside another |
| `SUBSCRIBE v AFTER 1` succeeded after `DROP` and `CREATE`, as in `dbt build --full-refresh`, and the subscriber kept the dropped view's rows | The new view started at version 1 again. A subscriber presents only a name and a number | The catalog counts each name's drops, and the first version is that count times a billion, plus 1 |
| After a change of a user's filter, the session ended with 57P01, for which the manual says to resume. The resumed changes had the new filter, and the subscriber's rows the old one | The history had no filters, and a resumption at the current version was not checked at all | Each block of the history has the digests of each user's filters, and every resumption is checked |
| `CREATE MATERIALIZED VIEW "" AS ...` ended every reader process of the gateway and the query nodes, again and again, so that nobody could drop it | The file's schema refuses an empty name, but statements bypass it. DuckDB refused the declaration in the readers' update loop | A syntax error, as in PostgreSQL |
| A filtered user saw a backfill's row count, and the source's bytes in `crossfeed.egress` | Both were hidden only by view | Hidden for a view with a filter |
| The filter `NOT hidden` on a text column failed with "Could not convert string 'secret' to BOOL", which quotes a hidden row | A filter of one column and no literal was taken for one that cannot fail, and got no `TRY` | Only a column that is the operand of a comparison with literals counts |
| The filter `amount < '5'` on a plain `numeric` showed a row with 10.4, and so did `amount = 10`. On a `char(3)`, `code <> 'b  '` showed `b` | Both are stored as text, which the filter compared, or rounded to the literal's type. Only `citext` was refused | Denied, unless the `numeric` is cast and the strings have no padding |
| The filter `city <> 'B'` on a case-insensitive column showed `b`, and `host < '10.0.0.91'` an `inet` by its text | Filters compare bytes | Denied, except for an `=` or `IN` that nothing negates, which can only show fewer rows. Denying every use would refuse the usual filter on MySQL's default collation |
| The filter `level <= 'internal'` on an enum of `public`, `internal` and `confidential` showed `confidential` | Labels compared as text, while a query sorts them as declared | Denied, unless the enum is cast |
| `crossfeed drop --view` said that it had dropped a view of `CREATE MATERIALIZED VIEW`, which the next start built again | The command knew only the file's views | It loads the view again, as one that is still in the file, and says so |

## Options that lost

- Continuing a dropped view's versions from its last one gives smaller numbers. But its group commits until the coordinator has adopted the
  catalog, so the catalog cannot know that version. `crossfeed drop --view` restarted the numbers too, and the count covers both.
- Recording the filter with each version costs one write for each user and version. By block it is one for 32 versions, and
  a user whose filter has changed cannot resume for the rest of that block.

## Tried without a find

- 888 queries of a view with an inner and a left dimension, under filters on a fact column, on a dimension's column and on both, in both dialects, against PostgreSQL on the
  visible rows. 28 expressions fail on every hidden row, each in 14 positions: conditions, keys, top N, lookups, joins, windows and aggregates.
- `pg_class`, `pg_stats`, `pg_stat_*`, `SUMMARIZE`, `stats()`, `rowid`, samples, `query_to_xml` and `SET ROLE` as a filtered user.
- Names with quotes, dots, slashes, newlines and 64 bytes, names of types and sources, 1,620 columns, and columns named `ctid` or of pseudo-types.
- Five subscribers, two of them filtered and two resuming at random, under changes of facts and of two dimensions, through a killed reader, query node, worker and gateway,
  the loss of all query nodes, an edit and a lost slot. All 788 versions that a `SELECT` also saw were equal.
- Prepared statements, cursors and subscriptions across a replaced saved query and an edit that unbinds a filter. `crossfeed restore` with both kinds of views.
- Scheduled verification of a group over two shards, after `heap_force_kill` had removed rows of one without a log record. It repaired both views.
