# One start without the export's volume stopped the export for good

**Found by:** the independent tester of upgrades, repair and the export.

**How it showed:** After a start with an empty mount point, the exporter refused its own intact table as one "that this pipeline did not write".

**Cause:** An empty location counts as a deleted table. The record then got a new table id, and forgot the old one with its head.

**Fix:** The record keeps the heads of up to 16 tables that have disappeared, and a location with the marker of one continues from that head. If the
layers since then are gone, the next version rewrites the rows. The table with the fewest versions is forgotten first, so repeated starts in a container
do not displace the real one. Refusing an empty location was rejected, since the manual starts a table again by emptying it.

**Limits:** The new table stays hidden under the mount point. A location that was claimed, but had no version before its volume went, must be emptied.

**Test:** `test_table_continues_after_its_volume_was_absent`
