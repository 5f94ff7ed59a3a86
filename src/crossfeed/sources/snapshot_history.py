"""The snapshots and the part of the log that `compensation` needs, for a range of positions.

A snapshot serves a position P if both of these hold:

- It shows no transaction after P. Its `high_offset` guarantees that.
- Every transaction up to P that it does not show is retained here. Commits become visible in another order
  than they are logged, so this is decided by transaction id, and never by an offset or a time.

A later snapshot shows all that an earlier one does. So a batch may be dropped once the oldest snapshot shows
it. If memory forces out another batch, the snapshots that lack it go too, and the history begins later.
"""

import threading
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Generic, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Mask
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.model.changes import Changes, concatenate_changes

TransactionIds = NDArray[np.int64]

_MAX_PINNED_COUNT = 64


class HeldSnapshot(Protocol):
    @property
    def high_offset(self) -> int:
        """An offset at or after every transaction that the snapshot shows."""

    @property
    def is_open(self) -> bool: ...

    def is_visible(self, transaction_ids: TransactionIds) -> Mask: ...


SnapshotT = TypeVar("SnapshotT", bound=HeldSnapshot)


@dataclass(frozen=True)
class LoggedChanges:
    """`changes`, with the id of each one's transaction, and then that of their truncation if there is one."""

    changes: Changes
    transaction_ids: TransactionIds

    def select_invisible(self, snapshot: HeldSnapshot) -> Changes | None:
        is_invisible, changes = ~snapshot.is_visible(self.transaction_ids), self.changes
        if is_invisible.all() or not is_invisible.any():
            return changes if is_invisible.any() else None
        part = changes.take(np.flatnonzero(is_invisible[: len(changes)]))
        return replace(part, truncate=changes.truncate and bool(is_invisible[-1]))


@dataclass(frozen=True)
class Basis(Generic[SnapshotT]):
    """A table at a position is `snapshot` with `net_changes`."""

    snapshot: SnapshotT
    net_changes: Changes | None


class _Batch:
    """The changes between two checkpoints. Beyond `max_size` bytes, only their transaction ids are kept."""

    def __init__(self) -> None:
        self.end_offset = 0
        self.size = 0
        self.parts: list[Mapping[str, LoggedChanges]] = []
        self.transaction_ids: TransactionIds = np.empty(0, np.int64)

    def add_part(self, part: Mapping[str, LoggedChanges], max_size: int) -> None:
        for logged in part.values():
            ids = logged.transaction_ids
            self.transaction_ids = np.concatenate([self.transaction_ids, ids[np.diff(ids, prepend=-1) != 0]])
            self.size += _get_size(logged.changes) + ids.nbytes
        self.parts = [*self.parts, part] if self.size <= max_size else []


def _get_size(changes: Changes | None) -> int:
    return 0 if changes is None else changes.rows.get_total_buffer_size()


