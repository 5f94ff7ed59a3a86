"""Reconciliation of the stored catalog with the configuration."""

import hashlib
import json
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError
from crossfeed.model.names import match_name
from crossfeed.model.plan import Plan
from crossfeed.model.schema import TableDescription, TableSchema
from crossfeed.planner.planner import plan_view
from crossfeed.planner.references import find_references
from crossfeed.sources.base import Source
from crossfeed.sources.registry import create_source
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    ShardId,
    ViewDefinition,
    ViewSnapshot,
    read_view_snapshot,
)


def _compute_digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:32]


def compute_sql_digest(config: Config, view_name: str) -> str:
    return _compute_digest(find_references(view_name, config.view_sql).canonical_sql)


def compute_table_digests(config: Config, plan: Plan) -> tuple[str, ...]:
    """Return, for each mirror, a digest of the configuration that decides its rows. URLs are not in it."""
    digests = []
    for mirror in plan.mirrors:
        source = config.sources.get(mirror.table.source)
        table = getattr(source, "tables", {}).get(mirror.table.name)
        settings = table.model_dump(exclude_defaults=True) if table else None
        digests.append(_compute_digest([source.type, len(source.urls), settings] if source else None))
    return tuple(digests)


def merge_tables(definitions: Iterable[ViewDefinition]) -> dict[ShardId, list[TableSchema]]:
    """Return the tables that each shard captures for `definitions`, with every column that one needs."""
    merged: dict[ShardId, dict[str, TableSchema]] = {}
    for definition in definitions:
        for shard_id, tables in definition.get_tables_by_shard().items():
            shard_tables = merged.setdefault(shard_id, {})
            for table in tables:
                earlier = shard_tables.get(table.name, table)
                columns = {column.name: column for column in (*earlier.columns, *table.columns)}
                shard_tables[table.name] = replace(table, columns=tuple(columns.values()))
    return {shard_id: list(tables.values()) for shard_id, tables in merged.items()}


class SourceCatalog:
    """Read-only access to the schemas and settings of the configured sources."""

    def __init__(self, config: Config, pipeline_id: str) -> None:
        self._config = config
        self._pipeline_id = pipeline_id
        self._descriptions: dict[tuple[str, tuple[str, ...]], TableDescription] = {}

    def create_source(self, shard_id: ShardId) -> Source:
        return create_source(*shard_id, self._config.sources[shard_id.source], self._pipeline_id)

    def describe_table(self, typed_source_name: str, name_parts: Sequence[str]) -> TableDescription:
        """Describe the union of a table's shards, which must all have the same schema."""
        source_name = match_name(typed_source_name, self._config.sources)
        if source_name is None:
            raise ConfigError(
                f"there is no source named {typed_source_name!r}",
                f"Add [sources.{typed_source_name}], or use one of: {', '.join(self._config.sources)}.",
            )
        key = (source_name, tuple(name_parts))
        if key not in self._descriptions:
            shard_count = len(self._config.sources[source_name].urls)
            shards = [
                self.create_source(ShardId(source_name, shard)).describe_table(name_parts)
                for shard in range(shard_count)
            ]
            for shard, description in enumerate(shards):
                _check_same_schema(shards[0].schema, description.schema, shard)
            row_count = sum(description.estimated_row_count for description in shards)
            self._descriptions[key] = replace(
                shards[0], estimated_row_count=row_count, shard_count=shard_count
            )
        return self._descriptions[key]

    def check_prerequisites(self, definitions: Iterable[ViewDefinition]) -> None:
        for shard_id, tables in merge_tables(definitions).items():
            self.create_source(shard_id).check_prerequisites(tables)


def _check_same_schema(first: TableSchema, other: TableSchema, shard: int) -> None:
    differing = sorted({column.name for column in set(first.columns) ^ set(other.columns)})
    if differing or first.primary_key != other.primary_key:
        difference = f"the column {differing[0]!r}" if differing else "the primary key"
        raise ConfigError(
            f"{difference} of table {first.label} differs between shards 0 and {shard}",
            "Give the table the same columns, types and primary key on every shard.",
        )


def reconcile_catalog(config: Config, pipeline_id: str, stored: ViewSnapshot) -> Catalog:
    """Return the catalog for `config`. Only new and edited views need their sources, and nothing is written.

    An edited view keeps its last published build, which serves readers until the new one is published.
    """
    sources = SourceCatalog(config, pipeline_id)
    kept: list[ViewDefinition] = []
    added: list[ViewDefinition] = []
    for name in config.views:
        sql_digest = compute_sql_digest(config, name)
        builds = [
            replace(item, is_frozen=True)
            if item.table_digests != compute_table_digests(config, item.plan)
            else item
            for item in stored.catalog.definitions
            if item.name == name
        ]
        published = [item for item in builds if stored.is_published(item.build)][-1:]
        current = [
            item
            for item in (*published, *builds[-1:])
            if item.sql_digest == sql_digest and not item.is_frozen
        ]
        kept += published + [item for item in current[:1] if item not in published]
        if not current:
            plan = plan_view(name, config.view_sql, sources.describe_table)
            build = stored.catalog.next_build + len(added)
            added.append(ViewDefinition(name, build, sql_digest, compute_table_digests(config, plan), plan))
    sources.check_prerequisites(added)
    definitions = tuple(sorted(kept + added, key=lambda item: item.build))
    return replace(stored.catalog, definitions=definitions, next_build=stored.catalog.next_build + len(added))


def store_catalog(config: Config, storage: PipelineStorage) -> None:
    """Reconcile and store the catalog before any node starts, so that an error changes no source."""

    def reconcile(stored: Catalog | None) -> Catalog:
        return reconcile_catalog(config, storage.pipeline_id, read_view_snapshot(storage.metadata))

    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, reconcile)
