"""Converts pipelines to a `Plan`: keeps only the variables that later stages use, and assigns names."""

import itertools
import re
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from crossfeed.model.operations import Aggregate, AsOfMatch, Operation, TopRows, UnionAll, Window
from crossfeed.model.plan import Expression, InputColumn, Join, Mirror, Output, Plan, Stage
from crossfeed.model.schema import Column, TableDescription
from crossfeed.model.types import SourceType, get_carried_type
from crossfeed.planner.logical import Applied, Derived, Projection, Scan
from crossfeed.planner.pipeline import Exchange, Pipeline, build_pipeline
from crossfeed.planner.scalar import Scalar, Variable, conjoin_scalars
from crossfeed.planner.source_types.nesting import NestedType
from crossfeed.planner.syntax import build_refusal

# The text form of these types cannot be cast back. It omits the type of the value, or in a list of JSON
# writes a NULL element as text that is not JSON.
_UNTAGGED_TEXT_PATTERN = re.compile(r"\b(UNION\(|VARIANT\b|JSON\[)")


def emit_plan(pipeline: Pipeline, outputs: Sequence[tuple[str, Scalar]]) -> Plan:
    """Return the plan whose view is the named `outputs` of `pipeline`."""
    emitter = _Emitter()
    emitter.stages.append(emitter.build_stage(pipeline, outputs, (), "view"))
    mirrors = tuple(
        Mirror(name, schema.select_columns(emitter.mirror_columns[name]), table.shard_count)
        for name, table in emitter.mirror_tables.items()
        for schema in [table.schema.add_error_columns(table.fallible_columns)]
    )
    return Plan(mirrors, tuple(emitter.stages))


def get_stored_source_type(value: Scalar) -> SourceType | None:
    is_stored = value.type == "VARCHAR" and not isinstance(value.source_type, NestedType)
    return value.source_type if is_stored else None


def _find_ranked_row_key(
    relation: Scan | Derived | Exchange, is_ranked: bool = False
) -> tuple[Variable, ...]:
    """If the rows of `relation` are those of one table, ranked or with a constant key, return its key."""
    if isinstance(relation, Scan):
        return relation.primary_key if is_ranked else ()
    if isinstance(relation, Applied):
        is_ranking = isinstance(relation.operation, TopRows | Window | AsOfMatch)
        return _find_ranked_row_key(relation.inputs[0], is_ranked=True) if is_ranking else ()
    if isinstance(relation, Projection):
        source = build_pipeline(relation.source.root)
    else:
        assert isinstance(relation, Exchange)
        source = relation.source
        is_ranked |= any(not value.variables for value in relation.computed.values())
    return () if source.joins else _find_ranked_row_key(source.inputs[0], is_ranked)


def _is_driver(relation: Scan | Derived | Exchange) -> bool:
    if isinstance(relation, Exchange):
        return _is_driver(relation.source.inputs[0])
    return isinstance(relation, Derived) and relation.is_driver


def _can_limit_matches(pipeline: Pipeline) -> bool:
    joins = [(join.kind, join.condition, join.is_unique) for join in pipeline.joins]
    return joins == [("inner", None, False)] and _is_driver(pipeline.inputs[0])


