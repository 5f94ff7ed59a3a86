"""In-memory DuckDB databases for parsing SQL, casting values and evaluating expressions."""

import duckdb


def open_private_database(**settings: bool | int) -> duckdb.DuckDBPyConnection:
    """Open an empty database that works in UTC and, unless `settings` has `threads`, starts no thread."""
    # By default, every database starts four I/O threads per core (journal/end-to-end-throughput.md).
    connection = duckdb.connect(config={"threads": 1, "async_threads": 0, **settings})
    return connection.execute("SET GLOBAL TimeZone = 'UTC'")
