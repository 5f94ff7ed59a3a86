"""Recognizes the tables whose values release 0.3.0 may have decoded wrongly, without reading their rows.

It let a decimal wrap around if its file has a smaller scale than the column, and more integer digits. Type
widening never gives such a file.
"""

from contextlib import suppress

import pyarrow as pa

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import DataFile
from crossfeed.sources.delta.data_files import find_stored_name, open_parquet_file
from crossfeed.sources.delta.directory import MissingFileError
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.lake.parquet import READ_THREAD_COUNT


def may_have_wrong_values(snapshot: Snapshot, table: TableSchema) -> bool:
    """Reads the footer of every file if `table` has a decimal column with a fraction."""
    columns = [snapshot.columns[item.name] for item in table.value_columns if item.name in snapshot.columns]
    decimals = [c for c in columns if pa.types.is_decimal(c.physical_type) and c.physical_type.scale]

    def has_wider_decimal(file: DataFile) -> bool:
        # VACUUM deletes only files that a later commit has removed.
        with suppress(MissingFileError), snapshot.directory.translate_errors():
            parquet_file = open_parquet_file(snapshot.directory, file)
            return any(
                _can_overflow(parquet_file.schema_arrow.field(name).type, column.physical_type)
                for column in decimals
                if (name := find_stored_name(column, parquet_file))
            )
        return False

    return bool(decimals) and any(map_in_threads(has_wider_decimal, snapshot.list_files(), READ_THREAD_COUNT))


def _can_overflow(stored: pa.DataType, target: pa.DataType) -> bool:
    return (
        pa.types.is_decimal(stored)
        and stored.scale < target.scale
        and stored.precision - stored.scale > target.precision - target.scale
    )
