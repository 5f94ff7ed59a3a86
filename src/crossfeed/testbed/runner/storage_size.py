"""How the storage and the memory of a pipeline on one machine follow its rows."""

import threading
import time
from typing import NamedTuple

from crossfeed.config.pipeline import Config
from crossfeed.storage.compaction import count_inserted_and_deleted
from crossfeed.storage.layers import Layer
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError
from crossfeed.storage.pipeline_storage import PipelineStorage, open_storage
from crossfeed.storage.records import read_view_snapshot
from crossfeed.testbed.runner.resources import ResourceMonitor, measure_directory_bytes

_SAMPLE_INTERVAL_SECONDS = 10


class SizeSample(NamedTuple):
    """The resident memory of each role, and the size of the storage directory with its caches.

    Attributes:
        cache_bytes: The gateway's share of `storage_bytes`.
        layer_bytes: The share that the newest manifests refer to. The rest is segments and garbage.
        live_row_count: The rows of all mirrors and views.
        dead_row_count: The deleted rows that those layers still hold.
    """

    seconds: float
    memory_bytes: dict[str, int]
    storage_bytes: int
    cache_bytes: int
    layer_bytes: int
    live_row_count: int
    dead_row_count: int


def run_size_sampling(
    config: Config, monitor: ResourceMonitor, samples: list[SizeSample], stop_event: threading.Event
) -> None:
    start_time, storage = time.monotonic(), open_storage(config)
    while not stop_event.wait(_SAMPLE_INTERVAL_SECONDS):
        seconds = round(time.monotonic() - start_time)
        try:
            pieces = _list_pieces(storage)
        except ObjectNotFoundError:
            continue  # This reader has no pin.
        inserted_count, dead_count = count_inserted_and_deleted([pieces])
        sample = SizeSample(
            seconds,
            dict(monitor.memory_bytes),
            measure_directory_bytes(config.local_directory),
            measure_directory_bytes(config.local_directory / "cache"),
            sum(piece.extent.size for piece in pieces),
            inserted_count - dead_count,
            dead_count,
        )
        samples.append(sample)


def _list_pieces(storage: PipelineStorage) -> Layer:
    records = read_view_snapshot(storage.metadata).groups.values()
    manifests = (read_manifest(storage.objects, record.manifest) for record in records)
    return tuple(piece for manifest in manifests for layer in manifest.layers for piece in layer)
