# A rebuild waits while an unused column differs between shards

The independent tester of PostgreSQL added an unused column and an enum value on one of two shards. A view that compares by that
enum's order needed a rebuild, and was `stale` until the migration reached the other shard.

Cause: `SourceCatalog.describe_table` compares all columns, since it runs before the planner knows which are used.

Open, and not attempted. Describing a differing column as unsupported would fix it, but that description also decides whether an
earlier release's plan is frozen, for every kind of source.
`test_view_is_planned_while_an_unused_column_is_on_only_one_shard` is expected to fail.
