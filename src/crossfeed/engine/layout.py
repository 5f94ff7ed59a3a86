"""The stored columns of each relation in a plan. See `crossfeed.model.deltas` for their names."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import pyarrow as pa

from crossfeed.engine.dimensions import find_dimension_groups
from crossfeed.engine.partitioning import find_spreadable_relations
from crossfeed.model.deltas import OverlayColumns, get_data_name, get_reference_name
from crossfeed.model.fan_outs import TAG_COLUMN
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Plan
from crossfeed.model.schema import Column
from crossfeed.model.types import get_arrow_type

SHARD_COLUMN = "shard"


@dataclass(frozen=True)
class OverlayLayout:
    """The outputs of a view that depend on one dimension alone.

    `fixed_columns` are that input's columns with any other use: in a join, a filter or another output.
    """

    input_index: int
    output_indexes: tuple[int, ...]
    fixed_columns: tuple[str, ...]


@dataclass(frozen=True)
class RelationLayout:
    """How one relation is stored.

    A mirror row's key is one row id, which an update keeps and no other row ever gets. A stage output's
    key is the concatenated keys of the rows in its key inputs, with 0 where a left join found no match.

    Attributes:
        stored_names: The stored name of each data column, by its name in the plan.
        is_replicated: Whether every worker holds all partitions.
    """

    schema: pa.Schema
    key_count: int
    stored_names: dict[str, str]
    is_replicated: bool
    overlays: tuple[OverlayLayout, ...]

    @property
    def overlay_columns(self) -> OverlayColumns:
        return tuple(overlay.output_indexes for overlay in self.overlays)

    @property
    def has_tags(self) -> bool:
        return TAG_COLUMN in self.schema.names

    def get_stored_names(self, names: Iterable[str]) -> tuple[str, ...]:
        return tuple(self.stored_names[name] for name in names)


def _build_layout(
    columns: Sequence[Column],
    key_count: int,
    *,
    has_shards: bool = False,
    has_tags: bool = False,
    is_replicated: bool = False,
    overlays: tuple[OverlayLayout, ...] = (),
) -> RelationLayout:
    fields = [(PARTITION_COLUMN, pa.uint16()), *((f"id{index}", pa.int64()) for index in range(key_count))]
    stored_names = {column.name: get_data_name(index) for index, column in enumerate(columns)}
    fields += [(stored_names[column.name], get_arrow_type(column.type)) for column in columns]
    fields += [(get_reference_name(index), pa.int64()) for index in range(len(overlays))]
    if has_tags:
        fields.append((TAG_COLUMN, pa.int64()))
    if has_shards:
        fields.append((SHARD_COLUMN, pa.uint16()))
    return RelationLayout(pa.schema(fields), key_count, stored_names, is_replicated, overlays)


def _find_overlays(plan: Plan, layouts: Mapping[str, RelationLayout]) -> tuple[OverlayLayout, ...]:
    """A dimension is replicated, or the view's input 0 has been partitioned by its key."""
    stage, spreadable, overlays = plan.stages[-1], find_spreadable_relations(plan), []
    for input_index, join in enumerate(stage.joins, start=1):
        name = stage.inputs[input_index]
        is_dimension = layouts[name].is_replicated or (
            stage.inputs[0] in spreadable and name not in spreadable
        )
        if not is_dimension or layouts[name].key_count > 1 or stage.inputs.count(name) > 1:
            continue
        output_indexes = tuple(
            index
            for index, output in enumerate(stage.outputs)
            if {argument.input_index for argument in output.expression.arguments} == {input_index}
        )
        other_uses = [
            stage.filter,
            *(item.condition for item in stage.joins),
            *(output.expression for index, output in enumerate(stage.outputs) if index not in output_indexes),
        ]
        fixed_columns = {
            *join.right_columns,
            *(
                column
                for item in stage.joins
                if item.left_input == input_index
                for column in item.left_columns
            ),
            *(a.name for use in other_uses if use for a in use.arguments if a.input_index == input_index),
        }
        output_indexes = tuple(
            index
            for index in output_indexes
            if any(
                argument.name not in fixed_columns for argument in stage.outputs[index].expression.arguments
            )
        )
        if output_indexes:
            overlays.append(OverlayLayout(input_index, output_indexes, tuple(sorted(fixed_columns))))
    return tuple(overlays)


def build_layouts(plan: Plan) -> dict[str, RelationLayout]:
    """Return the layout of each mirror and stage, by name."""
    layouts = {
        mirror.name: _build_layout(mirror.table.columns, 1, has_shards=mirror.shard_count > 1)
        for mirror in plan.mirrors
    }
    dimensions = {name for group in find_dimension_groups(plan) for name in group.relations}
    for stage in plan.stages:
        layouts[stage.name] = _build_layout(
            [output.column for output in stage.outputs],
            sum(layouts[stage.inputs[index]].key_count for index in stage.key_inputs),
            has_tags=bool(dimensions) if stage is plan.stages[-1] else stage.name in dimensions,
            is_replicated=not stage.partition_by and stage is not plan.stages[-1],
            overlays=_find_overlays(plan, layouts) if stage is plan.stages[-1] else (),
        )
    return layouts
