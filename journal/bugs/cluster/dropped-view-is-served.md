# QUERY-4: A dropped view was served while another view had yet to copy its mirror

**Found by:** the independent tester of team features.

**How it showed:** With the compactor down, `DROP` ran into its timeout, and the view still answered as `fresh`. A new view of that name served the dropped rows during its
backfill, and continued their version numbers.

**Cause:** A removed build stays in the catalog as an origin. Gateways, query nodes, the status, the exporter and `verify` read every build, and both the
reconciliation and the coordinator took the removed one as the predecessor of a new view.

**Fix:** All of them read `Catalog.list_active_builds`. A removed build never becomes active again, so a new view with the same SQL copies from it like any other.

Reading the code gave two more ways to the same rows:

| Case | Fix |
|---|---|
| A gateway sees the drop and the new view in one catalog, and serves the old rows as "being replaced" | `Catalog.last_dropped_builds` tells a drop from an edit |
| `DROP` and `CREATE` of two sessions are planned in one batch, which made them an edit | A batch with a `DROP` is planned one statement at a time |

**Rejected:** Removing the build at once. The waiting view would then read its table from the source.

**Cost:** One number in the catalog for each dropped name. Views that are created beside a `DROP` do not share their first plan.

**Tests:** `test_dropped_view_is_not_served_while_another_has_yet_to_copy_its_mirror`, with and without query nodes, and `test_drop_and_create_in_one_batch_are_no_edit`.
