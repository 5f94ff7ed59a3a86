# SEC-3: a series or a value outside the memory limit

**Found by:** the independent client tester.

**Symptom:** A join with `generate_series(1, 2000000000)` took 4 GB in 2 s, under limits of 1 GB and 1 s.

**Cause:** The series was one list. DuckDB neither counts nor cancels the construction of one value.

**Fix:** A series in FROM is streamed by DuckDB's table function. Elsewhere its length is checked first.

**Cost and limits:** Other ways to build one huge value remain, such as nested `replace` or `repeat` in DuckDB's
dialect. A limit on the process's address space was rejected: the allocation that fails may belong to any thread,
including the one that applies versions.

**Test:** tests/serving/dialect/test_limits.py

**Regression:** An independent tester found that the lateral table function counted down, since DuckDB runs it as a join.
Constant bounds now need no lateral call, other uncorrelated ones are sorted, and correlated ones use the checked list.

**A limit on the process was tried,** as `RLIMIT_DATA` at 2 GiB above a gateway's use, beside a reader and a writer. `repeat` of 1.5 GB and of 100 MB a row became 53200
in one run. With 2 MB a row, the query filled the limit, connections were closed, and the gateway stayed alive without answering. All three runs ended in such a
hang, which is worse than the restart that follows the kernel's kill. The limit also counts reserved address space: 4 to 5 GB with 0.4 GB resident.
