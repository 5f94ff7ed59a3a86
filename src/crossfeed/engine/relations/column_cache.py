"""A relation's decoded columns by array of slots, so that the operators of a step read a record once."""

import weakref
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, take_arrays
from crossfeed.columnar.indexed_table import NO_SLOTS, IndexedTable

_MAX_CHEAP_CONCATENATION_LENGTH = 4096


class _Entry(NamedTuple):
    """If the slots are `parent[indexes]`, they take the columns that `parent` has or is worth reading.

    If they are the concatenation of `parts`, so are their columns. `decoders` are for the columns that have
    been read from the records, and that no operator has needed yet.
    """

    reference: "weakref.ref[Indexes]"
    columns: dict[str, pa.Array]
    decoders: dict[str, Callable[[], pa.Array]]
    parent: Indexes | None = None
    indexes: Indexes = NO_SLOTS
    parts: tuple[Indexes, ...] = ()
    reads_shared_names: bool = True


class ColumnCache:
    """An entry is found by the identity of its array, which must not change, and is freed with that array.

    Attributes:
        shared_names: Columns that are read together with the first one that an entry lacks.
    """

    def __init__(self) -> None:
        self.shared_names: set[str] = set()
        self._entries: dict[int, _Entry] = {}

    def add_slots(
        self, slots: Indexes, columns: dict[str, pa.Array] | None = None, reads_shared_names: bool = True
    ) -> None:
        if id(slots) not in self._entries:
            self._entries[id(slots)] = _Entry(
                self._watch_slots(slots), dict(columns or {}), {}, reads_shared_names=reads_shared_names
            )

    def select_slots(self, slots: Indexes, indexes: Indexes) -> Indexes:
        selected = slots.take(indexes)
        if id(slots) in self._entries:
            self._entries[id(selected)] = _Entry(self._watch_slots(selected), {}, {}, slots, indexes)
        return selected

    def concatenate_slots(self, first: Indexes, second: Indexes) -> Indexes:
        """The records of equal arrays, as a fan-out has for its unchanged inputs, are read once."""
        slots, is_cached = np.concatenate([first, second]), {id(first), id(second)} <= self._entries.keys()
        if is_cached or np.array_equal(first, second):
            parts = first, second if is_cached else first
            self._entries[id(slots)] = _Entry(self._watch_slots(slots), {}, {}, parts=parts)
        return slots

    def read_columns(self, names: Sequence[str], slots: Indexes, table: IndexedTable) -> list[pa.Array]:
        if (entry := self._entries.get(id(slots))) is None:
            return IndexedTable.read_columns(table, names, slots)
        columns = entry.columns
        if missing := [name for name in names if name not in columns]:
            self._read_missing(missing, slots, entry, table)
        return [columns[name] for name in names]

    def clear(self) -> None:
        self._entries.clear()

    def _read_missing(self, names: list[str], slots: Indexes, entry: _Entry, table: IndexedTable) -> None:
        columns, decoders = entry.columns, entry.decoders
        if entry.parts:
            first, second = entry.parts
            old = self.read_columns(names, first, table)
            new = old if second is first else self.read_columns(names, second, table)
            columns.update(zip(names, map(pa.concat_arrays, zip(old, new, strict=True)), strict=True))
        elif entry.parent is not None:
            is_dense = 2 * len(slots) >= len(entry.parent)
            if taken := [name for name in names if is_dense or self._has_column(name, entry.parent)]:
                arrays = take_arrays(self.read_columns(taken, entry.parent, table), entry.indexes)
                columns.update(zip(taken, arrays, strict=True))
            if names := [name for name in names if name not in columns]:
                columns.update(zip(names, IndexedTable.read_columns(table, names, slots), strict=True))
        else:
            if not decoders.keys() >= {*names}:  # A further column costs far less than a further pass.
                shared_names = self.shared_names if entry.reads_shared_names else set()
                unread = sorted(shared_names.union(names).difference(columns, decoders))
                # The decoders get a copy, since `slots` itself would keep its entry for ever.
                decoders.update(zip(unread, table.read_records(unread, slots.copy()), strict=True))
            columns.update({name: decoders.pop(name)() for name in dict.fromkeys(names)})

    def _has_column(self, name: str, slots: Indexes) -> bool:
        entry = self._entries[id(slots)]
        is_cheap = bool(entry.parts) and len(slots) <= _MAX_CHEAP_CONCATENATION_LENGTH
        return is_cheap or name in entry.columns or name in entry.decoders

    def _watch_slots(self, slots: Indexes) -> "weakref.ref[Indexes]":
        entries, key = self._entries, id(slots)
        return weakref.ref(slots, lambda _: entries.pop(key, None))
