"""Parsing of pgoutput's messages.

The server sends whole transactions in commit order. So the stream is complete up to a Commit message's
end LSN, and up to the LSN of a keepalive that arrives between transactions.
"""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from crossfeed.sources.postgres.values.decoding import Fields, read_integers
from crossfeed.sources.postgres.values.kernels import Bytes, Integers

BEGIN, COMMIT, INSERT, UPDATE, DELETE, RELATION, TRUNCATE, KEEPALIVE = b"BCIUDRTk"
STREAM_START, STREAM_STOP, STREAM_COMMIT, STREAM_ABORT = b"SEcA"
LOGICAL_MESSAGE = ord("M")
CHANGE_KINDS = (INSERT, UPDATE, DELETE, TRUNCATE)
_XLOG_DATA_HEADER_SIZE = 25


def get_commit_lsn(begin: bytes) -> int:
    """Return where the commit record of the transaction with the Begin message `begin` starts."""
    return int.from_bytes(begin[1:9])


def get_commit_time(begin: bytes) -> int:
    return int.from_bytes(begin[9:17])


@dataclass(frozen=True)
class RelationColumn:
    name: str
    is_identity: bool
    type_oid: int
    type_modifier: int


@dataclass(frozen=True)
class Relation:
    """The columns of the tuples that follow for the relation `oid`."""

    oid: int
    name: str
    columns: tuple[RelationColumn, ...]


@dataclass(frozen=True)
class Messages:
    """Message `i` is `data[starts[i]:ends[i]]`, whose first byte stands for its type, `kinds[i]`."""

    data: Bytes
    starts: Integers
    ends: Integers
    kinds: Bytes

    @staticmethod
    def parse(data: Bytes, offsets: Integers) -> "Messages":
        """Parse the CopyData messages of a replication connection."""
        starts = offsets[:-1] + _XLOG_DATA_HEADER_SIZE * (data[offsets[:-1]] != KEEPALIVE)
        return Messages(data, starts, offsets[1:], data[starts])

    @staticmethod
    def from_bytes(*messages: bytes) -> "Messages":
        fields = Fields.from_values(messages)
        return Messages(
            fields.data, fields.starts, fields.starts + fields.lengths, fields.data[fields.starts]
        )

    @staticmethod
    def concatenate(parts: Sequence["Messages"]) -> "Messages":
        """Return a copy of `parts`, none of which is empty."""
        ranges = [part.data[part.starts[0] : part.ends[-1]] for part in parts]
        shifts = np.cumsum([len(data) for data in ranges]) - [part.ends[-1] for part in parts]
        shifts = np.repeat(shifts, [len(part) for part in parts])
        return Messages(
            np.concatenate(ranges),
            np.concatenate([part.starts for part in parts]) + shifts,
            np.concatenate([part.ends for part in parts]) + shifts,
            np.concatenate([part.kinds for part in parts]),
        )

    def __len__(self) -> int:
        return len(self.kinds)

    def __getitem__(self, selection: slice | NDArray) -> "Messages":
        return Messages(self.data, self.starts[selection], self.ends[selection], self.kinds[selection])

    def find_last_boundary(self, is_in_transaction: bool) -> tuple[int, int] | None:
        """Return the number of messages up to the last transaction boundary, and the highest boundary LSN."""
        begins, commits = np.flatnonzero(self.kinds == BEGIN), np.flatnonzero(self.kinds == COMMIT)
        if is_in_transaction and not len(commits):
            return None
        first = int(commits[-1]) + 1 if len(commits) else 0
        count = int(begins[-1]) if len(begins) and begins[-1] >= first else len(self)
        keepalives = first + np.flatnonzero(self.kinds[first:count] == KEEPALIVE)
        lsn_starts = np.concatenate([self.starts[commits[-1:]] + 10, self.starts[keepalives] + 1])
        return (count, int(read_integers(self.data, lsn_starts, 8).max())) if len(lsn_starts) else None

    def read_xids(self) -> Integers:
        """Return the 32-bit transaction id of each Begin message."""
        return self.read_uint32(np.flatnonzero(self.kinds == BEGIN), 16)

    def read_begin(self, rank: int) -> bytes | None:
        """Return the Begin message with index `rank`. Its LSN, time and xid identify a transaction."""
        begins = np.flatnonzero(self.kinds == BEGIN)
        return self.read_message(begins[rank]) if len(begins) else None

    def read_commit_lsns(self) -> Integers:
        """Return `get_commit_lsn` of each Begin message."""
        return read_integers(self.data, self.starts[self.kinds == BEGIN] + 1, 8)

    def read_message(self, index: int) -> bytes:
        return self.data[self.starts[index] : self.ends[index]].tobytes()

    def read_row_changes(self) -> tuple[Integers, Integers]:
        """Return the indexes of the Insert, Update and Delete messages, and their relations' OIDs."""
        indexes = np.flatnonzero((self.kinds == INSERT) | (self.kinds == UPDATE) | (self.kinds == DELETE))
        return indexes, self.read_uint32(indexes, 0)

    def get_tuple_positions(self, indexes: Integers) -> Integers:
        return self.starts[indexes] + 5

    def read_relations(self) -> Iterator[tuple[int, Relation]]:
        """Yield the index and contents of each Relation message."""
        for index, body in self._read_bodies(RELATION):
            schema, name, body_rest = body[4:].split(b"\0", 2)
            columns, remaining = [], body_rest[3:]
            while remaining:
                column_name, attributes = remaining[1:].split(b"\0", 1)
                type_oid, type_modifier = struct.unpack_from(">Ii", attributes)
                columns.append(
                    RelationColumn(column_name.decode(), bool(remaining[0] & 1), type_oid, type_modifier)
                )
                remaining = attributes[8:]
            yield (
                index,
                Relation(int.from_bytes(body[:4]), f"{schema.decode()}.{name.decode()}", tuple(columns)),
            )

    def read_truncations(self) -> Iterator[tuple[int, set[int]]]:
        """Yield the index and relation OIDs of each Truncate message."""
        for index, body in self._read_bodies(TRUNCATE):
            yield index, set(np.frombuffer(body, ">u4", offset=5).tolist())

    def read_uint32(self, indexes: Integers | slice, body_offset: int) -> Integers:
        return read_integers(self.data, self.starts[indexes] + 1 + body_offset, 4) & 0xFFFFFFFF

    def _read_bodies(self, kind: int) -> Iterator[tuple[int, bytes]]:
        for index in np.flatnonzero(self.kinds == kind).tolist():
            yield index, self.read_message(index)[1:]


@dataclass(frozen=True)
class LogPart:
    """The next `messages` of committed transactions, valid until their reader is called again.

    With them, the log is complete up to `lsn`. That is None if they end inside a transaction.
    """

    messages: Messages
    lsn: int | None

    def split_at(self, lsn: int) -> "tuple[LogPart, LogPart] | None":
        """Return the parts up to and after `lsn`, if this is the first part that passes it."""
        later_begins = np.flatnonzero(self.messages.kinds == BEGIN)[self.messages.read_commit_lsns() >= lsn]
        if not len(later_begins) and (self.lsn or 0) <= lsn:
            return None
        count = int(later_begins[0]) if len(later_begins) else len(self.messages)
        return LogPart(self.messages[:count], lsn), LogPart(self.messages[count:], self.lsn)
