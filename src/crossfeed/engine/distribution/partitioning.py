"""The partitions of a stage's output rows.

A row is in the partition of its partition key, unless it is *spread*, which places it by the hash of its ids.
A row with a NULL in that key is always spread, since no join on the key can match it. So are the rows of a
hot key.
"""

import hashlib
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Mask, get_validity, get_values, is_variable_width, normalize_key
from crossfeed.columnar.hashing import assign_group_ids_by_hash, compute_partitions, hash_columns
from crossfeed.model.hot_keys import KeyDigests
from crossfeed.model.plan import Expression, InputColumn, Plan, Stage


def assign_partitions(
    keys: Sequence[pa.Array], row_ids: Sequence[pa.Array], hot_keys: KeyDigests
) -> pa.Array:
    """Return the partition of each row, given its columns of the partition key and its id columns."""
    partitions = compute_partitions(keys)
    masks = [~get_validity(key) for key in keys if key.null_count]
    if hot_keys:
        masks.append(_match_keys(keys, hot_keys))
    if masks:
        partitions = np.where(np.logical_or.reduce(masks), compute_partitions(row_ids), partitions)
    return pa.array(partitions)


def hash_groups(keys: Sequence[pa.Array]) -> pa.Array:
    """Return a hash of each row of `keys` in which, unlike in that of a join key, NULL is a value."""
    return pa.array(hash_columns([pa.array(hash_columns([key])) for key in keys]))


def assign_group_partitions(keys: Sequence[pa.Array]) -> pa.Array:
    """Return partitions that keep equal `keys` together, and that a join on them can use."""
    has_nulls = any(key.null_count for key in keys)
    return assign_partitions(keys, [hash_groups(keys)] if has_nulls else [], {})


def compute_key_digests(keys: Sequence[pa.Array]) -> list[bytes]:
    """Return the digest of each row of `keys`. It is part of the stored format, like the hash."""
    digests = [hashlib.blake2b(digest_size=16) for _ in range(len(keys[0]))]
    for column in map(normalize_key, keys if digests else ()):
        is_binary = is_variable_width(column.type)
        values = column.cast(pa.large_binary()).to_pylist() if is_binary else get_values(column)
        for digest, value in zip(digests, values, strict=True):
            digest.update(len(value).to_bytes(8) + value if is_binary else value.tobytes())
    return [digest.digest() for digest in digests]


def find_spreadable_relations(plan: Plan) -> set[str]:
    """Return the partitioned stages whose hot keys can be spread. Each is used once, by one later stage."""
    uses = [name for stage in plan.stages for name in stage.inputs]
    has_unique_key = {mirror.name: True for mirror in plan.mirrors}
    has_unique_key |= {stage.name: True for stage in plan.stages}  # An operation's rows are never spread.
    for stage in plan.join_stages:
        expressions = {output.column.name: output.expression for output in stage.outputs}
        input_key = [Expression("a0", (InputColumn(0, n),)) for n in plan.get_partition_key(stage.inputs[0])]
        keeps_key = stage.key_inputs == (0,) and [expressions[n] for n in stage.partition_by] == input_key
        has_unique_key[stage.name] = keeps_key and has_unique_key[stage.inputs[0]]
    return {
        stage.inputs[index]
        for stage in plan.join_stages
        for index in stage.key_inputs
        for name in [stage.inputs[index]]
        if uses.count(name) == 1
        and not has_unique_key[name]
        and not (index and stage.match_limit)
        and (key := plan.get_partition_key(name))
        and _is_padding_decided_by(key, stage, index)
    }


def _is_padding_decided_by(key: Sequence[str], stage: Stage, index: int) -> bool:
    """Return whether the input `index` is never padded, or any one row with a value of `key` prevents it.

    A range that lacks such a row pads, and discards the result, but a later condition could fail on it first.
    """
    if index == 0 or stage.joins[index - 1].kind == "inner":
        return True
    has_condition = any(join.condition for join in stage.joins[index - 1 :])
    return not has_condition and set(stage.joins[index - 1].right_columns) == set(key)


def _match_keys(keys: Sequence[pa.Array], hot_keys: KeyDigests) -> Mask:
    hashes = hash_columns(keys)
    is_hot = np.isin(hashes, np.fromiter(hot_keys, np.uint64))
    if len(rows := np.flatnonzero(is_hot)):
        group_ids, group_count = assign_group_ids_by_hash([key.take(rows) for key in keys])
        examples = np.zeros(group_count, np.int64)
        examples[group_ids] = rows
        digests = compute_key_digests([key.take(examples) for key in keys])
        is_equal = [item in hot_keys.items() for item in zip(hashes[examples].tolist(), digests, strict=True)]
        is_hot[rows] = np.array(is_equal)[group_ids]
    return is_hot
