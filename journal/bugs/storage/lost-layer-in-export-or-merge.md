# A lost object that only the exporter or a merge met started no rebuild

**Found by:** the developer of [the earlier fix](lost-layer-outside-the-workers.md), as its remainder.

**Symptom:** The view stayed `fresh`, since workers and gateways hold their rows. The export or the compaction failed for good.

**Cause:** Neither told the coordinator's detector which object it could not read.

**Fix:** The exporter names the object in its report, and `ViewStore` keeps the names from failed merges until a merge has read them. The detector confirms
the loss as for any role. A corrupt layer that has since been merged away needs no rebuild, so the exporter rewrites its table, as for a deleted one.

**Cost:** None beyond the rebuild.

**Test:** `tests/system/rebuild/test_corrupt_layers_in_background.py`
