"""Verification copies the log faster than one request after another could."""

import threading
from contextlib import closing

import msgspec

from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import CaptureRecord, Cursor
from crossfeed.storage.segments import Stream
from crossfeed.verification.log_copy import LogCopy
from tests.cluster.test_work_bounds import ERP, TABLES, write_stream


def test_segments_are_requested_concurrently_and_read_in_order(tmp_path):
    class ConcurrentStore(LocalObjectStore):
        def get(self, *arguments):
            barrier.wait()
            return super().get(*arguments)

    row_counts, store = [1, 2, 3, 4], ConcurrentStore(tmp_path / "objects")
    barrier = threading.Barrier(len(row_counts), timeout=30)
    storage = PipelineStorage("id", SqliteMetadataStore(tmp_path / "metadata"), store)
    record = CaptureRecord(
        1, write_stream(store, ERP, row_counts), Stream("state"), Checkpoint(Position(1, 2))
    )
    storage.metadata.compare_and_swap(ERP.key, ABSENT, msgspec.msgpack.encode(record))
    with closing(LogCopy(storage, ERP, tmp_path / "copy", "source 'erp'")) as log:
        changes = log.read_changes(Cursor(ERP, 0, Position(1, 1), "", 0.0), TABLES[ERP].name)
        assert list(map(len, changes)) == row_counts
