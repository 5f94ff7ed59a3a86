"""The changes of one table from a stored cursor to its current snapshot."""

import functools
from collections.abc import Iterator

import msgspec
from pyiceberg.table.snapshots import Operation

from crossfeed.model.changes import Changes
from crossfeed.model.errors import ConfigError, DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.iceberg.catalog import CatalogTable, MissingFileError
from crossfeed.sources.iceberg.files import FileReader
from crossfeed.sources.iceberg.manifests import FileSet
from crossfeed.sources.lake.consolidation import KeySource, check_all_keys, consolidate_feed
from crossfeed.sources.warehouse import check_column_types


class TableCursor(msgspec.Struct, frozen=True):
    """A snapshot in which `primary_key` is known to be unique. `manifest_list` is empty if there is none.

    Attributes:
        column_identities: `IcebergColumn.identity` of each captured column.
    """

    table_uuid: str
    snapshot_id: int | None
    sequence_number: int
    manifest_list: str
    primary_key: tuple[str, ...]
    column_identities: dict[str, str]


def get_sequence_number(source: CatalogTable) -> int:
    snapshot = source.metadata.current_snapshot()
    return (snapshot and snapshot.sequence_number) or 0


def get_manifest_list(source: CatalogTable) -> str:
    snapshot = source.metadata.current_snapshot()
    return snapshot.manifest_list if snapshot else ""


def create_reader(source: CatalogTable, table: TableSchema) -> FileReader:
    """Raise `ConfigError` unless the current version of `source` has the columns of `table`."""
    if source.metadata.format_version < 2:
        raise ConfigError(
            f"{source.label} has format version 1, whose snapshots have no sequence numbers",
            f"This rewrites no data: ALTER TABLE {source.name} SET TBLPROPERTIES ('format-version' = '2')",
        )
    reader = FileReader(source)
    check_column_types(
        source.label, table, {n: item.sql_type for n, item in reader.columns.items()}, ConfigError
    )
    return reader


class TableLog:
    """One thread calls `read_changes`.

    Attributes:
        reader: For the last version that had the table's columns.
        files: Those of `cursor`, once they have been read.
        gap_cause: Why the last `read_changes` has skipped changes.
        error: Why it has left `cursor` behind.
    """

    def __init__(self, table: TableSchema, cursor: TableCursor | None) -> None:
        self.table, self.cursor = table, cursor
        self.reader: FileReader | None = None
        self.files: FileSet | None = None
        self.gap_cause = self.error = ""
        self._read_location = ""

    def read_changes(self, source: CatalogTable | ConfigError) -> Iterator[Changes]:
        """Yield the net changes up to `source`, and move `cursor` there. Errors precede the first change."""
        self.gap_cause = ""
        if isinstance(source, ConfigError):
            self.error, self._read_location = str(source), ""
        elif source.metadata_location != self._read_location:
            try:
                with source.catalog.translate_errors():
                    yield from self._advance_cursor(source)
                self.error, self._read_location = "", source.metadata_location
            except (ConfigError, MissingFileError) as error:  # These can end without a commit.
                self.error = str(error)
            except DataError as error:
                self.error, self._read_location = str(error), source.metadata_location
        elif self.reader:
            self.reader.source = source  # It may have newer credentials.

    def _advance_cursor(self, source: CatalogTable) -> Iterator[Changes]:
        if not (self.reader and _describe_schemas(self.reader.source) == _describe_schemas(source)):
            self.reader = create_reader(source, self.table)
        reader = self.reader  # It keeps the delete files that it has read.
        reader.source = source
        snapshot, table, old = source.metadata.current_snapshot(), self.table, self.cursor
        identities = {name: reader.columns[name].identity for name in table.value_names}
        cursor = TableCursor(
            *(
                str(source.metadata.table_uuid),
                snapshot.snapshot_id if snapshot else None,
                get_sequence_number(source),
            ),
            *(get_manifest_list(source), table.primary_key, identities),
        )
        files = FileSet(source, cursor.manifest_list, self.files)
        keys = KeySource(
            f"{source.label} at sequence number {cursor.sequence_number}",
            functools.partial(reader.scan_rows, files),
        )
        gap_cause = old and _find_discontinuity(source.label, old, cursor)
        # A compaction keeps the rows, and its inputs need not be read, unless it has changed which
        # equality deletes apply. A snapshot also has no parent id if its parent has expired.
        is_compaction = bool(
            old
            and snapshot
            and snapshot.summary
            and snapshot.summary.operation == Operation.REPLACE
            and snapshot.parent_snapshot_id is not None
            and snapshot.parent_snapshot_id == old.snapshot_id
        )
        if old and not gap_cause and old.manifest_list != cursor.manifest_list:
            try:
                with source.catalog.translate_errors():
                    old_files = self.files or FileSet(source, old.manifest_list, files)
                    if not is_compaction or reader.has_changed_equality_deletes(old_files, files):
                        yield from consolidate_feed(table, reader.read_feed(old_files, files, table), keys)
            except MissingFileError as error:
                gap_cause = error.message
        if gap_cause or not old:
            check_all_keys(keys, table)
        self.cursor, self.files, self.gap_cause = cursor, files, gap_cause or ""


def _describe_schemas(source: CatalogTable) -> tuple[object, ...]:
    metadata = source.metadata
    schemas = [schema.model_dump_json() for schema in (metadata.schema(), *metadata.schemas)]
    return metadata.table_uuid, metadata.name_mapping(), schemas


def _find_discontinuity(label: str, old: TableCursor, new: TableCursor) -> str:
    if old.table_uuid != new.table_uuid:
        return f"{label} was dropped and created again"
    if old.primary_key != new.primary_key:
        return f"{label} has another primary key"
    for name, identity in new.column_identities.items():
        if old.column_identities.get(name, identity) != identity:
            return f"{label}: column {name!r} is another column of that name, or has other fields"
    return ""
