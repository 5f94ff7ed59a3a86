"""A large view's fact rows on the local disk, from which a restarted node continues instead of loading them.

A checkpoint is a directory with hard links to the files of one version's chunks, and a description of that
version. Saving writes only the segments that are new. Everything has a checksum, so a checkpoint that a power
loss has damaged costs a full load. So does one whose later layers are gone.
A restored table is served only after those layers have brought it to the current version.
"""

import logging
import math
import os
import secrets
import shutil
import threading
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_array
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import CacheCorruptionError, CrossfeedError, LocalDiskError, TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.serving.shared_memory import copy_to_shared
from crossfeed.serving.store.buffers import Buffer, BufferFile, BufferGroup
from crossfeed.serving.store.checkpoint_copies import CheckpointCopy
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE, DeletedRows
from crossfeed.serving.store.segments import ColumnChunk, ColumnSegment, WordChunk
from crossfeed.serving.store.stored_table import StoredTable, TableVersion
from crossfeed.storage.encoding import deserialize_table, encode_header, read_header, serialize_table
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import ViewRecord

# A checkpoint is a cache, so one in another format is ignored.
_DESCRIPTION_NAME = "checkpoint-format-2"
_MIN_ROW_COUNT = 20_000_000  # Fewer rows are loaded in about the time that a process takes to start.
_SAVE_INTERVAL = 60.0
_PRELOAD_THREAD_COUNT = 4
_MIN_FLUSHED_BYTES = 1 << 18
_logger = logging.getLogger(__name__)


class _SavedChunk(msgspec.Struct, array_like=True, gc=False):
    file: BufferFile
    use_count: int
    index_file: BufferFile | None
    zones: bytes | None = None
    has_nulls: bool = False
    width: int = 0


class _SavedSegment(msgspec.Struct, array_like=True):
    number: int
    row_count: int
    sort_index: int | None
    chunks: list[_SavedChunk]


class SavedVersion(msgspec.Struct):
    record: ViewRecord
    segments: list[_SavedSegment]
    dictionaries: dict[int, bytes]
    slot_keys: list[list[bytes]]
    page_table: bytes
    pages: bytes

    def get_files(self) -> dict[str, BufferFile]:
        chunks = (chunk for segment in self.segments for chunk in segment.chunks)
        return {file.name: file for chunk in chunks for file in (chunk.file, chunk.index_file) if file}


def get_checkpoint_name(build: int, partitions: PartitionRange) -> str:
    return f"{build}-{partitions.start}-{partitions.end}"


def remove_other_directories(parent: Path, kept_names: Collection[str]) -> None:
    for path in parent.glob("*"):
        if path.name not in kept_names:
            shutil.rmtree(path, ignore_errors=True)


def _encode_array(array: pa.Array) -> bytes:
    return serialize_table(pa.table({"values": array})).to_pybytes()


def _decode_array(data: bytes) -> pa.Array:
    return get_array(deserialize_table(data), "values")


def _restore_chunk(saved: _SavedChunk, restore_buffer: Callable[[BufferFile], Buffer]) -> ColumnChunk:
    chunk = ColumnChunk(restore_buffer(saved.file))
    if saved.zones is not None:
        zones = copy_to_shared(np.frombuffer(saved.zones, np.int64).reshape(-1, 2))
        chunk = WordChunk(chunk.buffer, zones, saved.has_nulls, saved.width)
    chunk.buffer.use_count = saved.use_count
    chunk.block_index = saved.index_file and restore_buffer(saved.index_file)
    return chunk


def _preload_chunks(chunks: list[ColumnChunk]) -> None:
    """Read as many as the pool has space for, the most used first."""

    def load_buffer(buffer: Buffer | None) -> None:
        if buffer and not buffer.group.is_damaged and buffer.group.pool.has_space(buffer.size):
            with suppress(CacheCorruptionError):  # The writer discards a damaged table.
                buffer.load_array()

    chunks.sort(key=lambda chunk: (-chunk.buffer.use_count, chunk.buffer.size))
    buffers = (buffer for chunk in chunks for buffer in (chunk.buffer, chunk.block_index))
    list(map_in_threads(load_buffer, buffers, _PRELOAD_THREAD_COUNT))