class SnapshotHistory(Generic[SnapshotT]):
    """Begins at the checkpoint `offset`, before which every transaction is visible.

    A position that has been read is pinned, so a slow view can finish its version after the history has
    moved on. Retained batches, the unfinished transaction and the pins take at most `max_size` bytes each.
    Methods are thread-safe.
    """

    def __init__(self, offset: int, max_size: int) -> None:
        self._end_offset = offset
        self._max_size = max_size
        self._snapshots: list[SnapshotT] = []
        self._batches: deque[_Batch] = deque()
        self._open_batch = _Batch()
        self._dropped_ids: TransactionIds = np.empty(0, np.int64)
        self._pins: dict[tuple[str, int], Basis[SnapshotT]] = {}
        self._rejected_offset = -1
        self._lock = threading.Lock()
        self._collapse_lock = threading.Lock()

    def add_changes(self, part: Mapping[str, LoggedChanges], checkpoint_offset: int | None) -> None:
        with self._lock:
            if part:
                self._open_batch.add_part(part, self._max_size)
            if checkpoint_offset is None:
                return
            self._end_offset = self._open_batch.end_offset = checkpoint_offset
            if len(self._open_batch.transaction_ids):
                self._batches.append(self._open_batch)
                self._open_batch = _Batch()
                self._drop_batches()

    def add_snapshot(self, snapshot: SnapshotT) -> None:
        """`snapshot` must have been taken after this object was created, and after the previous one."""
        with self._lock:
            self._snapshots.append(snapshot)
            self._drop_batches()

    def release_before(self, offset: int) -> int | None:
        """Drop what only positions before `offset` need. Return the first offset that can be read, if any."""
        with self._lock:
            snapshots = [snapshot for snapshot in self._snapshots if snapshot.is_open]
            reached_count = sum(snapshot.high_offset <= offset for snapshot in snapshots)
            self._snapshots = snapshots[max(reached_count - 1, 0) :]
            self._pins = {
                key: basis for key, basis in self._pins.items() if key[1] >= offset and basis.snapshot.is_open
            }
            self._drop_batches()
            offsets = (snapshot.high_offset for snapshot in self._snapshots)
            return next((high_offset for high_offset in offsets if high_offset > self._rejected_offset), None)

    def reject_snapshot(self, table_name: str, snapshot: SnapshotT) -> None:
        """Record that the table cannot be read in `snapshot` or before. Other tables still can.

        The DDL may also follow every later snapshot so far, so a first rejection includes those.
        """
        with self._lock:
            if snapshot.high_offset > self._rejected_offset:
                self._rejected_offset = max(item.high_offset for item in (snapshot, *self._snapshots))
            self._pins = {key: basis for key, basis in self._pins.items() if key[0] != table_name}

    def list_needed_snapshots(self) -> list[SnapshotT]:
        with self._lock:
            return [*self._snapshots, *(basis.snapshot for basis in self._pins.values())]

    def is_snapshot_current(self) -> bool:
        """Return whether the log has reached the last snapshot, and has no change that it lacks."""
        with self._lock:
            last = self._snapshots[-1] if self._snapshots else None
            if not (last and last.is_open and self._rejected_offset < last.high_offset <= self._end_offset):
                return False
            batches = [self._open_batch, self._batches[-1]] if self._batches else [self._open_batch]
            return all(last.is_visible(batch.transaction_ids).all() for batch in batches)

    def is_exhausted(self) -> bool:
        """Return whether there has been no snapshot for so long that a new history should replace this."""
        return self._dropped_ids.nbytes > self._max_size // 8

    def find_basis(self, table_name: str, primary_key: Sequence[str], offset: int) -> Basis[SnapshotT] | None:
        """Return how to read the table at the checkpoint `offset`, or None if the history lacks it."""
        key = (table_name, offset)
        with self._collapse_lock:  # All workers of a view ask for the same position at once.
            with self._lock:
                if (basis := self._pins.pop(key, None)) and basis.snapshot.is_open:
                    self._pins[key] = basis
                    return basis
                usable = [item for item in self._snapshots if item.is_open and item.high_offset <= offset]
                if not usable or offset > self._end_offset:
                    return None
                parts = [
                    part for batch in self._batches if batch.end_offset <= offset for part in batch.parts
                ]
            selected = (part[table_name].select_invisible(usable[-1]) for part in parts if table_name in part)
            missing = [changes for changes in selected if changes is not None]
            basis = Basis(usable[-1], _collapse_parts(missing, primary_key) if missing else None)
            with self._lock:
                self._pins[key] = basis
                self._drop_pins()
            return basis

    def _drop_pins(self) -> None:
        size = sum(_get_size(basis.net_changes) for basis in self._pins.values())
        while len(self._pins) > _MAX_PINNED_COUNT or size > self._max_size:
            size -= _get_size(self._pins.pop(next(iter(self._pins))).net_changes)

    def _drop_batches(self) -> None:
        size = sum(batch.size for batch in self._batches)
        while size > self._max_size:
            batch = self._batches.popleft()
            size -= batch.size
            self._dropped_ids = np.concatenate([self._dropped_ids, batch.transaction_ids])
        while self._snapshots and not self._snapshots[0].is_visible(self._dropped_ids).all():
            del self._snapshots[0]
        if self._snapshots:
            self._dropped_ids = self._dropped_ids[:0].copy()
            while self._batches and self._snapshots[0].is_visible(self._batches[0].transaction_ids).all():
                self._batches.popleft()


def _collapse_parts(parts: Sequence[Changes], primary_key: Sequence[str]) -> Changes:
    net = collapse_changes(concatenate_changes(parts), primary_key)
    return replace(net, rows=net.rows.combine_chunks())
