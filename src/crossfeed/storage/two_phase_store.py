"""The coordinator's metadata store, which commits the records that readers see as `history` describes.

Concurrent transactions share one prepared commit and one copy, so the requests do not grow with the views.
"""

import logging
import threading
import time
from collections import deque
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.fencing import FencedMetadataStore, acquire_fence
from crossfeed.storage.history import (
    HISTORY_KEY,
    HISTORY_KEYS,
    OUTDATED_KEY,
    PREPARED_KEY,
    HistoryRecord,
    HistoryState,
    OutdatedMetadataError,
    PreparedCommit,
    apply_commit,
    read_history,
    write_history_copy,
)
from crossfeed.storage.marker import check_marker
from crossfeed.storage.metadata_store import ABSENT, MAX_TRANSACTION_KEY_COUNT
from crossfeed.storage.object_store import ObjectStoreError
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import VIEWS_PREFIX
from crossfeed.storage.serving_records import SERVED_GROUP_PREFIX, SERVED_RECORD_PREFIX

_VISIBLE_PREFIXES = (VIEWS_PREFIX, SERVED_RECORD_PREFIX, SERVED_GROUP_PREFIX)
_MAX_BATCH_KEY_COUNT = MAX_TRANSACTION_KEY_COUNT - len(HISTORY_KEYS)
_RETRY_DELAY = 0.25
_logger = logging.getLogger(__name__)


@dataclass
class _Transaction:
    expected_revisions: Mapping[str, int]
    writes: Mapping[str, bytes | None]
    result: Future[dict[str, int] | None] = field(default_factory=Future)

    @property
    def keys(self) -> set[str]:
        return {*self.expected_revisions, *self.writes}


class TwoPhaseMetadataStore(FencedMetadataStore):
    """Construction fences the earlier epochs, and must follow a `PipelineGuard.check_pipeline`.

    A write of a record that readers see waits while a remote object store fails.

    Attributes:
        object_store_error: Why writes are waiting.
    """

    def __init__(self, storage: PipelineStorage, fence_key: str, epoch: int) -> None:
        fence_revision = acquire_fence(storage.metadata, fence_key, epoch)
        super().__init__(storage.metadata, fence_key, fence_revision)
        self._fenced = FencedMetadataStore(storage.metadata, fence_key, fence_revision)
        self._storage = storage
        self._epoch = epoch
        self._queue: deque[_Transaction] = deque()
        self._queue_lock = threading.Lock()
        self._is_committing = False
        self._state: HistoryState | None = None
        self._is_object_store_checked = False
        self.object_store_error: str | None = None
        # The check has applied a commit that readers may have seen. Any other must not be applied later.
        while self.get(PREPARED_KEY):
            state = self._read_state()
            writes = {HISTORY_KEY: msgspec.msgpack.encode(state.record), PREPARED_KEY: None}
            self._fenced.commit_transaction({HISTORY_KEY: state.revision}, writes)

    def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        if not any(key.startswith(_VISIBLE_PREFIXES) for key in writes):
            return self._fenced.commit_transaction(expected_revisions, writes)
        transaction = _Transaction(expected_revisions, writes)
        with self._queue_lock:
            self._queue.append(transaction)
            if not self._is_committing:
                threading.Thread(target=self._commit_queue, daemon=True).start()
                self._is_committing = True
        return transaction.result.result()

    def _commit_queue(self) -> None:
        while batch := self._pop_batch():
            try:
                self._commit_batch(batch)
            except Exception as error:  # Each caller raises it.
                self._state = None
                for transaction in batch:
                    if not transaction.result.done():
                        transaction.result.set_exception(error)

    def _pop_batch(self) -> list[_Transaction]:
        """Return the oldest transactions, which have no key in common."""
        with self._queue_lock:
            batch: list[_Transaction] = []
            keys: set[str] = set()
            while self._queue:
                next_keys = self._queue[0].keys
                if batch and (keys & next_keys or len(keys | next_keys) > _MAX_BATCH_KEY_COUNT):
                    break
                batch.append(self._queue.popleft())
                keys |= next_keys
            self._is_committing = bool(batch)
            return batch

    def _commit_batch(self, batch: Sequence[_Transaction]) -> None:
        revisions = self._commit_in_phases(
            {key: revision for item in batch for key, revision in item.expected_revisions.items()},
            {key: value for item in batch for key, value in item.writes.items()},
        )
        for item in batch:
            if revisions is not None:
                item.result.set_result({key: revisions[key] for key in item.writes.keys() & revisions.keys()})
            else:
                is_alone = len(batch) == 1
                item.result.set_result(
                    None if is_alone else self._commit_in_phases(item.expected_revisions, item.writes)
                )

    def _commit_in_phases(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        if not self._is_object_store_checked:
            self._wait_for_object_store(None)
        while True:
            state = self._state or self._read_state()
            record = HistoryRecord(state.record.era, self._epoch, state.record.sequence + 1)
            commit = PreparedCommit(record, expected_revisions, writes)
            prepared = self._fenced.commit_transaction(
                {**expected_revisions, HISTORY_KEY: state.revision, OUTDATED_KEY: ABSENT},
                {HISTORY_KEY: msgspec.msgpack.encode(record), PREPARED_KEY: msgspec.msgpack.encode(commit)},
            )
            if prepared:
                break
            if self._read_state().revision == state.revision:
                return None
        self._wait_for_object_store(record)
        applied_record = record.increment_sequence()
        if revisions := apply_commit(self._fenced, commit, prepared[HISTORY_KEY]):
            self._state = state._replace(record=applied_record, revision=revisions[HISTORY_KEY])
            return revisions
        if self._read_state().record != applied_record:
            return None
        # A node that was starting has rolled the commit forward.
        return {key: entry.revision for key in writes if (entry := self.get(key))}

    def _read_state(self) -> HistoryState:
        state = read_history(self._fenced)
        if state.needs_recovery:
            raise OutdatedMetadataError
        self._state = state
        return state

    def _wait_for_object_store(self, record: HistoryRecord | None) -> None:
        """Write the copy of `record`, if there is one. Check the store at first, and after each failure."""
        while True:
            try:
                if not self._is_object_store_checked:
                    self._check_object_store()
                self._is_object_store_checked = False
                if record:
                    write_history_copy(self._storage.objects, record)
            except ObjectStoreError as error:
                if not self.object_store_error:
                    _logger.warning("commits wait for the object store: %s", error)
                self.object_store_error = str(error)
                with suppress(TransientError):
                    if self.is_fenced():
                        raise FencedError(
                            f"another process has taken over from epoch {self._epoch}"
                        ) from None
                time.sleep(_RETRY_DELAY)
            else:
                self._is_object_store_checked, self.object_store_error = True, None
                return

    def _check_object_store(self) -> None:
        """The lease may have been taken while the copy was unreadable."""
        check_marker(self._storage)
        guard = PipelineGuard(self._storage)
        if guard.read_copy() > read_history(self._fenced).record:
            guard.check_pipeline()
