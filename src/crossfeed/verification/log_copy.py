"""A local copy of the segments that capture stores while a verification runs.

Capture deletes a segment a second or more after every view has applied it. Verification does not hold that
up. It copies segments as they are registered, and reports a gap if it was too late for one that it needs.
"""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from crossfeed.model.changes import Changes
from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import CaptureRecord, Cursor, ShardId
from crossfeed.storage.segments import read_changes, read_segment

_POLL_INTERVAL = 0.1
_THREAD_COUNT = 16


class IncompleteLogError(TransientError):
    """The copy does not have every change since a cursor. A newer version may not need the missing ones."""


class LogCopy:
    """Copies one shard's segments in a thread, from construction until `close`."""

    def __init__(self, storage: PipelineStorage, shard_id: ShardId, directory: Path, label: str) -> None:
        self._storage = storage
        self._shard_id = shard_id
        self._label = label
        self._objects = LocalObjectStore(directory)
        self._names: dict[int, str] = {}
        self._next_sequence = 0
        # All segments up to this checkpoint are copied or lost. The sequence number is that of the next one.
        self._end: tuple[Checkpoint | None, int] = (None, 0)
        self._is_closed = threading.Event()
        self._copy_new_segments()
        self._thread = threading.Thread(target=self._copy_until_closed, daemon=True)
        self._thread.start()

    def fetch_position(self) -> Position:
        """Return capture's durable position."""
        checkpoint = self._fetch_record().checkpoint
        if checkpoint is None:
            raise IncompleteLogError(f"{self._label} is not being captured")
        return checkpoint.position

    def wait_until(
        self, cursor: Cursor, has_reached: Callable[[Checkpoint], bool], stall_timeout: float
    ) -> tuple[Checkpoint, int]:
        """Wait until the log of `cursor` is copied up to a checkpoint that satisfies `has_reached`.

        Returns that checkpoint, and the sequence number of the first segment after it.
        """
        position, deadline = None, 0.0
        while True:
            checkpoint, end_sequence = self._end
            previous_position, position = position, checkpoint.position if checkpoint else None
            if position != previous_position or not deadline:
                deadline = time.monotonic() + stall_timeout
            if position and position.generation > cursor.position.generation:
                raise IncompleteLogError(f"the log of {self._label} has been replaced")
            includes_cursor = position and position.log_offset >= cursor.position.log_offset
            if checkpoint and includes_cursor and has_reached(checkpoint):
                return checkpoint, end_sequence
            if time.monotonic() > deadline:
                raise TransientError(
                    f"{self._label} is ahead of its mirror, and capture has not advanced for "
                    f"{stall_timeout:g} seconds, so late rows cannot be told from wrong ones",
                    "Start the pipeline, or see why it has stopped with `crossfeed status`.",
                )
            time.sleep(_POLL_INTERVAL)

    def read_changes(
        self, cursor: Cursor, table_name: str, end_sequence: int | None = None
    ) -> Iterator[Changes]:
        """Yield the copied changes to a table after `cursor`, and before the segment `end_sequence`."""
        record, offset = self._fetch_record(), cursor.position.log_offset
        if error := record.table_errors.get(table_name):
            raise TransientError(
                f"the log lacks the latest changes to table {table_name!r}, because: {error}"
            )
        if offset < record.corrected_offsets.get(table_name, offset):
            raise IncompleteLogError(f"the changes to table {table_name!r} were delayed by an error")
        if (gap := record.table_gaps.get(table_name)) and offset < gap.offset:
            raise IncompleteLogError(gap.cause)
        for sequence in range(cursor.sequence, self._next_sequence if end_sequence is None else end_sequence):
            if sequence not in self._names:
                raise IncompleteLogError(f"a segment of {self._label} was deleted before it could be read")
            if part := read_segment(self._objects, self._names[sequence]).parts.get(table_name):
                changes = read_changes(self._objects, part.extent)
                if changes.range_deletes:
                    raise IncompleteLogError(f"a partition of table {table_name!r} was removed or truncated")
                yield changes

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()

    def _fetch_record(self) -> CaptureRecord:
        record = read_record(self._storage.metadata, self._shard_id.key, CaptureRecord)
        if record is None:
            raise TransientError(f"{self._label} has no capture record")
        return record

    def _copy_until_closed(self) -> None:
        while not self._is_closed.wait(_POLL_INTERVAL):
            with suppress(TransientError):
                self._copy_new_segments()

    def _copy_new_segments(self) -> None:
        def copy_segment(sequence: int) -> None:
            if self._is_closed.is_set():
                return
            name = log.get_name(sequence)
            try:
                self._objects.put(name, self._storage.objects.get(name))
                self._names[sequence] = name
            except ObjectNotFoundError:
                if sequence >= self._fetch_record().log.first_sequence:
                    raise

        record = self._fetch_record()
        log = record.log
        # A released segment can be read until it is collected, if the record still has its writer.
        first_sequence = max(self._next_sequence or log.first_sequence, min(log.writers, default=(0, 0))[0])
        sequences = [item for item in range(first_sequence, log.next_sequence) if item not in self._names]
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list(executor.map(copy_segment, sequences))
        self._next_sequence = log.next_sequence
        self._end = (record.checkpoint, log.next_sequence)
