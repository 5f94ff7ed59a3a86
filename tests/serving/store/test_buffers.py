import shutil

import pyarrow as pa

from crossfeed.serving.store.buffers import Buffer, BufferGroup, BufferPool


def test_buffers_are_evicted_after_the_cache_was_deleted(tmp_path):
    pool = BufferPool(tmp_path / "cache" / "segments", max_bytes=0)
    shutil.rmtree(tmp_path / "cache")
    buffer = Buffer(BufferGroup(pool), pa.array([1, 2, 3]))
    pool.evict_buffers()
    assert buffer.resident is None
    assert buffer.load_array()[0].to_pylist() == [1, 2, 3]
