"""The routing of a mirror's changes to the owners of their keys.

It reads no stored row, so `stage_inputs` can do it for a later step while the dataflow runs an earlier one.
"""

from collections.abc import Collection, Generator, Iterable
from typing import Any

import numpy as np

from crossfeed.columnar.arrays import get_array, get_arrays
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.columnar.hashing import compute_partitions
from crossfeed.engine.distribution.routing import Channel, Delivery, Received, Round, Router
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.mirrors.range_deletes import delete_changed_keys
from crossfeed.engine.mirrors.sharded_changes import list_deliveries, list_range_deletes
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Mirror
from crossfeed.sources.multisets import DIGEST_COLUMN, add_weights, consolidate_rows

ShardChanges = list[tuple[int, Changes]]


def select_keys(mirror: Mirror, inputs: dict[Channel, Changes], partitions: PartitionRange) -> None:
    """Keep the changes to the keys in `partitions`, and none of a shard in which one affects other keys."""
    for channel in [channel for channel in inputs if channel[0] == mirror.name]:
        changes = inputs.pop(channel)
        if not (changes.truncate or changes.range_deletes or (changes.operations == Operation.MOVE).any()):
            numbers = compute_partitions(get_arrays(changes.rows, mirror.table.primary_key))
            if len(indexes := np.flatnonzero((numbers >= partitions.start) & (numbers < partitions.end))):
                inputs[channel] = changes.take(indexes)


def collapse_inputs(
    mirror: Mirror, inputs: dict[Channel, Changes], is_partial: bool, evaluator: ExpressionEvaluator
) -> tuple[ShardChanges, list[Delivery]]:
    """Remove the mirror's `inputs`. Return their net effect, and the deliveries of their range deletes."""
    table, collapsed, range_deletes = mirror.table, [], list[Delivery]()
    for channel in [channel for channel in inputs if channel[0] == mirror.name]:
        changes = inputs.pop(channel)
        if not table.primary_key:
            rows = consolidate_rows(add_weights(changes))
            changes = Changes(rows, np.zeros(rows.num_rows, np.uint8), truncate=changes.truncate)
        elif changes.rows.schema != table.arrow_schema:
            raise DataError(f"the columns of {table.label} have changed since the view was planned")
        else:
            range_deletes += list_range_deletes(channel, changes)
            changes = delete_changed_keys(changes, table, evaluator)
            # Even without a log filter, a repair deletes a partial mirror's rows that fail the predicate.
            changes = collapse_changes(changes, table.key_names, is_filtered=is_partial)
        collapsed.append((channel[1], changes))
    return collapsed, range_deletes


def list_change_deliveries(
    mirror: Mirror, changes: ShardChanges, router: Router, by_old_key: bool = False
) -> list[Delivery]:
    """Return what carries the collapsed `changes` to the owners of their keys, or of their digests."""
    deliveries: list[Delivery] = []
    for shard, part in changes:
        rows, key_names = part.old_keys if by_old_key else part.rows, mirror.table.primary_key
        keys = get_arrays(rows, key_names) if key_names else [get_array(rows, DIGEST_COLUMN.name)]
        deliveries += list_deliveries(
            (mirror.name, shard), part, router.find_owners(compute_partitions(keys))
        )
    return deliveries


def stage_inputs(
    mirrors: Iterable[Mirror], inputs: dict[Channel, Changes], partial_names: Collection[str], router: Router
) -> Generator[Round, Any, Received]:
    """Return this range's `staged` rows for a step without partial moves. All ranges call it together."""

    def iterate_deliveries() -> Iterable[Delivery]:
        evaluator = ExpressionEvaluator()
        for mirror in mirrors:
            changes, range_deletes = collapse_inputs(mirror, inputs, mirror.name in partial_names, evaluator)
            yield from range_deletes
            yield from list_change_deliveries(mirror, changes, router)

    return router.exchange_rows(iterate_deliveries(), is_relayed=False)
