# A private PostgreSQL that was paused during its stop hung queries

**Found by:** the independent tester of queries, with random signals.

**Symptom:** A query had no answer after three times its `statement_timeout`, and the status stayed healthy.

**Cause:** `stop` sent one SIGCONT, and then waited under the server's lock. Nothing else knew the process any more.

**Fix:** It resumes the server and its children until the server has ended.

**Test:** `test_server_that_is_paused_during_its_stop_is_resumed`
