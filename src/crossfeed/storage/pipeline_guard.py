"""Keeps a node away from the records of another pipeline or era, and from outdated ones.

The metadata store's keys have no pipeline id, and builds and manifests are numbered from 1 again after
`crossfeed drop`. An empty etcd also repeats its revisions, so only the id itself tells two pipelines apart.
`history` explains eras and outdated metadata.
"""

import asyncio
import math
import time
from contextlib import suppress

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.history import (
    HISTORY_KEY,
    OUTDATED_KEY,
    HistoryRecord,
    HistoryState,
    OutdatedMetadataError,
    read_history,
    read_history_copy,
)
from crossfeed.storage.pipeline_storage import PipelineStorage

_MAX_CHECK_GAP = 2.0
"""A process that has not read the record for this many seconds may have missed the commits that are lost."""


class PipelineGuard:
    """Thread-safe."""

    def __init__(self, storage: PipelineStorage) -> None:
        self._storage = storage
        self._known_record = HistoryRecord()
        self._checked_at = -math.inf

    def check_pipeline(self) -> None:
        """Raise TransientError unless the records that were just read are current ones of this pipeline.

        Only the first call, and one after a gap, read the object store.
        """
        checked_at, started_at = self._checked_at, time.monotonic()
        state = self._read_state()
        if state.pipeline_id == self._storage.pipeline_id and time.monotonic() - checked_at > _MAX_CHECK_GAP:
            self._known_record = max(read_history_copy(self._storage.objects), self._known_record)
            started_at, state = time.monotonic(), self._read_state()
        if state.pipeline_id != self._storage.pipeline_id:
            raise TransientError(f"pipeline {self._storage.pipeline_id} is not in the metadata store")
        if self._has_era_ended(state):
            raise OutdatedMetadataError
        self._checked_at = started_at

    async def raise_on_replacement(self, interval_seconds: float) -> None:
        """Raise ConfigError once another pipeline exists, or OutdatedMetadataError once the era ends."""
        own_id = self._storage.pipeline_id
        while True:
            await asyncio.sleep(interval_seconds)
            state = None
            with suppress(TransientError):
                state = await asyncio.to_thread(self._read_state)
            if state is None or state.pipeline_id is None:
                continue
            if state.pipeline_id != own_id:
                raise ConfigError(
                    f"pipeline {state.pipeline_id} has replaced pipeline {own_id}", "Restart this node."
                )
            if self._has_era_ended(state):
                raise OutdatedMetadataError

    def _has_era_ended(self, state: HistoryState) -> bool:
        return state.needs_recovery or state.record.era != self._storage.era

    def _read_state(self) -> HistoryState:
        """Also tell the other nodes if the state is outdated."""
        state = read_history(self._storage.metadata, known := self._known_record)
        if state.pipeline_id == self._storage.pipeline_id:
            self._known_record = max(self._known_record, state.record)
            if state.record < known:
                mark = {OUTDATED_KEY: b"%d" % (state.outdated_era or 0)}
                self._storage.metadata.commit_transaction({HISTORY_KEY: state.revision}, mark)
        return state
