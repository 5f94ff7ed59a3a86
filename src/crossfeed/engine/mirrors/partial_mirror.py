"""The resolve step of a mirror that lacks rows which cannot join.

Invariant: every row in the mirror equals the source's at the version's position, and the mirror has every
row that is *needed*: one that passes the predicate and, on the `lookup` path, has a referenced key. Joins
therefore give the same result as with the whole table, and know nothing of partial mirrors. An error in a
column of the predicate or of the key counts as passing that test.

The log keeps the stored rows current. A row that is not stored becomes needed in three ways:

1. The log has it in full. It is stored if it passes the predicate.
2. A partial update writes one of the columns that decide. It is looked up by primary key.
3. Its key gets a reference. The key is looked up, so this mirror is resolved after the semijoin's relation.

Lookups are as of the version's position, so a row that one returns replaces the log's changes to it. While
a view is loaded they are as of a later one, and count as chunks in the sense of `crossfeed.sources.reads`.
"""

import zlib
from collections import defaultdict
from collections.abc import Callable, Generator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import (
    Indexes,
    Mask,
    compare_arrays,
    find_distinct_rows,
    find_members,
    get_array,
    get_arrays,
)
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.columnar.hashing import compute_partitions, hash_columns
from crossfeed.engine.distribution.routing import ALL_RANGES, Channel, Delivery, Received, Router
from crossfeed.engine.expressions import ExpressionEvaluator, PredicateFilter
from crossfeed.engine.mirrors.coverage import KeyCoverage
from crossfeed.engine.mirrors.resolve import MirrorResolver
from crossfeed.engine.relations.error_causes import find_error_cells
from crossfeed.engine.relations.layout import RelationLayout
from crossfeed.engine.relations.relation import UNCHANGED, Relation, Slice
from crossfeed.model.access import LookupTotals
from crossfeed.model.changes import Changes, Operation, concatenate_changes
from crossfeed.model.hot_keys import NO_HOT_KEYS, HotKeys
from crossfeed.model.plan import Mirror
from crossfeed.model.predicates import list_predicate_columns

_PRIMARY_KEYS, _JOIN_KEYS = "primary", "join"
_ALL_SHARDS = -1


@dataclass(frozen=True)
class PartialAccess:
    """How one step treats a partial mirror.

    Attributes:
        is_keyed: Whether only referenced keys are covered.
        is_filtered: Whether new rows that fail the predicate are dropped.
        evicted: The slice of the mirror from which to evict the rows that are not needed.
        cleared_shards: Shards whose rows are all removed first, because their log had a gap.
        refetched: The slice of the semijoin's relation whose keys are looked up in `refetched_shards`.
    """

    is_keyed: bool
    is_filtered: bool = True
    evicted: Slice | None = None
    cleared_shards: tuple[int, ...] = ()
    refetched: Slice | None = None
    refetched_shards: tuple[int, ...] = ()


@dataclass(frozen=True)
class Lookups:
    """A request for the rows with each table of keys in its shard. The reply has tables of rows by shard."""

    mirror_name: str
    keys: Sequence[tuple[int, pa.Table]]


def get_lookup_range(mirror_name: str, range_count: int) -> int:
    """Return the index of the range that makes a mirror's lookups."""
    return zlib.crc32(mirror_name.encode()) % range_count


def _convert_keys(keys: pa.Table, schema: pa.Schema) -> tuple[pa.Table, Mask]:
    """Return `keys` with `schema`, and which of them fit it. The two sides' integers may differ in width."""
    arrays = get_arrays(keys, keys.column_names)
    converted = [array.cast(field.type, safe=False) for array, field in zip(arrays, schema, strict=True)]
    fits = [compare_arrays(new.cast(old.type), old) for old, new in zip(arrays, converted, strict=True)]
    return pa.table(converted, schema=schema), np.logical_and.reduce(fits)


