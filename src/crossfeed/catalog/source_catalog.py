"""The tables that views need of each source, and what the sources say about them."""

import statistics
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from crossfeed.config.pipeline import Config
from crossfeed.config.sources import TableConfig
from crossfeed.model.access import AccessEstimate
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.model.names import match_name
from crossfeed.model.plan import Mirror
from crossfeed.model.predicates import unite_predicates
from crossfeed.model.schema import Column, TableDescription, TableProfile, TableSchema
from crossfeed.model.types import covers_source_type
from crossfeed.sources.base import Source
from crossfeed.sources.identity import check_shard_identities
from crossfeed.sources.registry import create_source
from crossfeed.storage.records import (
    ShardId,
    ViewDefinition,
)

ResultT = TypeVar("ResultT")
_THREAD_COUNT = 32


def merge_columns(tables: Iterable[TableSchema]) -> list[TableSchema]:
    """Return one schema for each table name, with the columns and the rows of all `tables` of that name.

    The result is sorted, because a connector may read a table again if the order of its columns changes.
    A column has the enum with the fewest values, so that capture waits until every build knows a new one.
    """
    merged: dict[str, TableSchema] = {}
    for table in tables:
        earlier = merged.get(table.name, table)
        columns = {column.name: column for column in earlier.columns}
        for column in table.columns:
            other = columns.get(column.name, column)
            if other.type != column.type or covers_source_type(other.source_type, column.source_type):
                columns[column.name] = column
        predicate = unite_predicates([earlier.predicate, table.predicate])
        merged[table.name] = replace(
            table, columns=tuple(columns[name] for name in sorted(columns)), predicate=predicate
        )
    return [merged[name] for name in sorted(merged)]


def merge_tables(definitions: Iterable[ViewDefinition]) -> dict[ShardId, list[TableSchema]]:
    """Return the tables that each shard captures for `definitions`, with every column that one needs."""
    tables: dict[ShardId, list[TableSchema]] = {}
    for definition in definitions:
        for shard_id in definition.get_tables_by_shard():
            for mirror in definition.get_captured_mirrors(shard_id):
                tables.setdefault(shard_id, []).append(mirror.table)
    return {shard_id: merge_columns(shard_tables) for shard_id, shard_tables in tables.items()}


