"""The stream of a binary log, delivered to a `TableLog` group by group."""

import struct
import time
import zlib
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.model.errors import LogGapError
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.log import event_kernels as events
from crossfeed.sources.mysql.log.event_stream import (
    FIRST_OFFSET,
    HEADER,
    EventStream,
    parse_checksum_size,
    parse_file_name,
)
from crossfeed.sources.mysql.log.gtids import GtidSet, parse_gtid_set
from crossfeed.sources.mysql.log.row_events import RowEvents
from crossfeed.sources.mysql.log.statements import Statement, format_xid, parse_xa_statement
from crossfeed.sources.mysql.log.table_log import TableLog, TableStates
from crossfeed.sources.mysql.packets import read_packed_integer
from crossfeed.sources.mysql.server import OFFSET_BITS, BinlogPosition

MAX_BATCH_SIZE = 32 << 20
_THREAD_SPECIFIC_FLAG, _ARTIFICIAL_FLAG, _IGNORABLE_FLAG = 0x04, 0x20, 0x80
_COMPRESSED_QUERY = 165
_COMPRESSION_FIELD, _UNCOMPRESSED_SIZE_FIELD, _ZSTD = 2, 3, 0
_SMALL_READ_SIZE, _RECEIVE_INTERVAL = 256 << 10, 0.002


class Boundary(msgspec.Struct, frozen=True, array_like=True):
    """A position between groups, and what shows that a file of that name still has the same events.

    Attributes:
        file_created_at: The time in the file's first event, or 0 if unknown.
        event_size: With `event_crc`, identifies the event that ends here. 0 if unknown.
    """

    position: BinlogPosition
    file_created_at: int = 0
    event_size: int = 0
    event_crc: int = 0


class FileEnd(NamedTuple):
    """The last boundary that the stream had in a file. `names_next_file` if a rotation event followed."""

    boundary: Boundary
    names_next_file: bool


