"""The computation of a table's next list of files. Nothing here commits."""

import array
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import pyarrow as pa
from msgspec.structs import replace
from pyroaring import BitMap64

from crossfeed.columnar.arrays import Indexes
from crossfeed.export.data_files import (
    THREAD_COUNT,
    DataFile,
    FileWriter,
    build_live_mask,
    read_deleted_indexes,
    read_rows,
)
from crossfeed.model.concurrency import map_in_threads

_MIN_LIVE_SHARE = 0.6
_SMALL_FILL = 0.5
_MERGE_FACTOR = 8
_VECTOR_THREAD_COUNT = 16


class TableEdit:
    """Changes to `files`."""

    def __init__(self, writer: FileWriter, files: Sequence[DataFile]) -> None:
        self._writer = writer
        self._old_files = {file.path: file for file in files}
        self._deleted_indexes: dict[str, BitMap64] = {}
        self._new_files: list[DataFile] = []

    def insert_rows(self, tables: Iterable[pa.Table]) -> None:
        self._new_files += self._writer.write_rows(tables)

    def delete_rows(self, locations: Iterable[tuple[str, Indexes]]) -> None:
        """Delete rows of old files, given as a path and row indexes for each file."""
        list(map_in_threads(lambda item: self._delete_indexes(*item), locations, _VECTOR_THREAD_COUNT))

    def rewrite_files(self, files: Sequence[DataFile]) -> None:
        """Replace `files` by as few as hold their live rows."""

        def read_live_rows(file: DataFile) -> pa.Table:
            is_live = build_live_mask(file, self._get_deleted_indexes(file.path))
            return read_rows(self._writer.store, self._writer.schema, file, is_live)

        self.insert_rows(map_in_threads(read_live_rows, files, THREAD_COUNT))
        for file in files:
            del self._old_files[file.path]

    def finish(self) -> list[DataFile]:
        """Write the deletion vectors that have changed, and return all files of the new version."""
        unchanged = [file for path, file in self._old_files.items() if path not in self._deleted_indexes]
        changed = [
            file
            for path, file in self._old_files.items()
            if 0 < len(self._deleted_indexes.get(path, ())) < file.row_count
        ]
        vectors = self._writer.write_vectors([self._deleted_indexes[file.path] for file in changed])
        changed = [replace(file, vector=vector) for file, vector in zip(changed, vectors, strict=True)]
        return [*unchanged, *changed, *self._new_files]

    def _get_deleted_indexes(self, path: str) -> BitMap64:
        return self._deleted_indexes.get(path) or read_deleted_indexes(
            self._writer.store, self._old_files[path]
        )

    def _delete_indexes(self, path: str, indexes: Indexes) -> None:
        deleted = self._get_deleted_indexes(path) | BitMap64(array.array("Q", indexes.tobytes()))
        deleted.run_optimize()
        self._deleted_indexes[path] = deleted


def choose_files_to_rewrite(files: Sequence[DataFile], budget: float) -> list[DataFile]:
    """Return the files to compact next. `budget` is the live rows to rewrite, in full files.

    Small files are merged once there are `_MERGE_FACTOR` of one size class, so a row is rewritten a
    logarithmic number of times. Under uniform updates all large files fall below `_MIN_LIVE_SHARE` together,
    and the budget spreads their rewrite over several commits.
    """
    size_classes = defaultdict(list)
    chosen = []
    for file in sorted(files, key=lambda file: file.live_share):
        live_fill = file.fill * file.live_share
        if file.live_share < _MIN_LIVE_SHARE and budget > 0:
            chosen.append(file)
            budget -= live_fill
        elif live_fill < _SMALL_FILL:
            size_classes[min(2, int(math.log(_SMALL_FILL / live_fill, _MERGE_FACTOR)))].append(file)
    return chosen + [file for group in size_classes.values() if len(group) >= _MERGE_FACTOR for file in group]
