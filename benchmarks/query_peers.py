"""DuckDB and ClickHouse for `query_mixes`, on static rows that are sorted by time.

Each uses one thread, which is its least CPU time. Its results stay in its own format, and are not checked.
"""

import math
import re
import time
from contextlib import closing, contextmanager
from functools import partial

import chdb.session
import duckdb
import pyarrow.parquet as pq

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.execution.runner import open_arrow_reader

CLICKHOUSE_SETTINGS = (
    "max_threads = 1, join_use_nulls = 1, group_by_use_nulls = 1, prefer_column_name_to_alias = 1, "
    "session_timezone = 'UTC', cast_keep_nullable = 1, decimal_check_overflow = 0"
)
CLICKHOUSE_REWRITES = {
    r"percentile_cont\(([\d.]+)\) WITHIN GROUP \(ORDER BY ": r"quantileExactInclusive(\1)(",
    r"percentile_disc\(([\d.]+)\) WITHIN GROUP \(ORDER BY ": r"quantileExactLow(\1)(",
    r"created_at AT TIME ZONE ('[\w/]+')": r"toTimeZone(created_at, \1)",
    r"extract\(epoch FROM ": "toUnixTimestamp(",
    r"extract\(isodow FROM ": "toDayOfWeek(",
    r"DATE ('[\d-]+')": r"toDate32(\1)",
    r"TIMESTAMPTZ '": "TIMESTAMP '",
    r"INTERVAL '(\d+) days'": r"INTERVAL \1 DAY",
    r"\(VALUES (.*)\) AS targets \(name, target\)": r"values('name String, target Int32', \1) AS targets",
}
LOW_CARDINALITY_COLUMNS = ("status", "city", "tier", "currency")


def export_rows(database, path):
    """Write the latest version of the view to a Parquet file."""
    versions = {"freight": database.get_latest_views()["freight"].table}
    with (
        database.open_query_cursor() as cursor,
        database.create_local_query(cursor, versions, "UTC", Cancellation()) as query,
    ):
        sql = query.run_query(partial(query.plan_text, "FROM freight"))
        query.register_tables()
        names = [column.name for column in versions["freight"].view.columns]
        reader = open_arrow_reader(cursor, f"FROM ({sql}) rows({', '.join(names)})", 2**20)
        with reader, pq.ParquetWriter(path, reader.schema, compression="zstd") as writer:
            for batch in reader:
                writer.write_batch(batch)


def measure_call(run_query, error_type, sql):
    started_at = time.process_time()
    try:
        run_query(sql)
    except error_type as error:
        print(f"refused: {sql}\n    {str(error)[:200]}")
        return math.nan
    return 1e3 * (time.process_time() - started_at)


@contextmanager
def open_duckdb(path):
    """Yield a function that returns a query's CPU milliseconds."""
    with duckdb.connect(path.with_suffix(".duckdb")) as connection:
        connection.execute("CREATE TABLE freight AS FROM read_parquet(?) ORDER BY created_at", [str(path)])
        connection.execute("CHECKPOINT; SET TimeZone = 'UTC'; SELECT max(COLUMNS(*)) FROM freight")
        connection.execute("SET threads = 1")
        yield partial(measure_call, lambda sql: connection.sql(sql).to_arrow_table(), duckdb.Error)


@contextmanager
def open_clickhouse(path):
    """Like `open_duckdb`. Uncompressed columns are ClickHouse's better case."""

    def run_query(sql):
        for pattern, replacement in CLICKHOUSE_REWRITES.items():
            sql = re.sub(pattern, replacement, sql)
        session.query(sql, "Native")

    def declare_column(name, sql_type, has_nulls):
        sql_type = sql_type if has_nulls else sql_type.removeprefix("Nullable(").removesuffix(")")
        sql_type = f"LowCardinality({sql_type})" if name in LOW_CARDINALITY_COLUMNS else sql_type
        return f"{name} {sql_type} CODEC(NONE)"

    with closing(chdb.session.Session(str(path.with_suffix(".clickhouse")))) as session:
        source = f"file('{path}')"
        described = session.query(f"DESCRIBE {source}", "ArrowTable").select(["name", "type"]).to_pylist()
        tests = ", ".join(f"max({item['name']} IS NULL) AS c{index}" for index, item in enumerate(described))
        [flags] = session.query(f"SELECT {tests} FROM {source}", "ArrowTable").to_pylist()
        columns = (declare_column(*item.values(), flags[f"c{index}"]) for index, item in enumerate(described))
        session.query(f"CREATE TABLE freight ({', '.join(columns)}) ENGINE MergeTree ORDER BY created_at")
        session.query(f"INSERT INTO freight SELECT * FROM {source}")
        session.query("OPTIMIZE TABLE freight FINAL")
        session.query(f"SET {CLICKHOUSE_SETTINGS}")
        yield partial(measure_call, run_query, RuntimeError)


PEERS = {"DuckDB": open_duckdb, "ClickHouse": open_clickhouse}
