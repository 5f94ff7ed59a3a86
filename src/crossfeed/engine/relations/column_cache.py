"""A relation's decoded columns by array of slots, so that the operators of a step read a record once."""

import weakref
from collections.abc import Callable, Sequence
from typing import NamedTuple

import pyarrow as pa

from crossfeed.columnar.arrays import Indexes

ReadColumns = Callable[[Sequence[str], Indexes], list[pa.Array]]


class _Entry(NamedTuple):
    """If the slots are `parent[indexes]`, they take the columns that `parent` has or is worth reading."""

    reference: "weakref.ref[Indexes]"
    columns: dict[str, pa.Array]
    parent: Indexes | None = None
    indexes: Indexes | None = None


class ColumnCache:
    """An entry is found by the identity of its array, which must not change, and is freed with that array.

    Attributes:
        shared_names: Columns that are read together with the first one that an entry lacks.
    """

    def __init__(self) -> None:
        self.shared_names: set[str] = set()
        self._entries: dict[int, _Entry] = {}

    def add_slots(self, slots: Indexes, columns: dict[str, pa.Array] | None = None) -> None:
        if id(slots) not in self._entries:
            self._entries[id(slots)] = _Entry(self._watch_slots(slots), dict(columns or {}))

    def select_slots(self, slots: Indexes, indexes: Indexes) -> Indexes:
        selected = slots.take(indexes)
        if id(slots) in self._entries:
            self._entries[id(selected)] = _Entry(self._watch_slots(selected), {}, slots, indexes)
        return selected

    def read_columns(self, names: Sequence[str], slots: Indexes, read_records: ReadColumns) -> list[pa.Array]:
        if (entry := self._entries.get(id(slots))) is None:
            return read_records(names, slots)
        missing = [name for name in names if name not in entry.columns]
        if missing and entry.parent is not None:
            is_dense = 2 * len(slots) >= len(entry.parent)
            taken = [name for name in missing if is_dense or self._has_column(name, entry.parent)]
            arrays = self.read_columns(taken, entry.parent, read_records)
            entry.columns.update(zip(taken, (array.take(entry.indexes) for array in arrays), strict=True))
            missing = [name for name in missing if name not in taken]
        if missing:
            if entry.parent is None:  # A further column costs far less than a further pass.
                missing = list(self.shared_names.union(missing).difference(entry.columns))
            entry.columns.update(zip(missing, read_records(missing, slots), strict=True))
        return [entry.columns[name] for name in names]

    def clear(self) -> None:
        self._entries.clear()

    def _has_column(self, name: str, slots: Indexes) -> bool:
        return name in self._entries[id(slots)].columns

    def _watch_slots(self, slots: Indexes) -> "weakref.ref[Indexes]":
        entries, key = self._entries, id(slots)
        return weakref.ref(slots, lambda _: entries.pop(key, None))
