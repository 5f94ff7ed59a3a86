# An edit to another Delta table lowers a view's position

> Superseded by [The position of a view that was edited to another Delta table decreased](delta-view-edited-to-another-table.md).

**Found by:** the independent tester of the stores.

**How it showed:** A view of a table at version 20 was edited to read one at version 2. Its position went from 20 to 2 in generation 1, also in the export's history. The rows were right.

**Cause:** The position of a single table is its version, without its name. Only the internal offset, which does rise, orders builds.

| Option, not built | Why not |
|---|---|
| Always print `name=version` | The released manual has the bare version, which programs cast to an integer and pass to `wait_for` |
| Print the name only after such an edit | It breaks the same programs, at that edit |
| Start a new generation | That repairs every view of the source, by reading all of their tables |

**Expected failure:** `test_position_of_a_view_that_is_edited_to_another_table_does_not_decrease`
