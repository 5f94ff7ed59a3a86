# ROW-18: a grandchild joins a tree without a layout

The independent PostgreSQL tester saw a published grandchild get another column's values after its parent joined a tree.

- **Cause.** `TableLog` ignored Relation messages of relations outside its table, and the server did not repeat the
  grandchild's. `searchsorted` then chose a sibling's layout, or an index out of bounds.
- **Fix.** `TableLog` keeps the last message of every other relation, and builds the layout at its first change. A change
  with no message raises `TransientError`, since a new connection gets all messages again.
- **Cost.** One `isin` for each table and batch.
- **Test.** `test_published_grandchild_joins_without_a_new_relation_message`.
