"""Updates of a build for a change of a column's `SourceType`, which leaves the stored values valid.

Capture stores no change until the builds know its columns' source types. An enum's new value does not reorder
the others, so only a build with it in `Plan.enum_dependencies` must be replaced, and its comparisons fail on
such a value. Any other change gives the build's expressions another meaning, so it must publish no further
version.

A plan does not record from which column an output has its type. So an output's enum can gain a value in place
only if all of the plan's columns of that enum have gained the same values.
"""

from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from crossfeed.model.operations import Operation, UnionAll
from crossfeed.model.plan import Mirror, Plan, Stage
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.types import SourceType, covers_source_type
from crossfeed.storage.records import ViewDefinition

_TypeChanges = dict[SourceType | None, set[SourceType | None]]


def find_retyped_mirrors(plan: Plan, schemas: Mapping[str, TableSchema]) -> Iterator[tuple[Mirror, str]]:
    """Yield each mirror, with the cause, whose actual table in `schemas` the plan cannot be updated to."""
    changes, output_types = (
        _collect_changes(plan, schemas),
        {column.source_type for column in plan.columns},
    )
    for mirror in plan.mirrors:
        for old, new in zip(mirror.table.columns, update_columns(mirror, schemas), strict=True):
            is_ambiguous = old.source_type in output_types and len(changes[old.source_type]) > 1
            is_ambiguous |= _may_be_united_with_other_enum(plan, old.source_type)
            if old != new and (is_ambiguous or not covers_source_type(new.source_type, old.source_type)):
                subject = f"column {old.name!r} of table {mirror.table.label}"
                yield mirror, f"the type or the collation of {subject} has changed"


def update_source_types(definition: ViewDefinition, schemas: Mapping[str, TableSchema]) -> ViewDefinition:
    """Return `definition` with the new enum values of `schemas`, which has actual tables by mirror name."""
    plan = definition.plan
    mirrors = tuple(
        replace(mirror, table=replace(mirror.table, columns=update_columns(mirror, schemas)))
        for mirror in plan.mirrors
    )
    if mirrors == plan.mirrors:
        return definition
    changes = {old: new for old, new in _collect_changes(plan, schemas).items() if old and new != {old}}
    substitutes = {old: next(iter(new)) for old, new in changes.items() if len(new) == 1}
    stages = tuple(_substitute_types(stage, substitutes) for stage in plan.stages)
    is_affected = not definition.is_shared_mirror and any(_depends_on_labels(plan, old) for old in changes)
    # Workers never read the labels of a column, so they need not get this plan.
    return replace(
        definition,
        plan=replace(plan, mirrors=mirrors, stages=stages),
        is_outdated=definition.is_outdated or is_affected,
    )


def update_columns(mirror: Mirror, schemas: Mapping[str, TableSchema]) -> tuple[Column, ...]:
    """Return the columns of `mirror`, with the source types of its actual table in `schemas`."""
    actual = schemas.get(mirror.name, mirror.table)
    actual_types = {(column.name, column.type): column.source_type for column in actual.columns}
    return tuple(
        column if covers_source_type(column.source_type, found) else replace(column, source_type=found)
        for column in mirror.table.columns
        for found in [actual_types.get((column.name, column.type), column.source_type)]
    )


def _may_be_united_with_other_enum(plan: Plan, source_type: SourceType | None) -> bool:
    """A `UNION` of enums with equal labels has the type of only one of them."""

    def find_enums(columns: Iterable[Column]) -> set[SourceType]:
        types = filter(None, (column.source_type for column in columns))
        return {item for item in types if source_type and item.labels and item.labels == source_type.labels}

    has_union = any(isinstance(stage, UnionAll) for stage in plan.stages)
    mirrored = find_enums(column for mirror in plan.mirrors for column in mirror.table.columns)
    return has_union and len(mirrored) > 1 and bool(find_enums(plan.columns))


def _collect_changes(plan: Plan, schemas: Mapping[str, TableSchema]) -> _TypeChanges:
    """Return, for each source type of the plan's mirrors, the types that its columns have now."""
    changes: _TypeChanges = {}
    for mirror in plan.mirrors:
        for old, new in zip(mirror.table.columns, update_columns(mirror, schemas), strict=True):
            changes.setdefault(old.source_type, set()).add(new.source_type)
    return changes


def _depends_on_labels(plan: Plan, source_type: SourceType) -> bool:
    """An enum without labels is recorded with a placeholder."""
    if source_type.kind != "enum":
        return False
    dependencies = plan.enum_dependencies
    return dependencies is None or source_type.labels in (*dependencies, ())


def _substitute_types(
    stage: Stage | Operation, substitutes: Mapping[SourceType, SourceType | None]
) -> Stage | Operation:
    """The columns of an `Operation` have no source types."""

    def update_column(column: Column) -> Column:
        old = column.source_type
        return replace(column, source_type=substitutes[old]) if old and old in substitutes else column

    if not isinstance(stage, Stage):
        return stage
    outputs = (replace(output, column=update_column(output.column)) for output in stage.outputs)
    return replace(stage, outputs=tuple(outputs))
