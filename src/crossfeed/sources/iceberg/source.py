"""The entry point of the Iceberg connector."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

import pyarrow as pa

from crossfeed.config.sources import IcebergConfig
from crossfeed.model.errors import ConfigError, DataError, ProblemList
from crossfeed.model.names import match_name
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.discovery import DiscoveredTable, guess_primary_key
from crossfeed.sources.iceberg.catalog import Catalog
from crossfeed.sources.iceberg.manifests import FileSet
from crossfeed.sources.iceberg.schema import list_columns
from crossfeed.sources.iceberg.session import IcebergSession
from crossfeed.sources.iceberg.table_log import create_reader, get_manifest_list, get_sequence_number
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.lake.pruning import build_conditions
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.sources.warehouse import resolve_primary_key

_INFALLIBLE_TYPES = ("BOOLEAN", "FLOAT", "DOUBLE", "DATE", "BLOB", "INTEGER", "BIGINT")


class IcebergSource(Source[IcebergConfig]):
    """One namespace of a catalog. Nothing is ever written to it."""

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        catalog = Catalog(self.context)
        for name in catalog.list_table_names():
            try:
                schema = catalog.load_table(name).metadata.schema()
            except (ConfigError, DataError):  # `describe_table` reports it.
                yield DiscoveredTable((name,))
                continue
            column_names = [field.name for field in schema.fields]
            yield DiscoveredTable(
                (name,), None if schema.identifier_field_ids else guess_primary_key(name, column_names)
            )

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        catalog = Catalog(self.context)
        names = catalog.list_table_names()
        if len(name_parts) != 1 or not (name := match_name(name_parts[0], names)):
            raise ConfigError(
                f"{self.context.label}: namespace {self.context.config.namespace!r} has no table "
                f"{'.'.join(name_parts)!r}",
                f"Its tables are: {', '.join(names[:20]) or 'none'}. Each namespace is a source of its own.",
            )
        source = catalog.load_table(name)
        (columns, unsupported), schema = list_columns(source), source.metadata.schema()
        identifier_names = [schema.find_column_name(item) or "" for item in schema.identifier_field_ids]
        key = resolve_primary_key(self.context, name, columns, unsupported, identifier_names)
        snapshot = source.metadata.current_snapshot()
        row_count = (
            snapshot and snapshot.summary and snapshot.summary.additional_properties.get("total-records")
        )
        described = tuple(Column(name, column.sql_type) for name, column in columns.items())
        return TableDescription(
            TableSchema(self.context.source_name, name, described, key),
            int(row_count or 0),
            unsupported,
            fallible_columns=frozenset(item.name for item in described if item.type not in _INFALLIBLE_TYPES),
        )

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """A copy of a table keeps its UUID, so only its location identifies it."""
        catalog, locations = Catalog(self.context), set()
        for name in table_names:
            with suppress(ConfigError, DataError):
                locations.add(catalog.load_table(name).metadata.location)
        return SourceIdentity(frozenset(locations))

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        """It reads the manifests, and the start of one data file."""
        catalog, problems = Catalog(self.context), ProblemList()
        for table in tables:
            with problems.collect():
                try:
                    with self._scan_table(catalog, table) as rows:
                        next(rows, None)
                except DataError as error:
                    raise ConfigError(error.message, error.hint) from None
        problems.raise_errors()

    def check_new_log(self, tables: Sequence[TableSchema]) -> None:
        Catalog(self.context).list_table_names()

    def open_session(self, request: SessionRequest) -> SourceSession:
        return IcebergSession(self.context, request)

    @contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[Iterator[pa.Table]]:
        with self._scan_table(Catalog(self.context), table) as rows:
            yield rows

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        def get_number(item: Position) -> int:
            return int(item.table_texts.get(table.name, "=-1").rpartition("=")[2])

        head = get_sequence_number(Catalog(self.context).load_table(table.name))
        if head >= get_number(position):
            return lambda later: get_number(later) >= head
        return lambda later: get_number(later) == head or get_number(later) > get_number(position)

    @contextmanager
    def _scan_table(self, catalog: Catalog, table: TableSchema) -> Iterator[Iterator[pa.Table]]:
        source = catalog.load_table(table.name)
        with catalog.translate_errors():
            reader = create_reader(source, table)
            yield reader.scan_rows(FileSet(source, get_manifest_list(source)), table, build_conditions(table))
