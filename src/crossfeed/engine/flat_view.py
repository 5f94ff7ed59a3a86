"""The flat rows of a stored view, computed by running its binding as an ordinary join stage."""

from collections.abc import Iterable, Iterator, Mapping

import pyarrow as pa

from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.engine.joins.tuples import TupleReader, concatenate_tuples
from crossfeed.engine.relations.layout import build_layout
from crossfeed.engine.relations.relation import Relation
from crossfeed.model.deltas import Delta
from crossfeed.model.plan import Join, Stage, conjoin_expressions
from crossfeed.model.stored_view import StoredView


class FlatView:
    """Holds a view's relations. A flat row has the keys of its rows in all of them, then the outputs."""

    def __init__(self, view: StoredView) -> None:
        layouts = {item.name: build_layout(item.columns, item.key_count) for item in view.relations}
        self.relations = {name: Relation(layout.schema) for name, layout in layouts.items()}
        stage = Stage(
            view.fact.name,
            tuple(relation.name for relation in view.relations),
            tuple(Join(item.kind, 0, item.fact_columns, item.dimension_columns) for item in view.dimensions),
            conjoin_expressions(view.filters),
            view.outputs,
            tuple(range(len(view.relations))),
        )
        self._reader = TupleReader(stage, self.relations, layouts, filtered_input_count=1)
        self._evaluator = ExpressionEvaluator()
        self._names = build_layout(view.columns, view.flat_key_count).schema.names[1:]

    def apply_deltas(self, deltas: Mapping[str, Delta]) -> tuple[pa.Table, Iterator[pa.Table]]:
        """Return the deleted keys, and the inserted flat rows, which must be read before the next call.

        The keys include those of rows that the view's filters had excluded.
        """
        for name, relation in self.relations.items():
            relation.end_step()
            relation.end_version(0)
            relation.commit(0)
            if name in deltas:
                relation.apply_delta(deltas[name])
        join = DeltaJoin(self._reader, self._evaluator)
        no_tuples = [NO_SLOTS] * len(self._reader.relations)
        keys = self._reader.read_keys(concatenate_tuples([*join.iterate_deleted()] or [no_tuples]))
        return pa.table(keys, self._names[: len(keys)]), self._read_added_rows(join)

    def bind_facts(self, tables: Iterable[pa.Table], keeps_rows: bool) -> Iterator[pa.Table]:
        """Yield the flat rows for `tables` of new fact rows. `keeps_rows` prepares for `apply_deltas`."""
        previous: list[pa.Table] = []
        for rows in tables:
            yield from self.apply_deltas({self._reader.stage.name: Delta.from_tables(previous, [rows])})[1]
            previous = [] if keeps_rows else [rows]

    def _read_added_rows(self, join: DeltaJoin) -> Iterator[pa.Table]:
        for batch in join.iterate_added():
            tuples, values, *_ = join.evaluator.evaluate_without_errors(batch, self._reader.stage.outputs)
            yield pa.table([*self._reader.read_keys(tuples), *values], self._names)
