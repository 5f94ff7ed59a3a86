"""The coordinator's metadata store, which commits the records that readers see as `history` describes.

Concurrent transactions share one prepared commit and one copy, so the requests do not grow with the views.

While the object store takes no write, a new version waits. Other transactions are then applied at once and
copied later: removing a view is how a full store is freed, and a served record never passes a committed one.
"""

import logging
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from crossfeed.model.errors import ConfigError, FencedError, TransientError
from crossfeed.storage.fencing import FencedMetadataStore, acquire_fence
from crossfeed.storage.history import (
    CONFIRMATION_KEY,
    HISTORY_KEY,
    OUTDATED_KEY,
    PREPARED_KEY,
    UNCOPIED_CATALOG_KEY,
    CopyContents,
    HistoryRecord,
    HistoryState,
    OutdatedMetadataError,
    PreparedCommit,
    apply_commit,
    list_history_copies,
    read_history,
    write_history_copy,
)
from crossfeed.storage.marker import StorageMismatchError, check_marker, has_object
from crossfeed.storage.metadata_store import ABSENT, MAX_TRANSACTION_KEY_COUNT, HistoryCopyError
from crossfeed.storage.ownership import PROBE_NAME
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    PIPELINE_KEY,
    VIEW_RECORD_PREFIX,
    VIEWS_PREFIX,
    is_migration_pending,
)
from crossfeed.storage.serving_records import SERVED_GROUP_PREFIX, SERVED_RECORD_PREFIX

_VISIBLE_PREFIXES = (VIEWS_PREFIX, SERVED_RECORD_PREFIX, SERVED_GROUP_PREFIX)
_MAX_BATCH_KEY_COUNT = MAX_TRANSACTION_KEY_COUNT - 4
"""A commit also has the fence, `HISTORY_KEY`, `OUTDATED_KEY` and `PREPARED_KEY`."""
_RETRY_DELAY = 0.25
_MAX_UNCHECKED_GAP = 2.0
"""After a longer time without a copy, `crossfeed restore` may have moved the pipeline."""
_KEPT_COPY_COUNT = 8
"""A listing is not atomic, so it could miss both a new copy and its deleted predecessor."""
_logger = logging.getLogger(__name__)