class PartialResolver:
    def __init__(
        self,
        mirror: Mirror,
        resolver: MirrorResolver,
        relations: Mapping[str, Relation],
        layouts: Mapping[str, RelationLayout],
        router: Router,
        evaluator: ExpressionEvaluator,
    ) -> None:
        self._mirror = mirror
        self._table = mirror.table
        self._resolver = resolver
        self._relation = relations[mirror.name]
        self._layout = layouts[mirror.name]
        self._stored_names = self._layout.stored_names
        self._router = router
        self._filter = PredicateFilter(mirror.predicate, evaluator, self._stored_names)
        self._join_names = list(mirror.semijoin.columns) if mirror.semijoin else []
        self.coverage = None
        if semijoin := mirror.semijoin:
            name = semijoin.relation
            self.coverage = KeyCoverage(semijoin, relations[name], layouts[name], evaluator)

    def resolve_changes(
        self,
        access: PartialAccess,
        logged: Mapping[int, Changes],
        allocate_row_ids: Callable[[int], Indexes],
        hot_keys_by_relation: Mapping[str, HotKeys],
    ) -> Generator[list[Delivery] | Lookups, Any, LookupTotals]:
        """Apply this range's collapsed changes by shard, with the rounds of eviction and of lookups."""
        parts: dict[int, list[Changes]] = defaultdict(list)
        requests: list[tuple[Channel, pa.Table]] = []
        for shard in access.cleared_shards:
            parts[shard].append(
                replace(Changes.from_rows(self._table.arrow_schema.empty_table()), truncate=True)
            )
        changed_slots = []
        for shard, changes in logged.items():
            slots = self._resolver.find_slots(shard, changes.rows)
            is_stored = (slots >= 0) & (not changes.truncate and shard not in access.cleared_shards)
            admitted, missing_keys = self._admit_changes(access, changes, is_stored)
            changed_slots.append(slots)
            parts[shard].append(admitted)
            requests.append(((_PRIMARY_KEYS, shard), missing_keys))

        coverage, totals = self.coverage if access.is_keyed else None, LookupTotals()
        semijoin = self._mirror.semijoin
        hot_keys = hot_keys_by_relation.get(semijoin.relation, NO_HOT_KEYS) if semijoin else NO_HOT_KEYS
        if access.evicted:
            slots = self._relation.list_slots(access.evicted, UNCHANGED)
            is_changed = find_members(slots, np.concatenate([slots[:0], *changed_slots]))
            yield from self._evict_rows(slots[~is_changed], coverage, hot_keys)
        if coverage:
            missing_keys, probe_count = coverage.find_missing_keys()
            requests.append(((_JOIN_KEYS, _ALL_SHARDS), missing_keys))
            totals = LookupTotals(probe_count, missing_keys.num_rows)
        if coverage and access.refetched:
            keys = coverage.list_keys(access.refetched)
            requests += [((_JOIN_KEYS, shard), keys) for shard in access.refetched_shards]

        for (_, shard), tables in (yield from self._look_up_rows(requests)).items():
            parts[shard].append(Changes.from_rows(pa.concat_tables(tables)))
        for shard, shard_parts in parts.items():
            changes = collapse_changes(concatenate_changes(shard_parts), self._table.key_names)
            self._resolver.apply_changes(shard, changes, False, allocate_row_ids)
        return totals

    def _admit_changes(
        self, access: PartialAccess, changes: Changes, is_stored: Mask
    ) -> tuple[Changes, pa.Table]:
        """Return the changes to apply, and the primary keys to look up."""
        never = np.zeros(len(changes), np.bool_)

        def find_unchanged(names: Sequence[str]) -> np.ndarray:
            return np.array([changes.unchanged.get(name, never) for name in names], np.bool_).reshape(
                len(names), len(changes)
            )

        predicate_names = list_predicate_columns(self._mirror.predicate)
        is_upsert = changes.operations == Operation.UPSERT
        is_partial = find_unchanged(list(changes.unchanged)).any(axis=0)
        may_pass = self._evaluate_predicate(changes.rows) | find_unchanged(predicate_names).any(axis=0)
        may_enter = ~find_unchanged(predicate_names + self._join_names * access.is_keyed).all(axis=0)
        # The row at a move's old key may be missing, or newer than the move.
        is_move = changes.operations == Operation.MOVE
        is_missing = is_move | (is_upsert & is_partial & ~is_stored & may_pass & may_enter)
        is_admitted = is_stored | (is_upsert & ~is_partial & (may_pass | (not access.is_filtered)))
        operations = np.where(is_move, np.uint8(Operation.DELETE), changes.operations)
        admitted = replace(changes, operations=operations, old_keys=None).take(np.flatnonzero(is_admitted))
        return admitted, changes.rows.select(self._table.primary_key).filter(is_missing)

    def _evaluate_predicate(self, rows: pa.Table) -> Mask:
        return self._filter.evaluate_predicate(lambda name: get_array(rows, name), rows.num_rows)

    def _read_rows(self, names: Sequence[str], slots: Indexes) -> pa.Table:
        return pa.table({name: self._relation.read_column(self._stored_names[name], slots) for name in names})

    def _evict_rows(
        self, slots: Indexes, coverage: KeyCoverage | None, hot_keys: HotKeys
    ) -> Generator[list[Delivery], Any, None]:
        """Delete the unneeded rows in `slots`. Their keys go to the ranges that may reference them."""
        is_needed = is_passing = self._filter.evaluate_predicate(
            lambda name: get_array(self._read_rows([name], slots), name), len(slots)
        )
        if coverage:
            assert self._mirror.semijoin is not None
            keys, fits = _convert_keys(self._read_rows(self._join_names, slots), coverage.key_schema)
            queried = keys.append_column("row", pa.array(np.arange(len(slots)))).filter(is_needed & fits)
            queried = queried.append_column("sender", pa.repeat(self._router.range_index, queried.num_rows))
            owners: np.ndarray | int = ALL_RANGES
            is_hot = np.zeros(len(slots), np.bool_)
            if indexes := self._mirror.semijoin.partition_indexes:
                hashes = hash_columns(get_arrays(keys, [keys.column_names[i] for i in indexes]))
                is_hot = np.isin(hashes, np.fromiter(hot_keys.after, np.uint64))
                partitions = compute_partitions(
                    get_arrays(queried, [queried.column_names[i] for i in indexes])
                )
                owners = self._router.find_owners(partitions)
            channel = (_JOIN_KEYS, 0)
            received = yield [(channel, queried, owners)]
            needed = [table.filter(coverage.find_referenced_keys(table)) for table in received[channel]]
            replies = yield [
                (channel, table.select(["row"]), table.column("sender").to_numpy()) for table in needed
            ]
            is_needed = is_needed & is_hot  # Any range may reference a hot key.
            for table in replies[channel]:
                is_needed[table.column("row").to_numpy()] = True
            for name in self._layout.select_blocking_columns(self._join_names):
                is_needed |= is_passing & find_error_cells(self._relation, self._layout, name, slots)
        self._relation.delete_slots(slots[~is_needed])

    def _look_up_rows(
        self, requests: Sequence[tuple[Channel, pa.Table]]
    ) -> Generator[list[Delivery] | Lookups, Any, Received]:
        """One range merges the keys of all, so that each shard gets one batch. Return this range's rows."""
        name, schema = self._mirror.name, self._table.arrow_schema
        leader_index = get_lookup_range(name, self._router.range_count)
        received = yield [(*request, leader_index) for request in requests]
        deliveries: list[Delivery] = []
        if self._router.range_index == leader_index:
            batches = []
            for (kind, shard), tables in received.items():
                names = self._join_names if kind == _JOIN_KEYS else self._table.primary_key
                keys, fits = _convert_keys(pa.concat_tables(tables), pa.schema(map(schema.field, names)))
                keys = keys.filter(fits)
                keys = keys.take(find_distinct_rows(get_arrays(keys, names)))
                shards = range(self._mirror.shard_count) if shard == _ALL_SHARDS else [shard]
                batches += [(index, keys) for index in shards if keys.num_rows]
            for shard, rows in (yield Lookups(name, batches)):
                # If the log omits the rows that fail the predicate, it would not keep them current.
                rows = rows.filter(self._evaluate_predicate(rows)) if self._table.predicate else rows
                owners = self._router.find_owners(self._resolver.compute_partitions(rows))
                deliveries.append(((name, shard), rows, owners))
        return (yield deliveries)
