# A ClickHouse pre-filter on a nullable enum lost rows

**Found by:** the independent tester of the stores.

**Symptom.** On ClickHouse 26.1, `WHERE mode = 'air'` on a `Nullable(Enum8)` with a `minmax` index gave a `fresh` view of 0 rows instead of 5,000. `verify` uses the same condition, and found nothing.
26.12 is not affected.

**Cause.** Capture compares `toString(mode)`. That server seems to prune granules as if the conversion kept the enum's order: the same condition counts the right rows inside an aggregate.

**Fix.** A clause on any column that is converted by `toString` is wrapped in `identity`, as for [replaced rows](clickhouse-prefilter-returned-replaced-rows.md). That includes UUIDs, addresses and `FixedString`.
Comparing an enum with its own labels would have covered only `=` and `IN`. The tester's script now gives 5,000 rows on 26.1.

**Cost.** Those clauses use no index. **Upgrade.** The first poll reports the missing rows.

**Test:** `test_index_analysis_sees_only_the_safe_conditions`. It checks the condition's form, because the test bed's engine does not have the fault.
