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

Test: `tests/sources/postgres/values/test_source_type_lists.py`.

## Structs, maps and nested lists

These still gave text after the first fix. Refusing each field access was rejected, since it would stop views that only output the field.
So was a table from a struct's SQL type to its fields' source types: two structs of one SQL type can differ in those.

Fix (`planner/source_types/nesting.py`): such a value's source type is now a tree. It is a subclass, so unions, aggregates and `unnest`
carry it as they are. The older rules never see one, and a list comprehension needs no special case any more. A function with no rule
gives the type `unknown`, which can be output, and compared only where text gives the same result, as for `=` of an enum.

Cost: a comparison of whole structs that hold a `citext`, or an order of those that hold an enum, is now refused.

Test: `tests/sources/postgres/values/test_source_type_nesting.py`.
