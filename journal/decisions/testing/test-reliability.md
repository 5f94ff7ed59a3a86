# Intermittent test failures

Four whole runs in a row each failed in a different test. To find more such failures, the suite ran on a machine
that slowed it by a factor of 3 to 8. Reruns of failed tests were ruled out, and they would have hidden two product bugs.

| Cause | Fix |
|---|---|
| A paused exporter deleted its successor's marker | See [delta-export.md](../export/delta-export.md) |
| A gateway thread waited for a PostgreSQL lock while it held the GIL. pytest-timeout needs the GIL too, so the run never ended | Fixed in the gateway. `faulthandler` now ends such a test |
| "No worker is running" replaced the message about a repair after 13 s | The status has both |
| With an empty Numba cache, all nodes compiled the same kernels, and gateways were not ready in 180 s | `make test` compiles them once, in 40 CPU-seconds |
| Another test's coordinator took the default status port during a restart | The test leaves that port first |
| `psutil.wait_procs` raised `FileNotFoundError` for a process that was being reaped | Polling |
| A test read the command lines of processes that were exiting | It reads them before the signal |
| Idle polling of MongoDB, about 700 B/s, exceeded a third of a 125 KB backfill | The same limit on five times the data |
| One timeout covered a pipeline's start, or hundreds of synced writes | A timeout for each step |

A file lock around compilation would also help users' first starts. It was not built, because a paused node would then
block every other node on its machine.

Beyond some load, failures carry no information. Tests with a fixed rate of changes need a fixed share of CPU: with
about 0.6 cores each, the fault tests' gateways never came within the 3 s of lag at which the first fault starts. More
pytest workers on the same cores only made that worse, and those limits were left as they are.

A query thread with a low priority can stall its process, because it holds the GIL while it waits for a core. With three
busy processes on one core, another thread's longest wait was 42 ms at niceness 0, 104 ms at 5, 259 ms at 10 and 859 ms
at 15 (8 s each, one run, in a synthetic program). That may be why a read of `crossfeed.positions` took 1.5 s in those
runs. It was not confirmed in a gateway.

## Repeating the export test

`test_export_stays_exact_with_the_sources_on_another_host` had failed once in CI, and the cause that was then fixed was inferred (TEST-5). At 9867891 it passed
20 of 20 runs, one at a time, in 54 to 129 s each, at load averages of 20 to 228 on 32 cores. That does not prove the inferred cause: a failure in one run of
ten would still pass 20 in a row 12% of the time.

## MinIO's console port

One start of MinIO failed with "--console-address port cannot be same as --address port". By its source, that port stays at 13333 while the console is off,
which is one of the 4,384 that tests draw from. It is now skipped. Test: `test_port_that_minio_refuses_is_not_reserved`.

## A planted bug that lost nothing

CI failed in `test_checker_finds_early_acknowledgement`: the checker found no violation. Its logs show one failed batch in the whole outage. Since a session
reads the store's marker before it opens the log, no further batch is read, and so none is acknowledged. One batch is a quarter of a second of a load in which 70% of
the transactions have one row, so it need not change a view. That it did not is inferred: the history has no commits.

The planted capture now goes on acknowledging until the slot has confirmed 100 lost changes, where the test at afdb2f6 lost up to three seconds of 400 a second. The test's
fault, load, seed and assertion are unchanged.

## Races that a review of the tests found

None of these had failed in CI.

| Cause | Evidence | Fix |
|---|---|---|
| A test could pause a capture or an exporter that held SQLite's write lock, which blocks every other role | 1 of 400 pauses of an idle capture | `pause_processes` holds that lock until they have stopped |
| A connector that was first imported during a `monkeypatch` kept the patched function | A later Valkey test failed in a run of selected tests | Connectors are imported before the first test |
| `Path.resolve` raises for a descriptor that another thread is closing | 9 of 3,000 calls of `count_spool_files` beside such a thread | That descriptor is skipped |
| A compactor that started after a test had emptied etcd created the next pipeline itself | The test failed with that start delayed by 10 s | It waits for the compactor |
| A Valkey test did not wait for the gossip about a new replica, or repeat an abandoned `CLUSTER FAILOVER` | Not reproduced | It does both, like its neighbours |
| `write_bytes` briefly truncated a file that a test expects the gateway to find complete | Not reproduced | The file is overwritten in place |
| In `drop_slot`, the wait of `pg_terminate_backend` failed with "Operation not permitted" | Seen once. That another user's process had reused the PID is inferred: `pid_max` was 32,768 | That error is ignored, and the drop is still repeated until it succeeds |
