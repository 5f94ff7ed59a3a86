# A started cursor kept the earlier time zone

**Found by:** the gateway's developer, with random sessions.

**Symptom:** After `SET TimeZone`, a half-read or held cursor returned the right instant with the earlier offset.

**Cause:** The gateway encodes rows ahead of their `FETCH`. PostgreSQL formats each when it is fetched.

**Fix:** If the zone has changed, PostgreSQL reads and formats the fetched instants again, also in arrays and ranges. That is exact, since
the text has its offset. An anonymous row value has no input function, so one whose text has an instant fails with 0A000. A failed
conversion closes the cursor, so a retry skips no row.

**Cost and limits:** Only such fetches decode their rows.

**Test:** `test_started_cursor_follows_a_new_time_zone`, `test_started_cursor_refuses_an_instant_in_a_row_value_after_a_new_time_zone`.
`test_expression_of_a_half_read_cursor_follows_a_new_time_zone` is expected to fail.

**Expressions** such as `at::text` still kept the earlier zone, which was a wrong answer. Running the query again and skipping the fetched rows was rejected:
neither its order nor its filter need be the same. Such a `FETCH` now fails with 0A000 if the tree has a function that is not immutable, or a conversion through text,
on a type with a zone or a row. For a held cursor the zone of its commit counts, since PostgreSQL computes its rows then. The check runs only after a change
of the zone, and also refuses values that PostgreSQL's plan would already have computed.
Test: `test_started_cursor_refuses_an_expression_of_an_earlier_time_zone`.
