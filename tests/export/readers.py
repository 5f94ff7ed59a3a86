"""Three independent Delta Lake clients. Each returns a table's rows as Arrow."""

import json
import subprocess
import sys
from collections import Counter

import duckdb
import polars
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder

# chdb allows one database path per process, and the ClickHouse connector's tests open their own.
_CHDB_PROGRAM = "import chdb, sys; sys.stdout.buffer.write(chdb.query(sys.argv[1], 'ArrowStream').bytes())"


def get_storage_options(export):
    if export.is_local:
        return None
    names = ("endpoint", "access_key_id", "secret_access_key", "region")
    return {f"aws_{name}": export.options[name] for name in names} | {"allow_http": "true"}


def open_table(export, version=None):
    return DeltaTable(export.url, version, get_storage_options(export))


def read_history(export):
    """Return what each commit says about the view, by table version."""
    return {entry["version"]: json.loads(entry["userMetadata"]) for entry in open_table(export).history()}


def read_with_deltalake(export, version=None, condition="true"):
    query = QueryBuilder().register("exported", open_table(export, version))
    return pa.table(query.execute(f"SELECT * FROM exported WHERE {condition}").read_all())


def read_with_polars(export, version=None, condition="true"):
    options = get_storage_options(export)
    frame = polars.scan_delta(export.url, version=version, storage_options=options, credential_provider=None)
    return frame.filter(polars.sql_expr(condition)).collect().to_arrow()


def read_with_chdb(export, version=None, condition="true"):
    table = f"deltaLakeLocal('{export.url}')"
    if not export.is_local:
        arguments = "'{endpoint}/{0}', '{access_key_id}', '{secret_access_key}'"
        table = f"deltaLake({arguments.format(export.url.removeprefix('s3://'), **export.options)})"
    sql = (
        f"SELECT * FROM {table} WHERE {condition} SETTINGS session_timezone = 'UTC', "
        f"delta_lake_snapshot_version = {-1 if version is None else version}"
    )
    result = subprocess.run(
        [sys.executable, "-c", _CHDB_PROGRAM, sql],
        capture_output=True,
        env={"AWS_EC2_METADATA_DISABLED": "true"},
    )
    assert result.returncode == 0, result.stderr.decode()
    return pa.ipc.open_stream(result.stdout).read_all()


READERS = [read_with_deltalake, read_with_polars, read_with_chdb]


def count_text_rows(rows):
    """Return the multiset of `rows`, with each value as the oracle formats it."""
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET TimeZone = 'UTC'")
        return Counter(connection.from_arrow(rows).project("CAST(COLUMNS(*) AS VARCHAR)").fetchall())
