"""The mirror of a keyless table, which is a multiset of rows.

All copies of a row are in the partition of its digest, and are numbered from 0 without gaps. So a binary
search finds their count, an insert takes the next numbers and a delete the last ones. A change costs the
logarithm of its row's count, which matters when a view reads only a column with few values.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, expand_ranges, get_array
from crossfeed.columnar.hashing import compute_partitions
from crossfeed.engine.mirrors.change_routing import collapse_inputs, list_change_deliveries
from crossfeed.engine.mirrors.sharded_changes import ShardedChanges
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.error_causes import sample_cell_errors
from crossfeed.engine.relations.layout import COPY_KEY_SCHEMA, SHARD_COLUMN
from crossfeed.engine.relations.relation import UNCHANGED
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Mirror
from crossfeed.model.row_errors import ViewErrors
from crossfeed.sources.multisets import (
    DIGEST_COLUMN,
    build_weighted_schema,
    consolidate_rows,
    get_weights,
)

_KEY_NAMES = tuple(COPY_KEY_SCHEMA.names)


class KeylessMirrorOperator(Operator):
    def __init__(self, mirror: Mirror, state: RangeState) -> None:
        self._mirror = mirror
        self._router, self._evaluator = state.router, state.evaluator
        self._weighted_schema = build_weighted_schema(mirror.table).arrow_schema
        self._relation, self._layout = state.relations[mirror.name], state.layouts[mirror.name]
        self._relation.create_index(_KEY_NAMES)

    def list_inputs(self, step: Step) -> Sequence[str]:
        return []

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        name = self._mirror.name
        if (received := context.take_staged_rows(name)) is None:
            changes, _ = collapse_inputs(self._mirror, context.inputs, False, self._evaluator)
            received = yield list_change_deliveries(self._mirror, changes, self._router)
        if received:
            owned = ShardedChanges.from_received(received, name, self._weighted_schema)
            for shard, part in owned.split_by_shard().items():
                if part.truncate:
                    self._delete_shard(shard)
                self._apply_weights(shard, consolidate_rows(part.rows), context)
        cells = sample_cell_errors(self._relation, self._layout, self._layout.companion_names)
        return OperatorResult(self._relation.read_delta(), ViewErrors(cells=cells))

    def _delete_shard(self, shard: int) -> None:
        slots = np.flatnonzero(UNCHANGED[self._relation.states])
        self._relation.delete_slots(
            slots[self._relation.read_column(SHARD_COLUMN, slots).to_numpy() == shard]
        )

    def _apply_weights(self, shard: int, rows: pa.Table, context: StepContext) -> None:
        digests = get_array(rows, DIGEST_COLUMN.name)
        old_counts = self._count_copies(shard, digests)
        new_counts = old_counts + get_weights(rows)
        # A backfill is no true state of the table if a truncation or a gap follows its start.
        if context.step.is_mirror_exact(self._mirror.name) and (new_counts < 0).any():
            raise DataError(f"the log of {self._mirror.table.label} deletes a row that does not exist")
        indexes, numbers = _list_ranges(np.maximum(new_counts, 0), old_counts)
        self._relation.delete_slots(self._probe_copies(shard, digests.take(indexes), numbers)[1])

        indexes, numbers = _list_ranges(old_counts, new_counts)
        columns = {stored: rows[name].take(indexes) for name, stored in self._layout.stored_names.items()}
        columns |= zip(_KEY_NAMES, _build_keys(shard, digests.take(indexes), numbers), strict=True)
        columns[PARTITION_COLUMN] = pa.array(compute_partitions([digests])[indexes])
        columns[self._relation.key_names[0]] = pa.array(context.allocate_row_ids(len(indexes)))
        self._relation.add_rows(pa.table(columns))

    def _count_copies(self, shard: int, digests: pa.Array) -> Indexes:
        """Double each count's lower bound until a copy is missing, and then bisect."""
        lower, upper = np.zeros(len(digests), np.int64), np.full(len(digests), 1 << 62)
        while len(undecided := np.flatnonzero(lower < upper)):
            numbers = np.minimum(2 * lower[undecided], (lower[undecided] + upper[undecided]) // 2)
            found, _ = self._probe_copies(shard, digests.take(undecided), numbers)
            exists = np.bincount(found, minlength=len(numbers)) > 0
            lower[undecided[exists]], upper[undecided[~exists]] = numbers[exists] + 1, numbers[~exists]
        return lower

    def _probe_copies(self, shard: int, digests: pa.Array, numbers: Indexes) -> tuple[Indexes, Indexes]:
        return self._relation.probe(_KEY_NAMES, _build_keys(shard, digests, numbers), UNCHANGED)


def _build_keys(shard: int, digests: pa.Array, numbers: Indexes) -> list[pa.Array]:
    return [pa.array(np.full(len(numbers), shard, np.uint16)), digests, pa.array(numbers)]


def _list_ranges(starts: Indexes, ends: Indexes) -> tuple[Indexes, Indexes]:
    """Return each pair of an index `i` and a number in `range(starts[i], ends[i])`, as two arrays."""
    lengths = np.maximum(ends - starts, 0)
    return np.repeat(np.arange(len(lengths)), lengths), expand_ranges(starts, lengths)
