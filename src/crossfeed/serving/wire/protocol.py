"""Message framing of the PostgreSQL wire protocol, version 3.0."""

import select
import socket
import ssl
import struct
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState
from crossfeed.serving.wire.pg_types import ResultColumn

MAX_MESSAGE_BYTES = 16 * 2**20
MAX_STARTUP_MESSAGE_BYTES = 10_000
_BUFFER_BYTES = 64 * 2**10


class CopyFormat(NamedTuple):
    """The options of `COPY ... TO STDOUT`. `name` is `text`, `csv` or `binary`."""

    name: str
    delimiter: str
    null: str
    has_header: bool


def decode_text(data: bytes) -> str:
    try:
        text = data.decode()
    except UnicodeDecodeError as error:
        raise SqlError(SqlState.CHARACTER_NOT_IN_REPERTOIRE, f"invalid UTF-8: {error.reason}") from None
    if "\0" in text:
        raise SqlError(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "text cannot contain the byte 0x00")
    return text


def encode_string(text: str) -> bytes:
    return text.replace("\0", "").encode() + b"\0"


class MessageBody:
    """The fields of a received message, read in order."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def read_bytes(self, length: int) -> bytes:
        if not 0 <= length <= len(self._data) - self._offset:
            raise SqlError(SqlState.PROTOCOL_VIOLATION, "a message is shorter than its fields")
        self._offset += length
        return self._data[self._offset - length : self._offset]

    def read_remainder(self) -> bytes:
        return self.read_bytes(len(self._data) - self._offset)

    def read_uint16(self) -> int:
        return int.from_bytes(self.read_bytes(2))

    def read_int32(self) -> int:
        return int.from_bytes(self.read_bytes(4), signed=True)

    def read_string(self) -> str:
        length = self._data.find(b"\0", self._offset) - self._offset
        return decode_text(self.read_bytes(length + 1 if length >= 0 else -1)[:-1])

    def read_value(self) -> bytes | None:
        """Read a value with a length prefix, where -1 is NULL."""
        length = self.read_int32()
        return None if length == -1 else self.read_bytes(length)


def decode_data_row(message: bytes) -> list[bytes | None]:
    body = MessageBody(message[5:])  # After the message's type and length.
    return [body.read_value() for _ in range(body.read_uint16())]


class ClientSocket:
    """A blocking, buffered client connection. A call that passes `deadline` raises TimeoutError."""

    def __init__(self, client: socket.socket) -> None:
        self.socket = client
        self.deadline: float | None = None
        self._input = bytearray()
        self._output = bytearray()

    def start_tls(self, context: ssl.SSLContext) -> None:
        # Buffered plaintext would otherwise pass for data that arrived through TLS.
        if self._input:
            raise FatalSqlError(SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSLRequest")
        self.socket = tls_socket = context.wrap_socket(
            self.socket, server_side=True, do_handshake_on_connect=False
        )
        self._set_timeout()
        tls_socket.do_handshake()

    def close(self) -> None:
        """Send TLS's close_notify, without which libpq takes a cancel request for failed."""
        if isinstance(self.socket, ssl.SSLSocket):
            with suppress(OSError, ValueError):
                self.socket.setblocking(False)
                self.socket.unwrap()
        self.socket.close()

    def has_input(self) -> bool:
        """Return whether the client has sent more, or has closed its end, since a read timed out."""
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        return bool(poller.poll(0))

    def is_sync_next(self, portal_name: str | None = None) -> bool:
        """Return whether Sync has arrived as the next message, or after an Execute of `portal_name`."""
        offset = 0
        if portal_name is not None and self._input.startswith(b"E"):
            is_same_portal = self._input.startswith(encode_string(portal_name), 5)
            offset = 1 + int.from_bytes(self._input[1:5]) if is_same_portal else 0
        return self._input.startswith(b"S", offset)

    def read_startup_message(self) -> MessageBody:
        return self._read_frame(0, MAX_STARTUP_MESSAGE_BYTES)[1]

    def read_message(self, max_bytes: int = MAX_MESSAGE_BYTES) -> tuple[bytes, MessageBody]:
        """Return the next message's type and body. After TimeoutError, the call can be repeated."""
        return self._read_frame(1, max_bytes)

    def write_bytes(self, data: bytes | memoryview) -> None:
        self._output += data
        if len(self._output) >= _BUFFER_BYTES:
            self.flush()

    def write_message(self, message_type: bytes, body: bytes = b"") -> None:
        self.write_bytes(message_type + (len(body) + 4).to_bytes(4) + body)

    def write_error(self, error: SqlError) -> None:
        self._write_report(b"E", "FATAL" if isinstance(error, FatalSqlError) else "ERROR", error)

    def write_warning(self, message: str, state: SqlState = SqlState.WARNING) -> None:
        self._write_report(b"N", "WARNING", SqlError(state, message))

    def write_row_description(self, columns: Sequence[ResultColumn] | None, formats: Sequence[bool]) -> None:
        """Describe `columns`, of which `formats` says whether they are binary. None means no result."""
        if columns is None:
            self.write_message(b"n")
            return
        fields = [
            encode_string(name)
            + struct.pack("!ihihih", 0, 0, pg_type.oid, pg_type.length, modifier, is_binary)
            for (name, pg_type, modifier), is_binary in zip(columns, formats, strict=True)
        ]
        self.write_message(b"T", len(fields).to_bytes(2) + b"".join(fields))

    def flush(self) -> None:
        output, self._output = self._output, bytearray()
        if output:
            try:
                self._set_timeout()
                self.socket.sendall(output)
            except TimeoutError:
                raise ConnectionAbortedError("the client stopped reading in mid-message") from None

    def _write_report(self, message_type: bytes, severity: str, error: SqlError) -> None:
        fields = {"S": severity, "V": severity, "C": error.state, "M": error.message}
        fields |= {"D": error.detail, "H": error.hint or "", "R": error.routine}
        body = b"".join(encode_string(code + text) for code, text in fields.items() if text)
        self.write_message(message_type, body + b"\0")

    def _read_frame(self, type_length: int, max_bytes: int) -> tuple[bytes, MessageBody]:
        header_length = type_length + 4
        self._fill_input(header_length)
        length = int.from_bytes(self._input[type_length:header_length])
        if not 4 <= length <= max_bytes:
            raise FatalSqlError(
                SqlState.PROTOCOL_VIOLATION, f"message length {length} is outside the range 4 to {max_bytes}"
            )
        self._fill_input(type_length + length)
        frame = bytes(self._input[: type_length + length])
        del self._input[: len(frame)]
        return frame[:type_length], MessageBody(frame[header_length:])

    def _fill_input(self, length: int) -> None:
        while len(self._input) < length:
            if self.deadline is not None and time.monotonic() > self.deadline:
                raise TimeoutError
            self._set_timeout()
            if not (data := self.socket.recv(_BUFFER_BYTES)):
                raise ConnectionResetError("the client closed the connection")
            self._input += data

    def _set_timeout(self) -> None:
        timeout = None if self.deadline is None else max(self.deadline - time.monotonic(), 1.0)
        if timeout != self.socket.gettimeout():
            self.socket.settimeout(timeout)
