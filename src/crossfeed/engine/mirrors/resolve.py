"""The resolve step: turning changes by primary key into deleted and added rows of a mirror."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import (
    Indexes,
    Mask,
    compare_arrays,
    get_array,
    get_arrays,
    get_values,
)
from crossfeed.columnar.hashing import compute_partitions
from crossfeed.columnar.indexed_table import IndexedTable
from crossfeed.columnar.zone_map import ZONE_SLOT_COUNT, ZoneMap, list_zone_slots, supports_zone_map
from crossfeed.engine.relations.layout import SHARD_COLUMN, RelationLayout
from crossfeed.engine.relations.relation import UNCHANGED, Relation
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Mirror
from crossfeed.model.schema import RAW_KEY_COLUMN, TableSchema

Shards = int | np.ndarray
"""The shard of all changes, or of each one. A truncation needs the first."""


def probe_keys(
    stored: IndexedTable, stored_names: Mapping[str, str], table: TableSchema, keys: pa.Table, states: Mask
) -> tuple[Indexes, Indexes]:
    """Return the rows of `keys` that `stored` has, and their slots. A key with an error is its raw key."""

    def probe_columns(names: Sequence[str]) -> tuple[Indexes, Indexes]:
        return stored.probe(tuple(stored_names[name] for name in names), get_arrays(keys, names), states)

    rows, slots = probe_columns(table.primary_key)
    if not any(keys[name].null_count for name in table.primary_key):
        return rows, slots
    if RAW_KEY_COLUMN.name not in keys.column_names or keys[RAW_KEY_COLUMN.name].null_count == keys.num_rows:
        raise DataError(f"table {table.label} has a NULL in its primary key")
    raw_rows, raw_slots = probe_columns([RAW_KEY_COLUMN.name])
    return np.concatenate([rows, raw_rows]), np.concatenate([slots, raw_slots])


class MirrorResolver:
    """Applies collapsed changes to the rows of one mirror whose primary keys hash to this worker.

    Methods take `is_exact`, which is false while the log is replayed over a backfill. A partial update
    may then find no row, and is dropped (see `crossfeed.sources.reads`). Afterwards that is an error.
    """

    def __init__(self, mirror: Mirror, layout: RelationLayout, relation: Relation) -> None:
        self.table = mirror.table
        self._has_shards = mirror.shard_count > 1
        self._stored_names = layout.stored_names
        self._key_names = layout.get_stored_names(mirror.table.primary_key)
        self._relation = relation
        relation.create_index(self._key_names)
        if RAW_KEY_COLUMN in self.table.columns:
            relation.create_index(layout.get_stored_names([RAW_KEY_COLUMN.name]))
        self.zone_maps: dict[str, ZoneMap] = {}
        for name, stored_name in zip(self.table.primary_key, self._key_names, strict=True):
            if supports_zone_map(column_type := relation.schema.field(stored_name).type):
                self.zone_maps[name] = relation.zone_maps[stored_name] = ZoneMap(column_type)

    def compute_partitions(self, keys: pa.Table) -> np.ndarray:
        return compute_partitions(get_arrays(keys, self.table.primary_key))

    def complete_moves(self, shard: int, moves: Changes, is_exact: bool) -> Changes:
        """Return `moves` as upserts of complete rows, with unchanged columns read at the old keys."""
        assert moves.old_keys is not None
        slots = self.find_slots(shard, moves.old_keys)
        rows, is_dropped = self._fill_unchanged(moves, slots, is_exact)
        return Changes(rows, np.where(is_dropped, Operation.DELETE, Operation.UPSERT).astype(np.uint8))

    def apply_changes(
        self, shard: Shards, changes: Changes, is_exact: bool, allocate_row_ids: Callable[[int], Indexes]
    ) -> None:
        """Apply upserts and deletes of distinct keys. A change that leaves its row as it is has no effect."""
        assert changes.old_keys is None, "has_partial_moves is false for a partial move"
        slots = self.find_slots(shard, changes.rows)
        readable_slots = np.full(len(slots), -1) if changes.truncate else slots
        rows, is_dropped = self._fill_unchanged(changes, readable_slots, is_exact)
        is_upsert = (changes.operations == Operation.UPSERT) & ~is_dropped
        is_identical = self._find_identical_rows(rows, slots, is_upsert)

        if changes.truncate:
            deleted = np.setdiff1d(self.find_shard_slots(shard), slots[is_identical], assume_unique=True)
        else:
            deleted = slots[(slots >= 0) & ~is_identical]
        self._relation.delete_slots(deleted)

        is_added = is_upsert & ~is_identical
        [added] = is_added.nonzero()
        if len(added) == 0:
            return
        rows = rows.slice(0, len(added)) if added[-1] < len(added) else rows.take(added)
        columns = {stored: rows.column(name) for name, stored in self._stored_names.items()}
        columns[PARTITION_COLUMN] = pa.array(self.compute_partitions(rows))
        columns[self._relation.key_names[0]] = self._assign_row_ids(slots[added], allocate_row_ids)
        if self._has_shards:
            columns[SHARD_COLUMN] = pa.array(np.full(len(changes), shard, np.uint16)[added])
        self._relation.add_rows(pa.Table.from_arrays(list(columns.values()), list(columns)))

    def find_slots(self, shard: Shards, keys: pa.Table) -> Indexes:
        """Return the slot of each key in `shard`, or -1."""
        rows, slots = probe_keys(self._relation, self._stored_names, self.table, keys, UNCHANGED)
        found = np.full(keys.num_rows, -1)
        if self._has_shards:
            in_shard = self._is_in_shard(np.broadcast_to(shard, keys.num_rows)[rows], slots)
            rows, slots = rows[in_shard], slots[in_shard]
        found[rows] = slots
        return found

    def find_shard_slots(self, shard: Shards) -> Indexes:
        slots = np.flatnonzero(UNCHANGED[self._relation.states])
        return slots[self._is_in_shard(shard, slots)]

    def list_zones(self) -> Indexes:
        return np.arange(len(self._relation.states) // ZONE_SLOT_COUNT + 1)

    def scan_zones(self, shard: int, zones: Indexes) -> Indexes:
        """Return the slots of `shard` in `zones`, and narrow those zones' bounds to their present rows."""
        states = self._relation.states
        slots = list_zone_slots(zones, states)
        for name, zone_map in self.zone_maps.items():
            values = self.read_column(name, slots)
            zone_map.clear_zones(zones)
            zone_map.add_values(slots, values, len(states))
        return slots[UNCHANGED[states[slots]] & self._is_in_shard(shard, slots)]

    def read_column(self, name: str, slots: Indexes) -> pa.Array:
        return self._relation.read_column(self._stored_names[name], slots)

    def _assign_row_ids(self, old_slots: Indexes, allocate_row_ids: Callable[[int], Indexes]) -> pa.Array:
        """Return the id of the row in each of `old_slots`, or a new id for slot -1."""
        row_ids = get_values(self._relation.read_column(self._relation.key_names[0], old_slots)).astype(
            np.int64
        )
        [new_rows] = (old_slots < 0).nonzero()
        row_ids[new_rows] = allocate_row_ids(len(new_rows))
        return pa.array(row_ids)

    def _is_in_shard(self, shard: Shards, slots: Indexes) -> Mask:
        if not self._has_shards:
            return np.ones(len(slots), np.bool_)
        return self._relation.read_column(SHARD_COLUMN, slots).to_numpy() == shard

    def _fill_unchanged(self, changes: Changes, slots: Indexes, is_exact: bool) -> tuple[pa.Table, Mask]:
        """Return the rows with unchanged columns read from `slots`, and which of them found no row."""
        rows = changes.rows
        is_partial = np.zeros(len(changes), np.bool_)
        for name, is_unchanged in changes.unchanged.items():
            is_partial |= is_unchanged
            stored = self._relation.read_column(self._stored_names[name], np.where(is_unchanged, slots, -1))
            merged = pc.if_else(pa.array(is_unchanged), stored, get_array(rows, name))
            rows = rows.set_column(rows.column_names.index(name), name, merged)
        is_dropped = is_partial & (slots < 0) & (changes.operations != Operation.DELETE)
        if is_exact and is_dropped.any():
            key = rows.select(self.table.primary_key).filter(is_dropped).slice(0, 1).to_pylist()[0]
            raise DataError(f"the log of {self.table.label} updates the row {key}, which does not exist")
        return rows, is_dropped

    def _find_identical_rows(self, rows: pa.Table, slots: Indexes, is_upsert: Mask) -> Mask:
        candidates = np.flatnonzero(is_upsert & (slots >= 0))
        # Key columns come last, because they differ only where equal keys have other bits, as -0.0 has.
        for name in sorted(self._stored_names, key=lambda name: name in self.table.primary_key):
            if len(candidates):
                stored = self._relation.read_column(self._stored_names[name], slots[candidates])
                candidates = candidates[compare_arrays(get_array(rows, name), stored, candidates)]
        is_identical = np.zeros(len(slots), np.bool_)
        is_identical[candidates] = True
        return is_identical
