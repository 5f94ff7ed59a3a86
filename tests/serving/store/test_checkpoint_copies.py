import threading
import time
from types import SimpleNamespace

from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.serving.store.checkpoint_copies import CheckpointCopy
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.sharded_store import ShardedObjectStore


class SlowStore(LocalObjectStore):
    """Records the most reads that were in progress at once."""

    def __init__(self, root):
        super().__init__(root)
        self._lock, self._read_count, self.max_read_count = threading.Lock(), 0, 0

    def get(self, name, offset=0, size=None):
        with self._lock:
            self._read_count += 1
            self.max_read_count = max(self.max_read_count, self._read_count)
        time.sleep(0.02)
        with self._lock:
            self._read_count -= 1
        return super().get(name, offset, size)


def test_download_does_not_queue_its_requests_at_a_slow_bucket(tmp_path):
    slow_store = SlowStore(tmp_path / "slow")
    objects = ShardedObjectStore([slow_store, *(LocalObjectStore(tmp_path / str(i)) for i in range(7))])
    files = {f"file-{index}": SimpleNamespace(check_contents=bytes) for index in range(200)}
    for directory in ("source", "target"):
        (tmp_path / directory).mkdir()
    for name in files:
        (tmp_path / "source" / name).write_text(name)
    copy = CheckpointCopy(objects, 1, ALL_PARTITIONS)
    copy.upload_files(1, b"description", files, tmp_path / "source")
    copy.download_files(files, tmp_path / "target")
    assert {path.read_text() for path in (tmp_path / "target").iterdir()} == set(files)
    assert 1 <= slow_store.max_read_count <= 2
