"""Digests of the configuration from which a build was planned, which show what has changed since."""

import hashlib
import json
from collections.abc import Iterable

from crossfeed.config.pipeline import Config
from crossfeed.config.sources import PostgresConfig, TableConfig
from crossfeed.model.errors import ConfigError
from crossfeed.model.names import match_name
from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.schema import TableSchema
from crossfeed.planner.references import find_references
from crossfeed.storage.records import (
    ViewDefinition,
)


def _compute_digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:32]


def compute_sql_digest(config: Config, view_name: str) -> str:
    return _compute_digest(find_references(view_name, config.view_sql).canonical_sql)


def find_sql_digest(config: Config, view_name: str) -> str | None:
    """Return None if the view's SQL is refused, or names a view that `config` lacks."""
    try:
        return compute_sql_digest(config, view_name)
    except ConfigError:
        return None


def compute_sql_digests(config: Config) -> dict[str, str]:
    """Return the digests of the served views that have one."""
    return {name: digest for name in config.served_views if (digest := find_sql_digest(config, name))}


def compute_column_digests(
    config: Config, table: TableSchema, shard_count: int | None = None, is_declared: bool | None = None
) -> dict[str, str]:
    """Return, by column name, a digest of the configuration that decides its values. URLs are not in it.

    `shard_count` and `is_declared`, which says whether the table has a section, default to those in `config`.
    """
    source = config.sources.get(table.source)
    section = getattr(source, "tables", {}).get(table.name)
    settings = section.model_dump(exclude_defaults=True) if section else {}
    if is_declared is None:
        is_declared = section is not None and settings.keys() != {"null_on_error"}
    columns = settings.pop("columns", {})
    for name in settings.pop("null_on_error", ()):
        name = match_name(name, table.arrow_schema.names)
        columns[name] = [columns.get(name), "null_on_error"]
    shared = [source.type, shard_count or len(source.urls), is_declared, settings] if source else None
    return {
        column.name: _compute_digest([shared, columns.get(column.name)]) for column in table.value_columns
    }


def compute_table_digests(config: Config, plan: Plan) -> tuple[dict[str, str], ...]:
    return tuple(compute_column_digests(config, mirror.table) for mirror in plan.mirrors)


def update_digests(config: Config, mirror: Mirror, digests: dict[str, str]) -> dict[str, str]:
    """Replace each of the stored `digests` by the current one, if the column's values are the same.

    They depend neither on the number of shards, nor on whether a PostgreSQL table has a section.
    """
    current = compute_column_digests(config, mirror.table)
    if digests == current:
        return digests
    is_optional = isinstance(config.sources.get(mirror.table.source), PostgresConfig)
    equivalent = {
        item
        for is_declared in ((False, True) if is_optional else (None,))
        for item in compute_column_digests(config, mirror.table, mirror.shard_count, is_declared).items()
    }
    return {name: current[name] if (name, value) in equivalent else value for name, value in digests.items()}


def _matches_source(config: Config, mirror: Mirror) -> bool:
    """Compare what the digests omit: the shards, and a section in another letter case than its table."""
    table, source = mirror.table, config.sources.get(mirror.table.source)
    if source is None or len(source.urls) != mirror.shard_count:
        return False
    if (section_name := match_name(table.name, source.tables)) == table.name:
        return True
    section = source.tables[section_name] if section_name else TableConfig()

    def select_columns(names: Iterable[str]) -> set[str]:
        return {name.lower() for name in names} & {name.lower() for name in table.value_names}

    key_names = getattr(section, "primary_key", table.primary_key)
    has_same_key = {name.lower() for name in key_names} == select_columns(table.primary_key)
    return has_same_key and select_columns(section.null_on_error) == select_columns(table.null_on_error)


def find_reconfigured_mirrors(config: Config, definition: ViewDefinition) -> list[Mirror]:
    """Return the mirrors that `config` declares differently than when `definition` was planned."""
    return [
        mirror
        for mirror, digests in zip(definition.list_read_mirrors(), definition.table_digests, strict=True)
        for read_digests in [
            {name: item for name, item in digests.items() if name in mirror.table.value_names}
        ]
        if update_digests(config, mirror, read_digests) != compute_column_digests(config, mirror.table)
        or not _matches_source(config, mirror)
    ]
