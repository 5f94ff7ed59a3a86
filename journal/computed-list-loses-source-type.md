# Elements of a computed array compared as plain text

Found by the independent tester of views: `max(x)` over `unnest(levels || more_levels)` of an enum gave `mid` for `high`, and
`citext` elements of such a list kept their case in comparisons. The view was `fresh`.

Cause: only constructors, subscripts, slices and `list_filter` kept the source type. A list from another function was refused
as a key, but its elements had the type `VARCHAR`, and passed.

Fix (`planner/source_types/list_functions.py`): concatenations resolve a common type, as `coalesce` does. Functions that select
elements keep it, `list_transform` has that of its lambda, and those that sort or deduplicate do so by the comparison keys.
`[x FOR x IN list IF ...]` failed the first version of the test, because DuckDB parses it into structs. An earlier release's plans
that have a source type and a list are rebuilt.

Two faults of the first version: `list_distinct` of 8,000 `citext` values took 8.5 s and 1 GB, because it computed the keys for each
element (now 0.1 s), and an enum list stayed one beside a literal list with an unknown label.

Cost: `list_sort` of a type with no known order, such as `inet`, is now refused, as `<` is.

Open: the fields of a struct or a map, nested lists and rarer functions such as `list_reduce` still give text. A source type
describes one value or one level of elements, and unions, aggregates and `unnest` would all have to carry a tree of them. Refusing
each field access was rejected, since it would stop views that only output the field.

Tests: `tests/sources/postgres/test_source_type_lists.py`, where the struct is expected to fail.
