"""Joined rows as tuples of slots, and the reading of their columns."""

import itertools
from collections import defaultdict, deque
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.engine.joins.join_index import JoinIndex
from crossfeed.engine.relations.error_causes import find_error_cells, sample_cell_errors
from crossfeed.engine.relations.layout import RelationLayout
from crossfeed.engine.relations.relation import Relation
from crossfeed.model.plan import Expression, InputColumn, Stage, conjoin_expressions
from crossfeed.model.row_errors import ErrorSample

Tuples = list[Indexes]
"""One array of slots per input joined so far, all of the same length. Slot -1 is padding."""

_Batch = TypeVar("_Batch")
_NO_ROW_ID = pa.scalar(0, pa.int64())
BATCH_ROW_COUNT = 250_000
_MIN_FAN_OUT_SIZE = 50_000


def take_tuples(tuples: Tuples, selection: Indexes | Mask | slice) -> Tuples:
    return [slots[selection] for slots in tuples]


def concatenate_tuples(parts: Sequence[Tuples]) -> Tuples:
    return parts[0] if len(parts) == 1 else [np.concatenate(slots) for slots in zip(*parts, strict=True)]


def split_tuples(tuples: Tuples, max_count: int = BATCH_ROW_COUNT) -> Iterator[Tuples]:
    """A single batch has the arrays of `tuples` themselves, whose columns may be cached."""
    for start in range(0, tuple_count := len(tuples[0]), max_count):
        yield tuples if tuple_count <= max_count else take_tuples(tuples, slice(start, start + max_count))


def merge_batches(batches: Iterable[Tuples], max_count: int) -> Iterator[Tuples]:
    """Yield the tuples of `batches` in non-empty batches of up to `max_count`."""
    pending: list[Tuples] = []
    pending_count = 0
    for batch in (part for tuples in batches for part in split_tuples(tuples, max_count)):
        if pending_count + len(batch[0]) > max_count:
            yield concatenate_tuples(pending)
            pending, pending_count = [], 0
        pending.append(batch)
        pending_count += len(batch[0])
    if pending:
        yield concatenate_tuples(pending)


def peek_single(batches: Iterator[_Batch], empty: _Batch) -> tuple[_Batch | None, Iterator[_Batch]]:
    """Return the only batch, `empty` if there is none, or None if there are more. Also return all."""
    first = list(itertools.islice(batches, 2))
    return (first[0] if first else empty) if len(first) < 2 else None, itertools.chain(first, batches)


def duplicate_batches(batches: Iterator[_Batch]) -> tuple[Iterator[_Batch], ...]:
    """Like `itertools.tee`, which frees its items only in blocks of 57."""
    queues: list[deque[_Batch]] = [deque(), deque()]

    def read_queue(own: deque[_Batch]) -> Iterator[_Batch]:
        while True:
            if not own:
                if (batch := next(batches, None)) is None:
                    return
                for queue in queues:
                    queue.append(batch)
            yield own.popleft()

    return tuple(map(read_queue, queues))


def pad_tuples(tuples: Tuples) -> Tuples:
    return [*tuples, np.full(len(tuples[0]), -1)]


def _find_early_filters(stage: Stage, input_count: int) -> dict[int, Expression]:
    """Return, by input below `input_count`, the conjuncts of the filter that can follow its join at once.

    Before the first join with several matches, tuples do not multiply, so the filter can wait.
    """
    conjuncts = stage.filter.list_conjuncts() if stage.filter else ()
    last_inputs = [max((item.input_index for item in c.arguments), default=0) for c in conjuncts]
    return {
        right: condition
        for right in range(min(stage.key_inputs[1:], default=input_count), input_count)
        if right in last_inputs
        and (
            condition := conjoin_expressions(
                [c for c, last in zip(conjuncts, last_inputs, strict=True) if last <= right]
            )
        )
    }


class DriverFilter(NamedTuple):
    """The leading conjuncts of a stage's filter that read only input 0, and the remaining conjuncts.

    A later conjunct could hide the failure of an earlier one. With these, the stage has the same rows and
    errors whether `condition` is evaluated before its joins or after them. Equal ones have the same `key`.
    """

    condition: Expression
    remainder: Expression | None
    key: str


def find_driver_filter(stage: Stage) -> DriverFilter | None:
    conjuncts = stage.filter.list_conjuncts() if stage.filter else ()
    leading = list(itertools.takewhile(lambda c: not any(a.input_index for a in c.arguments), conjuncts))
    if not (condition := conjoin_expressions(leading)):
        return None
    remainder = conjoin_expressions(conjuncts[len(leading) :])
    return DriverFilter(condition, remainder, repr((stage.inputs[0], condition)))


