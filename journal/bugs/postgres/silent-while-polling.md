# A silent PostgreSQL was noticed late while its log was polled

**Found by:** the fault checker, once it allowed 15 s instead of 30.

**Symptom:** During `blackhole:erp` after a backlog, the views were still `lagging` after 15 s. The manual says about
10.

**Cause:** After the poll's timeout, capture tried the stream, which took a second timeout. With a large backlog it made
no short query at all, and a call's own timeout is 60 s.

**Fix:** A timeout is reported without trying the stream, and the log's head is read every second.

**Cost and limits:** One query a second while a backlog is polled.

**Test:** `test_silence_is_not_retried_with_the_stream`
