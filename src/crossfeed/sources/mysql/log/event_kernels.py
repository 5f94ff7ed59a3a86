"""The compiled loop over the events of a binary log.

It handles the events of an ordinary transaction, and returns to its caller for any other. The events of one
transaction or statement are a *group*. The end of each event that leaves no group open is a *boundary*.
"""

import zlib

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.intrinsics import get_address, load_word

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]

HEADER_SIZE = 19
QUERY, STOP, ROTATE, FORMAT_DESCRIPTION, XID, TABLE_MAP, HEARTBEAT = 2, 3, 4, 15, 16, 19, 27
GTID, ANONYMOUS_GTID, XA_PREPARE, PARTIAL_UPDATE_ROWS, TRANSACTION_PAYLOAD, TAGGED_GTID = (
    33,
    34,
    38,
    39,
    40,
    42,
)
MARIADB_GTID, START_ENCRYPTION = 162, 164

NO_GROUP, STATEMENT_GROUP, TRANSACTION_GROUP = range(3)
PACKETS, ONE_EVENT, EMBEDDED_EVENTS = range(3)
"""The framings of a buffer. Embedded events have no checksums and no offsets of their own."""
NEEDS_DATA, NEEDS_FLUSH, AT_STOP, AT_EVENT, AT_OTHER_PACKET, UNENDED_GROUP, CORRUPT = range(7)

STATE_TYPE = np.dtype(
    [
        (name, np.int64)
        for name in (
            "checksum_size",
            "offset",  # In the current file, after the last event.
            "stop_offset",  # The scan returns at the first boundary from here on.
            "group",
            "event_start",  # With `event_end` and `table_index`, the event of `AT_EVENT`, less its checksum.
            "event_end",
            "table_index",
            "event_size",
            "event_crc",
            "boundary_offset",
            "boundary_size",  # With `boundary_crc`, identifies the event that ends at `boundary_offset`.
            "boundary_crc",
            "boundary_row_count",  # How many of `row_events` precede the boundary, or -1 if none is new.
            "commit_offset",  # The end of the last XID event.
            "row_count",
            "mapped_count",
            "gtid_high",  # The halves of a server's UUID, or else MariaDB's domain and server.
            "gtid_low",
            "gtid_number",  # -1 for a group whose GTID is unknown, and 0 outside a group.
            "range_count",
            "is_two_phase",  # The group starts, commits or rolls back an ALTER (binlog_alter_two_phase).
            "may_omit_cascades",  # The group updates or deletes rows while InnoDB runs the foreign keys.
            "boundary_may_omit_cascades",  # The same, for a group that has ended.
            "empty_origin",  # `gtid_high ^ gtid_low` of the last transaction without an XID event.
        )
    ]
)

_compile = numba.njit(cache=True, nogil=True)
_inline = numba.njit(inline="always")
_ARTIFICIAL_FLAG, _STATEMENT_END_FLAG, _STANDALONE_FLAG = 0x20, 1, 1
_NO_FOREIGN_KEY_CHECKS_FLAG, _SQL_FOREIGN_KEYS_FLAG = 0x02, 0x10
_COMMIT_ID_FLAG, _XA_FLAGS, _ALTER_PHASE_FLAGS = 0x02, 0xC0, 0x0E
_BEGIN, _COMMIT, _SAVEPOINT = (
    np.array(list(text), np.uint8) for text in (b"BEGIN", b"COMMIT", b"SAVEPOINT ")
)
# These only accompany a statement or a file, or repeat the SQL of row events.
_IS_INERT = np.isin(np.arange(256), [STOP, 5, 13, 14, 28, 29, 35, 36, 37, 160, 161, 163, 164])
# The kind of `values.kernels`, or 3 for an encoding that is not supported, by event type.
_ROW_KINDS = np.full(256, -1)
_ROW_KINDS[[23, 24, 25, 30, 31, 32]] = [0, 1, 2, 0, 1, 2]
_ROW_KINDS[[PARTIAL_UPDATE_ROWS, *range(166, 172)]] = UNSUPPORTED_ROWS = 3
# Row `n` has the CRC register after a byte and `n` zeros.
_CRC_TABLES = np.array(
    [[zlib.crc32(bytes([b]) + bytes(n), 0xFFFFFFFF) ^ 0xFFFFFFFF for b in range(256)] for n in range(8)],
    np.uint32,
)


@_inline
def _read_integer(data: Bytes, start: int, width: int) -> int:
    value = 0
    for index in range(width):
        value |= np.int64(data[start + index]) << 8 * index  # type: ignore[assignment]
    return value


