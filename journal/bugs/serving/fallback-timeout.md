# STOP-29: functions in the gateway's PostgreSQL, and planning, ignored statement_timeout

**Found:** By the independent client tester: 20 s under a timeout of 1 s, and a timeout after 20 s with none. Planning a
list of 95,000 ids ran for 23 s without a check, on an overloaded machine.

**Cause:** DuckDB notices an interrupt only between vectors, and the call into PostgreSQL had a fixed timeout of its
own. Translation and planning are Python code that checked only between steps.

**Fix:** The call passes DuckDB's connection id, which leads to the session's or fragment's cancellation, and that
interrupts the backend. The walks over a query's trees check the thread's current cancellation at each node. An
asynchronous exception was rejected, because it could arrive inside a shared cache.

**Cost and limits:** One check for each node. Single steps still finish first: tokenizing, and DuckDB's parser and
binder, which take up to a few seconds near the token limit.

**Test:** `test_cancellation_interrupts_a_function_of_a_view`,
`test_canceled_statement_stops_in_translation_and_planning`
