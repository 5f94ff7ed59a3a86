"""The metadata and the file list of a Delta table at one version."""

from collections.abc import Iterator, Sequence
from itertools import compress
from urllib.parse import quote, unquote

import msgspec

from crossfeed.model.cell_errors import CellError
from crossfeed.model.errors import CrossfeedError, DataError
from crossfeed.model.names import match_name
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import Commit, DataFile, FileStatistics, Metadata, Protocol
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.partition_times import resolve_partition_text
from crossfeed.sources.delta.schema import (
    DeltaColumn,
    UnsupportedColumnError,
    parse_column,
)
from crossfeed.sources.lake.pruning import ColumnStatistics, Conditions, find_possible_matches
from crossfeed.sources.warehouse import check_column_types

_MAX_READER_VERSION = 3
_SUPPORTED_READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNanos",
    "timestampNtz",
    "timestampWithoutTimezone",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
}


class Snapshot:
    """The immutable result of applying the non-empty `commits` to `base`, or to nothing."""

    def __init__(
        self, directory: TableDirectory, commits: Sequence[Commit], base: "Snapshot | None" = None
    ) -> None:
        self.directory = directory
        self.version = commits[-1].version
        self._files: dict[str, tuple[DataFile, FileStatistics]] = dict(base._files) if base else {}
        metadata, protocol = (base._metadata, base._protocol) if base else (None, None)
        for commit in commits:
            metadata, protocol = commit.metadata or metadata, commit.protocol or protocol
            self._apply_file_actions(commit)
        if metadata is None or protocol is None:
            raise DataError(
                f"{directory.label} has no metaData or protocol action up to version {self.version}"
            )
        self._metadata: Metadata = metadata
        self._protocol: Protocol = protocol
        self.table_id = metadata.id
        self.partition_columns = metadata.partition_columns
        self.properties = {name: value for name, value in (metadata.configuration or {}).items() if value}
        # The property has no effect unless the protocol supports column mapping.
        has_mapping = protocol.min_reader_version == 2 or "columnMapping" in (protocol.reader_features or ())
        mapping_mode = (
            self.properties.get("delta.columnMapping.mode", "none").lower() if has_mapping else "none"
        )
        self.columns: dict[str, DeltaColumn] = {}
        self.unsupported_columns: dict[str, str] = {}
        for field in msgspec.json.decode(metadata.schema_string)["fields"]:
            name = field["name"]
            is_partition = match_name(name, self.partition_columns) is not None
            try:
                self.columns[name] = parse_column(
                    field, mapping_mode, directory.partition_time_zone, is_partition
                )
            except UnsupportedColumnError as error:
                self.unsupported_columns[name] = str(error)
            except KeyError as error:
                self.unsupported_columns[name] = f"its schema lacks {error}"

    def check_feed(self, error_type: type[CrossfeedError]) -> None:
        """Raise `error_type` unless the table has a change data feed that this connector can read."""
        label, url = self.directory.label, self.directory.url
        if self._protocol.min_reader_version > _MAX_READER_VERSION:
            raise error_type(
                f"{label} needs the unsupported reader version {self._protocol.min_reader_version}"
            )
        if features := set(self._protocol.reader_features or ()) - _SUPPORTED_READER_FEATURES:
            raise error_type(
                f"{label} uses the unsupported reader features {', '.join(sorted(features))}",
                "Remove them with ALTER TABLE ... DROP FEATURE.",
            )
        if self.properties.get("delta.enableChangeDataFeed", "").lower() != "true":
            raise error_type(
                f"{label} does not have the change data feed enabled at version {self.version}",
                f"Run: ALTER TABLE delta.`{url}` SET TBLPROPERTIES (delta.enableChangeDataFeed = true)\n"
                f"Or, in Python: DeltaTable({url!r}).alter.set_table_properties("
                '{"delta.enableChangeDataFeed": "true"})',
            )

    def check_columns(self, table: TableSchema, error_type: type[CrossfeedError]) -> None:
        """Raise `error_type` unless every column of `table` exists with its type."""
        label = f"{self.directory.label} at version {self.version}"
        check_column_types(label, table, {n: c.sql_type for n, c in self.columns.items()}, error_type)

    def estimate_row_count(self) -> int:
        return sum(statistics.num_records or 0 for _, statistics in self._files.values())

    def get_row_count(self, file: DataFile) -> int | None:
        """Return the rows of one of `list_files`, deleted ones included, if the log has their number."""
        return self._files[file.path][1].num_records

    def find_file(self, path: str) -> DataFile | None:
        return self._files[path][0] if path in self._files else None

    def list_files(self, conditions: Conditions = ()) -> list[DataFile]:
        """Return the data files that may have a row which satisfies `conditions`, in order of path."""
        entries = list(self._files.values())
        may_match = find_possible_matches(
            conditions,
            len(entries),
            lambda name: [_get_statistics(self.columns[name], *item) for item in entries],
        )
        return sorted((file for file, _ in compress(entries, may_match)), key=lambda file: file.path)

    def describe_zoneless_columns(self) -> list[str]:
        """Return a warning for each column whose partition values need `partition_time_zone`."""
        return [
            f"{self.directory.label}: column {name!r} has partition values without a time zone, which "
            "are cell errors. In the table's section, set partition_time_zone to the writer's zone, "
            "which for Spark is spark.sql.session.timeZone"
            for name, column in self.columns.items()
            if column.is_partition
            and any(
                resolve_partition_text(text, column) is CellError.NO_TIME_ZONE
                for file, _ in self._files.values()
                if (text := (file.partition_values or {}).get(column.physical_name))
            )
        ]

    def _apply_file_actions(self, commit: Commit) -> None:
        """A commit that changes a deletion vector removes and adds the same path."""
        for file in commit.removed_files:
            self._files.pop(_normalize_path(file.path), None)
        for file in commit.added_files:
            path = _normalize_path(file.path)
            self._files[path] = (
                msgspec.structs.replace(file, path=path, stats=None),
                FileStatistics.parse(file.stats),
            )


