"""The files of a snapshot, and which delete files apply to a data file. The rules are the specification's."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

from pyiceberg import conversions, manifest, types
from pyiceberg.avro.file import AvroFile
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestEntry, ManifestEntryStatus, ManifestFile
from pyiceberg.transforms import IdentityTransform, VoidTransform

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import DataError
from crossfeed.sources.iceberg.catalog import CatalogTable
from crossfeed.sources.lake.parquet import READ_THREAD_COUNT
from crossfeed.sources.lake.pruning import ColumnStatistics

FILE_PATH_FIELD_ID = 2147483546
_UNIQUE_NAME_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}[^/]*$")
_BOUNDED_TYPES = (types.IntegerType, types.LongType, types.StringType)
_VERSION_3_NAMES = ("referenced_data_file", "content_offset", "content_size_in_bytes")
_VERSION_3_INDEXES = [
    [item.name for item in manifest.DATA_FILE_TYPE[3].fields].index(name) for name in _VERSION_3_NAMES
]


@dataclass(frozen=True)
class ContentFile:
    """A data file or a delete file. Equal ones have the same rows, and the same deletes apply to them.

    Attributes:
        partition: Identifies the partition spec and the values. Empty if the spec has no partitions.
        referenced_path: The one data file to which a delete file applies, if that is recorded.
        vector_range: The offset and the size of a deletion vector in its file.
        identity_indexes: By the id of the source field, the index of each identity partition's value.
    """

    path: str
    sequence_number: int
    partition: str
    referenced_path: str | None
    vector_range: tuple[int, int] | None
    record: manifest.DataFile = field(compare=False)
    identity_indexes: Mapping[int, int] = field(compare=False)
    manifest_path: str = field(compare=False)

    @property
    def partition_values(self) -> dict[int, Any]:
        return {field_id: self.record.partition[index] for field_id, index in self.identity_indexes.items()}

    def get_bounds(self, column: types.NestedField) -> tuple[Any, Any] | None:
        """Return bounds of the values of a column whose type has reliable ones.

        The manifest describes an imported file's own column, which a partition's value replaces.
        """
        bounds = [
            (items or {}).get(column.field_id)
            for items in (self.record.lower_bounds, self.record.upper_bounds)
        ]
        if not isinstance(column.field_type, _BOUNDED_TYPES) or bounds[0] is None or bounds[1] is None:
            return None
        try:
            low, high = (conversions.from_bytes(column.field_type, item) for item in (bounds[0], bounds[1]))
        except ValueError:  # A cut UTF-8 sequence.
            return None
        value = self.partition_values.get(column.field_id)
        return (low, high) if value is None else (min(low, value), max(high, value))

    def get_statistics(self, column: types.NestedField) -> ColumnStatistics:
        null_count = (self.record.null_value_counts or {}).get(column.field_id)
        if column.field_id in self.identity_indexes:
            is_null = self.partition_values[column.field_id] is None
            null_count = null_count if null_count == is_null * self.record.record_count else None
        minimum, maximum = self.get_bounds(column) or (None, None)
        return ColumnStatistics.from_values(minimum, maximum, null_count, self.record.record_count)


class DeleteIndex:
    """Delete files by the data files that they may apply to."""

    def __init__(self, files: Iterable[ContentFile]) -> None:
        self._by_path: dict[str, list[ContentFile]] = defaultdict(list)
        self._by_partition: dict[str, list[ContentFile]] = defaultdict(list)
        for file in files:
            if file.referenced_path:
                self._by_path[file.referenced_path].append(file)
            else:
                self._by_partition[file.partition].append(file)

    def list_deletes(self, data: ContentFile) -> list[ContentFile]:
        candidates = [item for key in {"", data.partition} for item in self._by_partition.get(key, ())]
        return [
            item for item in (*self._by_path.get(data.path, ()), *candidates) if _is_applicable(item, data)
        ]


class FileSet:
    """The live files of one snapshot. `manifest_list` is empty for a table without one."""

    def __init__(self, table: CatalogTable, manifest_list: str, earlier: "FileSet | None" = None) -> None:
        """Only the manifests that `earlier` lacks are fetched."""
        known = earlier._manifests if earlier else {}
        listed = list(manifest.read_manifest_list(table.fetch_file(manifest_list))) if manifest_list else []
        contents = map_in_threads(
            lambda item: known.get(item.manifest_path) or _read_manifest(table, item),
            listed,
            READ_THREAD_COUNT,
        )
        self.manifest_list = manifest_list
        self._manifests: Mapping[str, list[ContentFile]] = {
            item.manifest_path: files for item, files in zip(listed, contents, strict=True)
        }
        files = [file for item in listed for file in self._manifests[item.manifest_path]]
        self.delete_files = {file for file in files if file.record.content != DataFileContent.DATA}
        data_files = [file for file in files if file.record.content == DataFileContent.DATA]
        self.data_files = {file.path: file for file in data_files}
        if len(self.data_files) < len(data_files):
            raise DataError(f"{table.label} lists a data file twice, so its keys are not unique")
        self.deletes = DeleteIndex(self.delete_files)

    def list_equality_ids(self) -> set[int]:
        return {field_id for file in self.delete_files for field_id in file.record.equality_ids or ()}


def is_reusable_path(path: str) -> bool:
    return not _UNIQUE_NAME_PATTERN.search(path)


def find_rewritten_path(table: CatalogTable, old: FileSet, new: FileSet) -> str | None:
    """Return the path of a file of `old` that may no longer have the rows which it had then.

    The specification calls files immutable, but a job that imports its own files may reuse their paths. It
    rewrites one and adds it again, in one commit or in two. Such a table has a name mapping.

    A rewritten file is newer than its manifest. That is tested when the file leaves the manifest, also for
    another one, whose time would hide the rewrite.
    """
    old_files = {file: file for file in (*old.data_files.values(), *old.delete_files)}
    added_paths, moved_files = set(), []
    for file in (*new.data_files.values(), *new.delete_files):
        if file in old_files and _get_sizes(old_files[file]) == _get_sizes(file):
            old_file = old_files.pop(file)
            if old_file.manifest_path != file.manifest_path:
                moved_files.append(old_file)
        else:
            added_paths.add(file.path)
    if reused_paths := added_paths & {file.path for file in old_files}:
        return min(reused_paths)
    if not table.metadata.name_mapping():
        return None
    files = [*old_files, *(file for file in moved_files if is_reusable_path(file.path))]
    paths = list({path for file in files for path in (file.path, file.manifest_path)})
    times = dict(
        zip(paths, map_in_threads(table.fetch_modification_time, paths, READ_THREAD_COUNT), strict=True)
    )
    return next((file.path for file in files if times[file.path] > times[file.manifest_path]), None)


def _get_sizes(file: ContentFile) -> tuple[int, int]:
    return file.record.record_count, file.record.file_size_in_bytes


def _read_manifest(table: CatalogTable, listed: ManifestFile) -> list[ContentFile]:
    """The library's own method omits the fields of deletion vectors."""
    spec = table.metadata.specs().get(listed.partition_spec_id)
    is_partitioned = not spec or any(not isinstance(item.transform, VoidTransform) for item in spec.fields)
    identity_indexes = {
        item.source_id: index
        for index, item in enumerate(spec.fields if spec else ())
        if isinstance(item.transform, IdentityTransform)
    }
    files = []
    with AvroFile[ManifestEntry](
        table.fetch_file(listed.manifest_path),
        manifest.MANIFEST_ENTRY_SCHEMAS[3],
        read_types={-1: ManifestEntry, 2: manifest.DataFile},
        read_enums={0: ManifestEntryStatus, 101: FileFormat, 134: DataFileContent},
    ) as entries:
        for entry in (item for item in entries if item.status != ManifestEntryStatus.DELETED):
            record = entry.data_file
            record.spec_id = listed.partition_spec_id
            referenced_path, offset, size = (record[index] for index in _VERSION_3_INDEXES)
            is_vector = record.file_format == FileFormat.PUFFIN
            if record.key_metadata or not (is_vector or record.file_format == FileFormat.PARQUET):
                raise DataError(
                    f"{table.label}: {record.file_path} is encrypted, or is no Parquet file",
                    "Set write.format.default to parquet, and rewrite the table's files.",
                )
            values = [record.partition[index] for index in range(len(record.partition))]
            partition = repr([listed.partition_spec_id, *values]) if is_partitioned else ""
            number = listed.sequence_number if entry.sequence_number is None else entry.sequence_number
            vector_range = (offset, size) if is_vector else None
            files.append(
                ContentFile(
                    *(record.file_path, number, partition, referenced_path, vector_range),
                    *(record, identity_indexes, listed.manifest_path),
                )
            )
    return files


def _is_applicable(delete: ContentFile, data: ContentFile) -> bool:
    if delete.record.content == DataFileContent.EQUALITY_DELETES:
        return data.sequence_number < delete.sequence_number
    low, high = (
        (items or {}).get(FILE_PATH_FIELD_ID)
        for items in (delete.record.lower_bounds, delete.record.upper_bounds)
    )
    may_name_file = low is None or high is None or low <= data.path.encode() <= high
    return data.sequence_number <= delete.sequence_number and may_name_file
