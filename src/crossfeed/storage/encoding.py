"""The bytes of stored objects. Everything that is read is checked against a CRC-32."""

import struct
import zlib
from typing import TypeVar

import msgspec
import pyarrow as pa

from crossfeed.columnar.byte_planes import join_planes, split_planes
from crossfeed.model.errors import UnreadableObjectError
from crossfeed.storage.object_store import ObjectStore

ValueT = TypeVar("ValueT")

_HEADER_PREFIX = struct.Struct("<II")
_HEADER_READ_SIZE = 16 * 1024
_TABLE_PREFIX = struct.Struct("<Q")
_CODEC = pa.Codec("zstd", 1)
_MIN_PREALLOCATED_SIZE = 1 << 20
_WRITE_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class Extent(msgspec.Struct, frozen=True, array_like=True):
    """The location of one stored table, in the form that `compress_table` returns."""

    object_name: str
    offset: int
    size: int
    checksum: int


def _write_stream(table: pa.Table, sink: pa.NativeFile) -> pa.NativeFile:
    with pa.ipc.new_stream(sink, table.schema, options=_WRITE_OPTIONS) as writer:
        writer.write_table(table)
    return sink


def serialize_table(table: pa.Table) -> pa.Buffer:
    """Return `table` as an Arrow IPC stream."""
    if table.get_total_buffer_size() < _MIN_PREALLOCATED_SIZE:
        return _write_stream(table, pa.BufferOutputStream()).getvalue()
    # A growing stream would copy its contents, and touch new pages, each time that it doubles.
    buffer = pa.allocate_buffer(_write_stream(table, pa.MockOutputStream()).size())
    _write_stream(table, pa.FixedSizeBufferWriter(buffer))
    return buffer


def deserialize_table(data: bytes | pa.Buffer) -> pa.Table:
    return pa.ipc.open_stream(data, options=_READ_OPTIONS).read_all()


def compress_table(table: pa.Table) -> bytes:
    """Return the size of the byte planes of the Arrow IPC stream of `table`, then those as a zstd frame."""
    planes = split_planes(serialize_table(table.combine_chunks()))
    return _TABLE_PREFIX.pack(planes.size) + _CODEC.compress(planes, asbytes=True)


def decompress_table(data: bytes) -> pa.Table:
    [planes_size] = _TABLE_PREFIX.unpack_from(data)
    planes = _CODEC.decompress(memoryview(data)[_TABLE_PREFIX.size :], planes_size)
    return deserialize_table(join_planes(planes))


class ObjectBuilder:
    """Collects the tables of one object."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.size = 0
        self._parts: list[bytes] = []

    def add_table(self, table: pa.Table) -> Extent:
        """Append `table`. The extent's offset counts from the first table."""
        data = compress_table(table)
        extent = Extent(self.name, self.size, len(data), zlib.crc32(data))
        self._parts.append(data)
        self.size += len(data)
        return extent

    def get_data(self) -> bytes:
        return b"".join(self._parts)

    def get_last_table_data(self) -> bytes:
        return self._parts[-1]

    def write(self, store: ObjectStore, header: bytes = b"") -> None:
        store.put(self.name, b"".join([header, *self._parts]))


def _verify_checksum(data: bytes, checksum: int, object_name: str) -> None:
    if zlib.crc32(data) != checksum:
        message = f"the object {object_name} is corrupt: its checksum does not match"
        raise UnreadableObjectError(message, object_name)


def read_table(store: ObjectStore, extent: Extent, prefetched: bytes | None = None) -> pa.Table:
    data = prefetched or store.get(extent.object_name, extent.offset, extent.size)
    _verify_checksum(data, extent.checksum, extent.object_name)
    return decompress_table(data)


def encode_header(value: object) -> bytes:
    """Return `value` as MessagePack, after its size and checksum. An object may be a header alone."""
    data = msgspec.msgpack.encode(value)
    return _HEADER_PREFIX.pack(len(data), zlib.crc32(data)) + data


def read_header(
    store: ObjectStore, name: str, value_type: type[ValueT], first_read_size: int = _HEADER_READ_SIZE
) -> tuple[ValueT, int]:
    """Return the value at the start of an object, and the offset at which it ends."""
    data = store.get(name, 0, first_read_size)
    size, checksum = _HEADER_PREFIX.unpack_from(data.ljust(_HEADER_PREFIX.size, b"\xff"))
    end = _HEADER_PREFIX.size + size
    encoded = (data if end <= len(data) else store.get(name))[_HEADER_PREFIX.size : end]
    _verify_checksum(encoded, checksum if size else -1, name)
    return msgspec.msgpack.decode(encoded, type=value_type), end
