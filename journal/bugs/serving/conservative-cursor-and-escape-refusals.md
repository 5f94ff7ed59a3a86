# Three harmless statements fail with 0A000

**Found by:** the independent tester of the fixes in [cursor-after-set-time-zone.md](cursor-after-set-time-zone.md) and [computed-clock-word.md](computed-clock-word.md), which caused it.

**Symptom and cause:**

- After `SET TimeZone`, a started cursor refuses a row value whose `text` field looks like an instant. An anonymous row has no field
  types in the result's description, so the gateway searches its text.
- It refuses a row value with a `timestamptz` after a change to an alias, as from `UTC` to `Etc/UTC`. The gateway compares zone names.
- `E'due\ntoday'` is refused beside a computed cast to a date. The gateway does not track which literals reach the cast.

**Open:** No fix was tried. They need a row's field types, a comparison of zone rules and a data flow analysis. Undoing the refusals
would restore wrong answers, which are worse than these errors.

**Test:** `test_started_cursor_returns_a_row_value_that_a_new_time_zone_preserves` and
`test_escaped_clock_word_that_is_never_cast_is_accepted` are expected to fail.
