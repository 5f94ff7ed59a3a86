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
