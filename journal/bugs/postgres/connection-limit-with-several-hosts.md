# A view never loaded at a connection limit if the URL listed a standby

**Found by:** a lead of the independent testers of the fixes, reproduced by a developer.

**Symptom:** With `CONNECTION LIMIT 2` and a URL of a primary and its standby, a view of 2 million rows was at 0% after 60 s. Capture reconnected every second
with "server is in hot standby mode". With only the primary in the URL, the view loaded in 7 s.

**Cause:** A scan that meets the limit waits for a pooled connection. But only the first line of psycopg's error was classified, which is the last host's.
So the scan failed and ended the session.

**Fix:** Any host's connection limit counts. The view then loaded in 8 s.

**Cost:** If the primary is down and a standby is at its limit, a connection is retried for 20 s before the error is reported, and the error names the standby.

**Limit:** A probe of another host that is at its limit cannot tell whether that is a primary. It counts as [unreachable](former-primary.md).

**Test:** `test_connection_limit_is_throttling_whatever_the_last_host_answers`
