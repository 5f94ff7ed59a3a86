# SEC-3: a series or a value outside the memory limit

**Found by:** the independent client tester.

**Symptom:** A join with `generate_series(1, 2000000000)` took 4 GB in 2 s, under limits of 1 GB and 1 s.

**Cause:** The series was one list. DuckDB neither counts nor cancels the construction of one value.

**Fix:** A series in FROM is streamed by DuckDB's table function. Elsewhere its length is checked first.

**Cost and limits:** Other ways to build one huge value remain, such as nested `replace` or `repeat` in DuckDB's
dialect. A limit on the process's address space was rejected: the allocation that fails may belong to any thread,
including the one that applies versions.

**Test:** tests/serving/sql/dialect/test_limits.py

**Regression:** An independent tester found that the lateral table function counted down, since DuckDB runs it as a join.
Constant bounds now need no lateral call, other uncorrelated ones are sorted, and correlated ones use the checked list.

**A limit on the process was tried,** as `RLIMIT_DATA` at 2 GiB above a gateway's use, beside a reader and a writer. `repeat` of 1.5 GB and of 100 MB a row became 53200
in one run. With 2 MB a row, the query filled the limit, connections were closed, and the gateway stayed alive without answering. All three runs ended in such a
hang, which is worse than the restart that follows the kernel's kill. The limit also counts reserved address space: 4 to 5 GB with 0.4 GB resident.

## Checked calls, and a bound on the process's growth

Thirty-two queries ran with `memory_limit = "1GB"`, each on a gateway that was killed at 3.6 GB. `string_agg`, `list`, their windows and doubling in a recursive query already failed with 53200.

**Counting in DuckDB's allocator was tried,** by replacing the three function pointers of `Allocator::DefaultAllocator()` with native wrappers. It stopped doubling in `list_reduce`,
but not `repeat`, `range` or `||`, so vectors come from another allocator, presumably the database's own. Python has no way to reach that one. It was removed.

**Fix:** Calls that amplify their input estimate their result first. A limit for each value cannot work: to bound 2,048 rows it would refuse a `replace` in one document of 1 MB.
So values above 10 kB go to a function that sums them over the vector, and smaller ones never leave DuckDB. Its argument must depend on the row, or DuckDB calls it once for a constant size.
Macros in place of the functions were rejected, since they would also rewrite the calls that cannot grow. The watchdog cancels a query by the process's growth, which covers what accumulates
between vectors: a scan of a million values of 50 kB now fails at 1.6 GB.

**Cost:** 15 to 30 ms of planning for each checked call. A scan of 3M rows with one `replace` went from 0.15 to 0.17 s. In DuckDB's dialect, a query of more than about 80 levels is not checked,
since DuckDB cannot format its tree. That also ended the session of such a query with a computed JSON path, which now gets 54001.

**Still open:** within one vector, `||` of an 11 MB value with each row, `printf` with a width, and doubling in `list_reduce`. Checking `||` would put a lambda into most queries of text. Returning such a
value in each row takes 2.6 GB before Arrow refuses it. Only a process for each query would bound everything.

**Test:** tests/serving/sql/test_value_memory.py. `test_concatenation_beyond_the_memory_limit_is_refused` is expected to fail.

## The bound on growth canceled sorts, and every query beside them

**Found by:** the independent tester of the query fixes. With `memory_limit = "4GB"`, a window over 28M rows failed with 53200, and so did a concurrent query of constant state.

**Cause:** The watchdog charged all growth to every running query, including the memory that DuckDB counts and would spill at its own limit.

**Fix:** Counted memory raises the limit on the process, by at most the allowed growth and to at most 80% of the machine. Subtracting it without a cap was rejected: rows, sorts and growth
could then add up to 120% of the machine. One query is canceled first, and the others after a further quarter of the allowed growth.

**Limit:** DuckDB reports no memory by query, so the choice by start time can be wrong, as for two queries that start together.

**Test:** `test_growth_cancels_one_query_unless_it_continues`, `test_spillable_memory_raises_the_process_limit`

## Widths in formats

`printf` and `format` with a literal format now sum its widths and precisions, including those from `*` or a nested `{}`. `bitstring` had the same gap. A format whose fixed widths
total at most 10,000 is not rewritten, so ordinary calls cost nothing.

**Still open:** A computed format, and a width that is chosen by its argument's number. `list_reduce` has no estimate, since its size depends on the lambda.
A check inside that lambda would be the check of `||` that was rejected above.

**Test:** `test_value_beyond_the_memory_limit_is_refused`, `test_checked_calls_have_the_rows_of_duckdb`
