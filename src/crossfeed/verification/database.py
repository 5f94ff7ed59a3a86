"""A scratch DuckDB database that spills to disk."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import duckdb
import pyarrow as pa

from crossfeed.model.errors import CrossfeedError
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.schema import Column
from crossfeed.model.types import get_carried_type

CATALOG_NAME = "scratch data"  # No source's name has a space.
# A schema of their own keeps the stored tables' names apart from those of the configured views.
STORED_SCHEMA = f'"{CATALOG_NAME}"."stored rows"'
_SETTINGS: dict[str, Any] = {
    "threads": 4,
    "memory_limit": "2GB",
    "preserve_insertion_order": False,
}


@contextmanager
def open_scratch_database(parent_directory: Path) -> Iterator[duckdb.DuckDBPyConnection]:
    """Yield an empty database, and delete it afterwards."""
    with TemporaryDirectory(dir=parent_directory) as directory:
        try:
            path = Path(directory) / f"{CATALOG_NAME}.duckdb"
            with open_database(Optimizer.JOINS, path, **_SETTINGS) as connection:
                connection.execute("SET enable_progress_bar = false")
                yield connection
        except duckdb.Error as error:
            raise CrossfeedError(f"DuckDB failed during verification: {error}") from None


def define_columns(columns: Sequence[Column], prefix: str = "c") -> list[str]:
    """Return column definitions with the carried types, named by `prefix` and their index."""
    return [f"{prefix}{index} {get_carried_type(column.type)}" for index, column in enumerate(columns)]


def insert_rows(connection: duckdb.DuckDBPyConnection, table_name: str, tables: Iterable[pa.Table]) -> None:
    """Append `tables`, whose columns are matched by position."""
    connection.begin()
    for table in tables:
        connection.register(
            "new rows", table.rename_columns([f"c{index}" for index in range(table.num_columns)])
        )
        connection.execute(f'INSERT INTO {table_name} FROM "new rows"')
        connection.unregister("new rows")
    connection.commit()
