# A new user's first view

A model played the user, with the README's commands in a fresh virtual environment. It had read the code, so a
person would take longer. The schema was a bike share: PostgreSQL with its default `wal_level` and a role with no
grants, MongoDB and Valkey, with mixed-case names, UUID keys, a working directory with a space, and a password
that had `@ : / # % $ ? ' " é` and a space. The machine had about three times as much work as cores.

`pip install .` took 43 s. From `crossfeed init` to the first rows of a four-table join took 3 minutes, over half
of it spent on the `numeric` column below. An update then appeared in the view, and `verify` found no differences.

| Obstacle | Change |
|---|---|
| `check` showed only `wal_level`. Six more problems were behind it | It lists all seven in one run, as it does a file's errors and unset variables |
| `check` could not print `CREATE PUBLICATION` until a `run` had failed | It stores the pipeline's id when a fix needs it |
| `init` made views of the smallest tables, which were session keys and migrations | It chooses such tables last |
| `init` omitted `inet`, `point` and `money` columns with no comment | It lists them with the cause. They still cannot be read |
| A plain `numeric` that held `1/3.0` has 20 decimals, and stopped the backfill as `DECIMAL(38,18)` | The column's type can be declared, and the error says so |
| `--workers 2` started one worker | Fixed in the supervisor |
| The manual had a wrong port, and a `pip install` by a name that is not published | Corrected |

Of 27 variants of the configuration file, 18 gave the same result, and 8 got a message with the cause. One
crashed: a password with a non-ASCII character in an ASCII locale. It is now percent-encoded from its bytes.

## Time per command

In seconds after the changes, with 25,000 rows in three sources, on the loaded machine.

| Command | Wall | CPU | Beyond imports |
|---|---|---|---|
| `--help` | 0.3 | 0.3 | |
| `status` | 2.2 | 2.0 | Waits for the next status |
| `init` | 3.2 | 2.9 | Samples the sources |
| `explain` | 3.2 | 1.9 | |
| `check` | 3.4 | 3.3 | Opens DuckDB about ten times, at 45 ms each |
| `verify` | 6.4 | 4.4 | |
| `drop` | 7.0 | 2.6 | Watches the leases for 3 s |
| `run`, until the first rows | 18 | | Compiles the kernels, once per installation |

Skipping the interpreter's garbage collections at exit took `check` from 3.8 s to 2.9 s, measured together with a
higher collection threshold. The threshold alone gave 3.4 to 3.9 s, and was not kept. `status` of a pipeline that
has stopped on this machine no longer waits 5 s. About 1.3 CPU-seconds of imports remain, of which Numba, which
the stored records import through `storage.layers`, is 0.25.

## The demo on 2 cores

`taskset -c 10,11 make demo` in a fresh clone, on cores that other work also used, was live after 106 s, installation
included. It showed the backfill's progress, a psql line that worked, and a lag of 0.3 to 0.6 s. Ctrl-C ended all
47 processes in 4 s, and removed the data. While capture compiled its kernels, the progress line said that no
capture node was running.

## A second trial, from a wheel

The schema was a veterinary clinic: PostgreSQL with an enum, a plain `numeric`, `inet`, a second schema and a role with no
grants, and MongoDB and Valkey with mixed-case fields. The model that played the user had read the manual. Its 16 cores had
about ten times as much work as they could do, so building and installing the wheel took 3.5 minutes, for 53 CPU-seconds.

From `crossfeed init` until a four-table join and an aggregate were published took 2 minutes, with two rounds of the
statements that `check` printed. An update then appeared, `verify` found no differences, and `drop` removed the pipeline.
The demo's page, in Chromium, showed a cost, a killed worker and its return, a paused gateway and the stopped pipeline.

| Obstacle | Change |
|---|---|
| At 1,280 pixels, the page cut off the cost | The table of sources is wider than that of views |
| The demo said only "starting" while it compiled its kernels | It says so, and that this can take a minute |
| Plans listed an internal error column for each column | They are left out |
| Of 27 variants of the configuration file, one crashed: `explain` with a non-ASCII literal in an ASCII locale | Such characters are printed as escapes |