class SourceCatalog:
    """Read-only access to the schemas and settings of the configured sources.

    `min_row_counts`, by table label, correct the sources' statistics, which can be out of date. The
    queries use at most `budget_share` of `max_queries_per_second`.
    """

    def __init__(
        self,
        config: Config,
        pipeline_id: str,
        min_row_counts: dict[str, int] | None = None,
        budget_share: float = 1.0,
    ) -> None:
        self._budget_share = budget_share
        self._min_row_counts = min_row_counts or {}
        self._config = config
        self._pipeline_id = pipeline_id
        self._descriptions: dict[tuple[str, tuple[str, ...]], TableDescription] = {}
        self._profiles: dict[TableSchema, list[TableProfile]] = {}
        self._checked_columns: set[tuple[ShardId, str, Column | None]] = set()
        self._table_errors: dict[tuple[str, tuple[str, ...]], TransientError] = {}
        self._source_errors: dict[str, TransientError | None] = {}

    def create_source(self, shard_id: ShardId) -> Source:
        config = self._config.sources[shard_id.source]
        return create_source(*shard_id, config, self._pipeline_id, budget_share=self._budget_share)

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
            shards = self._describe_shards(*key)
            schema = shards[0].schema
            if len(shards) > 1:
                names = [schema.name]
                identities = self._query_shards(source_name, lambda item: item.fetch_identity(names))
                check_shard_identities(source_name, identities)
            for shard, description in enumerate(shards):
                schema = _add_enum_values(schema, description.schema)
                _check_same_schema(schema, _add_enum_values(description.schema, schema), shard)
            row_count = sum(description.estimated_row_count for description in shards)
            row_count = max(row_count, self._min_row_counts.get(shards[0].schema.label, row_count))
            shards[0] = _add_null_on_error(
                replace(shards[0], schema=schema), self._config.sources[source_name].tables
            )
            self._descriptions[key] = replace(
                shards[0], estimated_row_count=row_count, shard_count=len(shards)
            )
        return self._descriptions[key]

    def check_prerequisites(self, definitions: Iterable[ViewDefinition]) -> None:
        """Skips a shard if all of its columns have passed for earlier `definitions`."""
        tables = merge_tables(definitions)

        def check_shard(shard_id: ShardId) -> None:
            columns = {
                (shard_id, table.name, item) for table in tables[shard_id] for item in (None, *table.columns)
            }
            if not columns <= self._checked_columns:
                self.create_source(shard_id).check_prerequisites(tables[shard_id])
                self._checked_columns.update(columns)

        list(map_in_threads(check_shard, tables, _THREAD_COUNT))

    def estimate_table(self, mirror: Mirror, name_parts: Sequence[str]) -> AccessEstimate:
        """Return the row count of a mirror's table, and the profile that holds for all of its shards."""
        table = replace(mirror.table, predicate=mirror.predicate)
        row_count = max(self.describe_table(table.source, name_parts).estimated_row_count, 0)
        if table not in self._profiles:
            self._profiles[table] = self._query_shards(table.source, lambda item: item.profile_table(table))
        shards = self._profiles[table]
        profile = TableProfile(
            statistics.fmean(item.row_size for item in shards),
            statistics.fmean(item.selectivity for item in shards),
            any(item.has_partial_updates for item in shards),
            min(item.history_seconds for item in shards),
            frozenset.intersection(*(item.indexed_columns for item in shards)),
            any(item.has_session_history for item in shards),
        )
        return AccessEstimate(row_count, profile)

    def _describe_shards(self, source_name: str, name_parts: tuple[str, ...]) -> list[TableDescription]:
        """A failure is cached too, or each view of an unreachable source would wait for its own timeout."""
        if error := self._table_errors.get((source_name, name_parts)) or self._find_outage(source_name):
            raise error
        try:
            return self._query_shards(source_name, lambda source: source.describe_table(name_parts))
        except TransientError as error:
            self._table_errors[source_name, name_parts] = error
            raise

    def _find_outage(self, source_name: str) -> TransientError | None:
        """Once a table has failed, return the error of a request that needs no table."""
        if source_name not in self._source_errors and any(
            key[0] == source_name for key in self._table_errors
        ):
            try:
                self._query_shards(source_name, lambda source: source.fetch_identity([]))
                self._source_errors[source_name] = None
            except TransientError as error:
                self._source_errors[source_name] = error
        return self._source_errors.get(source_name)

    def _query_shards(self, source_name: str, query: Callable[[Source], ResultT]) -> list[ResultT]:
        shards = range(len(self._config.sources[source_name].urls))
        sources = [self.create_source(ShardId(source_name, shard)) for shard in shards]
        return list(map_in_threads(query, sources, _THREAD_COUNT))


def _add_null_on_error(
    description: TableDescription, sections: Mapping[str, TableConfig]
) -> TableDescription:
    table, names = description.schema, []
    section_name = match_name(table.name, sections)
    choices = [column.name for column in table.columns if column.name not in table.primary_key]
    for typed_name in sections[section_name].null_on_error if section_name else ():
        if (name := match_name(typed_name, choices)) is None:
            raise ConfigError(
                f"null_on_error of table {table.label} names {typed_name!r}, which is not a non-key column",
                f"Use any of: {', '.join(choices)}.",
            )
        names.append(name)
    return replace(description, schema=replace(table, null_on_error=tuple(sorted(set(names)))))


def _add_enum_values(table: TableSchema, other: TableSchema) -> TableSchema:
    """Return `table` with the longer enums of `other`, since a migration reaches one shard at a time."""
    types = {column.name: column.source_type for column in other.columns}
    columns = (
        replace(c, source_type=types.get(c.name))
        if covers_source_type(types.get(c.name), c.source_type)
        else c
        for c in table.columns
    )
    return replace(table, columns=tuple(columns))


def _check_same_schema(first: TableSchema, other: TableSchema, shard: int) -> None:
    differing = sorted({column.name for column in set(first.columns) ^ set(other.columns)})
    if differing or first.primary_key != other.primary_key:
        difference = f"the column {differing[0]!r}" if differing else "the primary key"
        raise ConfigError(
            f"{difference} of table {first.label} differs between shards 0 and {shard}",
            "Give the table the same columns, types and primary key on every shard.",
        )