class StoreCheckpoint:
    """The one in `directory`. `sequence` is that of its manifest, whose successors must not be collected."""

    def __init__(self, directory: Path, copy: CheckpointCopy | None = None) -> None:
        self._copy, self._has_tried_copy = copy, False
        self.sequence: int | None = 0 if (directory / _DESCRIPTION_NAME).exists() else None
        self._directory = directory
        self._thread: threading.Thread | None = None
        self._is_removing = threading.Event()
        self._due_at = 0.0
        self._saved_names: set[str] = set()

    def save_if_due(self, record: ViewRecord, version: TableVersion) -> None:
        """Save in the background, so that no version waits for the disk."""

        def save_version() -> None:
            try:
                self.save_version(record, version)
            except (OSError, LocalDiskError) as error:
                _logger.warning("cannot save view %r for a fast restart: %s", record.name, error)
                self._delete_files()
            self._due_at = time.monotonic() + _SAVE_INTERVAL

        if (
            version.fact.row_count >= _MIN_ROW_COUNT or self.sequence is not None
        ) and time.monotonic() >= self._due_at:
            self._due_at = math.inf
            if self._copy:
                self._copy.is_canceled = False
            self.sequence = record.manifest.sequence if self.sequence is None else self.sequence
            self._thread = threading.Thread(target=save_version, name="checkpoint", daemon=True)
            self._thread.start()

    def save_version(self, record: ViewRecord, version: TableVersion) -> None:
        """Raises OSError or LocalDiskError, and then leaves the previous version."""
        fact = version.fact
        self._directory.mkdir(parents=True, exist_ok=True)
        segments = [
            _SavedSegment(
                item.number, item.row_count, item.sort_index, list(map(self._save_chunk, item.chunks))
            )
            for item in fact.segments
        ]
        dictionaries = {
            index: _encode_array(encoding.dictionary)
            for index, encoding in enumerate(fact.encodings)
            if encoding.dictionary is not None
        }
        page_table, pages = fact.deleted_rows.copy_used_pages()
        slot_keys = [list(map(_encode_array, item.slot_keys)) for item in version.dimensions]
        saved = SavedVersion(record, segments, dictionaries, slot_keys, page_table.tobytes(), pages.tobytes())
        self._write_description(description := encode_header(saved))
        self._saved_names = {_DESCRIPTION_NAME, *(files := saved.get_files())}
        for path in self._directory.iterdir():
            if path.name not in self._saved_names:
                path.unlink()
        if self._copy:
            try:
                self._copy.upload_files(record.manifest.sequence, description, files, self._directory)
            except TransientError as error:
                _logger.warning("cannot copy view %r to the object store: %s", record.name, error)
        self.sequence = record.manifest.sequence  # Until now, the previous copy has needed its later layers.

    def download_copy(self, record: ViewRecord) -> None:
        """Without a local checkpoint, fetch one that is not past `record`. Only the first such call tries."""
        if not self._copy or self._has_tried_copy or (self._directory / _DESCRIPTION_NAME).exists():
            return
        self._has_tried_copy = True
        try:
            if name := self._copy.find_description(record.manifest.sequence):
                saved, _ = read_header(self._copy.objects, name, SavedVersion)
                self.sequence = saved.record.manifest.sequence
                self._directory.mkdir(parents=True, exist_ok=True)
                self._copy.download_files(saved.get_files(), self._directory)
                self._write_description(encode_header(saved))
                _logger.info("fetched the saved rows of view %r from the object store", record.name)
        except (OSError, CrossfeedError, msgspec.DecodeError) as error:
            _logger.warning("cannot fetch the saved rows of view %r: %s", record.name, error)
            self._delete_files()

    def read_version(self) -> SavedVersion | None:
        with suppress(OSError, CrossfeedError, msgspec.DecodeError):
            if (self._directory / _DESCRIPTION_NAME).exists():
                saved, _ = read_header(LocalObjectStore(self._directory), _DESCRIPTION_NAME, SavedVersion)
                self.sequence = saved.record.manifest.sequence
                return saved
        return None

    def restore_rows(self, saved: SavedVersion, table: StoredTable) -> None:
        """Fill the empty `table`, apart from its dimensions' rows. The files are read in the background."""
        restore_buffer = cache(partial(self._restore_buffer, table.buffers))  # Chunks may share one.
        segments = [
            ColumnSegment(
                item.number,
                item.row_count,
                item.sort_index,
                [_restore_chunk(chunk, restore_buffer) for chunk in item.chunks],
            )
            for item in saved.segments
        ]
        dictionaries = {i: _decode_array(data) for i, data in saved.dictionaries.items()}
        for dimension, keys in zip(table.dimensions, saved.slot_keys, strict=True):
            dimension.restore_slots(list(map(_decode_array, keys)))
        pages = np.frombuffer(saved.pages, np.uint8).reshape(-1, PAGE_SIZE)
        table.fact.restore_rows(
            segments, dictionaries, DeletedRows(np.frombuffer(saved.page_table, np.int32), pages)
        )
        chunks = [chunk for segment in segments for chunk in segment.chunks]
        threading.Thread(target=_preload_chunks, args=(chunks,), name="preload", daemon=True).start()

    def remove(self) -> None:
        if self._copy:
            self._copy.is_canceled = True
        if self._thread:
            self._is_removing.set()
            self._thread.join()
            self._is_removing.clear()
        self._delete_files()

    def remove_copy(self) -> None:
        """Call it after `remove`, when this node stops following the build."""
        if self._copy:
            with suppress(TransientError):
                self._copy.delete_own_files()

    def _write_description(self, description: bytes) -> None:
        (temporary_path := self._directory / "incomplete").write_bytes(description)
        temporary_path.replace(self._directory / _DESCRIPTION_NAME)

    def _delete_files(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)
        self.sequence, self._saved_names = None, set()

    def _save_chunk(self, chunk: ColumnChunk) -> _SavedChunk:
        index_file = self._save_buffer(chunk.block_index) if chunk.block_index else None
        saved = _SavedChunk(self._save_buffer(chunk.buffer), chunk.buffer.use_count, index_file)
        if isinstance(chunk, WordChunk):
            saved.zones, saved.has_nulls, saved.width = chunk.zones.tobytes(), chunk.has_nulls, chunk.width
        return saved

    def _save_buffer(self, buffer: Buffer) -> BufferFile:
        file = buffer.write_file()
        if (name := file.name.partition(".")[0]) not in self._saved_names:
            with suppress(FileExistsError):
                os.link(buffer.directory / file.name, self._directory / name)
                if file.size >= _MIN_FLUSHED_BYTES and not self._is_removing.is_set():
                    self._flush_file(self._directory / name)
        return file._replace(name=name)

    def _flush_file(self, path: Path) -> None:
        """Write `path` to the disk now, and then leave the disk idle for as long as that has taken.

        The kernel would write back gigabytes at once, and each commit on the same disk would wait for them.
        """
        start_time = time.monotonic()
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
        self._is_removing.wait(time.monotonic() - start_time)

    def _restore_buffer(self, buffers: BufferGroup, file: BufferFile) -> Buffer:
        name = (
            f"{file.name}.{secrets.token_hex(4)}"  # A buffer of an earlier attempt may yet delete its link.
        )
        with suppress(OSError):  # Reading the buffer reports a missing file.
            os.link(self._directory / file.name, buffers.pool.directory / name)
        return Buffer(buffers, file._replace(name=name))
