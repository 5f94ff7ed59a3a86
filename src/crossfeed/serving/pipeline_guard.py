"""Keeps a node that has outlived `crossfeed drop` from adopting the next pipeline's records.

The metadata store's keys have no pipeline id, and builds and manifests are numbered from 1 again.
"""

import asyncio
from contextlib import suppress

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.metadata_store import ABSENT
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import PIPELINE_KEY, PipelineRecord


class PipelineGuard:
    """Thread-safe."""

    def __init__(self, storage: PipelineStorage) -> None:
        self._storage = storage
        self._checked_revision = ABSENT

    def check_revision(self, revision: int) -> None:
        """Raise TransientError unless the records that were just read belong to this node's pipeline.

        `revision` is that of one of them which seldom changes. `drop` deletes it before the pipeline's id.
        """
        if revision == ABSENT or revision != self._checked_revision:
            if self._read_pipeline_id() != self._storage.pipeline_id:
                raise TransientError(f"pipeline {self._storage.pipeline_id} is not in the metadata store")
            self._checked_revision = revision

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
