# `init` named a view like a catalog table

**Found by:** an independent tester of the operator's tools. A source `pg` with a table `settings` gave the view `pg_settings`, whose queries returned the catalog's rows.

**Cause:** PostgreSQL searches `pg_catalog` first, and so does the gateway.

**Fix:** `init` puts `view_` before such a name. Refusing these names was rejected, since files that have one must keep working: `public.pg_settings` reads the view.

**Test:** `test_written_view_is_not_named_like_a_catalog_table`

**Searching `public` first was tried,** as `search_path = public, pg_catalog` with a view named `pg_type`. `TABLE pg_type` then read the view, and psycopg's `TypeInfo.fetch` failed with 42703,
since drivers name catalog tables without a schema too. One text cannot mean both, and the gateway promises PostgreSQL's meaning.
`test_unqualified_name_of_a_view_hides_a_catalog_table` is expected to fail.
