# MEMORY-1: query nodes passed their memory limit by half

**Found by:** the run at full size, with 25 GiB under a limit of 17 GB, and 6 GiB on gateways without rows. The independent tester of overloads found the first two causes.

| Cause | Fix | Measured by itself, in MiB |
|---|---|---|
| A cancellation raised its stored error, whose traceback kept the scan's arrays | It raises a copy. Sessions and fragments also drop the tracebacks of handled errors, and readers collect cycles every 10 s | The idle gateway after 52 and 59 cancellations: 4,564 before, 1,082 after |
| Readers were forked before Arrow's pool was chosen. glibc raises its trim threshold to 64 MiB for each of 8 arenas a core | Before the fork: Arrow uses malloc, with one arena a core and fixed thresholds of 4 and 8 MiB | The idle node after the fair mix: 2,965 before, 1,180 after. Each reader: 421 to 637, and 116 to 131 |
| DuckDB's jemalloc returns freed pages only when it next allocates | Readers switch on `allocator_background_threads`, and again every 10 s, since closing any database resets it | An idle process after one `median` of 2M groups: 1,121 without, 175 with, and 1,125 once another database had been closed |
| The limit was a set of independent fractions | [One measured budget](../../decisions/serving/memory-budget.md) | There |

**The gateways** had the same causes. They merge millions of groups in DuckDB, without a reservation, and each reader then kept its peak. With two readers, an idle gateway kept 1,809 MiB before and 493 after.
Six readers at that size would explain the 6 GiB. Their merges now reserve memory too.

**Cost:** arrays of 4 MiB or more are mapped anew each time. The run with only that change answered 12,315 queries against 16,436, but shared its cores with another run.
Later, the final code answered 10,203 and the old code 8,811, so the machine's noise exceeds any cost. The idle node then had 1,131 and 2,961 MiB.

**Tests:** `test_canceled_statement_keeps_no_frame`, tests/serving/test_memory_budget.py and tests/serving/processes/test_memory_control.py. The allocators' settings have no test, since the suite has no memory targets.
