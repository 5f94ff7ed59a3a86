"""The session's copy of one table's keys."""

from collections.abc import Set
from dataclasses import dataclass
from enum import Enum
from itertools import compress, repeat
from operator import is_
from typing import Literal, cast

from crossfeed.sources.valkey.table_layout import TableLayout


class Unknown(Enum):
    UNKNOWN = 0


UNKNOWN: Literal[Unknown.UNKNOWN] = Unknown.UNKNOWN

Value = bytes | None | Unknown
"""A packed value, None if the key is not a row, or `UNKNOWN` if it must be read from the server."""

Difference = dict[bytes, bytes | None]


@dataclass
class Scan:
    """`cursor` is the next SCAN cursor, or None once the last keys have been read."""

    cursor: bytes | None = b"0"


class TableCopy:
    """Packed values at the last checkpoint, with an overlay of the writes since.

    Attributes:
        committed: The values at the last checkpoint. Only `commit` changes them.
        unknown_keys: Keys whose value at the stream's offset is not known.
        scan: The scan whose values are not all stored yet, if there is one.
        may_hide_expired: Whether a key or field that was read as absent may exist. A replica hides what has
            expired by its own clock, while the primary's command that extends the TTL is still in transit.
    """

    def __init__(self, layout: TableLayout) -> None:
        self.layout = layout
        self.match = layout.pattern.match
        self.field_names = list(layout.fields)
        self.field_indexes = {field: index for index, field in enumerate(layout.fields)}
        self.committed: dict[bytes, bytes] = {}
        self.unknown_keys: set[bytes] = set()
        self.scan: Scan | None = None
        self.may_hide_expired = False
        self._overlay: Difference = {}
        self._is_cleared = False

    def get(self, key: bytes) -> Value:
        if key in self.unknown_keys:
            return UNKNOWN
        value = self.get_exact(key)
        if value is None and (self.scan or self.may_hide_expired):
            return UNKNOWN
        return value

    def get_exact(self, key: bytes) -> bytes | None:
        """Return the current value in a copy that is exact."""
        return (self._overlay if self._is_cleared or key in self._overlay else self.committed).get(key)

    def list_written_keys(self) -> Set[bytes]:
        """Return the keys that have been written or deleted since the last checkpoint."""
        return self._overlay.keys() | self.committed.keys() if self._is_cleared else self._overlay.keys()

    def set(self, key: bytes, value: Value) -> None:
        if value is UNKNOWN:
            self.unknown_keys.add(key)
        else:
            self.unknown_keys.discard(key)
            self._overlay[key] = value

    def update(self, values: dict[bytes, Value]) -> None:
        if UNKNOWN in values.values():
            for key, value in values.items():
                self.set(key, value)
        else:
            if self.unknown_keys:
                self.unknown_keys.difference_update(values)
            self._overlay.update(cast(Difference, values))

    def clear(self) -> None:
        """Remove every key."""
        self._overlay = {}
        self._is_cleared = True
        self.unknown_keys.clear()
        self.scan = None

    def start_scan(self) -> None:
        """Make every key unknown until a scan has read it."""
        self.clear()
        self.scan = Scan()

    def compute_difference(self) -> Difference:
        """Return the keys whose value differs from `committed`, with their new values."""
        if not self.committed and None not in self._overlay.values():
            return self._overlay.copy()
        get_committed = self.committed.get
        difference = {key: value for key, value in self._overlay.items() if get_committed(key) != value}
        if self._is_cleared:
            difference.update((key, None) for key in self.committed if key not in self._overlay)
        return difference

    def commit(self, difference: Difference) -> None:
        """Apply `difference` to `committed`, and drop the overlay."""
        self._overlay = {}
        self._is_cleared = False
        self.committed.update(cast(dict[bytes, bytes], difference))
        for key in compress(difference, map(is_, difference.values(), repeat(None))):
            del self.committed[key]