class _Copy(NamedTuple):
    """`locations` has, by key, the name of the copy with its value."""

    record: HistoryRecord
    locations: dict[str, str]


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

    Attributes:
        object_store_error: Why the last commit has no copy.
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
        self._known_record = HistoryRecord()  # The highest that this store has written.
        self._visible_record = HistoryRecord()  # No reader has seen a later commit of this store.
        self._confirmation_lock = threading.Lock()
        self._last_copy: _Copy | None = None
        self._uncopied_count = self._copied_count = 0  # Of the transactions that skipped the phases.
        self._is_object_store_checked = False
        self._is_copy_pending = False
        self._copied_at = time.monotonic()
        self.object_store_error: str | None = None
        # The check has applied a commit that readers may have seen. Any other must not be applied later.
        self._fenced.delete(PREPARED_KEY)
        if self.get(UNCOPIED_CATALOG_KEY):  # Captures wait for the copy, so no other commit may come.
            self._schedule_copy()

    def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        if not any(key.startswith(_VISIBLE_PREFIXES) for key in writes):
            return self._fenced.commit_transaction(expected_revisions, writes)
        if any(key.startswith(VIEW_RECORD_PREFIX) and value is not None for key, value in writes.items()):
            return self._commit_with_retries(expected_revisions, writes)
        with suppress(HistoryCopyError):
            return self._submit_transaction(expected_revisions, writes)
        try:
            flag = {UNCOPIED_CATALOG_KEY: b"1"} if CATALOG_KEY in writes else {}
            return self._fenced.commit_transaction(expected_revisions, {**writes, **flag})
        finally:
            self._schedule_copy()

    def try_compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        revisions = self._submit_transaction({key: expected_revision}, {key: value})
        return None if revisions is None else revisions[key]

    def confirm_history(self) -> None:
        """Write `CONFIRMATION_KEY` if the metadata store has every commit that this store may have applied.

        The fence and the check before construction cover those of earlier epochs.
        """
        with self._confirmation_lock:
            state = read_history(self._fenced)
            if state.record >= self._visible_record and not state.needs_recovery:
                self._fenced.commit_transaction({HISTORY_KEY: state.revision}, {CONFIRMATION_KEY: b"1"})

    def delete_old_copies(self) -> None:
        """Keep the copies that have the values of this store's last commit, and all later ones."""
        if last_copy := self._last_copy:
            copies = list_history_copies(self._storage.objects)[:-_KEPT_COPY_COUNT]
            old_names = {name for record, name in copies if record < last_copy.record}
            self._storage.objects.delete(list(old_names.difference(last_copy.locations.values())))

    def answer_probe(self) -> None:
        """Show a command that has another metadata store that the pipeline is running. See `ownership`."""
        if self._is_idle() and has_object(self._storage.objects, PROBE_NAME):
            self._schedule_copy()
            self._storage.objects.delete([PROBE_NAME])

    def _is_idle(self) -> bool:
        return time.monotonic() - self._copied_at > _MAX_UNCHECKED_GAP

    def _schedule_copy(self) -> None:
        with self._queue_lock:
            self._uncopied_count += 1
            if not self._is_copy_pending:
                threading.Thread(target=self._copy_records, daemon=True).start()
                self._is_copy_pending = True

    def _copy_records(self) -> None:
        """Commit empty transactions until a copy has all that was applied without one."""
        while True:
            try:
                self._commit_with_retries({}, {})
            except (ConfigError, FencedError, OutdatedMetadataError):
                return  # The coordinator ends too.
            except TransientError:
                time.sleep(_RETRY_DELAY)
            with self._queue_lock:
                if self._copied_count == self._uncopied_count:
                    self._is_copy_pending = False
                    return

    def _commit_with_retries(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        while True:
            with suppress(HistoryCopyError):
                return self._submit_transaction(expected_revisions, writes)
            if self.is_fenced():
                raise FencedError(f"another process has taken over from epoch {self._epoch}")
            time.sleep(_RETRY_DELAY)

    def _submit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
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
            with self._translate_errors():
                self._check_object_store()
        elif self._is_idle():
            PipelineGuard(self._storage).check_history_copy()
        while True:
            state = self._state or self._read_state()
            record = replace(state.record.increment_sequence(), epoch=self._epoch)
            commit = PreparedCommit(record, expected_revisions, writes)
            prepared = self._fenced.commit_transaction(
                {**expected_revisions, HISTORY_KEY: state.revision, OUTDATED_KEY: ABSENT},
                {HISTORY_KEY: msgspec.msgpack.encode(record), PREPARED_KEY: msgspec.msgpack.encode(commit)},
            )
            if prepared:
                self._known_record = record
                break
            if self._read_state().revision == state.revision:
                return None
        # After an unknown outcome, or a transaction without a copy, the next copy has all values.
        uncopied_count, last_copy, self._last_copy = self._uncopied_count, self._last_copy, None
        parent = last_copy if uncopied_count == self._copied_count else None
        flag = None if parent else self.get(UNCOPIED_CATALOG_KEY)
        contents = self._build_contents(writes, parent)
        try:
            started_at = time.monotonic()
            with self._translate_errors():
                name = write_history_copy(self._storage.objects, record, contents)
            self._copied_at = started_at
            self.object_store_error = None
            with self._confirmation_lock:
                self._visible_record = record.increment_sequence()
            revisions = apply_commit(self._fenced, commit, prepared[PREPARED_KEY])
        except TransientError:
            # A full etcd still deletes. Readers would otherwise try to apply the commit, and fail.
            self._fenced.delete(PREPARED_KEY)
            if (revisions := self._read_applied_revisions(commit)) is None:
                raise
            self.object_store_error = None
            return revisions
        if revisions is not None:
            self._known_record = record.increment_sequence()
            self._state = state._replace(record=record.increment_sequence(), revision=revisions[HISTORY_KEY])
        elif (revisions := self._read_applied_revisions(commit)) is None:
            return None
        if flag:
            self._fenced.commit_transaction(
                {UNCOPIED_CATALOG_KEY: flag.revision}, {UNCOPIED_CATALOG_KEY: None}
            )
        self._copied_count = uncopied_count
        if contents:
            self._last_copy = _Copy(record, {**contents.locations, **dict.fromkeys(contents.values, name)})
        return revisions

    def _build_contents(
        self, writes: Mapping[str, bytes | None], parent: _Copy | None
    ) -> CopyContents | None:
        """Return None during a migration, which writes the views' records in another process."""
        values: dict[str, bytes | None] = {}
        if parent is None:
            if is_migration_pending(self) or (pipeline := self.get(PIPELINE_KEY)) is None:
                return None
            values = {key: entry.value for key, entry in self.get_prefix(VIEWS_PREFIX).items()}
            values[PIPELINE_KEY] = pipeline.value
        values |= {key: value for key, value in writes.items() if key.startswith(VIEWS_PREFIX)}
        return CopyContents(
            {key: value for key, value in values.items() if value is not None},
            {key: name for key, name in parent.locations.items() if key not in values} if parent else {},
        )

    def _read_applied_revisions(self, commit: PreparedCommit) -> dict[str, int] | None:
        """Return None unless `commit` has been applied, as by a starting node that rolled it forward."""
        if self._read_state().record != commit.record.increment_sequence():
            return None
        return {key: entry.revision for key in commit.writes if (entry := self.get(key))}

    def _read_state(self) -> HistoryState:
        state = read_history(self._fenced, self._known_record)
        if state.needs_recovery:
            raise OutdatedMetadataError
        self._state = state
        return state

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        """After a failure the object store is checked again, since its volume may have been unmounted."""
        self._is_object_store_checked = False
        try:
            yield
        except (StorageMismatchError, OutdatedMetadataError):
            raise
        except TransientError as error:
            if not self.object_store_error:
                _logger.warning("new versions wait for the object store: %s", error)
            self.object_store_error = str(error)
            raise HistoryCopyError(error.message, error.hint) from error
        self._is_object_store_checked = True

    def _check_object_store(self) -> None:
        """The lease may have been taken while the copy was unreadable."""
        check_marker(self._storage)
        guard = PipelineGuard(self._storage)
        if guard.read_copy() > read_history(self._fenced).record:
            guard.check_pipeline()
