# A row filter on an array of an enum accepts an unknown label (open)

The tester of the source types' fixes noticed that `NOT list_contains(levels, 'secret')` admits every row once that label is renamed or misspelled. The same literal beside a plain enum denies access.

Cause, from reading: a view's output of that type is stored as `text[]` with no source type, so the filter's binder has no labels to check. The rewriter itself already checks the list functions.

No fix has been attempted. It needs the element's type in a view's columns, in the gateway's catalog and in the update after `ADD VALUE`, and a rebuild of the stored plans.

Test, expected to fail: `test_array_output_keeps_the_labels_that_a_row_filter_must_check`.
