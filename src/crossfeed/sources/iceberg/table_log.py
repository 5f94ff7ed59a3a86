"""The changes of one table from a stored cursor to its current snapshot."""

import ast
import functools
from collections.abc import Iterator

import msgspec
from pyiceberg.table.snapshots import Operation
from pyiceberg.transforms import IdentityTransform

from crossfeed.model.changes import Changes
from crossfeed.model.errors import ConfigError, DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.iceberg.catalog import CatalogTable, MissingFileError
from crossfeed.sources.iceberg.files import FileReader, RowCountError
from crossfeed.sources.iceberg.manifests import FileSet, find_rewritten_path, is_reusable_path
from crossfeed.sources.iceberg.schema import NameMapping, build_name_mapping
from crossfeed.sources.lake.consolidation import KeySource, check_all_keys, consolidate_feed
from crossfeed.sources.warehouse import check_column_types


class TableCursor(msgspec.Struct, frozen=True):
    """A snapshot in which `primary_key` is known to be unique. `manifest_list` is empty if there is none.

    Attributes:
        column_identities: `IcebergColumn.identity` of each captured column.
        name_mapping: The table's. None from release 0.4.0, whose `column_identities` include it.
    """

    table_uuid: str
    snapshot_id: int | None
    sequence_number: int
    manifest_list: str
    primary_key: tuple[str, ...]
    column_identities: dict[str, str]
    name_mapping: NameMapping | None = None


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
            str(source.metadata.table_uuid),
            snapshot.snapshot_id if snapshot else None,
            get_sequence_number(source),
            get_manifest_list(source),
            table.primary_key,
            identities,
            build_name_mapping(source),
        )
        files = FileSet(source, cursor.manifest_list, self.files)
        keys = KeySource(
            f"{source.label} at sequence number {cursor.sequence_number}",
            functools.partial(reader.scan_rows, files),
        )
        old = old and _upgrade_cursor(old)
        gap_cause = old and _find_discontinuity(reader, old, cursor, files)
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
                    if path := find_rewritten_path(source, old_files, files):
                        gap_cause = f"{source.label}: {path} was rewritten or added again"
                    elif not is_compaction or reader.has_changed_equality_deletes(old_files, files):
                        yield from consolidate_feed(table, reader.read_feed(old_files, files, table), keys)
            except (MissingFileError, RowCountError) as error:
                gap_cause = error.message
        if gap_cause or not old:
            check_all_keys(keys, table)
        self.cursor, self.files, self.gap_cause = cursor, files, gap_cause or ""


def _describe_schemas(source: CatalogTable) -> tuple[object, ...]:
    metadata = source.metadata
    schemas = [schema.model_dump_json() for schema in (metadata.schema(), *metadata.schemas)]
    return metadata.table_uuid, metadata.name_mapping(), schemas


def _upgrade_cursor(cursor: TableCursor) -> TableCursor:
    if cursor.name_mapping is not None:
        return cursor
    identities = {
        name: repr([item[:2] for item in ast.literal_eval(text)])
        for name, text in cursor.column_identities.items()
    }
    return msgspec.structs.replace(cursor, column_identities=identities)


def _find_discontinuity(reader: FileReader, old: TableCursor, new: TableCursor, files: FileSet) -> str:
    label = reader.source.label
    if old.table_uuid != new.table_uuid:
        return f"{label} was dropped and created again"
    if old.primary_key != new.primary_key:
        return f"{label} has another primary key"
    if old.name_mapping is None and _may_have_imported_values(reader.source, files):
        return f"{label} was read by a release that could miss the values of imported files"
    common_names = sorted(old.column_identities.keys() & new.column_identities.keys())
    for name in common_names:
        if old.column_identities[name] != new.column_identities[name]:
            return f"{label}: column {name!r} is another column of that name, or has other fields"
    # Without a name mapping, no file that needs one can have been read.
    if old.name_mapping and old.name_mapping != (new_mapping := new.name_mapping or {}):
        field_ids = files.list_equality_ids().union(
            *(reader.columns[n].list_field_ids() for n in common_names)
        )
        if any(old.name_mapping.get(item) != new_mapping.get(item) for item in field_ids):
            return f"{label} has another schema.name-mapping.default"
    return ""


def _may_have_imported_values(source: CatalogTable, files: FileSet) -> bool:
    """Iceberg's own writers store field ids, and put a UUID in each file's name."""
    metadata = source.metadata
    column_ids = {field.field_id for schema in metadata.schemas for field in schema.fields}
    has_nested_partition = any(
        isinstance(field.transform, IdentityTransform) and field.source_id not in column_ids
        for spec in metadata.partition_specs
        for field in spec.fields
    )
    has_reusable_path = any(map(is_reusable_path, files.data_files))
    return bool(metadata.name_mapping()) or has_nested_partition or has_reusable_path
