# An enum in a schema without `USAGE` stopped attachments and lookups

The independent tester of PostgreSQL gave the role only the documented grants, and had an enum in another schema. An
`ATTACH` stopped the whole shard, and a lookup stopped its view. `crossfeed check` found nothing.

Cause: both ran SQL that names the type. A partition's constraint has casts, and a lookup casts its keys and checks an
enum's labels.

Fix: the constraint only lets the server prune, so a partition whose constraint the role cannot run is selected by
`tableoid` alone. A table whose lookups would name such a type has no history in its profile, and is mirrored. Requiring
the grant was rejected, since it would stop pipelines that only mirror such a table.

Cost: without the grant, the server scans the siblings of an attached partition. A view that was planned before this fix
keeps its profile, and needs the grant for lookups. Tests: `test_type_schemas.py`.
