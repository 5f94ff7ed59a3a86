"""The stored relations of a plan, and their columns. See `crossfeed.model.deltas` for their names."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import pyarrow as pa

from crossfeed.engine.relations.binding import split_view
from crossfeed.model.cell_errors import get_error_column_name
from crossfeed.model.clock import CLOCK_DESCRIPTION
from crossfeed.model.deltas import get_data_name
from crossfeed.model.operations import Aggregate, AsOfMatch, GroupSummary, Operation, TopRows, Unnest, Window
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import ROW_ID_COLUMN, Mirror, Plan, Stage
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.stored_view import Dimension, StoredRelation, StoredView
from crossfeed.model.types import get_arrow_type

SHARD_COLUMN = "shard"
COPY_KEY_SCHEMA = pa.schema(
    {SHARD_COLUMN: pa.uint16(), "row_digest": pa.large_binary(), "row_copy": pa.int64()}
)
"""What identifies a row in the mirror of a keyless table."""
GROUP_HASH_COLUMN = "group_hash"
ERROR_MASK_COLUMN = "error_mask"
ERROR_CAUSE_COLUMN = "error_cause"

_CAUSE_FIELD = pa.field(ERROR_CAUSE_COLUMN, pa.large_string())


@dataclass(frozen=True)
class RelationLayout:
    """How one relation is stored.

    A mirror row's key is one row id, which an update keeps and no other row ever gets. A stage output's
    key is the concatenated keys of the rows in its key inputs, with 0 where a left join found no match.

    Attributes:
        stored_names: The stored name of each data column, by its name in the plan.
        is_replicated: Whether every worker holds all partitions.
        error_names: The stored columns that are all NULL unless the row has an error.
        table: A mirror's table.
        companion_names: For each column of a mirror that can have errors, its companion's stored name.
        origin: For a stage that copies rows of one mirror with their primary key: that table, and the stored
            name of each column of the key.
        tie_breaker_name: For the input of a `TopRows` or a `Window` that has a tie breaker, that column.
    """

    schema: pa.Schema
    key_count: int
    stored_names: dict[str, str]
    is_replicated: bool = False
    error_names: tuple[str, ...] = ()
    table: TableSchema | None = None
    companion_names: dict[str, str] = field(default_factory=dict)
    origin: tuple[TableSchema, dict[str, str]] | None = None
    tie_breaker_name: str | None = None

    def get_stored_names(self, names: Iterable[str]) -> tuple[str, ...]:
        return tuple(
            "id0" if name == ROW_ID_COLUMN.name and self.table else self.stored_names[name] for name in names
        )

    def select_blocking_columns(self, names: Iterable[str]) -> list[str]:
        """Return those of `names` that can have an error which does not count as NULL."""
        if table := self.table:
            return [
                name for name in names if name in self.companion_names and name not in table.null_on_error
            ]
        return list(names) if self.error_names else []


def build_layout(
    columns: Sequence[Column], key_count: int, extra_fields: Sequence[pa.Field] = ()
) -> RelationLayout:
    fields = [(PARTITION_COLUMN, pa.uint16()), *((f"id{index}", pa.int64()) for index in range(key_count))]
    fields += [(get_data_name(index), get_arrow_type(column.type)) for index, column in enumerate(columns)]
    stored_names = {column.name: get_data_name(index) for index, column in enumerate(columns)}
    return RelationLayout(pa.schema([*fields, *extra_fields]), key_count, stored_names)


def build_layouts(plan: Plan) -> dict[str, RelationLayout]:
    """Return the layout of each mirror, stage output and operator's state, by name."""
    layouts = {mirror.name: _build_mirror_layout(mirror) for mirror in plan.mirrors}
    fact_stage = split_view(plan).fact_stage
    for stage in (*plan.stages[:-1], fact_stage):
        if not isinstance(stage, Stage):
            layouts[stage.name] = _build_operation_layout(stage, [layouts[name] for name in stage.inputs])
            continue
        key_count, has_errors = (
            _count_keys(stage, stage.key_inputs, layouts),
            _can_have_errors(stage, layouts),
        )
        if has_errors and stage is fact_stage:
            layouts[get_fact_errors_name(plan)], has_errors = _build_errors_layout(key_count), False
        layout = _build_stage_layout(stage.columns, key_count, stage.placement == "group", has_errors)
        layouts[stage.name] = replace(
            layout, is_replicated=plan.is_replicated(stage.name), origin=_find_origin(stage, layouts)
        )
        if lineage := _build_lineage_layout(stage, layouts):
            layouts[get_lineage_name(stage.name)] = lineage
    for ranking in (s for s in plan.stages if isinstance(s, TopRows | Window) and s.has_tie_breaker):
        [name] = ranking.inputs
        layouts[name] = replace(layouts[name], tie_breaker_name=ranking.order[-1][0])
    if plan.binding and _can_have_errors(checked := get_checked_stage(plan), layouts):
        layouts[get_flat_errors_name(plan)] = _build_errors_layout(
            _count_keys(checked, checked.key_inputs, layouts)
        )
    return layouts


def build_stored_view(plan: Plan) -> StoredView:
    layouts, stage, split = build_layouts(plan), plan.view, split_view(plan)
    input_count = len(split.fact_stage.inputs)
    dimensions = tuple(
        Dimension(
            StoredRelation(name, layouts[name].key_count, plan.get_columns(name)),
            join.kind,
            fact_key,
            join.right_columns,
        )
        for name, join, fact_key in zip(
            stage.inputs[input_count:], stage.joins[input_count - 1 :], split.fact_keys, strict=True
        )
    )
    fact = StoredRelation(stage.name, layouts[stage.name].key_count, split.fact_stage.columns)
    return StoredView(fact, split.outputs, dimensions, split.filters)


