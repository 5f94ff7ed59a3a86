# STOP-15: a new enum value broke prepared statements

**Found:** By the independent client tester, with asyncpg and `PREPARE`.

**Cause:** The enum was declared again under a new OID, while statements and drivers kept the old one.

**Fix:** An enum's OID follows from its name, also after a restart and on every gateway. Results are compared by OID,
and an inferred enum parameter is inferred again for each execution.

**Cost and limits:** While two views differ in an enum's labels, one has another type. Its statements that return the
enum are prepared again, and a binary array parameter of it fails until both are rebuilt.

**Test:** `test_statements_survive_a_new_enum_value`
