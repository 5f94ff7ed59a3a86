"""The rows of a snapshot, and the difference between two snapshots.

A snapshot's rows are those of its data files that no delete file removes. So two snapshots differ only in the
data files that one of them lacks, and in those whose delete files differ. That holds for any two snapshots of
a table, whatever lies between them: appends, overwrites, compactions, a rollback, or snapshots that have
expired.
"""

import dataclasses
import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyiceberg.manifest import DataFileContent

from crossfeed.columnar.arrays import Indexes, Mask, assign_group_ids, find_members
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.delta.deletion_vectors import decode_vector_record
from crossfeed.sources.error_cells import Cells, build_rows
from crossfeed.sources.iceberg.catalog import CatalogTable
from crossfeed.sources.iceberg.manifests import ContentFile, DeleteIndex, FileSet
from crossfeed.sources.iceberg.schema import IcebergColumn, build_name_mapping, list_columns
from crossfeed.sources.lake.parquet import open_parquet, read_ahead, read_batches
from crossfeed.sources.lake.pruning import Conditions, find_possible_matches
from crossfeed.sources.lake.split_reader import IndexedRows

_CACHED_DELETE_FILE_COUNT = 256
_NO_INDEXES = np.empty(0, np.int64)


class RowCountError(DataError):
    """A file is not the one that its manifest describes."""


class _Batch(NamedTuple):
    """Some rows of a file. `cells` and `stored` are by field id."""

    indexes: Indexes
    cells: Mapping[int, Cells]
    stored: Mapping[int, pa.Array]


class _Deletes(NamedTuple):
    """What removes rows from one data file. `keys` has the columns of deleted values, by their field ids."""

    indexes: Indexes
    keys: Mapping[tuple[int, ...], list[pa.Array]]

    def find_live_rows(self, batch: _Batch) -> Mask:
        is_live = ~find_members(batch.indexes, self.indexes)
        for field_ids, deleted in self.keys.items():
            pairs = zip(field_ids, deleted, strict=True)
            group_ids, _ = assign_group_ids(
                [pa.concat_arrays([batch.cells[i].values, item]) for i, item in pairs]
            )
            is_live &= ~find_members(group_ids[: len(is_live)], group_ids[len(is_live) :])
        return is_live


