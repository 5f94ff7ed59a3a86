# HANG-2, QUERY-5: One view that could not be planned stopped every other, and no status listed it

**Found by:** the independent testers of backups and of projects.

| Trigger | On 2362339f |
|---|---|
| `drop --view` of a SQL-defined view whose table is gone | `crossfeed run` exited with 2 at every start. Only a running gateway could drop the view |
| The same in a cluster, with the view's source down | A view of another source was still `stale` 70 s after a column's type had changed |
| The same | `/health/fresh` was 200 and `status` exited with 0, while a query said that the view did not exist |
| One migration renames a column under two staging views of one mart | Each correction failed with the other view's error, in any order |

**Cause:** `_plan_missing_builds` took "no build has this SQL" for "this request has changed the SQL", and raised for the whole catalog. The status listed the
coordinator's reports, which exist only for builds.

Three more places raised for the whole catalog, found by reading: the digests of all views, if one names a view that `drop --view` has removed;
`check_view_names`, for the same state; and the description of a blocked shard that is unreachable.

**Fix:** `Catalog.planning_errors` has the cause by view name, and the coordinator retries every 3 s. `catalog/planning_errors.py` compares with the applied
definitions, not with the builds, and refuses a change only for a view that it defines or breaks. The status, `crossfeed.views` and queries show a view without a build.

| Option for a reader whose input is edited | Result |
|---|---|
| Always accept | A mistyped edit would break every reader. The manual promises a refusal |
| Accept if the reader has a stored error | Misses a migration that capture has not seen yet, as on an idle table |
| Also plan the reader with the previous definitions | Chosen. It costs one more plan for each reader that fails |

**Cost:** An edit is not checked against a reader that is already broken. `crossfeed run` now starts if a view of the unchanged file has no build and cannot be planned.

**Tests:** `tests/catalog/test_planning_errors.py`, and `test_view_that_cannot_be_planned_is_shown_with_its_cause_and_can_be_dropped`.
