# `verify` skipped a stored row that fails the pre-filter

Replaces [verify-of-filtered-rows.md](verify-of-filtered-rows.md)

The source is read with the mirror's predicate, so a wrong value in such a row went unreported, and a partial update could later bring it into the view.

These rows are now read again by primary key, 5,000 at a time. Lookups need a session, which `verify` lacks. So the keys become an `IN` predicate, for which the checksum reader, given no
stored rows, returns every row. That needed no new query in either connector.

Only PostgreSQL and MongoDB log partial updates. A table with a row filter in its publication is skipped: its log omits changes to failing rows, so they may be old in a right mirror,
and it sends a whole row when one begins to pass. A row that the source has deleted is not reported either, because only a whole row can bring it back.

| Other option | Why not |
|---|---|
| Always read without the predicate | Fetches every row that the pre-filter saves. It remains the method above 100,000 such rows |
| Evict a row as soon as it fails | Leaves the stored ones, and adds a lookup whenever a row passes again |

**Cost:** The egress of those rows, and one pass over the key ranges for each 5,000. If PostgreSQL cannot evaluate the key's type in a predicate, as for `bytea`, each pass reads the whole table. Not timed.

**Tests:** `test_wrong_value_in_a_prefiltered_mirror_is_reported`, `test_only_wrong_rows_that_fail_the_prefilter_are_reported`, `test_only_a_wrong_row_that_fails_the_prefilter_is_reported`