class _Emitter:
    def __init__(self) -> None:
        self.stages: list[Stage | Operation] = []
        self.mirror_tables: dict[str, TableDescription] = {}
        self.mirror_columns: dict[str, set[str]] = {}
        self._mirror_names: dict[tuple[str, str], str] = {}
        self._derived_names: dict[tuple[Derived, frozenset[Variable]], str] = {}
        self._relation_names = {"view"}

    def build_stage(
        self,
        pipeline: Pipeline,
        outputs: Sequence[tuple[str, Scalar]],
        partition_by: tuple[str, ...],
        name: str,
    ) -> Stage:
        """Emit the inputs of `pipeline`, and return its stage."""
        for column_name, value in outputs:
            if _UNTAGGED_TEXT_PATTERN.search(value.type):
                construct = f'the type {value.type} of the column "{column_name}"'
                raise build_refusal(construct, "Cast it to another type.")
        row_filter = conjoin_scalars(pipeline.filters)
        scalars = [row_filter, *(join.condition for join in pipeline.joins), *(value for _, value in outputs)]
        used = {variable for scalar in scalars if scalar for variable in scalar.variables}
        used.update(key for join in pipeline.joins for key in join.left_keys + join.right_keys)
        used.update(key for join in pipeline.joins for pair in join.pruning_keys for key in pair)
        # The report of a failure names the source row.
        fallible = {v for scalar in scalars if scalar and scalar.is_fallible for v in scalar.variables}
        for index in {pipeline.input_indexes[variable] for variable in fallible}:
            used.update(_find_ranked_row_key(pipeline.inputs[index]))

        columns: dict[Variable, InputColumn] = {}
        input_names = {}
        # The driving input is emitted last, which puts its mirrors last in backfill order.
        for index in (*range(1, len(pipeline.inputs)), 0):
            variables = [v for v, holder in pipeline.input_indexes.items() if holder == index and v in used]
            relation = pipeline.inputs[index]
            if isinstance(relation, Scan):
                input_names[index], names = (
                    self._emit_mirror(relation, variables),
                    [v.name for v in variables],
                )
            elif isinstance(relation, Derived):
                input_names[index] = self._emit_derived(relation, relation.optional.difference(variables))
                names = list(map(relation.get_name, variables))
            else:
                input_names[index], names = self._emit_exchange(relation, variables)
            columns |= {v: InputColumn(index, name) for v, name in zip(variables, names, strict=True)}

        joins = tuple(
            Join(
                join.kind,
                columns[join.left_keys[0]].input_index,
                tuple(columns[key].name for key in join.left_keys),
                tuple(columns[key].name for key in join.right_keys),
                _build_expression(join.condition, columns) if join.condition else None,
                tuple((columns[left].name, columns[right].name) for left, right in join.pruning_keys),
            )
            for join in pipeline.joins
        )
        return Stage(
            name=name,
            inputs=tuple(input_names[index] for index in sorted(input_names)),
            joins=joins,
            filter=_build_expression(row_filter, columns) if row_filter else None,
            outputs=tuple(
                Output(
                    Column(n, value.type, get_stored_source_type(value)),
                    _build_expression(value, columns),
                )
                for n, value in outputs
            ),
            key_inputs=(0, *(index for index, join in enumerate(pipeline.joins, 1) if not join.is_unique)),
            partition_by=partition_by,
        )

    def _emit_mirror(self, scan: Scan, variables: Sequence[Variable]) -> str:
        schema = scan.table.schema
        if (schema.source, schema.name) not in self._mirror_names:
            self._mirror_names[schema.source, schema.name] = self._reserve_name(
                f"{schema.source}_{schema.name}"
            )
        name = self._mirror_names[schema.source, schema.name]
        self.mirror_tables.pop(name, None)
        self.mirror_tables[name] = scan.table
        self.mirror_columns.setdefault(name, set()).update(variable.name for variable in variables)
        return name

    def _emit_exchange(self, exchange: Exchange, variables: Sequence[Variable]) -> tuple[str, list[str]]:
        """Emit the stage of `exchange`, and return its name and the column names of `variables`."""
        names: dict[Variable, str] = {}
        # A partition key may repeat a variable, as in `b.x = a.k1 AND b.x = a.k2`.
        for variable in dict.fromkeys([*variables, *exchange.partition_by]):
            names[variable] = make_unique_name(variable.name, names.values())
        outputs = [(name, exchange.computed.get(v) or Scalar.from_variable(v)) for v, name in names.items()]
        stage = self.build_stage(exchange.source, outputs, tuple(names[v] for v in exchange.partition_by), "")
        stage = replace(stage, cancels_updates=exchange.cancels_updates, placement=exchange.placement)
        return self._add_stage(stage), [names[variable] for variable in variables]

    def _emit_derived(self, relation: Derived, unused: frozenset[Variable]) -> str:
        """Emit the stages of `relation` without the variables `unused`, and return the last one's name."""
        if (relation, unused) in self._derived_names:
            return self._derived_names[relation, unused]
        stage: Stage | Operation
        if isinstance(relation, Applied):
            if isinstance(relation.operation, AsOfMatch):  # Its left rows must be last in backfill order.
                self._emit_derived(relation.inputs[1], unused)
            inputs = tuple(self._emit_derived(item, unused) for item in relation.inputs)
            columns = (
                Column(name, item.type) for name, item in relation.variables.items() if item not in unused
            )
            stage = replace(relation.operation, inputs=inputs, columns=tuple(columns))
            if isinstance(stage, UnionAll):
                stage = replace(stage, branch_counts=tuple(map(self._count_branches, inputs)))
        else:
            assert isinstance(relation, Projection)
            outputs = [item for item in relation.source.outputs if relation.variables[item[0]] not in unused]
            pipeline = build_pipeline(relation.source.root)
            stage = self.build_stage(pipeline, outputs, relation.partition_by, "")
            if not relation.is_replicated:
                stage = replace(stage, placement="group" if relation.partition_by else "local")
            if _can_limit_matches(pipeline):
                stage = replace(stage, match_limit=relation.match_limit)
        return self._derived_names.setdefault((relation, unused), self._add_stage(stage))

    def _count_branches(self, relation: str) -> int:
        """Return how many branches of unions the first column of the key of `relation` tells apart."""
        stage = next((item for item in self.stages if item.name == relation), None)
        if stage is None or isinstance(stage, Aggregate) or not stage.inputs:
            return 1
        return (
            sum(stage.branch_counts) if isinstance(stage, UnionAll) else self._count_branches(stage.inputs[0])
        )

    def _add_stage(self, stage: Stage | Operation) -> str:
        """Return the name of an equal stage, which is added if there is none."""
        if name := next((other.name for other in self.stages if replace(other, name="") == stage), ""):
            return name
        prefix = type(stage).__name__
        suffix = f"_by_{'_'.join(stage.partition_by)}" if stage.partition_by else ""
        if isinstance(stage, Stage):
            prefix = "join" if stage.joins else stage.inputs[0]
            suffix = suffix or ("_local" if stage.placement == "local" else "_replicated")
        self.stages.append(replace(stage, name=self._reserve_name(prefix + suffix)))
        return self.stages[-1].name

    def _reserve_name(self, text: str) -> str:
        name = make_unique_name(re.sub("[^a-z0-9_]", "_", text.lower())[:60], self._relation_names)
        self._relation_names.add(name)
        return name


def make_unique_name(name: str, used_names: Collection[str]) -> str:
    candidates = itertools.chain([name], (f"{name}_{number}" for number in itertools.count(2)))
    return next(candidate for candidate in candidates if candidate not in used_names)


def _build_expression(scalar: Scalar, columns: dict[Variable, InputColumn]) -> Expression:
    """Return `scalar` as an expression whose arguments and result have carried types."""
    arguments = tuple(columns[variable] for variable in scalar.variables)
    if scalar.variable:
        return Expression("a0", arguments)
    argument_sql = {
        variable: f"a{index}" if _is_flat(variable.type) else f"CAST(a{index} AS {variable.type})"
        for index, variable in enumerate(scalar.variables)
    }
    sql = scalar.format_sql(argument_sql.__getitem__)
    conjuncts = tuple(_build_expression(conjunct, columns) for conjunct in scalar.conjuncts)
    return Expression(sql if _is_flat(scalar.type) else f"CAST({sql} AS VARCHAR)", arguments, conjuncts)


def _is_flat(sql_type: str) -> bool:
    return get_carried_type(sql_type) == sql_type
