# A Delta view's generation differed from its export's, and fell after a cluster's upgrade

**After a rename** the export continued its own offset, while the view's began at 0: the view showed generation 1 and the export 4 for the same version. A client that waits until the export
has reached the view's `(generation, position)` would stop waiting at once. The catalog now also keeps the last scopes under the export's key, and a new build continues both.

An export that is moved to a view which already exists still has its own offset. That view's generation cannot change without a new build, and the export must not go back. The view's next build catches up.

**After an upgrade** a pending edit had no scopes until the catalog was reconciled. `crossfeed run` does that before it starts, which is why the first version of the test passed without the fix. A cluster's coordinator
opens the builds first, so the edit was published with the old generation and a lower position. The coordinator now assigns missing scopes when it takes the catalog.

**Cost.** One write of the catalog at the first start after an upgrade, and one entry for each export of a view with a Delta source.

**Tests.** `tests/system/rebuild/test_edited_delta_tables.py`
