"""Keeps a node that outlives `crossfeed drop`, or the loss of etcd, away from the next pipeline's records.

The metadata store's keys have no pipeline id, and builds and manifests are numbered from 1 again. An empty
etcd also repeats its revisions, so only the id itself tells two pipelines apart.
"""

import asyncio
from contextlib import suppress

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import PIPELINE_KEY, PipelineRecord


class PipelineGuard:
    """Thread-safe."""

    def __init__(self, storage: PipelineStorage) -> None:
        self._storage = storage

    def check_pipeline(self) -> None:
        """Raise TransientError unless the records that were just read belong to this node's pipeline."""
        if self._read_pipeline_id() != self._storage.pipeline_id:
            raise TransientError(f"pipeline {self._storage.pipeline_id} is not in the metadata store")

    async def raise_on_replacement(self, interval_seconds: float) -> None:
        """Raise ConfigError once another pipeline exists. An earlier restart would create one itself."""
        own_id, pipeline_id = self._storage.pipeline_id, None
        while pipeline_id in (own_id, None):
            await asyncio.sleep(interval_seconds)
            with suppress(TransientError):
                pipeline_id = await asyncio.to_thread(self._read_pipeline_id)
        raise ConfigError(f"pipeline {pipeline_id} has replaced pipeline {own_id}", "Restart this node.")

    def _read_pipeline_id(self) -> str | None:
        record = read_record(self._storage.metadata, PIPELINE_KEY, PipelineRecord)
        return record.pipeline_id if record else None
