# Versions showed a table while another one had its name

The independent tester of PostgreSQL swapped a live and a staging table twice while capture was paused. In the catch-up, the view
served the original table as it was being reloaded under the other name. The last version was exact.

Cause: the comparison of catalogs saw the same OID under the same name.

Fix: if the `xmin` of the table's row type or schema has changed, the next checkpoint must reach the log's head. The table was
published throughout, so it needs no repair. An earlier release stored no such `xmin`, which counts as unchanged.

Cost: `OWNER TO`, or a `GRANT` on the schema, also made the backlog one version, until
[a later fix](schema-grants-with-late-log.md).
Test: `test_no_checkpoint_lacks_a_relation_that_left_before_its_batch_was_checked`.
