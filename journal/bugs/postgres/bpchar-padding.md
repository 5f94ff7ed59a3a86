# A `bpchar` without a length lost its trailing spaces

A tester of the fix for ROW-30 saw `LIKE 'q_'` miss `'q '`. The connector stripped the padding of every `char`, and this type
has no length from which a pattern could restore it.

Fix: such a column is stored with its spaces, and has the type that the planner already gave a union of several lengths.
Patterns see the spaces, and every other operator and the output strip them. Checksums use the type's output instead of
a cast to `text`. A column with a nondeterministic collation is stripped as before, since patterns on it are refused.

Upgrade: the source type differs from the stored one, so the old build is frozen, and the new one reads the column from the
source. The migration of format 1 copies source types from the catalog, which would have hidden that, and left stripped keys
beside padded changes. It now records this type as stripped. Both releases were upgraded with such a key and such a value,
and with writes during the outage. Their views then equalled the source.

Cost: a join on such a column has a computed key, so it has no lookups, and its conditions are not sent to the server.
Tests: `test_padding.py`, `test_pattern_sees_the_trailing_spaces_of_a_bpchar_without_a_length`.

A later lead noted that PostgreSQL's `concat` and `array_to_string` keep the padding, and a view's do not. That stays: view SQL has
DuckDB's functions, both releases documented the value without its padding, and only comparisons are promised to follow PostgreSQL.
