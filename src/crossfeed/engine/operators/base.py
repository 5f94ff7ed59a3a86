"""The interface of operators: from the deltas of their inputs to an output delta and errors."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Generator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, find_members, get_arrays
from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.distribution.routing import Delivery, Router
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.tuples import split_tuples
from crossfeed.engine.mirrors.partial_mirror import Lookups
from crossfeed.engine.relations.layout import RelationLayout
from crossfeed.engine.relations.relation import UNCHANGED, Relation
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import Operation
from crossfeed.model.plan import Plan
from crossfeed.model.row_errors import NO_ERRORS, ErrorSample, ViewErrors


@dataclass(frozen=True)
class RangeState:
    """What the operators of one partition range share. `relations` are all of their durable state.

    `plan` is that of any view which needs the operator. The other attributes cover the whole group.
    """

    plan: Plan
    layouts: Mapping[str, RelationLayout]
    relations: Mapping[str, Relation]
    router: Router
    evaluator: ExpressionEvaluator
    spreadable_names: Collection[str]


class OperatorResult(NamedTuple):
    """`delta` is None if nothing has changed. `errors` are all that the operator has after the step."""

    delta: Delta | None
    errors: ViewErrors = NO_ERRORS


class ExclusiveRound(list[Delivery]):
    """Deliveries that are exchanged at once. No other operator runs before their operator continues."""


OperatorRun = Generator[list[Delivery] | Lookups, Any, OperatorResult]


class Operator(ABC):
    """One node of a dataflow, in one range.

    An operator keeps durable state only in relations that `build_layouts` declares. The dataflow stores,
    loads, repartitions and rolls back those. If a relation has the operator's name, it holds its output.
    """

    @abstractmethod
    def list_inputs(self, step: Step) -> Sequence[str]:
        """Return the names of the operators that must finish first."""

    @abstractmethod
    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        """Compute the output's delta from those of the inputs.

        Yielding deliveries exchanges rows with this operator in the other ranges, and gives what this range
        has received. All ranges must do so equally often, whatever rows they have, or agree on further rounds
        by what they have sent to all.
        """

    def clear_caches(self) -> None:  # noqa: B027
        """Forget what was derived from the relations, which have changed other than by a step."""

    def close(self) -> None:  # noqa: B027
        """Detach from the relations, which outlive the operator if another view needs them."""


class LocalOperator(Operator):
    """An operator whose output rows, which `relation` holds, stay in the range of its input rows."""

    def __init__(self, operation: Operation, state: RangeState) -> None:
        self._input_relations = [state.relations[name] for name in operation.inputs]
        self._input_names = operation.inputs
        self.relation = state.relations[operation.name]
        self.relation.create_index(self.relation.key_names)

    @abstractmethod
    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        """Yield the output's delta in parts, if an input has changed. Each is applied before the next."""

    def sample_errors(self) -> ErrorSample:
        """Return the errors of the inputs that the output's rows cannot carry."""
        return ErrorSample()

    def list_inputs(self, step: Step) -> Sequence[str]:
        return self._input_names

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        yield from ()
        if any(deltas):
            input_size = max(relation.estimate_row_size() for relation in self._input_relations)
            for delta in self.iterate_deltas(context.get_batch_row_count([self.relation], input_size)):
                self.relation.apply_delta(delta)
        return OperatorResult(self.relation.read_delta(), ViewErrors(self.sample_errors()))

    def iterate_deletes(self, source: Relation, batch_row_count: int) -> Iterator[Delta]:
        """Delete the output rows that have the keys of the deleted rows of `source`."""
        for [slots] in split_tuples([source.deleted], batch_row_count):
            yield Delta.from_tables([source.read_rows(source.key_names, slots)], [])

    def replace_rows(self, old_slots: Indexes, batches: Iterable[pa.Table]) -> Iterator[Delta]:
        """Write `batches`, except for rows that are stored already, and delete the other `old_slots`.

        A row may have the key of one that is not in `old_slots`, and then replaces that too.
        """
        relation, key_names, matched = self.relation, self.relation.key_names, [NO_SLOTS]
        for rows in batches:
            matched.append(relation.probe(key_names, get_arrays(rows, key_names), UNCHANGED)[1])
            yield relation.cancel_updates(Delta(relation.read_rows(key_names, matched[-1]), rows))
        for [slots] in split_tuples([old_slots[~find_members(old_slots, np.concatenate(matched))]]):
            yield Delta.from_tables([relation.read_rows(key_names, slots)], [])


class LinearOperator(LocalOperator):
    """Each input row has output rows of its own."""

    @abstractmethod
    def compute_delta(self, deltas: Sequence[Delta | None]) -> Delta:
        """`deltas` has a part of one input's delta."""

    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        deltas = [relation.read_delta() for relation in self._input_relations]
        for index, delta in enumerate(deltas):
            for part in delta.split(batch_row_count) if delta else ():
                yield self.compute_delta([part if other == index else None for other in range(len(deltas))])
