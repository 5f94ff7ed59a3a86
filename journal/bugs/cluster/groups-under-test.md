# Faults of views that fail in, join or leave a group

An independent test of [groups](../../decisions/cluster/groups.md). The tests are in `tests/system/rebuild/test_group_isolation.py`, and each fault was seen before its fix.

## A view was published empty

`generate_series(1, 9) s LEFT JOIN shop.orders o`, added beside a view with the same join while the source was idle, was `fresh` with no rows until the next change.

A version ran a step only if it had log segments or a fill. This view has neither: input 0 is new, so it needs no fill, and its other input exists already. The first such view worked, because its
replicated copy of `orders` needed a fill. The record now has `needs_step` from the moment at which a view joins, whatever its plan is.

## One view's failure stopped its group

A sum over 38 digits, or 3,000 unknown time zones, made every view of the group `stale` until the rows were corrected. Such a `DataError` ends the step, and no cell carries it. A new view that failed in its fill had the same path.

| Option | Verdict |
|---|---|
| Turn each such failure into an error cell | Each needs its own state, such as a wider sum, and the next `DataError` would stop the group again |
| Disable the operator in the workers | All ranges must agree on it in the middle of a round, and its state then needs a rebuild anyway |
| Rebuild the view alone, and return it afterwards (chosen) | `catalog/isolated_builds.py`. Freezing, copies of mirrors and takeovers exist, and a lone build already retries and repairs |

The error names the views that need the failed operator. After the consolidated retry has failed too, their builds are frozen and their plans leave the dataflow. The others are `stale` for about 3 s.
If all views need the operator, the group retries as before. Left open: an error in reading a step's input has no operator, and a failure that occurs only in a fill, such as an overflow of a partial sum, makes the view leave and return repeatedly.

## A dropped view was `fresh` behind its group

For up to half a second, one transaction showed it at an older position than the others. The coordinator stops reporting a dropped view, but it stays a member of the gateway's `GroupFollower` until the next poll of the catalog,
and its last record counted as shown. Members are now compared by `group_version`, as with query nodes.

## A column that no view read stopped a whole source for good

Add two views of a new table, drop one during the first load, and drop the column that only it read. A shared mirror is narrowed only after its first load, and was frozen only through an importer. So capture waited for the column, the
load waited for capture, and every view of the source stayed `stale`. A loading mirror is now compared with its table and its configuration like a view, and its importers start again with it.

## A view got no first version while commits were slow

Found independently as [pipelining starves a new view](pipelining-starves-a-new-view.md), which has the fix and the test.
Two attempts at a reproduction passed without the fix: with one shard and a short step, some pass probably finds no new segment for a successor. It takes a step that outlasts a segment.

## A restart during an edit rebuilt a healthy group

Seen once in the random test. A new view waited for hot keys to cool, while the record still had a build that the catalog had pruned. That counted as the case of `crossfeed drop`, in which a shared relation would
leave the dataflow. The group was reported as damaged, and was rebuilt. The check now compares relations (`reused_names`). Only that function has a test, since the timing was not reproduced.

## Tried without a find

Two random runs of 150 and 200 s on PostgreSQL, one with two query nodes, had `hot_key_rows = 20` and 27 SQL texts: joins, dimensions, windows, aggregates, set operations, a keyless table, TOAST and changed keys.
They added, edited, renamed, dropped and regrouped views, killed roles, restarted with another number of workers, dropped the slot, truncated, and dropped, retyped and extended columns and enums.
All 3,343 samples equalled PostgreSQL's result at their positions, and no version or position went back. No log had `deletes rows that it lacks`.

Not tried: edits over MongoDB, Valkey and Delta, partial mirrors, the export, fills of several steps in a running pipeline, and an upgrade.

## Open

A PostgreSQL capture exited once with a `KeyError` in `_check_object_names`, when a column was dropped just as its table joined the session. It went on after its restart.
`capture_all_columns` reads the catalog again, and probably monitors a column that this reading lacks.