class BinlogReader:
    """Reads from `start`, up to which the log has `gtids`.

    Attributes:
        boundary: The end of the last group that `log` has committed.
        gtids: The transactions up to there.
        commit_offset: The end of the last of them that InnoDB commits in the order of the log.
        empty_origins: The servers that first ran one of them which may be empty in this log.
        file_end: That of the first file that the stream has left since the caller cleared this.
    """

    def __init__(self, connection: Connection, log: TableLog, start: Boundary, gtids: GtidSet) -> None:
        self.gtids, self.commit_offset = gtids, 0
        self.empty_origins: set[str] = set()
        self.file_end: FileEnd | None = None
        self._has_read_rotation = False
        self._label, self._log = connection.context.label, log
        self._states = np.zeros(1, events.STATE_TYPE).view(np.recarray)
        self._state = self._states[0]
        self._state.boundary_row_count, self._state.stop_offset = -1, 1 << OFFSET_BITS
        self._mapped_tables = np.empty((1 << 16, 2), np.int64)
        self._row_events, self._gtid_ranges = np.empty((1 << 17, 4), np.int64), np.empty((1024, 4), np.int64)
        self._table_names = list(log.tables)
        self._name_prefixes = [_encode_name(connection.server.database) + _encode_name(n) for n in log.tables]
        self._set_table_maps(list(self._name_prefixes))
        if (first_offset := start.position.file_offset - start.event_size) >> 32:
            raise LogGapError(f"{self._label}: the protocol cannot resume at {start.position}, beyond 4 GiB")
        self._stream = EventStream(connection)
        self._stream.request_events(start.position.file_name, first_offset)
        self._buffer = self._stream.buffer
        self._data = self._buffer.data
        self._read_preamble(start)

    def read_groups(self, deadline: float, stop_offset: int | None) -> None:
        """Read until the monotonic time `deadline`, a boundary at `stop_offset`, or a full batch."""
        buffer = self._buffer
        while True:
            file_start = BinlogPosition(self._file_name, 0).offset
            self._state.stop_offset = (
                1 << OFFSET_BITS if stop_offset is None else min(stop_offset - file_start, 1 << OFFSET_BITS)
            )
            outcome, buffer.start = self._scan(buffer.data, buffer.start, buffer.end, events.PACKETS)
            if outcome == events.AT_OTHER_PACKET:
                payload = self._stream.read_event()
                self._scan_all(payload, events.ONE_EVENT)
            is_full = max(self._log.byte_count, self._log.open_byte_count) >= MAX_BATCH_SIZE
            if outcome == events.AT_STOP or is_full:
                break
            remaining = deadline - time.monotonic()
            if remaining <= 0 and (outcome == events.NEEDS_DATA or remaining < -0.1):
                break
            if outcome == events.NEEDS_DATA and buffer.is_full:
                with buffer.receive_in_background():
                    self._flush()
            elif outcome == events.NEEDS_DATA and buffer.receive(remaining) < _SMALL_READ_SIZE:
                time.sleep(_RECEIVE_INTERVAL)  # Otherwise each transaction would cost a wake-up.
        self._flush()

    def _read_preamble(self, start: Boundary) -> None:
        """After the file's name and its format comes the event that `start` names."""
        self._file_name = parse_file_name(self._stream.read_event(), self._stream.checksum_size)
        self._read_format(self._stream.read_event())
        self.boundary = msgspec.structs.replace(start, file_created_at=self._file_created_at)
        self._state.offset = self._state.boundary_offset = start.position.file_offset
        is_same_file = start.file_created_at in (0, self._file_created_at)
        if start.event_size and is_same_file:
            event = self._stream.read_event()
            if HEADER.unpack_from(event)[1] == events.START_ENCRYPTION:
                event = self._stream.read_event()
            is_same_file = zlib.crc32(event[: len(event) - self._state.checksum_size]) == start.event_crc
        if not is_same_file:
            raise LogGapError(
                f"{self._label}: the binary log was replaced, and has other events before {start.position}"
            )

    def _read_format(self, event: bytes) -> None:
        self._file_created_at = HEADER.unpack_from(event)[0]
        self._state.checksum_size = parse_checksum_size(event)

    def _set_table_maps(self, table_maps: list[bytes]) -> None:
        self._table_maps = table_maps
        self._joined_maps = np.frombuffer(bytearray(b"".join(table_maps)), np.uint8)
        ends = np.cumsum([len(item) for item in table_maps], dtype=np.int64)
        starts = ends - np.array([len(item) for item in table_maps], np.int64)
        name_ends = starts + np.array([len(item) for item in self._name_prefixes], np.int64)
        self._map_bounds = np.column_stack([starts, name_ends, ends])

    def _scan(self, data: events.Bytes, index: int, limit: int, framing: int) -> tuple[int, int]:
        if data is not self._data:
            self._flush()
            self._data = data
        outcome, index = events.scan_events(
            *(data, index, limit, framing, self._states, self._joined_maps, self._map_bounds),
            *(self._mapped_tables, self._row_events, self._gtid_ranges),
        )
        if outcome == events.CORRUPT:
            raise LogGapError(
                f"{self._label}: the binary log has a corrupt event after {self.boundary.position}"
            )
        if outcome == events.NEEDS_FLUSH:
            self._flush()
        elif outcome == events.UNENDED_GROUP:
            self._flush()
            self._log.roll_back_rows()
            self._state.gtid_number = 0
            self._end_group()
        elif outcome == events.AT_EVENT:
            self._handle_event(data[self._state.event_start : index].tobytes())
        return outcome, index

    def _scan_all(self, content: bytes, framing: int) -> None:
        data, index = np.frombuffer(bytearray(content), np.uint8), 0
        self._state.stop_offset = 1 << OFFSET_BITS
        while index < len(data):
            outcome, index = self._scan(data, index, len(data), framing)
            if outcome == events.NEEDS_DATA and index < len(data):
                raise LogGapError(
                    f"{self._label}: the binary log has a cut event after {self.boundary.position}"
                )

    def _flush(self) -> None:
        """Deliver what the kernel has collected."""
        state = self._state
        committed_count = int(state.boundary_row_count)
        if committed_count >= 0:
            self._deliver_rows(self._row_events[:committed_count])
            if state.boundary_may_omit_cascades:
                self._log.add_cascade_gaps()
            self._log.commit_group()
            position = BinlogPosition(self._file_name, int(state.boundary_offset))
            self.boundary = Boundary(
                position, self._file_created_at, int(state.boundary_size), int(state.boundary_crc)
            )
            if state.commit_offset:
                self.commit_offset = BinlogPosition(self._file_name, int(state.commit_offset)).offset
            for gtid_range in self._gtid_ranges[: state.range_count].tolist():
                self.gtids.add_range(*gtid_range)
        self._deliver_rows(self._row_events[max(committed_count, 0) : state.row_count])
        if state.may_omit_cascades:
            self._log.add_cascade_gaps()
        state.boundary_row_count, state.row_count, state.range_count, state.commit_offset = -1, 0, 0, 0
        state.boundary_may_omit_cascades = 0

    def _deliver_rows(self, row_events: events.Integers) -> None:
        for index in np.unique(row_events[:, 3]).tolist() if len(row_events) else ():
            selected = np.ascontiguousarray(row_events[row_events[:, 3] == index, :3])
            self._log.add_rows(
                RowEvents(self._table_names[index], self._table_maps[index], self._data, selected)
            )

    def _end_group(self) -> None:
        events.end_group(self._states, self._gtid_ranges)
        self._flush()

    def _handle_event(self, event: bytes) -> None:
        state = self._state
        _, kind, _, _, next_offset, flags = HEADER.unpack_from(event)
        body = event[events.HEADER_SIZE : state.event_end - state.event_start]
        self._flush()
        if kind == events.TABLE_MAP:
            self._table_maps[state.table_index] = body[8:]
            self._set_table_maps(self._table_maps)
        elif kind in (events.QUERY, _COMPRESSED_QUERY):
            is_uncertain = bool(flags & _THREAD_SPECIFIC_FLAG or state.is_two_phase)
            self._handle_statement(_parse_query(body, kind, is_uncertain))
        elif kind == events.XA_PREPARE:
            is_one_phase, format_id, global_length, branch_length = struct.unpack_from("<?iII", body)
            if not is_one_phase:
                xid = format_xid(format_id, global_length, body[13 : 13 + global_length + branch_length])
                self._log.prepare_transaction(xid)
            self._end_group()
        elif kind == events.TRANSACTION_PAYLOAD:
            self._scan_all(_decompress_payload(body), events.EMBEDDED_EVENTS)
        elif kind == events.ROTATE:
            self._rotate(body[8:].decode(), next_offset == 0 or bool(flags & _ARTIFICIAL_FLAG))
        elif kind == events.FORMAT_DESCRIPTION:
            self._read_format(event)
            self._skip_to(next_offset)
        elif kind == events.START_ENCRYPTION:  # MariaDB repeats it with the format, with no offset.
            self._skip_to(next_offset)
        elif kind == events.HEARTBEAT:
            if body.decode(errors="replace") == self._file_name and state.group == events.NO_GROUP:
                self._skip_to(next_offset)
        else:
            if not flags & _IGNORABLE_FLAG:
                self._log.add_gap(f"may have been changed by an event of type {kind}, which has no rows")
            if state.group == events.NO_GROUP:
                self._end_group()

    def _handle_statement(self, statement: Statement) -> None:
        verb, xid = parse_xa_statement(statement) or ("", "")
        if verb == "START":
            self._state.group = events.TRANSACTION_GROUP
        elif verb == "COMMIT":
            self._log.commit_prepared(xid)
        elif verb == "ROLLBACK":
            self._log.discard_prepared(xid)
        elif statement.text.startswith("ROLLBACK"):
            self._log.roll_back_rows()
        elif statement.text == "COMMIT":
            self.empty_origins.add(self.gtids.format_origin(self._state.gtid_high, self._state.gtid_low))
        elif not verb:
            self._log.add_statement(statement)
        is_last = verb in ("COMMIT", "ROLLBACK") or statement.text in ("COMMIT", "ROLLBACK")
        if is_last or self._state.group != events.TRANSACTION_GROUP:
            self._end_group()

    def _rotate(self, file_name: str, is_artificial: bool) -> None:
        """The next boundary is the end of the new file's first event, which has the time of its creation."""
        self._has_read_rotation |= not is_artificial
        if not is_artificial or file_name == self._file_name:
            return
        numbers = (BinlogPosition(name, 0).offset >> OFFSET_BITS for name in (self._file_name, file_name))
        if next(numbers) + 1 != next(numbers):
            raise LogGapError(
                f"{self._label}: the binary log continues from {self._file_name} with {file_name}"
            )
        self.file_end = self.file_end or FileEnd(self.boundary, self._has_read_rotation)
        self._file_name, self._state.offset, self._state.boundary_offset = file_name, FIRST_OFFSET, 0
        self._has_read_rotation = False

    def _skip_to(self, file_offset: int) -> None:
        """Pass events that the server has not sent, or that are no part of a group."""
        if file_offset > self._state.offset:
            self._state.offset, self._state.event_size = file_offset, 0
            self._end_group()


