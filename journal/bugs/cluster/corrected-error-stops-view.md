# A corrected cell error stopped a view for good

Found by the independent tester of engine queries, with random views: after a NaN in the filter of a left-joined
subquery was corrected, the view stayed `stale` with "3 deleted keys match 0 stored rows".

Cause: the columns of an input whose match is unknown are output as NULL, so the row went to NULL's partition. A stage
without a lineage routed the delete by the input's stored value.

Fix: the delete is routed by what was output (`TupleEvaluator.read_copied_output`). In a stage without conditions that
depends only on stored error masks, so no expression is evaluated again. A lineage for these stages was rejected: a
stored build would lack it, and ignore deletes until it is replaced. Stored plans with such a stage are rebuilt, since
a misrouted delete may have been committed. Cost: a check of the error masks of deleted tuples, if there are any errors.

Tests: `test_row_with_an_unknown_partition_key_is_deleted_from_its_partition`,
`test_plan_that_may_have_misrouted_deletes_is_outdated`.
