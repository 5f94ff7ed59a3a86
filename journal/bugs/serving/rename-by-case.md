# STOP-1: renaming a view by case ended the gateways

**Found:** By the independent testers of operations and of the cluster. After `Freight` became `freight`, every gateway
exited with a configuration error, also at later starts.

**Cause:** The old build stays in the catalog as the new one's donor, and DuckDB's catalog cannot hold both names.

**Fix:** Gateways and query nodes serve only the newest build's spelling, and declare it once the old one is removed.

**Cost and limits:** The old name is gone at once, and not only when the new view is published.

**Test:** `test_view_renamed_by_case_replaces_its_donor`
