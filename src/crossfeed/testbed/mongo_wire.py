"""The framing of MongoDB's wire protocol, for the proxy."""

import struct
import zlib
from typing import Any

import bson
import pyarrow
from bson.raw_bson import RawBSONDocument

_HEADER = struct.Struct("<iiii")  # Message length, request ID, ID of the answered request, opcode.
_COMPRESSION_HEADER = struct.Struct("<iiB")  # Original opcode, original length, compressor ID.
_OP_QUERY, _OP_COMPRESSED, _OP_MSG = 2004, 2012, 2013
_ZLIB_COMPRESSOR_ID = 2
_ARROW_CODECS_BY_COMPRESSOR_ID = {1: "snappy", 3: "zstd"}


def is_handshake(data: bytes) -> bool:
    """Return whether a client's first bytes are those of a MongoDB driver."""
    return len(data) >= _HEADER.size and _HEADER.unpack_from(data)[2:] in ((0, _OP_QUERY), (0, _OP_MSG))


def pop_message(buffer: bytearray) -> bytes | None:
    """Remove the first message from `buffer` and return it, or None if it is incomplete."""
    length = max(int.from_bytes(buffer[:4], "little"), _HEADER.size)
    if len(buffer) < length:
        return None
    message = bytes(buffer[:length])
    del buffer[:length]
    return message


def decode_body(message: bytes) -> RawBSONDocument:
    """Return the command or reply in `message`. It is empty for a legacy opcode and for some bulk writes."""
    opcode, payload = _HEADER.unpack_from(message)[3], message[_HEADER.size :]
    if opcode == _OP_COMPRESSED:
        opcode, original_length, compressor_id = _COMPRESSION_HEADER.unpack_from(payload)
        payload = payload[_COMPRESSION_HEADER.size :]
        if compressor_id == _ZLIB_COMPRESSOR_ID:
            payload = zlib.decompress(payload)
        elif codec := _ARROW_CODECS_BY_COMPRESSOR_ID.get(compressor_id):
            payload = pyarrow.decompress(payload, original_length, codec, asbytes=True)
    # An OP_MSG has 4 bytes of flags and then sections. The body is the section of kind 0.
    if opcode != _OP_MSG or payload[4] != 0:
        return RawBSONDocument(bson.encode({}))
    return RawBSONDocument(payload[5 : 5 + int.from_bytes(payload[5:9], "little")])


def encode_reply(request: bytes, body: dict[str, Any]) -> bytes:
    payload = bytes(5) + bson.encode(body)
    return _HEADER.pack(_HEADER.size + len(payload), 0, _HEADER.unpack_from(request)[1], _OP_MSG) + payload
