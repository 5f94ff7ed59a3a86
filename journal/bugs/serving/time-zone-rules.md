# ANS-11: two time zone databases

**Found by:** the independent query tester.

**Symptom:** In America/Winnipeg, rows landed on the wrong date, since literals followed PostgreSQL's rules and columns
DuckDB's.

**Cause:** DuckDB embeds its own rules. A comparison found differences after 1970 in nine common zones, and before it in
sixteen more.

**Fix:** At a zone's first use, the gateway samples PostgreSQL's offsets, bisects each change, and compares DuckDB's. If
any differs, conversions use a vectorized lookup in PostgreSQL's transitions, and other calls that depend on the zone
run in PostgreSQL. Refusing such zones would have broken a promise, and sending every conversion to PostgreSQL would
have limited reports to 1,000,000 instants. For every zone, the sampled rules were checked once against the transitions
in PostgreSQL's zone files.
That showed that Pacific/Norfolk changes twice between two samples, which the first bisection missed.

**Cost and limits:** About 0.1 s once for each zone and process. Conversions in the differing zones leave the scan
kernel. DuckDB's dialect and view SQL keep DuckDB's rules.

The first fix left DuckDB's offset in the text of a row value, such as `ROW(tz)`. Its fields now use the same lookup.

**Test:** tests/serving/sql/dialect/test_time_zones.py
