# The gateway's protocol layer

> Superseded in part by [A PostgreSQL without rows in each gateway](private-postgres.md).

## Problem

Analysts' own clients must work against DuckDB, with nothing installed beyond the wheel. Earlier prototypes showed
that the three Python protocol libraries each fail pinned transactions or cancel, and that only a real PostgreSQL
beside the gateway passed `\d`, reflection and parameter inference. That helper server was ruled out.

[private-postgres.md](private-postgres.md) reverses that, and with it the decisions below on the catalog, parameter types and the dialect.

## Decisions

**A thread per connection** (reasoning; asyncio sessions were not built). Every DuckDB call blocks, so an
asyncio session would hop to a thread for each. The event loop only accepts, confirms versions and interrupts.

**The catalog is SQL views over session variables**, in the same DuckDB instance. Catalog queries take the same
path as any other, with a few token rewrites (`pg_catalog.`, `OPERATOR()`, `regclass`, array literals). The JDBC
42.5.5 metadata calls passed at the first run. psql 18 needed three more definitions and SQLAlchemy one rewrite.
asyncpg's recursive type query is replaced by a short equivalent; its parameter must be reported as `oid[]`, or
asyncpg looks that type up with the same query, without end.

**Parameter types come from the plan.**

| Tried | Result |
|---|---|
| `duckdb_prepared_statements()` | Every type is UNKNOWN |
| `json_serialize_plan` with `$1` left in | Right for comparisons, but refused 4 of 5 test queries |
| The same with a marked string literal for each parameter | The casts around the markers give the types. Chosen; `LIMIT` and `ANY` are handled on tokens |

Inference also runs for psycopg's untyped strings. Left as literals, DuckDB rounds them to the column's type:
`2 = '1.5'` is true.

**Encoding is two columnar stages**, DuckDB expressions and then Arrow kernels, with no JIT. Tests compare the
bytes with a real PostgreSQL's, in text, binary and COPY. `COPY` of 3M rows of 10 columns to psql, on 4 shared
cores, one run each: 915,000 rows/s as text, 598,000 as CSV, 816,000 as binary, with the process at 0.6 GB.
A trivial query takes 7 to 9 ms, most of it in about six DuckDB calls.

**One dialect** (reasoning). `integer_division` would make `7 / 2` match PostgreSQL, but would truncate
`sum(bigint) / count(*)`, which PostgreSQL does not. So queries keep the dialect of view SQL. Only spellings that
silently lose data are rewritten: `::float`, `::numeric` and hexadecimal `bytea`.

## Wrong guesses

- **Describe may take the transaction's snapshot.** asyncpg prepares with Flush and no Sync, so the implicit
  transaction stayed open, and a later execution read the version from the time of `prepare`. Now only a
  statement that reads rows pins a snapshot.
- **Arrow carries DuckDB's intervals.** `-9000000 hours` arrived as `1248191:09:07.419103`, because the
  nanoseconds overflowed with no error. Intervals now leave DuckDB as three integers.
- **Any statement can be interrupted.** A select list of 40,000 items bound for 94 s through a 5 s timeout.
  PostgreSQL's limit of 1,664 columns now applies before binding. Building one huge string is still
  uninterruptible (12 s, and 3.1 GB under a 500 MB limit).
