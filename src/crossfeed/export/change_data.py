"""The files of Delta Lake's change data feed, which follow from two versions' lists of data files.

A reader could derive the changes from deletion vectors too, but some take every row of a file whose vector
has changed for deleted and inserted. So each commit that changes rows names its changes.
"""

from collections.abc import Callable, Sequence
from uuid import UUID

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from crossfeed.export.data_files import (
    THREAD_COUNT,
    DataFile,
    FileWriter,
    build_live_mask,
    read_deleted_indexes,
    read_rows,
)
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError

_RESERVED_NAMES = {"_change_type", "_commit_version", "_commit_timestamp"}


class ChangeFile(msgspec.Struct, frozen=True, array_like=True):
    path: str
    size: int


def write_change_files(
    writer: FileWriter,
    old_files: Sequence[DataFile],
    new_files: Sequence[DataFile],
    create_id: Callable[[], UUID],
) -> tuple[ChangeFile, ...]:
    """Write the rows that only one of two versions with the schema of `writer` has. An update is two rows."""
    store, schema = writer.store, writer.schema
    old, new = ({file.path: file for file in files} for files in (old_files, new_files))

    def write_file(path: str) -> ChangeFile:
        file, change_type = (old[path], "delete") if path in old else (new[path], "insert")
        is_changed = build_live_mask(file, read_deleted_indexes(store, file))
        if path in old and path in new:
            is_changed &= ~build_live_mask(file, read_deleted_indexes(store, new[path]))
        rows = (
            read_rows(store, schema, file, is_changed).select(schema.data_names).rename_columns(schema.names)
        )
        rows = rows.append_column("_change_type", pa.repeat(change_type, len(rows)))
        pq.write_table(rows, sink := pa.BufferOutputStream(), compression="zstd", write_page_checksum=True)
        store.put(name := f"_change_data/cdc-{create_id()}.parquet", data := sink.getvalue().to_pybytes())
        return ChangeFile(name, len(data))

    paths = [path for path in old | new if old.get(path) != new.get(path)]
    return tuple(map_in_threads(write_file, paths, THREAD_COUNT))


def check_column_names(names: Sequence[str]) -> None:
    if reserved := _RESERVED_NAMES.intersection(map(str.lower, names)):
        raise ConfigError(
            f"the change data feed reserves the column name {min(reserved)!r}", "Rename the view's column."
        )
