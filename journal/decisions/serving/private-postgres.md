# A PostgreSQL without rows in each gateway

## Problem

The gateway announced itself as PostgreSQL and gave DuckDB's answers. Of 358 analyst queries, 59 differed silently
from PostgreSQL 18.6 and 46 failed. Through postgres_fdw, a condition with an integer division counted 16 rows where
9,980 match. The imitated catalog needed a new definition for nearly every tool. Commit 420ae71 has that design
(gateway-protocol.md).

## Options

Prototypes, as equal / error / silently different:

| Design | 358 analyst queries | 2,243 of PostgreSQL's regression queries | Median ms |
|---|---|---|---|
| Token rewrites, as before | 253 / 46 / 59 | 733 / 1,354 / 156 | |
| DuckDB settings, macros and an allow-list | 262 / 53 / 43 | 599 / 1,535 / 109 | 0.65 |
| The same, and rewrites on DuckDB's bound types | 262 / 75 / 21 | 584 / 1,555 / 104 | 1.7 |
| sqlglot with type annotation | 272 / 35 / 51 | 805 / 1,281 / 157 | 1.6 |
| Rewrites on libpg_query's untyped tree | 268 / 52 / 38 | 566 / 1,559 / 118 | 0.17 |
| **A real PostgreSQL analyzes, and its tree is translated** | **352 / 6 / 0** | **2,121 / 122 / 0** | 0.45 |

In all but the last, a construct that nobody thought of gets DuckDB's meaning. In the last it is an error. Putting
postgres_fdw in front of the old gateway was tried too: 60 of 143 aggregate queries fetched unaggregated rows.

## Decisions

**One server for each distinct list of readable views** (reasoning; the others were not built). Privileges do not hide
names: every role reads `pg_class`. Row security on the catalogs would leave `regclass`, `format_type` and error hints.
A database for each list hides everything, but only one can be named `crossfeed`, and tools compare that name. A further
server starts in 0.11 s and takes 11 MB of disk. The function fallback has a server with no views, because
`pg_input_is_valid(value, 'salaries')` would otherwise reveal a view's row type.

**`initdb` runs once per process**, in 1.1 s, and its output stays in memory for further servers and for restarts. A
template on disk would save that second, but needs invalidation, and trust in a shared directory.

**Connections are pooled, not held by sessions**, so 300 idle analysts cost no backends. The price is that a backend
must keep no state:

- A query runs in a read-only transaction that is rolled back, and volatile functions are revoked unless listed.
- `set_config` and `crossfeed.wait_for` only send their arguments as a notice, and the gateway acts on it.
- `now()` would be the backend's. Queries that PostgreSQL runs call functions of the same names that read the
  session's start time. A word such as `'now'` is converted inside the input function. So the tree locates
  the literals that have one, and the query is analyzed again with their values. In computed text it is an error.

**The server ends by the parent-death signal.** That signal follows the spawning *thread*, so one permanent thread
spawns. The server has its own session: killed with the gateway's process group, it would leak a System V segment
each time. Its socket is reached through `/proc/self/fd`, because cache paths can exceed 107 bytes.

**DuckDB's dialect still sends catalog queries to PostgreSQL**, since drivers issue them whatever the user has chosen.
It also asks PostgreSQL for parameter types, and reads casts where PostgreSQL cannot parse the query.

## Wrong guesses

- **An optimistic retry is enough.** A transaction that has pinned an old definition of a view redeclares it before
  its analysis, and another session redeclares the new one. The two invalidated each other for over 30 s, on 40
  queries. The repeated analysis now holds the lock.
- **Parameters should be substituted as literals and analyzed again.** Passing them to the emitter analyzes a prepared
  statement once, and keeps their text out of SQL.

## An independent review

A model that had not written the gateway read it, and used a restricted account with `memory_limit = "1GB"`.

| Finding | Fix |
|---|---|
| In DuckDB's dialect, its macro `pg_get_viewdef` showed the definitions of all views, with their columns | Denied. A test lists every macro that reads DuckDB's catalog |
| Folded constants were shared by time zone only, so one user's `DateStyle` or `search_path` changed another's answer | Both are in the key |
| The fallback ignored `DateStyle` | It is in the request |
| `repeat(tier, 500000)` through the fallback took 4.4 GB | A limit for each vector |
| A gateway hung when a view was redeclared during an analysis. psycopg's `describe_prepared` waits with the interpreter locked | It is sent asynchronously |
| Under Debian 12's Python 3.11.2, `'a' THEN` was a syntax error: possessive groups are faulty there | A last alternative that never matches. Atomic groups worked too, but took 2.7 GB for a 16 MB literal |

The result, translation and plan caches kept users apart. Lists, percentiles and recursion ended with SQLSTATE 53200 within 2.1 s, at up to
1.4 GB for the whole process. Translating and planning cannot be interrupted: under a timeout of 1 s, queries near the token limit ended
after 2 to 10 s on an overloaded machine. The gateway also ran as `nobody`, with a PostgreSQL 18.6 found on `PATH`.

## Tools

ADBC, psqlODBC, postgres_fdw and the catalog queries of Metabase, Power BI and Grafana needed no code of their own.
Superset 6.1.0, installed outside the repository, drew a monthly bar chart of `sum(amount)` by tier with the time
range 2024-03-01 to 2024-06-01 in headless Chromium. Its March bars equalled a direct query. Metabase, Power BI and
Grafana themselves were not run.
