# `verify` failed after DDL on a column that the view does not use

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** It hid added columns from the view's SQL, but did not restore dropped ones, which `EXCLUDE` still names. For a build of an earlier release, it
found the added columns by planning the view again, which fails if two joined tables gain the same name.

**Fix:** A dropped column returns as an unsupported one. If that planning fails, the tables have only the columns that the stored plan reads or the SQL
excludes. That guess is used only if it gives the view's own columns.

**Tests:** `test_excluded_columns_may_have_been_dropped`, `test_both_tables_of_an_earlier_releases_star_may_gain_one_column`
