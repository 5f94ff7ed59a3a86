"""The stored columns of each relation in a plan. See `crossfeed.model.deltas` for their names."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import pyarrow as pa

from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Plan
from crossfeed.model.schema import Column
from crossfeed.model.types import get_arrow_type

SHARD_COLUMN = "shard"


@dataclass(frozen=True)
class RelationLayout:
    """How one relation is stored.

    A mirror row's key is one row id, which is unique in the view and never reused. A stage output's key
    is the concatenated keys of the rows in its key inputs, with 0 where a left join found no match.

    Attributes:
        stored_names: The stored name of each data column, by its name in the plan.
        is_replicated: Whether every worker holds all partitions.
    """

    schema: pa.Schema
    key_count: int
    stored_names: dict[str, str]
    is_replicated: bool

    def get_stored_names(self, names: Iterable[str]) -> tuple[str, ...]:
        return tuple(self.stored_names[name] for name in names)


def _build_layout(
    columns: Sequence[Column], key_count: int, *, has_shards: bool = False, is_replicated: bool = False
) -> RelationLayout:
    fields = [(PARTITION_COLUMN, pa.uint16()), *((f"id{index}", pa.int64()) for index in range(key_count))]
    stored_names = {column.name: f"c{index}" for index, column in enumerate(columns)}
    fields += [(stored_names[column.name], get_arrow_type(column.type)) for column in columns]
    if has_shards:
        fields.append((SHARD_COLUMN, pa.uint16()))
    return RelationLayout(pa.schema(fields), key_count, stored_names, is_replicated)


def build_layouts(plan: Plan) -> dict[str, RelationLayout]:
    """Return the layout of each mirror and stage, by name."""
    layouts = {
        mirror.name: _build_layout(mirror.table.columns, 1, has_shards=mirror.shard_count > 1)
        for mirror in plan.mirrors
    }
    for stage in plan.stages:
        layouts[stage.name] = _build_layout(
            [output.column for output in stage.outputs],
            sum(layouts[stage.inputs[index]].key_count for index in stage.key_inputs),
            is_replicated=not stage.partition_by and stage is not plan.stages[-1],
        )
    return layouts