def list_changed_files(base: Snapshot, commits: Sequence[Commit]) -> Iterator[tuple[DataFile, int | None]]:
    """Yield the files that hold the row changes of the `commits` after `base`, each with its rows' weight.

    The weight is None for a change data file, whose `_change_type` column gives it per row. As the protocol
    specifies, such files replace a commit's `add` and `remove` actions when there are any.

    A table is a set of files, so an action or a commit that a writer has repeated changes no row.
    """
    states: dict[str, DataFile | None] = {}
    for commit in commits:
        removed, added, change_data = (
            {_normalize_path(file.path): file for file in files}
            for files in (commit.removed_files, commit.added_files, commit.change_data_files)
        )
        changes: list[tuple[DataFile, int | None]] = []
        has_effect = False
        for path in removed | added:
            if path not in states:
                states[path] = base.find_file(path)
            old, new = states[path], added.get(path)
            states[path] = new
            if old is new or (old and new and old.deletion_vector == new.deletion_vector):
                continue
            has_effect = True
            if any(file.data_change is not False for file in (removed.get(path), new) if file):
                changes += [(file, weight) for file, weight in ((old, -1), (new, 1)) if file]
        yield from [(file, None) for file in change_data.values()] if has_effect and change_data else changes


def _normalize_path(uri: str) -> str:
    """Writers differ in the characters that they escape."""
    return quote(unquote(uri), "/:" if ":/" in uri else "/")


def _get_statistics(column: DeltaColumn, file: DataFile, statistics: FileStatistics) -> ColumnStatistics:
    name = column.physical_name
    if file.partition_values and name in file.partition_values:
        if not (text := file.partition_values[name]):
            return ColumnStatistics(may_have_value=False)
        value = resolve_partition_text(text, column)
        return ColumnStatistics() if isinstance(value, CellError) else ColumnStatistics(value, value, False)
    minimum, maximum, null_count = (
        (values or {}).get(name)
        for values in (statistics.min_values, statistics.max_values, statistics.null_count)
    )
    return ColumnStatistics.from_values(minimum, maximum, null_count, statistics.num_records)
