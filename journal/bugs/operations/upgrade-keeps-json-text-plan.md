# An upgrade kept a wrong plan over JSON in a text column

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** The plans that ROW-19 affects were recognized by a mirror's `JSON` column. `items::JSON` over text has none.

**Fix:** Any mention of JSON or `->` in a plan of an earlier release makes it outdated.

**Cost:** A needless rebuild if only a name or a literal has such text.

**Limits:** `--repair` still copies the stored plan. `drop --view` or an edit makes a new one.

**Test:** `test_plan_that_reads_text_as_json_is_outdated`
