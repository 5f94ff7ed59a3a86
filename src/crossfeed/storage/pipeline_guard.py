"""Keeps a node away from the records of another pipeline or era, and from outdated ones.

The metadata store's keys have no pipeline id, and builds and manifests are numbered from 1 again after
`crossfeed drop`. An empty etcd also repeats its revisions, so only the id itself tells two pipelines apart.
`history` explains eras and outdated metadata.
"""

import asyncio
import math
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import TypeVar

import msgspec

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.history import (
    CONFIRMATION_KEY,
    HISTORY_KEY,
    OUTDATED_KEY,
    HistoryRecord,
    HistoryState,
    OutdatedMetadataError,
    read_history,
    read_history_copy,
    roll_forward,
)
from crossfeed.storage.metadata_store import ABSENT, MetadataRefusedError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewRecord

ResultT = TypeVar("ResultT")

_MAX_CHECK_GAP = 2.0
"""A process that has not read the record for this many seconds may have missed the commits that are lost."""
_COPY_READ_TIMEOUT, _CONFIRMATION_TIMEOUT, _CONFIRMATION_POLL_INTERVAL = 0.5, 3.0, 0.1


class PipelineGuard:
    """Thread-safe."""

    def __init__(self, storage: PipelineStorage) -> None:
        self._storage = storage
        self._known_record = self._copy = HistoryRecord()
        self._checked_at = -math.inf

    def check_pipeline(self) -> None:
        """Raise TransientError unless the metadata store has the current records of this pipeline."""
        self.read_current_records(lambda: None)

    def check_before_takeover(self) -> None:
        """Like `check_pipeline`, but use the copy also without a gap, if the object store answers."""
        self._start_copy_read()
        self.check_pipeline()
        roll_forward(self._storage.metadata, self._read_state(), self._copy)

    def check_history_copy(self) -> None:
        """Raise `OutdatedMetadataError` if the object store promptly shows a later history."""
        self._start_copy_read()
        if self._read_state().needs_recovery:
            raise OutdatedMetadataError

    async def check_continuously(self) -> None:
        """Leave no gap, so that a standby can replace a dead coordinator while the object store is down."""
        while True:
            with suppress(TransientError, MetadataRefusedError):
                await asyncio.to_thread(self.check_pipeline)
            await asyncio.sleep(_MAX_CHECK_GAP / 4)

    def read_current_records(self, read_records: Callable[[], ResultT]) -> ResultT:
        """Return a result of `read_records`, and raise like `check_pipeline`.

        Only the first call, and one after a gap, need more than one further read of the metadata store.
        """
        checked_at, records = self._checked_at, read_records()
        started_at, state = time.monotonic(), self._read_state()
        if state.pipeline_id == self._storage.pipeline_id and time.monotonic() - checked_at > _MAX_CHECK_GAP:
            self._wait_for_copy_or_confirmation()
            if (state := self._read_state()).pipeline_id == self._storage.pipeline_id:
                roll_forward(self._storage.metadata, state, self._copy)
            records = read_records()
            started_at, state = time.monotonic(), self._read_state()
        if state.pipeline_id != self._storage.pipeline_id:
            raise TransientError(f"pipeline {self._storage.pipeline_id} is not in the metadata store")
        if self._is_superseded(state):
            raise OutdatedMetadataError
        self._checked_at = started_at
        return records

    def read_copy(self) -> HistoryRecord:
        """Return the current copy, with which the next check compares the record."""
        copy = read_history_copy(self._storage.objects)
        self._known_record, self._copy = max(copy, self._known_record), max(copy, self._copy)
        return copy

    def check_versions(self, served: Iterable[ViewRecord], stored: Iterable[ViewRecord]) -> None:
        """Start a recovery if a build's `stored` version is below one that was `served` before it was read.

        A version from a coordinator's report can be newer than the last record that was checked.
        """
        versions = {record.build: record.version or 0 for record in stored}
        if any(versions.get(record.build, math.inf) < (record.version or 0) for record in served):
            state = self._read_state()
            if state.pipeline_id == self._storage.pipeline_id and not self._is_superseded(state):
                self._mark_outdated(state)
            raise OutdatedMetadataError

    async def raise_on_replacement(self, interval_seconds: float) -> None:
        """Raise ConfigError once another pipeline exists, or OutdatedMetadataError after a loss."""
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
            if self._is_superseded(state):
                raise OutdatedMetadataError

    def _start_copy_read(self) -> Future[HistoryRecord]:
        """Return once the read has ended, or has taken `_COPY_READ_TIMEOUT`."""
        executor = ThreadPoolExecutor(1)
        copy_read = executor.submit(self.read_copy)
        executor.shutdown(wait=False)
        wait([copy_read], _COPY_READ_TIMEOUT)
        return copy_read

    def _wait_for_copy_or_confirmation(self) -> None:
        """Read the copy. If the object store fails or is slow, the next `confirm_history` replaces that.

        The renewal of a lease would not do, since a backup can have the last renewal and lack a later commit.
        """
        copy_read = self._start_copy_read()
        if copy_read.done() and not copy_read.exception():
            return
        deadline, first_revision = (
            time.monotonic() + _CONFIRMATION_TIMEOUT,
            self._read_confirmation_revision(),
        )
        while not (copy_read.done() and (not copy_read.exception() or time.monotonic() > deadline)):
            time.sleep(_CONFIRMATION_POLL_INTERVAL)
            if self._read_confirmation_revision() > first_revision:
                return
        copy_read.result()

    def _read_confirmation_revision(self) -> int:
        entry = self._storage.metadata.get(CONFIRMATION_KEY)
        return entry.revision if entry else ABSENT

    def _mark_outdated(self, state: HistoryState) -> None:
        lost_record = msgspec.msgpack.encode(max(state.record, state.lost_record or state.record))
        self._storage.metadata.commit_transaction({HISTORY_KEY: state.revision}, {OUTDATED_KEY: lost_record})

    def _is_superseded(self, state: HistoryState) -> bool:
        record, storage = state.record, self._storage
        return state.needs_recovery or (record.era, record.first_epoch) != (storage.era, storage.first_epoch)

    def _read_state(self) -> HistoryState:
        """Also tell the other nodes if the state is outdated."""
        state = read_history(self._storage.metadata, known := self._known_record)
        if state.pipeline_id == self._storage.pipeline_id:
            self._known_record = max(self._known_record, state.record)
            if state.record < known:
                self._mark_outdated(state)
        return state
