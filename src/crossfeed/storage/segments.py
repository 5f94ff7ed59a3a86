"""Segments: the objects in which capture stores changes and backfill chunks."""

import re
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from crossfeed.model.changes import Changes, decode_changes, encode_changes
from crossfeed.model.positions import Position
from crossfeed.storage.encoding import Extent, ObjectBuilder, encode_header, read_header, read_table
from crossfeed.storage.object_store import ObjectStore

_STREAM_NAME_PATTERN = re.compile(r".+/[0-9]{12}-[0-9]+")


class SegmentPart(msgspec.Struct, frozen=True):
    """The changes to one table. `decoded_size` is their size in memory."""

    extent: Extent
    row_count: int
    decoded_size: int
    has_partial_moves: bool


class Segment(msgspec.Struct, frozen=True):
    """A segment's header.

    Attributes:
        parts: By table name.
        position: None for a chunk, and for a segment that ends inside a transaction.
        complete_at: A Unix time such that `position` includes every commit made before it.
    """

    parts: dict[str, SegmentPart]
    position: Position | None
    complete_at: float


class _StoredSegment(Segment, frozen=True):
    """`record` is the encoded `CaptureRecord` that registers the segment, if it ends at a checkpoint."""

    record: bytes = b""


class Stream(msgspec.Struct, frozen=True):
    """A sequence of objects, of which those from `first_sequence` up to `next_sequence` are registered.

    An object's name ends in its writer's number, so a fenced writer never overwrites its successor's
    objects. `writers` holds `(sequence, writer)` for each point from which a writer took over.
    """

    prefix: str
    writers: tuple[tuple[int, int], ...] = ()
    first_sequence: int = 0
    next_sequence: int = 0

    def get_name(self, sequence: int) -> str:
        writer = next(writer for start, writer in reversed(self.writers) if start <= sequence)
        return f"{self.prefix}/{sequence:012d}-{writer}"

    def assign_writer(self, writer: int) -> "Stream":
        """Return the stream in which `writer` writes all objects that are not registered yet."""
        bounds = [*self.writers, (self.next_sequence, writer)]
        in_use = [
            bounds[index]
            for index in range(len(self.writers))
            if bounds[index + 1][0] > max(bounds[index][0], self.first_sequence)
        ]
        return replace(self, writers=(*in_use, bounds[-1]))

    def retains(self, name: str) -> bool:
        """Return whether the object `name` is registered, or may yet be registered by the current writer."""
        prefix, sequence, _ = parse_stream_name(name)
        return prefix == self.prefix and sequence >= self.first_sequence and name == self.get_name(sequence)


def is_stream_name(name: str) -> bool:
    return _STREAM_NAME_PATTERN.fullmatch(name) is not None


def parse_stream_name(name: str) -> tuple[str, int, int]:
    """Return the prefix, the sequence number and the writer of a stream's object."""
    prefix, _, file_name = name.rpartition("/")
    sequence, writer = file_name.split("-")
    return prefix, int(sequence), int(writer)


def write_segment(
    store: ObjectStore,
    name: str,
    changes: Mapping[str, Changes],
    position: Position | None = None,
    complete_at: float = 0.0,
    record: bytes = b"",
) -> Segment:
    """Write a segment, and return what `read_segment` would."""
    builder = ObjectBuilder(name)
    parts = {
        table_name: SegmentPart(
            builder.add_table(encode_changes(part)), len(part), part.rows.nbytes, part.has_partial_moves
        )
        for table_name, part in changes.items()
    }
    segment = Segment(parts, position, complete_at)
    header = encode_header(_StoredSegment(parts, position, complete_at, record))
    builder.write(store, header)
    return _shift_extents(segment, len(header))


def read_segment(store: ObjectStore, name: str) -> Segment:
    """Return a segment's header, with the extents' offsets counted from the start of the object."""
    return _shift_extents(*read_header(store, name, Segment))


def read_segment_record(store: ObjectStore, name: str) -> bytes:
    """Raises `UnreadableObjectError` if a segment with a record is incomplete."""
    segment, header_size = read_header(store, name, _StoredSegment)
    for part in _shift_extents(segment, header_size).parts.values() if segment.record else ():
        read_table(store, part.extent)
    return segment.record


def _shift_extents(segment: Segment, header_size: int) -> Segment:
    parts = {
        table_name: replace(part, extent=replace(part.extent, offset=part.extent.offset + header_size))
        for table_name, part in segment.parts.items()
    }
    return replace(segment, parts=parts)


def read_changes(store: ObjectStore, extent: Extent) -> Changes:
    return decode_changes(read_table(store, extent))
