"""Recognizes the connections that carry a source's change log, from their unencrypted bytes."""

import re
import struct
import zlib
from typing import Any

import pyarrow
from bson.raw_bson import RawBSONDocument

# PostgreSQL's START_REPLICATION query, or Valkey's PSYNC command with a numeric offset (any other
# offset only checks permissions). The connection then carries the log until it closes.
_STREAM_COMMAND = re.compile(
    rb"Q\0\0..START_REPLICATION |\*3\r\n\$5\r\nPSYNC\r\n\$\d+\r\n\S+\r\n\$\d+\r\n-?\d", re.I | re.DOTALL
)
_MAX_STREAM_COMMAND_BYTES = 128
_MAX_HANDSHAKE_BYTES = 16 << 10

_MONGO_HEADER = struct.Struct("<iiii")  # Message length, request ID, ID of the answered request, opcode.
_MONGO_COMPRESSION_HEADER = struct.Struct("<iiB")  # Original opcode, original length, compressor ID.
_OP_QUERY, _OP_COMPRESSED, _OP_MSG = 2004, 2012, 2013
_ZLIB_COMPRESSOR_ID = 2
_ARROW_CODECS_BY_COMPRESSOR_ID = {1: "snappy", 3: "zstd"}


class LogTrafficDetector:
    """Observes one connection. `is_log` says whether the server is now sending its log on it.

    A MongoDB driver reads a change stream through any pooled connection, so `is_log` changes with
    each request, and the detectors of one server share `change_stream_cursor_ids`.
    """

    def __init__(self, change_stream_cursor_ids: set[int]) -> None:
        self.is_log = False
        self._cursor_ids = change_stream_cursor_ids
        self._is_mongo = False
        self._request_byte_count = 0
        self._request_buffer = bytearray()
        self._response_buffer: bytearray | None = None  # Set while a change stream is being opened.

    def observe_request(self, data: bytes) -> None:
        if self._request_byte_count == 0 and len(data) >= _MONGO_HEADER.size:
            self._is_mongo = _MONGO_HEADER.unpack_from(data)[2:] in ((0, _OP_QUERY), (0, _OP_MSG))
        if self._is_mongo:
            self._request_buffer += data
            while (command := _pop_mongo_document(self._request_buffer)) is not None:
                self._observe_mongo_command(command)
        elif not self.is_log and self._request_byte_count < _MAX_HANDSHAKE_BYTES:
            self._request_buffer = self._request_buffer[-_MAX_STREAM_COMMAND_BYTES:] + data
            self.is_log = _STREAM_COMMAND.search(self._request_buffer) is not None
        self._request_byte_count += len(data)

    def observe_response(self, data: bytes) -> None:
        if self._response_buffer is None:
            return
        self._response_buffer += data
        if (reply := _pop_mongo_document(self._response_buffer)) is not None:
            self._response_buffer = None
            if "cursor" in reply:
                self._cursor_ids.add(reply["cursor"]["id"])

    def _observe_mongo_command(self, command: Any) -> None:
        opens_stream = any("$changeStream" in stage for stage in command.get("pipeline", ()))
        self._response_buffer = bytearray() if opens_stream else None
        # Opening a stream with batchSize 0 returns the current position and no events.
        returns_events = opens_stream and command.get("cursor", {}).get("batchSize") != 0
        self.is_log = returns_events or command.get("getMore") in self._cursor_ids


def _pop_mongo_document(buffer: bytearray) -> Any:
    """Remove the first message from `buffer` and return its body, or None if it is incomplete."""
    if len(buffer) < _MONGO_HEADER.size:
        return None
    length, _, _, opcode = _MONGO_HEADER.unpack_from(buffer)
    if len(buffer) < length:
        return None
    payload = bytes(buffer[_MONGO_HEADER.size : length])
    del buffer[: max(length, _MONGO_HEADER.size)]
    if opcode == _OP_COMPRESSED:
        opcode, original_length, compressor_id = _MONGO_COMPRESSION_HEADER.unpack_from(payload)
        payload = payload[_MONGO_COMPRESSION_HEADER.size :]
        if compressor_id == _ZLIB_COMPRESSOR_ID:
            payload = zlib.decompress(payload)
        elif codec := _ARROW_CODECS_BY_COMPRESSOR_ID.get(compressor_id):
            payload = pyarrow.decompress(payload, original_length, codec, asbytes=True)
    # An OP_MSG has 4 bytes of flags and then sections. Only bulk writes do not start with the body.
    if opcode != _OP_MSG or payload[4] != 0:
        return {}
    return RawBSONDocument(payload[5 : 5 + int.from_bytes(payload[5:9], "little")])
