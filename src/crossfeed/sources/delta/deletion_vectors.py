"""The stored form of Delta Lake's deletion vectors, for both the connector and the exporter."""

import base64
import struct
import zlib
from collections.abc import Iterable
from contextlib import suppress
from uuid import UUID

from pyroaring import BitMap64

from crossfeed.sources.delta.actions import DeletionVector

RECORD_OVERHEAD = 8
"""In a file, a 4-byte size precedes each bitmap, and a 4-byte checksum follows it."""

_FILE_FORMAT_VERSION = b"\x01"
_BITMAP_MAGIC = struct.pack("<I", 1681511377)
_Z85_DIGITS = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
_BASE85_DIGITS = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"


def get_vector_path(vector: DeletionVector) -> str:
    """Return the URI of the file that holds `vector`, which is not inline."""
    location = vector.path_or_inline_dv
    if vector.storage_type != "u":
        return location
    return f"{location[:-20]}/deletion_vector_{UUID(bytes=_decode_z85(location[-20:]))}.bin".removeprefix("/")


def decode_inline_vector(vector: DeletionVector) -> BitMap64 | None:
    """Return the deleted row indexes, or None if `vector` is corrupt."""
    return _decode_bitmap(_decode_z85(vector.path_or_inline_dv)[: vector.size_in_bytes])


def decode_vector_record(record: bytes) -> BitMap64 | None:
    """Return the deleted row indexes in one record of a file, or None if it is corrupt."""
    data = record[4:-4]
    return _decode_bitmap(data) if zlib.crc32(data) == int.from_bytes(record[-4:]) else None


def encode_vector_file(file_id: UUID, bitmaps: Iterable[BitMap64]) -> tuple[bytes, list[DeletionVector]]:
    """Return the contents of the file `file_id` with `bitmaps`, and the descriptor of each."""
    encoded_id = base64.b85encode(file_id.bytes).translate(bytes.maketrans(_BASE85_DIGITS, _Z85_DIGITS))
    contents, vectors = bytearray(_FILE_FORMAT_VERSION), []
    for bitmap in bitmaps:
        data = _BITMAP_MAGIC + bitmap.serialize()
        vectors.append(DeletionVector("u", encoded_id.decode(), len(data), len(contents), len(bitmap)))
        contents += len(data).to_bytes(4) + data + zlib.crc32(data).to_bytes(4)
    return bytes(contents), vectors


def _decode_bitmap(data: bytes) -> BitMap64 | None:
    with suppress(ValueError, IndexError):
        return BitMap64.deserialize(data[4:]) if data.startswith(_BITMAP_MAGIC) else None
    return None


def _decode_z85(text: str) -> bytes:
    """Raises `ValueError`. Rust writers start a short last block with one `#` for each byte that it lacks."""
    last_digits = text[-5:].lstrip("#")
    digits = (text[:-5] + last_digits.rjust(5, "0")).encode()
    if len(text) % 5 or not set(digits) <= set(_Z85_DIGITS):
        raise ValueError("the text of a deletion vector is not Z85")
    data = base64.b85decode(digits.translate(bytes.maketrans(_Z85_DIGITS, _BASE85_DIGITS)))
    return data[:-4] + data[-4:][5 - len(last_digits) :]
