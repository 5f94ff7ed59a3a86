# An empty etcd or an unmounted volume started a second pipeline

Replaces [unmounted-volume-starts-a-second-pipeline.md](unmounted-volume-starts-a-second-pipeline.md)

**Problem:** Both look like a first start. Any restarted node created a pipeline and read every source again, while the first one's slot retained WAL.

**Empty etcd:** Creation now reads the markers under `storage.url`, and refuses if one names this metadata store. Only the prefix is compared, because a replacement etcd often has
other URLs. `drop` still needs the same URLs, since it deletes. The record is read again after the markers, because another node may have created both meanwhile.
Only a start without a pipeline pays for the listing.

**Unmounted volume:** Nothing on the volume can help, so the id goes to `NAME.pipeline` beside the configuration, or to the user's state directory if that fails.
An option to create a pipeline was rejected: it breaks every documented first start, and would stay in service files. Refusing a source that has an inactive slot
would refuse every second pipeline. The cost is that deleting the storage by hand now needs `drop` afterwards, which releases the slot that used to leak.

**Remaining window:** neither directory is writable, which is logged, or neither persists, as in a container.

**Tests:** tests/storage/test_marker.py, tests/cluster/runtime/test_lost_metadata.py
