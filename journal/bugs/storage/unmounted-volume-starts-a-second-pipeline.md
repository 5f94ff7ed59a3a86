# A start without the storage volume creates a second pipeline

> Superseded by [An empty etcd or an unmounted volume started a second pipeline](lost-pipeline-is-not-a-first-start.md).

**Found by:** the independent tester of commands. **Open.**

**Symptom:** With the default `local_directory`, `crossfeed run` on an empty mount point read the sources again, through a second slot. Once the volume was back, that slot
retained WAL, and neither `check` nor `drop` named it.

**Cause:** The marker compares the objects with the metadata, and here both are on the missing volume. What remains equals a first start.

**Rejected without a trial:** A record of the pipeline's id beside the configuration needs a writable directory, and would refuse a start after the user has removed the storage on purpose.
Refusing a source with an inactive `crossfeed_*` slot would refuse every second pipeline while the first is stopped.

`test_empty_mount_point_is_not_taken_for_a_new_pipeline` is expected to fail. The manual now states the condition.

The tester also saw that `drop` does not find a pipeline whose metadata file is lost, if the host name has changed or no source has a slot. Both conditions protect
another pipeline's slot and objects, and stay. The hint now also names the slot that may have to be dropped by hand.
