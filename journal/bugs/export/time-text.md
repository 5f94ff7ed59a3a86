# The export wrote times in Arrow's text form

- Found by the independent operations tester: `24:00` was exported as `<value out of range: 86400000000>`.
- Cause: only casts from text used DuckDB. Casts to text used Arrow, which also pads fractions.
- Fix: both directions use DuckDB.
- Cost: one DuckDB cast for each such column. Exported rows keep their text until they are written again.
- Test: `tests/export/test_time_text.py`.
