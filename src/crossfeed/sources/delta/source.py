"""The entry point of the Delta Lake connector."""

import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

import pyarrow as pa
from deltalake.exceptions import TableNotFoundError

from crossfeed.config.sources import DeltaConfig
from crossfeed.model.errors import ConfigError, CrossfeedError, DataError, ProblemList
from crossfeed.model.names import match_name
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableDescription, TableProfile, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.discovery import discover_tables
from crossfeed.sources.delta.lookups import scan_rows
from crossfeed.sources.delta.profile import profile_snapshot
from crossfeed.sources.delta.replay import NoLogError, load_snapshot
from crossfeed.sources.delta.session import DeltaSession
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.discovery import DiscoveredTable
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.sources.warehouse import resolve_primary_key

_URL_PATTERN = re.compile(r"file:///.*|s3a?://[\w.-]+(/[^?@]*)?")
_INFALLIBLE_TYPES = ("BOOLEAN", "FLOAT", "DOUBLE", "DATE", "BLOB")  # They hold every Parquet value.


class DeltaSource(Source[DeltaConfig]):
    """A directory whose subdirectories are Delta tables. Nothing is ever written to it."""

    def discover_tables(self) -> Iterator[DiscoveredTable]:
        return discover_tables(self.context)

    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        if len(name_parts) != 1:
            raise ConfigError(
                f"{self.context.label}: the table name {'.'.join(name_parts)!r} has a schema, but Delta "
                "sources have none",
                f"Write {self.context.source_name}.TABLE, and set urls to the table directory's parent.",
            )
        snapshot = self._load_snapshot(self._find_directory(name_parts[0]))
        name = snapshot.directory.name
        key = resolve_primary_key(self.context, name, snapshot.columns, snapshot.unsupported_columns)
        columns = tuple(Column(name, column.sql_type) for name, column in snapshot.columns.items())
        with snapshot.directory.translate_errors():
            row_count = snapshot.estimate_row_count()
        schema = TableSchema(self.context.source_name, name, columns, key)
        fallible = {column.name for column in columns if column.type not in _INFALLIBLE_TYPES}
        fallible_columns = frozenset(fallible.union(snapshot.partition_columns))
        return TableDescription(
            schema, row_count, snapshot.unsupported_columns, fallible_columns=fallible_columns
        )

    def fetch_identity(
        self, table_names: Sequence[str], checkpoint: Checkpoint | None = None
    ) -> SourceIdentity:
        """A copy of a table keeps its id, so only the directory identifies it."""
        directories = (TableDirectory(self.context, name) for name in table_names)
        return SourceIdentity(frozenset(directory.resolve_location() for directory in directories))

    def profile_table(self, table: TableSchema) -> TableProfile:
        snapshot = self._load_snapshot(TableDirectory(self.context, table.name))
        snapshot.check_columns(table, ConfigError)
        with snapshot.directory.translate_errors():
            return profile_snapshot(snapshot, table)

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        problems = ProblemList()
        for table in tables:
            with problems.collect():
                snapshot = self._load_snapshot(self._find_directory(table.name))
                snapshot.check_feed(ConfigError)
                snapshot.check_columns(table, ConfigError)
        problems.raise_errors()

    def list_warnings(self) -> list[str]:
        warnings: list[str] = []
        for name, section in self.context.config.tables.items():
            if section.partition_time_zone is None:
                with suppress(CrossfeedError):  # `check_prerequisites` reports those of the needed tables.
                    snapshot = self._load_snapshot(self._find_directory(name))
                    warnings += snapshot.describe_zoneless_columns()
        return warnings

    def open_session(self, request: SessionRequest) -> SourceSession:
        return DeltaSession(self.context, request)

    @contextmanager
    def open_table_reader(self, table: TableSchema) -> Iterator[Iterator[pa.Table]]:
        snapshot = self._load_snapshot(TableDirectory(self.context, table.name))
        snapshot.check_feed(DataError)
        snapshot.check_columns(table, DataError)
        with snapshot.directory.translate_errors():
            yield scan_rows(snapshot, table)

    def create_head_check(self, table: TableSchema, position: Position) -> Callable[[Position], bool]:
        head = self._load_snapshot(TableDirectory(self.context, table.name)).version
        return lambda later: int(later.table_texts.get(table.name, -1)) >= head

    def _find_directory(self, name: str) -> TableDirectory:
        if "://" in self.context.url and not _URL_PATTERN.fullmatch(self.context.url):
            raise ConfigError(
                f"{self.context.label}: the URL is neither a local path nor s3://BUCKET/PREFIX",
                "Put credentials and the endpoint in storage_options.",
            )
        directory = TableDirectory(self.context, name)
        url_hint = "Set urls to the parent of the table directories."
        with directory.translate_errors():
            try:
                names = directory.list_siblings()
            except (FileNotFoundError, TableNotFoundError):
                message = f"{self.context.label}: the directory {directory.parent_url} does not exist"
                raise ConfigError(message, url_hint) from None
        if actual_name := match_name(name, names):
            return TableDirectory(self.context, actual_name)
        if "_delta_log" in names:
            raise ConfigError(f"{self.context.label}: {directory.parent_url} is itself a table", url_hint)
        raise ConfigError(
            f"{directory.label} does not exist in {directory.parent_url}",
            f"The directories there are: {', '.join(names[:20])}." if names else url_hint,
        )

    def _load_snapshot(self, directory: TableDirectory) -> Snapshot:
        with directory.translate_errors():
            try:
                return load_snapshot(directory)
            except NoLogError:
                raise ConfigError(
                    f"{directory.label}: {directory.url} is not a Delta table, because it has no commit in "
                    "_delta_log",
                    f"For Parquet files, run: CONVERT TO DELTA parquet.`{directory.url}`",
                ) from None
