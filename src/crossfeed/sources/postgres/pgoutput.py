"""Parsing of the replication stream's messages (pgoutput protocol version 1).

The server sends whole transactions in commit order. So the stream is complete up to a Commit message's
end LSN, and up to the LSN of a keepalive that arrives between transactions.
"""

import struct
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from crossfeed.sources.postgres.decoding import read_integers
from crossfeed.sources.postgres.kernels import Bytes, Integers

BEGIN, COMMIT, INSERT, UPDATE, DELETE, RELATION, TRUNCATE, KEEPALIVE = b"BCIUDRTk"
_BODY_OFFSET = 26  # After the XLogData header and the pgoutput message's type.


def get_commit_lsn(begin: bytes) -> int:
    """Return where the commit record of the transaction with the Begin message `begin` starts."""
    return int.from_bytes(begin[1:9])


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
    """Consecutive messages. Message `i` has the type `kinds[i]` and is `data[offsets[i]:offsets[i + 1]]`."""

    data: Bytes
    offsets: Integers
    kinds: Bytes

    @staticmethod
    def parse(data: Bytes, offsets: Integers) -> "Messages":
        kinds = data[offsets[:-1]]
        has_body = kinds != KEEPALIVE
        kinds[has_body] = data[offsets[:-1][has_body] + _BODY_OFFSET - 1]
        return Messages(data, offsets, kinds)

    def __len__(self) -> int:
        return len(self.kinds)

    def get_prefix(self, count: int) -> "Messages":
        return Messages(self.data, self.offsets[: count + 1], self.kinds[:count])

    def find_last_boundary(self, is_in_transaction: bool) -> tuple[int, int] | None:
        """Return the number of messages up to the last transaction boundary, and the highest boundary LSN."""
        begins, commits = np.flatnonzero(self.kinds == BEGIN), np.flatnonzero(self.kinds == COMMIT)
        if is_in_transaction and not len(commits):
            return None
        first = int(commits[-1]) + 1 if len(commits) else 0
        count = int(begins[-1]) if len(begins) and begins[-1] >= first else len(self)
        keepalives = first + np.flatnonzero(self.kinds[first:count] == KEEPALIVE)
        lsn_starts = np.concatenate(
            [self.offsets[commits[-1:]] + _BODY_OFFSET + 9, self.offsets[keepalives] + 1]
        )
        return (count, int(read_integers(self.data, lsn_starts, 8).max())) if len(lsn_starts) else None

    def read_xids(self) -> Integers:
        """Return the 32-bit transaction id of each Begin message."""
        return self._read_uint32(np.flatnonzero(self.kinds == BEGIN), 16)

    def read_begin(self, rank: int) -> bytes | None:
        """Return the first (0) or last (-1) Begin message. Its LSN, time and xid identify a transaction."""
        begins = np.flatnonzero(self.kinds == BEGIN)
        if not len(begins):
            return None
        return self.data[
            self.offsets[begins[rank]] + _BODY_OFFSET - 1 : self.offsets[begins[rank] + 1]
        ].tobytes()

    def read_row_changes(self) -> tuple[Integers, Integers]:
        """Return the indexes of the Insert, Update and Delete messages, and their relations' OIDs."""
        indexes = np.flatnonzero((self.kinds == INSERT) | (self.kinds == UPDATE) | (self.kinds == DELETE))
        return indexes, self._read_uint32(indexes, 0)

    def get_tuple_positions(self, indexes: Integers) -> Integers:
        return self.offsets[indexes] + _BODY_OFFSET + 4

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

    def _read_uint32(self, indexes: Integers, body_offset: int) -> Integers:
        return read_integers(self.data, self.offsets[indexes] + _BODY_OFFSET + body_offset, 4) & 0xFFFFFFFF

    def _read_bodies(self, kind: int) -> Iterator[tuple[int, bytes]]:
        for index in np.flatnonzero(self.kinds == kind).tolist():
            yield index, self.data[self.offsets[index] + _BODY_OFFSET : self.offsets[index + 1]].tobytes()
