"""Updates of a build for a change of a column's `SourceType`, which leaves the stored values valid.

Capture stores no change until the builds know its columns' source types. An enum's new value does not reorder
the others, so only a build that compares by that order must be replaced, and it fails on such a value.
"""

from typing import Any

import msgspec
from msgspec.structs import replace

from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import covers_source_type
from crossfeed.planner.source_types.comparisons import ENUM_ORDER_FUNCTION
from crossfeed.storage.records import ViewDefinition


def update_source_types(definition: ViewDefinition, mirror: Mirror, actual: TableSchema) -> ViewDefinition:
    """Return `definition` with the source types that the table of its `mirror` has in `actual`."""
    actual_types = {(column.name, column.type): column.source_type for column in actual.columns}
    columns = tuple(
        column if covers_source_type(column.source_type, found) else replace(column, source_type=found)
        for column in mirror.table.columns
        for found in [actual_types.get((column.name, column.type), column.source_type)]
    )
    if columns == mirror.table.columns:
        return definition
    updated = replace(mirror, table=replace(mirror.table, columns=columns))
    mirrors = tuple(updated if item.name == mirror.name else item for item in definition.plan.mirrors)
    plan, is_outdated = msgspec.to_builtins(replace(definition.plan, mirrors=mirrors)), definition.is_outdated
    for old, new in zip(mirror.table.columns, columns, strict=True):
        if not covers_source_type(new.source_type, old.source_type):
            is_outdated = True
        elif old != new:
            plan = _substitute_value(plan, *msgspec.to_builtins([old.source_type, new.source_type]))
            is_outdated |= ENUM_ORDER_FUNCTION in repr(plan)
    return replace(definition, plan=msgspec.convert(plan, Plan), is_outdated=is_outdated)


def _substitute_value(value: Any, old: Any, new: Any) -> Any:
    if isinstance(value, dict):
        return (
            new if value == old else {key: _substitute_value(item, old, new) for key, item in value.items()}
        )
    return [_substitute_value(item, old, new) for item in value] if isinstance(value, list | tuple) else value
