# A publication's filter followed a renamed column

The independent tester of PostgreSQL swapped two columns by `RENAME`, with `filter_publication = true`. After one exact
repair, the row filter lost later changes while the view was `fresh`. A column list caused a repair at every write.

Cause: the server stores attribute numbers, and the publication's comment recorded only names. So the old filter looked
like the one that the new column needs.

Fix: the comment also records the number of each column in the filter, and a filter with other numbers is replaced. If a
lock prevents that, the table is deferred. A comment of an earlier release has no numbers, so its filter is replaced once.

This caused [a regression in upgrades](upgraded-filter-during-vacuum.md).
Test: `test_filter_is_replaced_once_another_column_has_its_name`.
