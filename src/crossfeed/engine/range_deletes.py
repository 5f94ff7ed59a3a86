"""Conversion of range deletes to deletes by key.

A range delete affects two sets of keys. The range that reads the log deletes, at the right index, those that
occur in the step's changes. Every range then deletes the stored ones that have no change in the step.
"""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Mask, get_array
from crossfeed.engine.expressions import ExpressionEvaluator, PredicateFilter
from crossfeed.engine.resolve import MirrorResolver
from crossfeed.engine.sharded_changes import ShardedChanges
from crossfeed.model.changes import Changes, Operation, build_deletes, concatenate_changes
from crossfeed.model.predicates import Predicate
from crossfeed.model.schema import TableSchema

_SCAN_ROW_COUNT = 1 << 20


def delete_changed_keys(changes: Changes, table: TableSchema, evaluator: ExpressionEvaluator) -> Changes:
    """Replace each range delete with deletes of its keys that occur anywhere in `changes`."""
    if not changes.range_deletes:
        return changes
    keys = changes.rows.select(table.primary_key)
    if changes.old_keys is not None:
        old_keys = changes.old_keys.select(table.primary_key).filter(changes.operations == Operation.MOVE)
        keys = pa.concat_tables([keys, old_keys])
    parts, ranks = [replace(changes, range_deletes=())], [2 * np.arange(len(changes)) + 1]
    for item in changes.range_deletes:
        is_deleted = PredicateFilter(item.predicate, evaluator).test_rows(
            lambda name: get_array(keys, name), keys.num_rows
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

    def test_slots(predicate: Predicate, slots: np.ndarray) -> Mask:
        return PredicateFilter(predicate, evaluator).test_rows(
            lambda name: resolver.read_column(name, slots), len(slots)
        )

    parts, shards, table = [owned.changes], [owned.shards], resolver.table
    changed_slots = resolver.find_slots(owned.shards, owned.changes.rows)
    for shard, predicates in owned.range_deletes.items():
        shard_slots = resolver.find_shard_slots(shard)
        for start in range(0, len(shard_slots), _SCAN_ROW_COUNT):
            slots = shard_slots[start : start + _SCAN_ROW_COUNT]
            slots = slots[np.any([test_slots(predicate, slots) for predicate in predicates], axis=0)]
            slots = slots[~np.isin(slots, changed_slots)]
            keys = pa.table({name: resolver.read_column(name, slots) for name in table.primary_key})
            parts.append(build_deletes(keys, table))
            shards.append(np.full(len(slots), shard, np.uint16))
    return ShardedChanges(concatenate_changes(parts), np.concatenate(shards), owned.truncated_shards, {})
