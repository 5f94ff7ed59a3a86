"""Freezes the builds whose tables have been altered in their sources."""

from collections import defaultdict
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from crossfeed.catalog.source_types import find_retyped_mirrors, update_source_types
from crossfeed.model.errors import ConfigError
from crossfeed.model.plan import Mirror
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Source
from crossfeed.storage.records import (
    ShardId,
    ViewDefinition,
    ViewSnapshot,
)


def freeze_build(definition: ViewDefinition, mirror: Mirror, cause: str) -> ViewDefinition:
    if mirror.name in definition.invalid_mirrors:
        return definition
    return replace(definition, invalid_mirrors=definition.invalid_mirrors | {mirror.name}, freeze_cause=cause)


def freeze_altered_builds(
    definitions: list[ViewDefinition], source: Source, is_blocked: bool, loaded_builds: Collection[int] = ()
) -> list[ViewDefinition]:
    """Invalidate the mirrors whose table in the shard `source` lacks their key or one of their columns.

    A table that cannot be described counts only if it blocks capture, since a MongoDB collection may be
    dropped and return. If none can, and the database holds no log for this pipeline, the URL or the
    credentials are wrong, and nothing is invalidated. Neither is a shared mirror in `loaded_builds`, which
    `narrow_shared_mirrors` adapts to its importers.
    """
    shard_id = ShardId(source.context.source_name, source.context.shard)
    references = {
        mirror.table.name: definition.table_references[mirror.name]
        for definition in definitions
        for mirror in definition.get_captured_mirrors(shard_id)
    }
    schemas: dict[str, TableSchema] = {}
    errors: dict[str, str] = {}
    for name, name_parts in references.items():
        try:
            schemas[name] = source.describe_table(name_parts).schema
        except ConfigError as error:
            errors[name] = error.message
    is_own_database = bool(schemas) or (is_blocked and _holds_log(source))
    results = []
    for definition in definitions:
        if definition.is_shared_mirror and definition.build in loaded_builds:
            mirrors = definition.get_captured_mirrors(shard_id)
            actual = {item.name: schemas[item.table.name] for item in mirrors if item.table.name in schemas}
            results.append(update_source_types(definition, actual))
            continue
        actual = {}
        for mirror in definition.get_captured_mirrors(shard_id) if is_own_database else ():
            name = mirror.table.name
            if name in schemas and (cause := _describe_alteration(mirror.table, schemas[name])):
                definition = freeze_build(definition, mirror, cause)
            elif name in schemas:
                actual[mirror.name] = schemas[name]
            elif name in errors and is_blocked:
                definition = freeze_build(definition, mirror, errors[name])
        read_plan = replace(definition.plan, mirrors=tuple(definition.list_read_mirrors()))
        for mirror, cause in () if definition.is_shared_mirror else find_retyped_mirrors(read_plan, actual):
            definition = freeze_build(definition, mirror, cause)
        actual = {name: table for name, table in actual.items() if name not in definition.invalid_mirrors}
        results.append(update_source_types(definition, actual))
    return results


def narrow_shared_mirrors(builds: Sequence[ViewDefinition], views: ViewSnapshot) -> list[ViewDefinition]:
    """Stop capturing the columns of shared mirrors that no valid importer or pending copy needs.

    So a dropped or retyped column freezes only the views that read it. A mirror is frozen if it has no valid
    importer, or if its table changes during its first load. So are then all of its importers.
    """
    needed: dict[int, set[str]] = defaultdict(set)
    causes: dict[int, str] = {}
    for view in builds:
        for name, build in view.imports.items():
            if name in view.invalid_mirrors:
                causes[build] = view.freeze_cause
            else:
                needed[build].update(view.read_columns[name])
    causes |= {item.build: item.freeze_cause for item in builds if item.is_shared_mirror and item.is_frozen}
    causes = {build: cause for build, cause in causes.items() if not views.is_published(build)} | {
        item.build: causes.get(item.build, "no view reads it")
        for item in builds
        if item.is_shared_mirror and item.build not in needed
    }
    for item in (item for item in builds if item.build not in causes):
        for origin in (
            origin for name in views.list_uncopied_mirrors(item) for origin in item.origin_builds[name]
        ):
            needed[origin.build].update(origin.columns)

    def update_build(item: ViewDefinition) -> ViewDefinition:
        for mirror in item.plan.mirrors:
            if cause := causes.get(item.imports.get(mirror.name, item.build)):
                item = freeze_build(item, mirror, cause)
        if item.is_frozen or not (item.is_shared_mirror and views.is_published(item.build)):
            return item
        [mirror] = item.list_read_mirrors()
        table = mirror.table.select_columns(needed[item.build])
        is_narrower = table != mirror.table and bool(table.primary_key)
        return replace(item, read_columns={mirror.name: tuple(table.value_names)}) if is_narrower else item

    return list(map(update_build, builds))


def _holds_log(source: Source) -> bool:
    try:
        return source.holds_log()
    except ConfigError:
        return False


def _describe_alteration(planned: TableSchema, actual: TableSchema) -> str | None:
    if (planned.name, set(planned.primary_key)) != (actual.name, set(actual.primary_key)):
        return f"the name or the primary key of table {planned.label} has changed"
    types = {column.name: column.type for column in actual.columns}
    altered = [column.name for column in planned.value_columns if types.get(column.name) != column.type]
    return (
        f"column {altered[0]!r} of table {planned.label} was dropped or has another type" if altered else None
    )
