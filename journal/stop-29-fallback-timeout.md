# STOP-29: a function in the gateway's PostgreSQL ignored statement_timeout

**Found:** By the independent client tester: 20 s under a timeout of 1 s, and a timeout after 20 s with none.

**Cause:** DuckDB notices an interrupt only between vectors, and the call into PostgreSQL had a fixed timeout of its
own.

**Fix:** The call passes DuckDB's connection id, which leads to the session's or fragment's cancellation, and that
interrupts the backend.

**Cost and limits:** Translation and planning are Python code that is canceled only between their stages, so a query
near the token limit can still overrun its timeout by seconds. They now run one at a time for each user (see STOP-28).

**Test:** `test_cancellation_interrupts_a_function_of_a_view`
