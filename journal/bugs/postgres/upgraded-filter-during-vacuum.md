# An unchanged filter counted as insufficient after an upgrade

The independent tester of the PostgreSQL fixes upgraded with `filter_publication` while `VACUUM` held a filtered table. Its
views were `stale` until that ended, and were then repaired. This was a regression from
[recording column numbers](filter-follows-renamed-column.md).

Cause: the earlier release's comment has no numbers, which counted as other numbers.

Fix: without recorded numbers, a locked filter is compared with the server's own: `prattrs`, and the columns of `prqual` in order
of first occurrence. A set would miss a swap of two columns of the same condition. The filter is still replaced once the lock ends.

Test: `test_locked_filter_of_an_earlier_release_suffices_unless_columns_were_swapped`.
