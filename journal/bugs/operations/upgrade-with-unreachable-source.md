# One unreachable source delayed an upgrade by a timeout for each view

**Found by:** the independent tester of upgrades, repair and the export. With 12 views of a stopped MongoDB, no view answered for 134 to 195 s.

**Cause:** `SourceCatalog` cached descriptions, but not failures. The migration and each pass of planning asked again for every view.

**Fix:** A catalog, which lasts for one pass, caches a table's transient error. Before it asks for another table of that source, it sends one request that
needs no table, and fails all the others if that fails. Taking one table's error for the source's was rejected: it would hold the other tables' views in every pass.

**Limits:** Each pass still waits for up to two timeouts for each source, and for one for each table of Delta Lake.

**Tests:** `tests/cluster/coordinator/test_unreachable_sources.py`
