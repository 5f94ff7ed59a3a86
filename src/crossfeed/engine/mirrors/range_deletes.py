"""Conversion of range deletes to deletes by key.

A range delete affects two sets of keys. The range that reads the log deletes, at the right index, those that
occur in the step's changes. Every range then deletes the stored ones that have no change in the step.
It finds them through the zone maps of the key's columns. Rows are stored in the order of their backfill or
their last change, so those of one partition are usually adjacent.
"""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, get_array
from crossfeed.columnar.zone_map import ZONE_SLOT_COUNT, replace_nulls
from crossfeed.engine.expressions import ExpressionEvaluator, PredicateFilter
from crossfeed.engine.mirrors.resolve import MirrorResolver
from crossfeed.engine.mirrors.sharded_changes import ShardedChanges
from crossfeed.model.changes import Changes, Operation, build_deletes, concatenate_changes
from crossfeed.model.predicates import Comparison, Operator, Predicate
from crossfeed.model.schema import TableSchema

_SCAN_ZONE_COUNT = (1 << 20) // ZONE_SLOT_COUNT
_BOUND_BY_OPERATOR = {"<": "min", "<=": "min", ">": "max", ">=": "max"}
_IMPLIED_OPERATORS: tuple[Operator, ...] = ("<=", ">=")


def delete_changed_keys(changes: Changes, table: TableSchema, evaluator: ExpressionEvaluator) -> Changes:
    """Replace each range delete with deletes of its keys that occur anywhere in `changes`."""
    if not changes.range_deletes:
        return changes
    keys = changes.rows.select(table.key_names)
    if changes.old_keys is not None:
        old_keys = changes.old_keys.select(table.key_names).filter(changes.operations == Operation.MOVE)
        keys = pa.concat_tables([keys, old_keys])
    parts, ranks = [replace(changes, range_deletes=())], [2 * np.arange(len(changes)) + 1]
    for item in changes.range_deletes:
        is_deleted = PredicateFilter(item.predicate, evaluator).evaluate_predicate(
            lambda name: replace_nulls(get_array(keys, name)), keys.num_rows
        )
        parts.append(build_deletes(keys.filter(is_deleted), table))
        ranks.append(np.full(len(parts[-1]), 2 * item.change_index))
    return concatenate_changes(parts).take(np.argsort(np.concatenate(ranks), kind="stable"))


def delete_stored_keys(
    owned: ShardedChanges, resolver: MirrorResolver, evaluator: ExpressionEvaluator
) -> ShardedChanges:
    """Replace the range deletes of `owned` with deletes of their stored keys that have no change in it."""
    if not owned.range_deletes:
        return owned

    def evaluate_predicate(predicate: Predicate, slots: np.ndarray) -> Mask:
        return PredicateFilter(predicate, evaluator).evaluate_predicate(
            lambda name: replace_nulls(resolver.read_column(name, slots)), len(slots)
        )

    parts, shards, table = [owned.changes], [owned.shards], resolver.table
    changed_slots = resolver.find_slots(owned.shards, owned.changes.rows)
    for shard, predicates in owned.range_deletes.items():
        zones = resolver.list_zones()
        zones = zones[np.any([_test_zones(item, zones, resolver, evaluator) for item in predicates], axis=0)]
        for start in range(0, len(zones), _SCAN_ZONE_COUNT):
            slots = resolver.scan_zones(shard, zones[start : start + _SCAN_ZONE_COUNT])
            slots = slots[np.any([evaluate_predicate(predicate, slots) for predicate in predicates], axis=0)]
            slots = slots[~np.isin(slots, changed_slots)]
            keys = pa.table({name: resolver.read_column(name, slots) for name in table.key_names})
            parts.append(build_deletes(keys, table))
            shards.append(np.full(len(slots), shard, np.uint16))
    return ShardedChanges(concatenate_changes(parts), np.concatenate(shards), owned.truncated_shards, {})


def _test_zones(
    predicate: Predicate, zones: Indexes, resolver: MirrorResolver, evaluator: ExpressionEvaluator
) -> Mask:
    """Return which `zones` may have a row that passes `predicate`."""

    def read_bounds(bound_name: str) -> pa.Array:
        bound, _, name = bound_name.partition(" ")
        return resolver.zone_maps[name].read_bounds(zones, is_maximum=bound == "max")

    # `x IN (values)` implies both `x <= value` for some value and `x >= value` for some value.
    clauses = tuple(
        tuple(
            Comparison(f"{_BOUND_BY_OPERATOR[operator]} {item.column}", operator, (value,))
            for item in clause
            for operator in [implied_operator if item.operator == "IN" else item.operator]
            for value in item.values
        )
        for clause in predicate
        if all(
            item.column in resolver.zone_maps
            and item.operator in ("IN", *_BOUND_BY_OPERATOR)
            and not item.modulus
            for item in clause
        )
        for implied_operator in _IMPLIED_OPERATORS
    )
    return PredicateFilter(tuple(dict.fromkeys(clauses)), evaluator).evaluate_predicate(
        read_bounds, len(zones)
    )