@_inline
def _compute_crc(data: Bytes, start: int, end: int) -> int:
    crc, word_end = 0xFFFFFFFF, end - (end - start) % 8
    for index in range(start, word_end, 8):
        word, crc = np.int64(load_word(get_address(data) + index)) ^ crc, 0
        for byte in range(8):
            crc ^= np.int64(_CRC_TABLES[7 - byte, word >> 8 * byte & 255])  # type: ignore[assignment]
    for index in range(word_end, end):
        crc = np.int64(_CRC_TABLES[0, (crc ^ data[index]) & 255]) ^ crc >> 8  # type: ignore[assignment]
    return crc ^ 0xFFFFFFFF


@_inline
def _starts_with(data: Bytes, start: int, end: int, texts: Bytes, text_start: int, text_end: int) -> bool:
    difference = np.int64(end - start < text_end - text_start)
    for index in range(0 if difference else text_end - text_start):
        difference |= data[start + index] ^ texts[text_start + index]
    return difference == 0


@_compile
def end_group(states: np.ndarray, gtid_ranges: Integers) -> None:
    """Make the last event a boundary, and add the group's GTID to the rows of `gtid_ranges`."""
    state = states[0]
    state.group, state.mapped_count, state.boundary_row_count = NO_GROUP, 0, state.row_count
    state.boundary_offset, state.boundary_size = state.offset, state.event_size
    state.boundary_crc = state.event_crc
    state.boundary_may_omit_cascades |= state.may_omit_cascades
    state.may_omit_cascades = 0
    if state.gtid_number:
        last = state.range_count - 1
        is_same_origin = (
            last >= 0 and gtid_ranges[last, 0] == state.gtid_high and gtid_ranges[last, 1] == state.gtid_low
        )
        if not (is_same_origin and gtid_ranges[last, 3] + (state.gtid_number > 0) == state.gtid_number):
            last, state.range_count = last + 1, last + 2
            gtid_ranges[last, 0], gtid_ranges[last, 1] = state.gtid_high, state.gtid_low
            gtid_ranges[last, 2] = state.gtid_number
        gtid_ranges[last, 3], state.gtid_number = state.gtid_number, 0


