"""The schemas, tables and macros that a DuckDB instance has before its first view."""

from dataclasses import dataclass

import duckdb

from crossfeed.model.schema import Column
from crossfeed.serving.sql.functions import FunctionClasses, read_function_classes

CATALOG_SCHEMA = "postgres_catalog"
STATUS_SCHEMA = "crossfeed"


@dataclass(frozen=True)
class SystemCatalog:
    """The objects that catalog.sql defines.

    Attributes:
        status_columns: The columns of each table in `STATUS_SCHEMA`.
    """

    functions: FunctionClasses
    status_columns: dict[str, tuple[Column, ...]]


def read_system_catalog(instance: duckdb.DuckDBPyConnection) -> SystemCatalog:
    """Describe `instance`, which has no view yet."""
    rows = instance.execute("""
        SELECT schema_name, table_name, list((column_name, data_type) ORDER BY column_index)
        FROM duckdb_columns() WHERE database_name = 'memory' AND NOT internal GROUP BY ALL
    """).fetchall()
    return SystemCatalog(
        read_function_classes(instance, CATALOG_SCHEMA),
        {
            name: tuple(Column(*column) for column in columns)
            for schema, name, columns in rows
            if schema == STATUS_SCHEMA
        },
    )
