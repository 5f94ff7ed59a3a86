# A fenced capture could narrow the publication's row filter

The independent tester of PostgreSQL left this as a lead, and a test confirmed it. A capture that is paused before
`update_filters` can resume after its successor has widened a filter. It records its change in the publication's comment,
so the successor accepted it, and lost the changes that the old filter omits.

A session now ends if a table's row filter is not the one that it would choose, and the next one reports a gap if that
filter also differs from the stored one. An advisory lock was rejected, since the fenced process could take it last.
The lead's other half needs no change: a dropped slot or an unpublished table is a gap already.

Cost: none. Test: `test_filter_that_a_fenced_capture_sets_is_a_gap`.
