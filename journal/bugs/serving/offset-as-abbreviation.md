# `AT TIME ZONE '+04'` had the wrong sign in a zone with that abbreviation

**Found by:** running the differential queries with the session's zone `<+05:30>-05:30`, while adding offsets with minutes.

**Symptom:** With `TimeZone` `Asia/Dubai`, `tz AT TIME ZONE '+04'` differed from PostgreSQL by eight hours.

**Cause:** PostgreSQL 18 first looks a name up among the abbreviations of the session's zone, where `+04` counts east. Only then is it a POSIX zone, which counts west.
The template knew that for `EST`, but not for numbers.

**Fix:** Outside UTC, PostgreSQL evaluates a call whose zone is a bare offset.

**Offsets with minutes** were refused, because PostgreSQL and DuckDB have no common name for one: `GMT+05:30` is west in the first and east in the second, and DuckDB
drops the minutes of `UTC+05:30`. The session now keeps PostgreSQL's name, and `get_duckdb_zone` converts it. `UTC-3:30` stays refused, since it would redefine the abbreviation `UTC`.

**Test:** `test_offset_that_is_an_abbreviation_of_the_session_zone`, `test_offset_with_minutes`.
