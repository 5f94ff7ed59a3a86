"""Finds the rows of a mirror that cannot affect the view: those that fail a predicate or a semijoin."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping

from crossfeed.model.plan import InputColumn, Mirror, Plan, Semijoin, Stage
from crossfeed.model.predicates import Predicate, unite_predicates
from crossfeed.planner.predicates import extract_predicate
from crossfeed.planner.sandbox import Sandbox


class ReductionFinder:
    def __init__(self, plan: Plan, sandbox: Sandbox) -> None:
        self._plan = plan
        self._sandbox = sandbox
        self._uses: dict[str, list[tuple[Stage, int]]] = defaultdict(list)
        self._use_counts = Counter(name for stage in plan.stages for name in stage.inputs)
        for stage in plan.join_stages:
            for index, name in enumerate(stage.inputs):
                self._uses[name].append((stage, index))

    def find_predicate(self, mirror: Mirror) -> Predicate:
        if not mirror.table.primary_key:  # Only a full mirror can count a row's copies.
            return ()
        return unite_predicates([self._find_input_predicate(*use) for use in self._uses[mirror.name]] or [()])

    def find_semijoins(self, mirror: Mirror) -> list[Semijoin]:
        """Return the semijoins, each of which holds by itself. The join that reads the mirror is first."""
        names = [column.name for column in mirror.table.columns if column.type not in ("FLOAT", "DOUBLE")]
        return list(self._follow_columns(mirror.name, {n: n for n in names if mirror.table.primary_key}))

    def _find_input_predicate(self, stage: Stage, index: int) -> Predicate:
        """Return a predicate that holds for every row of one input that affects the stage's output."""
        types = {InputColumn(index, c.name): c.type for c in self._plan.get_columns(stage.inputs[index])}
        padded = {other for other in range(len(stage.inputs)) if _is_padded(stage, other)}
        # A join's condition precedes the filter, so it would see the tuples that the predicate leaves padded.
        is_padding_read = any(
            argument.input_index in padded - {right}
            for right, join in enumerate(stage.joins, start=1)
            for argument in (join.condition.arguments if join.condition else ())
        )
        predicate: Predicate = ()
        if stage.filter and not is_padding_read:
            predicate = extract_predicate(stage.filter, types, padded, self._sandbox)
        if _is_padded(stage, index):
            # Without the row, its matches would be padded. The clause must reject those too.
            predicate = tuple(clause for clause in predicate if all(c.operator != "IS NULL" for c in clause))
        if index and (condition := stage.joins[index - 1].condition):
            predicate += extract_predicate(condition, types, (), self._sandbox)
        return tuple(dict.fromkeys(predicate))

    def _follow_columns(self, relation: str, origins: Mapping[str, str]) -> Iterator[Semijoin]:
        """`origins` has the mirror's column for each column of `relation` that is a copy of one."""
        if not len(self._uses[relation]) == self._use_counts[relation] == 1:
            return
        [(stage, index)] = self._uses[relation]
        computed_names = {
            output.column.name
            for source in self._plan.join_stages
            if source.name == relation
            for output in source.outputs
            if not output.expression.is_column
        }
        for right, join in enumerate(stage.joins, start=1):
            if right == index:
                own_columns, other, other_columns = join.right_columns, join.left_input, join.left_columns
            elif join.left_input == index and join.kind == "inner" and not _is_padded(stage, index):
                own_columns, other, other_columns = join.left_columns, right, join.right_columns
            else:
                continue
            # A row that matches the whole key also matches the part of it that is not computed.
            pairs = [
                pair for pair in zip(own_columns, other_columns, strict=True) if pair[0] not in computed_names
            ]
            if not pairs:
                continue
            own_columns, other_columns = zip(*pairs, strict=True)
            columns = tuple(origins[name] for name in own_columns if name in origins)
            if len(set(columns)) == len(own_columns) == len(set(other_columns)):
                partitioning = self._plan.get_partition_key(stage.inputs[other])
                yield Semijoin(
                    columns,
                    stage.inputs[other],
                    other_columns,
                    self._find_input_predicate(stage, other),
                    tuple(map(other_columns.index, partitioning))
                    if {*partitioning} <= {*other_columns}
                    else (),
                )
        if not _is_padded(stage, index):
            copies = {
                output.column.name: origins[argument.name]
                for output in stage.outputs
                for argument in output.expression.arguments
                if output.expression.is_column and argument.input_index == index and argument.name in origins
            }
            yield from self._follow_columns(stage.name, copies)


def _is_padded(stage: Stage, index: int) -> bool:
    return index > 0 and stage.joins[index - 1].kind == "left"