class TupleReader:
    """The inputs of `stage`. The dictionaries are by the index of the right input.

    `early_filters` cover only the first `filtered_input_count` inputs, if that is given.
    `unconditional_prefixes` identify the joins up to an input, where no expression has to reject a tuple.
    """

    def __init__(
        self,
        stage: Stage,
        relations: Mapping[str, Relation],
        layouts: Mapping[str, RelationLayout],
        filtered_input_count: int | None = None,
    ) -> None:
        self.early_filters = _find_early_filters(stage, filtered_input_count or len(stage.inputs))
        self.stage = stage
        self.tie_breaker_name = layouts[stage.name].tie_breaker_name
        self.relations = [relations[name] for name in stage.inputs]
        self.layouts = [layouts[name] for name in stage.inputs]
        self.joins = dict(enumerate(stage.joins, start=1))
        self.left_indexes: dict[int, JoinIndex] = {}
        self.right_indexes: dict[int, JoinIndex] = {}
        for right, join in self.joins.items():
            left, pairs = join.left_input, join.pruning_columns
            self.left_indexes[right] = JoinIndex(
                self.relations[left], self.layouts[left], join.left_columns, [name for name, _ in pairs]
            )
            self.right_indexes[right] = JoinIndex(
                self.relations[right], self.layouts[right], join.right_columns, [name for _, name in pairs]
            )
        # The early filter of the last join is optional, since the caller applies the whole filter.
        required = {*self.early_filters} - {len(stage.joins)}
        self.unconditional_prefixes = {
            right: repr((stage.inputs[: right + 1], stage.joins[:right]))
            for right in itertools.takewhile(
                lambda i: not (self.joins[i].condition or i in required), self.joins
            )
        }

    def is_selective(self, right: int) -> bool:
        """Return whether an expression may reject a tuple that ends with a key match in the input `right`."""
        return self.joins[right].condition is not None or right in self.early_filters

    def create_indexes(self) -> None:
        for index in (*self.left_indexes.values(), *self.right_indexes.values()):
            index.create_index()

    def cache_columns(self, tuples: Tuples) -> None:
        """Keep the columns that are read for the arrays of `tuples`, while those exist in this step.

        Few stages join a fan-out, so its tuples do not read the columns of all stages in advance.
        """
        changed_count = max(len(self.relations[0].added), len(self.relations[0].deleted))
        is_fan_out = len(tuples[0]) > _MIN_FAN_OUT_SIZE + 2 * changed_count
        for relation, slots in zip(self.relations, tuples, strict=False):
            relation.column_cache.add_slots(slots, reads_shared_names=not is_fan_out)

    def select_tuples(self, tuples: Tuples, is_selected: Mask) -> Tuples:
        """Like `take_tuples`, but the result takes its columns from those that are cached for `tuples`."""
        if len(indexes := is_selected.nonzero()[0]) == len(is_selected):
            return tuples
        pairs = zip(self.relations, tuples, strict=False)
        return [relation.column_cache.select_slots(slots, indexes) for relation, slots in pairs]

    def concatenate_changes(
        self, deleted: Tuples, added: Tuples, shared_searches: dict[Hashable, Tuples]
    ) -> Tuples:
        """Return `deleted` followed by `added`, with their cached columns."""
        if len(deleted[0]) == 0 or len(added[0]) == 0:
            return deleted if len(deleted[0]) else added
        if (key := tuple(map(id, [*deleted, *added]))) not in shared_searches:
            triples = zip(self.relations, deleted, added, strict=True)
            tuples = [relation.column_cache.concatenate_slots(old, new) for relation, old, new in triples]
            shared_searches[key] = [
                *tuples,
                *deleted,
                *added,
            ]  # It keeps the arrays, and so their identities.
        return shared_searches[key][: len(added)]

    def read_column(self, column: InputColumn, tuples: Tuples) -> pa.Array:
        return self.read_columns([column], tuples)[column]

    def read_columns(self, columns: Iterable[InputColumn], tuples: Tuples) -> dict[InputColumn, pa.Array]:
        """Return `columns` for each of `tuples`, visiting each input's rows once."""
        columns_by_input = defaultdict(list)
        for column in dict.fromkeys(columns):
            columns_by_input[column.input_index].append(column)
        arrays: dict[InputColumn, pa.Array] = {}
        for index, group in columns_by_input.items():
            names = self.layouts[index].get_stored_names(column.name for column in group)
            arrays.update(zip(group, self.relations[index].read_columns(names, tuples[index]), strict=True))
        return arrays

    def read_keys(self, tuples: Tuples) -> list[pa.Array]:
        """Return the key columns of the stage's output."""
        return self.read_row_ids(self.stage.key_inputs, tuples)

    def read_row_ids(self, input_indexes: Iterable[int], tuples: Tuples) -> list[pa.Array]:
        return [
            array.fill_null(_NO_ROW_ID) if array.null_count else array
            for index in input_indexes
            for array in self.relations[index].read_columns(self.relations[index].key_names, tuples[index])
        ]

    def find_unknown_keys(self, right: int, tuples: Tuples) -> Mask | None:
        """Return which `tuples` have an error in the left key of the input `right`, or None if none has."""
        left = self.joins[right].left_input
        relation, layout, masks = self.relations[left], self.layouts[left], []
        if len(relation.error_slots):
            names = layout.select_blocking_columns(self.joins[right].left_columns)
            masks = [find_error_cells(relation, layout, name, tuples[left]) for name in names]
        if left and (inherited := self.find_unknown_keys(left, tuples)) is not None:
            masks.append(inherited)
        return np.logical_or.reduce(masks) if masks else None

    def sample_right_key_errors(self, first_input: int, range_index: int) -> ErrorSample:
        """Return the errors in right keys from `first_input` on. Their rows might match any tuple."""
        sample = ErrorSample()
        for right in range(first_input, len(self.relations)):
            if range_index == 0 or not self.layouts[right].is_replicated:
                names = self.layouts[right].select_blocking_columns(self.joins[right].right_columns)
                sample += sample_cell_errors(self.relations[right], self.layouts[right], names)
        return sample