@_compile
def scan_events(
    data: Bytes,
    index: int,
    limit: int,
    framing: int,
    states: np.ndarray,
    maps: Bytes,
    map_bounds: Integers,
    mapped_tables: Integers,
    row_events: Integers,
    gtid_ranges: Integers,
) -> tuple[int, int]:
    """Consume events from `index` on. Return why the scan has ended, and the next index.

    For each captured table, `map_bounds` has the start of its last table map in `maps`, the end of the names
    in that, and its end. `mapped_tables` holds the id and the index of each table of the current statement.
    `row_events` gets the kind, the start, the end and the table index of each row event of a captured table.
    """
    state, prefix_size = states[0], 5 if framing == PACKETS else 0
    checksum_size = 0 if framing == EMBEDDED_EVENTS else state.checksum_size
    while True:
        if state.group == NO_GROUP and state.boundary_offset >= state.stop_offset:
            return AT_STOP, index
        if state.row_count == len(row_events) or state.range_count >= len(gtid_ranges) - 1:
            return NEEDS_FLUSH, index
        if (
            framing == PACKETS
            and index + 5 <= limit
            and (data[index + 4] or _read_integer(data, index, 3) == 0xFFFFFF)
        ):
            return AT_OTHER_PACKET, index
        start = index + prefix_size
        if start + HEADER_SIZE > limit:
            return NEEDS_DATA, index
        kind, size, body = data[start + 4], _read_integer(data, start + 9, 4), start + HEADER_SIZE
        if size < HEADER_SIZE or (framing == PACKETS and size + 1 != _read_integer(data, index, 3)):
            return CORRUPT, index
        if start + size > limit:
            return NEEDS_DATA, index
        is_gtid = kind in (GTID, ANONYMOUS_GTID, TAGGED_GTID, MARIADB_GTID)
        if state.group != NO_GROUP and (is_gtid or kind == FORMAT_DESCRIPTION):
            return UNENDED_GROUP, index
        index, end = start + size, start + size - checksum_size
        state.event_start, state.event_end = start, end
        next_offset = _read_integer(data, start + 13, 4)
        is_artificial = _read_integer(data, start + 17, 2) & _ARTIFICIAL_FLAG != 0
        if kind in (FORMAT_DESCRIPTION, START_ENCRYPTION, HEARTBEAT):
            return AT_EVENT, index
        if kind == ROTATE and (is_artificial or not next_offset):
            return AT_EVENT, index
        if framing != EMBEDDED_EVENTS:
            state.event_size, state.event_crc = 0 if is_artificial else size, _compute_crc(data, start, end)
            if checksum_size and state.event_crc != _read_integer(data, end, 4):
                return CORRUPT, index
            # The field has 32 bits, but a file can be larger. MariaDB 11.4 leaves it 0 within a group.
            state.offset += (next_offset - state.offset) & 0xFFFFFFFF if next_offset else state.event_size
        if is_gtid:
            state.group, state.gtid_high, state.gtid_low, state.gtid_number = STATEMENT_GROUP, 0, 0, -1
            if kind == GTID:
                state.gtid_high, state.gtid_low = (
                    _read_integer(data, body + 1, 8),
                    _read_integer(data, body + 9, 8),
                )
                state.gtid_number = _read_integer(data, body + 17, 8)
            elif kind == MARIADB_GTID:
                state.gtid_high, state.gtid_low = (
                    _read_integer(data, body + 8, 4),
                    _read_integer(data, start + 5, 4),
                )
                state.gtid_number = _read_integer(data, body, 8)
                flags = data[body + 12]
                state.group = STATEMENT_GROUP if flags & _STANDALONE_FLAG else TRANSACTION_GROUP
                extra_index = body + (21 if flags & _COMMIT_ID_FLAG else 13)
                has_extra_flags = extra_index < end and not flags & _XA_FLAGS
                state.is_two_phase = data[extra_index] & _ALTER_PHASE_FLAGS if has_extra_flags else 0
        elif kind == QUERY:
            text = body + 13 + _read_integer(data, body + 11, 2) + data[body + 8] + 1
            if end - text == len(_BEGIN) and _starts_with(data, text, end, _BEGIN, 0, len(_BEGIN)):
                state.group = TRANSACTION_GROUP
            elif end - text == len(_COMMIT) and _starts_with(data, text, end, _COMMIT, 0, len(_COMMIT)):
                if state.empty_origin != state.gtid_high ^ state.gtid_low:
                    state.empty_origin = state.gtid_high ^ state.gtid_low
                    return AT_EVENT, index
                end_group(states, gtid_ranges)
            elif not _starts_with(data, text, end, _SAVEPOINT, 0, len(_SAVEPOINT)):
                return AT_EVENT, index
        elif kind == XID:
            state.commit_offset = state.offset
            end_group(states, gtid_ranges)
        elif kind == TABLE_MAP:
            if state.mapped_count == len(mapped_tables):
                return CORRUPT, index
            table = len(map_bounds) - 1
            while table >= 0 and not _starts_with(
                data, body + 8, end, maps, map_bounds[table, 0], map_bounds[table, 1]
            ):
                table -= 1
            mapped_tables[state.mapped_count, 0] = _read_integer(data, body, 6)
            mapped_tables[state.mapped_count, 1] = state.table_index = table
            state.mapped_count += 1
            if table >= 0:
                map_start, map_end = map_bounds[table, 0], map_bounds[table, 2]
                if end - body - 8 != map_end - map_start or not _starts_with(
                    data, body + 8, end, maps, map_start, map_end
                ):
                    return AT_EVENT, index
        elif _ROW_KINDS[kind] >= 0:
            table_id, entry = _read_integer(data, body, 6), state.mapped_count - 1
            while entry >= 0 and mapped_tables[entry, 0] != table_id:
                entry -= 1
            row_flags = _read_integer(data, body + 6, 2)
            if row_flags & _STATEMENT_END_FLAG:
                state.mapped_count = 0
            if _ROW_KINDS[kind] and not row_flags & (_NO_FOREIGN_KEY_CHECKS_FLAG | _SQL_FOREIGN_KEYS_FLAG):
                state.may_omit_cascades = 1
            if entry < 0:
                return AT_EVENT, index
            if mapped_tables[entry, 1] >= 0:
                row = state.row_count
                row_events[row, 0], row_events[row, 3] = _ROW_KINDS[kind], mapped_tables[entry, 1]
                row_events[row, 1] = body + 8 + (_read_integer(data, body + 8, 2) if 30 <= kind <= 32 else 0)
                row_events[row, 2], state.row_count = end, row + 1
        elif not _IS_INERT[kind]:
            return AT_EVENT, index
        elif state.group == NO_GROUP:
            end_group(states, gtid_ranges)
