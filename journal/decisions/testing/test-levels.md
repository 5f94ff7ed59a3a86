# Levels and order of the tests

The short target selected tests by substrings of their names, and a list of paths decided which files started first. Both went out of date with each new file.

Files now carry `integration` or `system`, and `slow`. The marks came from a recorded run: which programs each file started, and its time. A guard that fails an unmarked file for starting a server was
considered and dropped. A session's fixture starts its server only once, so the guard's result would depend on the order of files.

| Measured | Change |
|---|---|
| NumPy's import spent 1.0 CPU-s on OpenBLAS's threads in every proxy, load writer and pytest worker. The command had already turned them off for nodes | `conftest.py` does too |
| Opening DuckDB was 17 to 25% of two of the engine's test files, half of it for planner rules that only parse | Those rules share one sandbox for each thread |
| With all system tests first, ten workers overloaded the machine for ten minutes, and later used only 6.5 cores | Slow files are mixed by a hash of their path, and 32 cores run 13 workers |

pandas was a wrong guess: it is 30% of the import time of a node's modules, but nodes already refuse to load it.

## Shorter runs

`.ci/run` took 28 to 33 minutes, and `make test-quick` 4.2. The quick tier was profiled once, with 6 workers on a machine with a load average of 160: 3,010 worker-seconds, with no dominant cost.
Neither target was timed on an idle machine after these changes.

| Measured | Change |
|---|---|
| 28 files without `slow` took 25 to 168 s each, 1,290 s in all | They have the marker |
| The kernels compiled in 97 s, nearly all in one process. MySQL's took another 9 s inside a test | Seven processes compile them, in 31 s under less load |
| apt, pip, the linters, compilation and dbt's environment ran one after another, and servers were installed inside the first tests | They overlap |
| pip compiled 33 CPU-seconds of bytecode on one core | `compileall` does, in 8 s. Before that, a fresh clone reached its first test in about 165 s |
| A worker's shared PostgreSQL took up to 25 s to stop, because it synced every test's database | It is discarded |
| Each worker collected for 22 s, with no bytecode | `make` lets pytest write it, which shortens later runs |
| By its hash, a file of 14 system tests was the 185th of 196 slow files to start | A file with more tests is mixed into an earlier part of the run, at least the first half |

Not changed: `initdb` is 3 to 6% of the time, but copies of one data directory share a system identifier, by which capture tells databases apart. Opening DuckDB is 4%, at 23 ms of CPU time each.
