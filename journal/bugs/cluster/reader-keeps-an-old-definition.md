# DATA-12, QUERY-9: A view and its reader were `fresh` in one group, and disagreed

**Found by:** the independent testers of projects and of histories.

| Trigger | On 2362339f |
|---|---|
| An edit admits a row for which the reader's expression fails | Sums of 7,000 and 3,000, for good |
| An edit of a view whose reader takes longer to fill | 28 of 368 transactions disagreed |
| A new rollup of a view that has run alone | 4 of 506 |
| `align = true` on the view after which a default group is named | 70 of 100 |

**Cause:** Each build was published when it was ready, and nothing recorded which definitions it had inlined. In the last two cases the views were in different groups, but
a view that runs alone shows its own name as its group.

**Fix:** `ViewDefinition.input_digests`, and the rules of [the decision](../../decisions/cluster/swapping-views-together.md). A view that runs alone shows `NAME (alone)` while a group has its name.

**Upgrade:** A stored build with its view's current digest has the current inputs. For any other, the edit may have been of any input, so it is `stale` until its successor is published.
A gateway derives that from the stored records, before its first report.

**Cost:** An edit waits for its slowest reader in the group. After the upgrade, a reader whose own edit is unfinished is `stale` although its inputs may be unchanged.

**Failed runs:** Both upgrade tests first sent SIGHUP to a supervisor that had not yet installed its handler. They now wait for the views. On the unfixed code, the seeded test first ended with a timeout that hid the
disagreement, which it now reports for both seeds.

**Tests:** `tests/system/rebuild/test_layered_edits.py`, with seeded edits and errors on a running pipeline, and `tests/cluster/coordinator/test_swaps.py` for random graphs of views and groups.