def get_fact_errors_name(plan: Plan) -> str:
    """Name the relation with a row for each of the view's stored rows that has an error."""
    return f"errors.fact{plan.view.name.removeprefix('view')}"


def get_flat_errors_name(plan: Plan) -> str:
    """Like `get_fact_errors_name`, for the flat rows of a view with late-bound dimensions."""
    return f"errors.flat{plan.view.name.removeprefix('view')}"


def get_lineage_name(stage_name: str) -> str:
    return f"{stage_name}.lineage"


def get_checked_stage(plan: Plan) -> Stage:
    """Return the view's whole stage, with the rows of all inputs in its key."""
    stage = plan.view
    return msgspec.structs.replace(stage, key_inputs=tuple(range(len(stage.inputs))))


def list_conditional_inputs(stage: Stage) -> list[int]:
    """Return the inputs whose row the output's key determines only through a join's condition."""
    joins = enumerate(stage.joins, start=1)
    return [right for right, join in joins if join.condition and right not in stage.key_inputs]


def _count_keys(stage: Stage, input_indexes: Iterable[int], layouts: Mapping[str, RelationLayout]) -> int:
    return sum(layouts[stage.inputs[index]].key_count for index in input_indexes)


def _find_origin(
    stage: Stage, layouts: Mapping[str, RelationLayout]
) -> tuple[TableSchema, dict[str, str]] | None:
    copies = {
        output.expression.arguments[0].name: get_data_name(index)
        for index, output in enumerate(stage.outputs)
        if output.expression.is_column
    }
    return None if stage.joins else _inherit_origin(layouts[stage.inputs[0]], copies)


def _inherit_origin(
    source: RelationLayout, copies: dict[str, str]
) -> tuple[TableSchema, dict[str, str]] | None:
    """`copies` has the stored name of each copied column of `source`."""
    table = source.table
    if source.origin:
        table, origin_names = source.origin
        by_stored_name = {
            stored: copies[name] for name, stored in source.stored_names.items() if name in copies
        }
        copies = {
            name: by_stored_name[stored] for name, stored in origin_names.items() if stored in by_stored_name
        }
    if table == CLOCK_DESCRIPTION.schema:  # No correction of the clock's row would remove an error.
        return None
    return (table, copies) if table and set(table.primary_key) <= set(copies) else None


def _can_have_errors(stage: Stage, layouts: Mapping[str, RelationLayout]) -> bool:
    return (
        stage.has_conditions
        or not all(output.expression.is_column for output in stage.outputs)
        or any(layouts[name].error_names for name in stage.inputs)
    )


def _build_mirror_layout(mirror: Mirror) -> RelationLayout:
    shard_fields = [pa.field(SHARD_COLUMN, pa.uint16())] if mirror.shard_count > 1 else []
    layout = build_layout(
        mirror.table.columns, 1, shard_fields if mirror.table.primary_key else COPY_KEY_SCHEMA
    )
    companions = {
        name: stored_name
        for name in layout.stored_names
        if (stored_name := layout.stored_names.get(get_error_column_name(name)))
    }
    return replace(
        layout, error_names=tuple(companions.values()), table=mirror.table, companion_names=companions
    )


def _build_stage_layout(
    columns: Sequence[Column], key_count: int, is_grouped: bool, has_errors: bool
) -> RelationLayout:
    fields = [pa.field(GROUP_HASH_COLUMN, pa.uint64())] if is_grouped else []
    fields += [pa.field(ERROR_MASK_COLUMN, pa.int64()), _CAUSE_FIELD] if has_errors else []
    return replace(build_layout(columns, key_count, fields), error_names=(ERROR_MASK_COLUMN,) * has_errors)


def _build_operation_layout(operation: Operation, inputs: Sequence[RelationLayout]) -> RelationLayout:
    if isinstance(operation, Aggregate):
        has_errors = (operation.defers_errors or operation.keeps_errors) and bool(inputs[0].error_names)
        return _build_stage_layout(operation.columns, 1, is_grouped=True, has_errors=has_errors)
    keyed_inputs = inputs[:1] if isinstance(operation, AsOfMatch) else inputs
    key_count = max((layout.key_count for layout in keyed_inputs), default=1) + isinstance(operation, Unnest)
    has_errors = any(layout.error_names for layout in inputs) and not isinstance(operation, GroupSummary)
    layout = _build_stage_layout(operation.columns, key_count, bool(operation.partition_by), has_errors)
    if isinstance(operation, TopRows | Window | AsOfMatch):
        return replace(layout, origin=_inherit_origin(inputs[0], layout.stored_names))
    return layout


def _build_errors_layout(key_count: int) -> RelationLayout:
    return replace(build_layout((), key_count, [_CAUSE_FIELD]), error_names=(ERROR_CAUSE_COLUMN,))


def _build_lineage_layout(stage: Stage, layouts: Mapping[str, RelationLayout]) -> RelationLayout | None:
    """Return None if only stable expressions decide which rows the stage has, and where they are stored."""
    outputs = {output.column.name: output for output in stage.outputs}
    partition_key = [outputs[name] for name in stage.partition_by]
    is_selective = stage.has_conditions or stage.match_limit
    if stage.is_stable or (not is_selective and all(item.expression.is_column for item in partition_key)):
        return None
    row_ids = [Column("", "BIGINT")] * _count_keys(stage, list_conditional_inputs(stage), layouts)
    truncation_flags = [Column("", "BOOLEAN")] if stage.match_limit else []
    columns = [*row_ids, *(item.column for item in partition_key), *truncation_flags]
    return build_layout(columns, layouts[stage.name].key_count)