def check_boundary(connection: Connection, boundary: Boundary) -> None:
    """Raise `LogGapError` unless the server can continue from `boundary`. This uses up `connection`."""
    log = TableLog(connection.context, connection.server.database, [], TableStates())
    BinlogReader(connection, log, boundary, parse_gtid_set(connection, None))


def _encode_name(name: str) -> bytes:
    return bytes([len(name.encode())]) + name.encode() + b"\0"


def _parse_query(body: bytes, kind: int, is_uncertain: bool) -> Statement:
    start = 13 + int.from_bytes(body[11:13], "little")
    database, text = body[start : start + body[8]], body[start + body[8] + 1 :]
    if kind == _COMPRESSED_QUERY:
        text = zlib.decompress(text[1 + (text[0] & 7) :])
    return Statement(database.decode(errors="replace"), text.decode("latin1"), is_uncertain)


def _decompress_payload(body: bytes) -> bytes:
    """The events follow fields of a type, a length and a value, and then the type 0."""
    fields, index = {}, 0
    while field_type := body[index]:
        length, index = read_packed_integer(body, index + 1)
        fields[field_type], index = read_packed_integer(body, index)[0], index + length
    if fields.get(_COMPRESSION_FIELD) != _ZSTD:
        return body[index + 1 :]
    return pa.decompress(body[index + 1 :], fields[_UNCOMPRESSED_SIZE_FIELD], "zstd", asbytes=True)
