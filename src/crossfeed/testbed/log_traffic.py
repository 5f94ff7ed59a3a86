"""Recognizes the connections that carry a source's change log, from their unencrypted bytes."""

import re
import time
from typing import Any

from crossfeed.testbed.mongo_wire import decode_body, is_handshake, pop_message

# PostgreSQL's START_REPLICATION query or a poll of a slot, MySQL's COM_BINLOG_DUMP, or Valkey's PSYNC command
# with a numeric offset (any other offset only checks permissions). The connection then carries the log until
# it closes.
_STREAM_COMMAND = re.compile(
    rb"Q\0\0..START_REPLICATION |FROM pg_logical_slot_get_binary_changes\(|\0\x12.{4}\0\0.{4}binlog\.\d"
    rb"|\*3\r\n\$5\r\nPSYNC\r\n\$\d+\r\n\S+\r\n\$\d+\r\n-?\d",
    re.I | re.DOTALL,
)
_MAX_STREAM_COMMAND_BYTES = 128
_MAX_HANDSHAKE_BYTES = 16 << 10


class LogTrafficDetector:
    """Observes one connection. `is_log` says whether the server is now sending its log on it.

    A MongoDB driver reads a change stream through any pooled connection, so `is_log` changes with
    each request, and the detectors of one server share `change_stream_cursor_ids`.

    Attributes:
        log_age_seconds: How far a change stream's last reply is behind the present, if that was measured.
    """

    def __init__(self, change_stream_cursor_ids: set[int]) -> None:
        self.is_log = False
        self.log_age_seconds = 0.0
        self._cursor_ids = change_stream_cursor_ids
        self._is_mongo = False
        self._request_byte_count = 0
        self._request_buffer = bytearray()
        self._response_buffer: bytearray | None = None  # Set while a reply must be decoded.

    def observe_request(self, data: bytes, measures_age: bool) -> None:
        if self._request_byte_count == 0:
            self._is_mongo = is_handshake(data)
        if self._is_mongo:
            self._request_buffer += data
            while message := pop_message(self._request_buffer):
                self._observe_mongo_command(decode_body(message), measures_age)
        elif not self.is_log and self._request_byte_count < _MAX_HANDSHAKE_BYTES:
            self._request_buffer = self._request_buffer[-_MAX_STREAM_COMMAND_BYTES:] + data
            self.is_log = _STREAM_COMMAND.search(self._request_buffer) is not None
        self._request_byte_count += len(data)

    def observe_response(self, data: bytes) -> None:
        if self._response_buffer is None:
            return
        self._response_buffer += data
        if message := pop_message(self._response_buffer):
            reply = decode_body(message)
            self._response_buffer = None
            if "cursor" in reply:
                self._cursor_ids.add(reply["cursor"]["id"])
                # The token is in hex. It has a type tag, and then the seconds of its cluster time.
                if (
                    self.is_log
                    and (token := reply["cursor"].get("postBatchResumeToken"))
                    and reply["cursor"].get("nextBatch")
                ):
                    self.log_age_seconds = max(time.time() - int(token["_data"][2:10], 16) - 1, 0.0)

    def _observe_mongo_command(self, command: Any, measures_age: bool) -> None:
        opens_stream = any("$changeStream" in stage for stage in command.get("pipeline", ()))
        # Opening a stream with batchSize 0 returns the current position and no events.
        returns_events = opens_stream and command.get("cursor", {}).get("batchSize") != 0
        self.is_log = returns_events or command.get("getMore") in self._cursor_ids
        self._response_buffer = bytearray() if opens_stream or (self.is_log and measures_age) else None
        self.log_age_seconds = 0.0
