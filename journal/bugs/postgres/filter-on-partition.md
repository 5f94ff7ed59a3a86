# ROW-16: a partition's filter hides changes from its parent

The independent PostgreSQL tester saw a parent's view miss changes when `filter_publication` filtered a partition.

- **Cause.** The server applies a partition's filter to all of its changes. Only inheritance trees were exempt.
- **Fix.** No relation of a captured tree gets a filter. A filtered partition, as after `ATTACH` or an upgrade, redefines
  its parent: the next session removes the filter and repairs the parent.
- **Cost.** Such a partition's log is sent unfiltered.
- **Test.** `test_filter_of_a_partition_does_not_hide_changes_from_its_parent`.
