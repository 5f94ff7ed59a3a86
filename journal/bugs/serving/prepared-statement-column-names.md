# ANS-2: a prepared statement returned values under other names

**Found by:** the independent client tester.

**Symptom:** After an edit swapped two columns of one type, asyncpg read cost as revenue.

**Cause:** Only types were compared with the client's description, and only with that of a statement. JDBC keeps the
description of its first portal.

**Fix:** Names are compared too, and a portal that is not described is checked against the statement's last portal
description. DuckDB's default names contain parameter values, so on a mismatch those of the query with NULL parameters
decide.

**Cost and limits:** None measured.

**Test:** tests/serving/sql/test_invalidated_statements.py
