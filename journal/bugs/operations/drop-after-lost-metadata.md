# `drop` found nothing once the metadata was lost

Found by the independent tester of operations. The manual says to drop such a pipeline, but its id was only in the metadata, so its slot stayed.

The marker among a pipeline's objects now names its metadata store. If that has no pipeline, `drop` looks for such markers. Two stores can have
the same address, such as a loopback one, so it also requires that a configured source has the slot of that id. A pipeline of an earlier release
is found only if this one has started it. Test: `test_drop_releases_a_pipeline_whose_metadata_is_lost`.
