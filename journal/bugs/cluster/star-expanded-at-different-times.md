# QUERY-8: A `SELECT *` view lacked a column that its readers had

**Found by:** the independent tester of projects. This file covers materialized views only.

**How it showed:** After `ADD COLUMN`, a repeated `CREATE OR REPLACE` left the staging view without the column, while a new `SELECT *` of that view had it.

**Cause:** Each build expands the stars of the views that it inlines when it is planned. Only an apply looked for new columns, and only in a view's own SQL. So a reader without a star also kept the old rows of a
`DISTINCT *` view. A third fault was found by reading: the next reconciliation dropped the unpublished successor, since the published build had the same SQL.

**Fix:** `catalog/star_expansion.py` checks the inputs of every new build, a repeated statement with a star, and the inputs and readers of each view that differs. A successor that is current is kept.
Old and new builds have equal digests here, so `narrower_builds` names the old ones, and the new ones are [swapped together](../../decisions/cluster/swapping-views-together.md).

**Cost:** A repeated statement with a `*` describes its tables. A view is planned only if one of them has a column that it was not planned with, so an apply plans fewer views than before.

**Tests:** `tests/catalog/test_star_expansion.py`.