class FileReader:
    """Reads the files of any snapshot with the current schema of `source`. Thread-safe."""

    def __init__(self, source: CatalogTable) -> None:
        self.source = source
        self.columns, self.unsupported_columns = list_columns(source)
        # An equality delete may compare a column that has been dropped since.
        name_mapping, schemas = (
            build_name_mapping(source),
            [*source.metadata.schemas, source.metadata.schema()],
        )
        self._columns_by_id = {
            f.field_id: IcebergColumn(f, name_mapping) for item in schemas for f in item.fields
        }
        self._read_positions = functools.lru_cache(_CACHED_DELETE_FILE_COUNT)(self._fetch_positions)
        self._read_keys = functools.lru_cache(_CACHED_DELETE_FILE_COUNT)(self._fetch_keys)

    def list_files(self, files: FileSet, conditions: Conditions) -> list[ContentFile]:
        """Return the data files whose statistics allow `conditions`."""
        listed = list(files.data_files.values())
        may_match = find_possible_matches(
            conditions,
            len(listed),
            lambda name: [file.get_statistics(self.columns[name].field) for file in listed],
        )
        return [listed[index] for index in np.flatnonzero(may_match)]

    def scan_rows(self, files: FileSet, table: TableSchema, conditions: Conditions) -> Iterator[pa.Table]:
        """Yield at least the rows that pass `conditions`."""
        reads = (
            self.read_live_rows(files, file, table, conditions) for file in self.list_files(files, conditions)
        )
        return (rows for _, rows in read_ahead(reads))

    def read_live_rows(
        self, files: FileSet, file: ContentFile, table: TableSchema, conditions: Conditions, start: int = 0
    ) -> Iterator[IndexedRows]:
        deletes = self._load_deletes(file, files.deletes.list_deletes(file))
        index_range = range(start, file.record.record_count)
        for batch in self._read_batches(
            file, self._list_field_ids(table, [deletes]), index_range, conditions
        ):
            is_live = deletes.find_live_rows(batch)
            yield batch.indexes[is_live], self._build_rows(file, table, batch, is_live)

    def read_feed(
        self, old: FileSet, new: FileSet, table: TableSchema
    ) -> Iterator[tuple[pa.Table, np.ndarray]]:
        """Yield the rows that `new` gains with the weight 1, and those that it loses with -1."""
        old_files, new_files = set(old.data_files.values()), set(new.data_files.values())
        return read_ahead(
            self._read_weighted_rows(
                file,
                table,
                [files if file in listed else None for files, listed in ((old, old_files), (new, new_files))],
            )
            for file in self._list_changed_files(old, new)
        )

    def has_changed_equality_deletes(self, old: FileSet, new: FileSet) -> bool:
        """Return whether an equality delete of `old` may apply to a data file that differs in `new`."""
        return any(
            _is_equality_delete(item)
            for file in self._list_changed_files(old, new)
            for item in self._select_matching(file, old.deletes.list_deletes(file))
        )

    def _list_changed_files(self, old: FileSet, new: FileSet) -> set[ContentFile]:
        old_files, new_files = set(old.data_files.values()), set(new.data_files.values())
        changed_deletes = DeleteIndex(old.delete_files ^ new.delete_files)
        kept_files = old_files & new_files if old.delete_files != new.delete_files else set()
        return (old_files ^ new_files) | {
            file for file in kept_files if self._select_matching(file, changed_deletes.list_deletes(file))
        }

    def _read_weighted_rows(
        self, file: ContentFile, table: TableSchema, file_sets: Sequence[FileSet | None]
    ) -> Iterator[tuple[pa.Table, np.ndarray]]:
        """`file_sets` has the old and the new snapshot, or None for one that lacks `file`."""
        listed = [
            self._select_matching(file, item.deletes.list_deletes(file)) if item else [] for item in file_sets
        ]
        old, new = (
            self._load_deletes(file, items) if files else None
            for files, items in zip(file_sets, listed, strict=True)
        )
        index_range = range(file.record.record_count)
        if old and new and not any(map(_is_equality_delete, {*listed[0]} ^ {*listed[1]})):
            changed = np.setxor1d(old.indexes, new.indexes)
            index_range = range(changed[0], changed[-1] + 1) if len(changed) else range(0)
        field_ids = self._list_field_ids(table, filter(None, (old, new)))
        for batch in self._read_batches(file, field_ids, index_range, ()) if index_range else ():
            weights = np.zeros(len(batch.indexes), np.int8)
            weights += new.find_live_rows(batch) if new else False
            weights -= old.find_live_rows(batch) if old else False
            yield self._build_rows(file, table, batch, weights != 0), weights[weights != 0]

    def _list_field_ids(self, table: TableSchema, deletes: Iterable[_Deletes]) -> set[int]:
        compared_ids = {field_id for item in deletes for field_ids in item.keys for field_id in field_ids}
        return {self.columns[name].field.field_id for name in table.value_names} | compared_ids

    def _read_batches(
        self, file: ContentFile, field_ids: Iterable[int], index_range: range, conditions: Conditions
    ) -> Iterator[_Batch]:
        parquet_file = open_parquet(self.source.open_file(file.path))
        if parquet_file.metadata.num_rows != file.record.record_count:
            raise RowCountError(f"{self.source.label}: {file.path} has another row count than its manifest")
        columns = {
            i: dataclasses.replace(self._columns_by_id[i], partition_values=file.partition_values)
            for i in field_ids
        }
        stored_names = {
            i: name
            for i, item in columns.items()
            if (name := item.find_stored_name(parquet_file.schema_arrow))
        }
        constants = {i: item.build_constant() for i, item in columns.items() if i not in stored_names}
        names_by_id = {column.field.field_id: name for name, column in self.columns.items()}
        selected = {
            names_by_id.get(field_id, f"\0{field_id}"): name for field_id, name in stored_names.items()
        }
        for batch, indexes in read_batches(
            parquet_file, selected, conditions, _NO_INDEXES, index_range, True
        ):
            stored, repetitions = {i: batch[name] for i, name in stored_names.items()}, np.zeros_like(indexes)
            cells = {i: Cells(*(array.take(repetitions) for array in item)) for i, item in constants.items()}
            yield _Batch(
                indexes, cells | {i: columns[i].convert_values(item) for i, item in stored.items()}, stored
            )

    def _build_rows(
        self, file: ContentFile, table: TableSchema, batch: _Batch, is_selected: Mask
    ) -> pa.Table:
        def build_error(column: Column, index: int, cause: str) -> DataError:
            return DataError(f"{self.source.label}: in column {column.name!r} of {file.path}, {cause}")

        def read_raw_value(name: str, index: int) -> pa.Scalar:
            return batch.stored[field_ids[name]][int(np.flatnonzero(is_selected)[index])]

        field_ids = {name: self.columns[name].field.field_id for name in table.value_names}
        cells = {name: batch.cells[field_id] for name, field_id in field_ids.items()}
        if not is_selected.all():
            cells = {
                name: Cells(*(array.filter(is_selected) for array in item)) for name, item in cells.items()
            }
        return build_rows(table, cells, build_error, read_raw_value)

    def _select_matching(self, data: ContentFile, deletes: Iterable[ContentFile]) -> list[ContentFile]:
        """Omit the equality deletes whose statistics show that they match no row of `data`."""
        return [item for item in deletes if not (_is_equality_delete(item) and self._is_disjoint(data, item))]

    def _is_disjoint(self, data: ContentFile, delete: ContentFile) -> bool:
        for field_id in self._list_equality_ids(delete):
            field = self._columns_by_id[field_id].field
            left, right = data.get_bounds(field), delete.get_bounds(field)
            may_match_null = (
                data.get_statistics(field).may_have_null and delete.get_statistics(field).may_have_null
            )
            if left and right and not may_match_null and (left[1] < right[0] or right[1] < left[0]):
                return True
        return False

    def _list_equality_ids(self, delete: ContentFile) -> tuple[int, ...]:
        field_ids = tuple(sorted(delete.record.equality_ids or ()))
        if not field_ids or not self._columns_by_id.keys() >= set(field_ids):
            raise DataError(
                f"{self.source.label}: {delete.path} deletes rows by a nested field, or by none",
                "Compact the table, which applies its delete files.",
            )
        return field_ids

    def _load_deletes(self, data: ContentFile, deletes: Iterable[ContentFile]) -> _Deletes:
        positions = [_NO_INDEXES]
        parts: dict[tuple[int, ...], list[dict[int, pa.Array]]] = defaultdict(list)
        for file in self._select_matching(data, deletes):
            if _is_equality_delete(file):
                parts[self._list_equality_ids(file)] += self._read_keys(file)
            else:
                positions.append(self._read_positions(file).get(data.path, _NO_INDEXES))
        keys = {
            ids: [pa.concat_arrays([part[i] for part in items]) for i in ids]
            for ids, items in parts.items()
            if items
        }
        return _Deletes(np.unique(np.concatenate(positions)), keys)

    def _fetch_keys(self, file: ContentFile) -> list[dict[int, pa.Array]]:
        batches = list(
            self._read_batches(file, self._list_equality_ids(file), range(file.record.record_count), ())
        )
        if any(
            cells.errors.null_count < len(cells.errors) for item in batches for cells in item.cells.values()
        ):
            raise DataError(f"{self.source.label}: {file.path} has a value that does not fit its column")
        return [{field_id: cells.values for field_id, cells in item.cells.items()} for item in batches]

    def _fetch_positions(self, file: ContentFile) -> dict[str, Indexes]:
        """Return the deleted row indexes by the path of their data file."""
        stored = self.source.open_file(file.path)
        if file.vector_range:  # It has the format of Delta Lake's.
            bitmap = decode_vector_record(stored.fetch_range(*file.vector_range))
            if bitmap is None:
                raise DataError(f"{self.source.label} has a corrupt deletion vector in {file.path}")
            return {file.referenced_path or "": np.frombuffer(bitmap.to_array(), np.int64)}
        rows = open_parquet(stored).read(["file_path", "pos"], use_threads=False)
        rows = rows.set_column(0, "file_path", pc.cast(rows["file_path"], pa.large_string()))
        groups = rows.group_by("file_path", use_threads=False).aggregate([("pos", "list")])
        return {
            path.as_py(): item.values.to_numpy()
            for path, item in zip(groups["file_path"], groups["pos_list"], strict=True)
        }


def _is_equality_delete(file: ContentFile) -> bool:
    return file.record.content == DataFileContent.EQUALITY_DELETES
