# DATA-12, DATA-14: A rollup disagreed with its reloaded input, or stayed `stale` after an upgrade

**Found by:** the tester of the catalog's fixes.

| Trigger | How it showed | Cause | Fix |
|---|---|---|---|
| `drop --view` corrects a view that a rollup of its group reads | 31 against 30 for good, both `fresh` | The rollup kept the older mirror, and its input's digest was unchanged | The reload marks that digest, so the group's readers are rebuilt from the new mirror and published with it |
| An edit of a reader, or of its input, is unfinished at the upgrade from 0.4.0, and is then undone | The reader was `stale` for good, "being rebuilt" | Its old build was current again, but kept its unknown input digests | They are computed once the build has its view's SQL again |

**Rejected:** Rebuilding readers in other groups too. They are not promised to agree, and each group would read the table again.

**Cost:** A reloaded view waits for the slowest of its group's readers. A rollup that already disagrees after a reload by release 0.4.0 stays so until it is reloaded or repaired.

**Tests:** `test_rollup_is_published_together_with_its_reloaded_input` and `tests/catalog/test_input_digests.py`.
