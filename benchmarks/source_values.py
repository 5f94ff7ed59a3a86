"""What bad values and large values in a source cost a running pipeline.

python benchmarks/source_values.py bad-value DOCUMENT_COUNT
python benchmarks/source_values.py large-values {mongodb,valkey,delta} VALUE_COUNT
"""

import secrets
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import psycopg
import pyarrow as pa
import pymongo
import valkey
from deltalake import write_deltalake

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import MongoServer, Server, ValkeyServer

TABLE_SECTIONS = {
    "mongodb": 'columns = { id = "BIGINT", kg = "BIGINT", body = "VARCHAR" }',
    "valkey": 'key_pattern = "item:{id}"\ncolumns = { id = "BIGINT", body = "VARCHAR" }',
    "delta": 'primary_key = ["id"]',
}


def start_server(stack: ExitStack, server: Server) -> Server:
    stack.callback(server.discard)
    server.start()
    return server


def create_pipeline(directory: Path, source_type: str, url: str, **columns_by_view: str) -> Pipeline:
    text = f'storage.url = "data"\n[sources.s]\ntype = "{source_type}"\nurls = ["{url}"]\n'
    text += f"[sources.s.tables.items]\n{TABLE_SECTIONS[source_type]}\n"
    for name, columns in columns_by_view.items():
        text += f'[views.{name}]\nsql = "SELECT {columns} FROM s.items"\n'
    (directory / "crossfeed.toml").write_text(text)
    return Pipeline(directory / "crossfeed.toml")


def measure_bad_value(stack: ExitStack, directory: Path, document_count: int) -> None:
    server = start_server(stack, MongoServer(directory / "source", {"wiredTigerCacheSizeGB": 2}))
    items = stack.enter_context(pymongo.MongoClient[dict](server.url)).db.items
    items.insert_many({"_id": key, "id": key, "kg": 0} for key in range(document_count))
    pipeline = stack.enter_context(
        create_pipeline(directory, "mongodb", server.url, own="id, kg", other="id")
    )
    for name in ("own", "other"):
        wait_for_rows(pipeline, name)
    connection = stack.enter_context(pipeline.connect())

    def sample_other_lag(seconds: float) -> Iterator[float]:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            sql = "SELECT lag_seconds FROM crossfeed.views WHERE view_name = 'other'"
            yield connection.execute(sql).fetchall()[0][0]
            time.sleep(0.05)

    print(f"lag of the other view before: at most {max(sample_other_lag(5)):.2f} s")
    for kg in range(1, 4):
        items.update_one({"_id": 1}, {"$set": {"kg": "12 kg"}})
        lags = list(sample_other_lag(2))
        items.update_one({"_id": 1}, {"$set": {"kg": kg}})
        corrected_at = time.monotonic()
        while connection.execute("SELECT kg FROM own WHERE id = 1").fetchall() != [(kg,)]:
            lags += sample_other_lag(0.05)
        delay = time.monotonic() - corrected_at
        lags += sample_other_lag(2)
        print(f"correction served after {delay:.2f} s; lag of the other view at most {max(lags):.2f} s")


def load_large_values(stack: ExitStack, directory: Path, source_type: str, count: int) -> str:
    """Return the URL of a source with `count` values of 1 MiB that compress well."""
    rows = ({"id": key, "body": secrets.token_hex(512) * 1024} for key in range(count))
    if source_type == "delta":
        schema = pa.schema({"id": pa.int64(), "body": pa.string()})
        batches = pa.RecordBatchReader.from_batches(
            schema, (pa.RecordBatch.from_pylist([row]) for row in rows)
        )
        write_deltalake(directory / "items", batches, configuration={"delta.enableChangeDataFeed": "true"})
        return str(directory)
    server = start_server(stack, (MongoServer if source_type == "mongodb" else ValkeyServer)(directory))
    if source_type == "mongodb":
        with pymongo.MongoClient[dict](server.url) as mongo_client:
            for row in rows:
                mongo_client.db.items.insert_one(row)
    else:
        with valkey.Valkey(server.host, server.port) as client:
            for row in rows:
                client.hset(f"item:{row['id']}", "body", str(row["body"]))
    return server.url


def measure_large_values(stack: ExitStack, directory: Path, source_type: str, count: int) -> None:
    url = load_large_values(stack, directory / "source", source_type, count)
    started_at, peaks = time.monotonic(), Counter[str]()
    pipeline = stack.enter_context(create_pipeline(directory, source_type, url, bodies="id, body"))
    waiter = threading.Thread(target=wait_for_rows, args=(pipeline, "bodies"), daemon=True)
    waiter.start()
    while waiter.is_alive():
        sizes = Counter[str]()
        for role, processes in pipeline.get_role_processes().items():
            with suppress(psutil.NoSuchProcess):
                memory = [process.memory_info() for process in processes]
                sizes[role] = sum(item.rss - item.shared for item in memory) // 10**6
        peaks |= sizes + Counter(total=sizes.total())
        time.sleep(0.05)
    print(f"served after {time.monotonic() - started_at:.0f} s; peak anonymous MB: {dict(peaks)}")


def wait_for_rows(pipeline: Pipeline, view_name: str) -> None:
    while True:
        pipeline.check_running()
        try:
            with pipeline.connect() as connection:
                connection.execute(f"SELECT id FROM {view_name} LIMIT 1")
            return
        except psycopg.Error:
            time.sleep(0.2)


if __name__ == "__main__":
    with ExitStack() as resources:
        temporary_directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        match sys.argv[1:]:
            case ["bad-value", count_text]:
                measure_bad_value(resources, temporary_directory, int(count_text))
            case ["large-values", type_name, count_text] if type_name in TABLE_SECTIONS:
                measure_large_values(resources, temporary_directory, type_name, int(count_text))
            case _:
                sys.exit(__doc__)
