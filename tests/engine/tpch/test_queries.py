"""TPC-H's 22 queries as views over three stores."""

import json
import time
from collections import Counter
from decimal import Decimal
from pathlib import Path
from random import Random

import psycopg
import pyarrow as pa
import pymongo
import pytest
from bson import Decimal128
from deltalake import DeltaTable, write_deltalake

from crossfeed.config.loader import load_config
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.schema import Column, build_arrow_schema
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import MongoServer, PostgresServer
from crossfeed.verification.verifier import verify_view
from tests.engine.operators.test_operators import read_views
from tests.engine.tpch.tables import TABLES
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = read_views(Path(__file__).with_name("queries.sql"))


def count_rows(rows):
    """The last bit of an average of decimals depends on whether DuckDB's optimizer rewrites it."""
    return Counter(tuple(f"{item:.12g}" if isinstance(item, float) else item for item in row) for row in rows)


class Stores:
    """Holds each table's rows by their number, and writes them to its store and to DuckDB."""

    def __init__(self, directory, postgres, mongo):
        self._directory, self._postgres, self._mongo = directory, postgres, mongo
        self._rows, self._random = {name: {} for name in TABLES}, Random(1)
        self._reference = open_database(Optimizer.SAFE, threads=1)

    def change_tables(self, upserted_share, deleted_share):
        for name, table in TABLES.items():
            upserted, deleted = (
                self._random.sample(range(table.row_count), round(share * table.row_count))
                for share in (upserted_share, deleted_share)
            )
            changes = {number: table.create_row(number, self._random) for number in upserted} | dict.fromkeys(
                deleted
            )
            self._rows[name] |= changes
            schema = build_arrow_schema(Column(*item) for item in table.types.items())
            rows = pa.Table.from_pylist(list(filter(None, self._rows[name].values())), schema)
            self._reference.register("new_rows", rows).execute(
                f"CREATE SCHEMA IF NOT EXISTS {table.source};"
                f"CREATE OR REPLACE TABLE {table.source}.{name} AS FROM new_rows"
            )
            if table.source == "lake":
                configuration = {"delta.enableChangeDataFeed": "true"}
                write_deltalake(
                    self._directory / "lake" / name, rows, mode="overwrite", configuration=configuration
                )
            elif changes:
                (self._write_to_postgres if table.source == "erp" else self._write_to_mongo)(name, changes)

    def compute_view(self, name):
        return count_rows(self._reference.execute(VIEWS[name]).fetchall())

    def _write_to_postgres(self, name, changes):
        table = TABLES[name]
        key, columns = ", ".join(table.keys), ", ".join(" ".join(item) for item in table.types.items())
        updates = ", ".join(f"{column} = excluded.{column}" for column in table.values)
        with self._postgres.transaction(), self._postgres.cursor() as cursor:
            cursor.execute(f"CREATE TABLE IF NOT EXISTS {name} ({columns}, PRIMARY KEY ({key}))")
            cursor.executemany(
                f"INSERT INTO {name} VALUES ({', '.join(['%s'] * len(table.types))}) "
                f"ON CONFLICT ({key}) DO UPDATE SET {updates}",
                [list(row.values()) for row in changes.values() if row],
            )
            cursor.executemany(
                f"DELETE FROM {name} WHERE ({key}) = ({', '.join(['%s'] * len(table.keys))})",
                [
                    [compute(number) for compute in table.keys.values()]
                    for number in changes
                    if not changes[number]
                ],
            )

    def _write_to_mongo(self, name, changes):
        def build_request(number, row):
            if row is None:
                return pymongo.DeleteOne({"_id": str(number)})
            document = {
                key: Decimal128(item) if isinstance(item, Decimal) else item for key, item in row.items()
            }
            return pymongo.ReplaceOne({"_id": str(number)}, document, upsert=True)

        self._mongo.get_default_database()[name].bulk_write(
            [build_request(*item) for item in changes.items()]
        )


def write_config(path, postgres_url, mongo_url):
    text = '[storage]\nurl = "data"\n'
    for name, kind, url in (
        ("erp", "postgres", postgres_url),
        ("crm", "mongodb", mongo_url),
        ("lake", "delta", "lake"),
    ):
        text += f'[sources.{name}]\ntype = "{kind}"\nurls = ["{url}"]\n'
    for name, table in TABLES.items():
        if table.source == "crm":
            text += f"[sources.crm.tables.{name}.columns]\n"
            text += "".join(f'{column} = "{sql_type}"\n' for column, sql_type in table.types.items())
        elif table.source == "lake":
            text += f"[sources.lake.tables.{name}]\nprimary_key = {json.dumps(list(table.keys))}\n"
    text += "".join(f"[views.{name}]\nsql = {json.dumps(sql)}\n" for name, sql in VIEWS.items())
    path.write_text(f'{text}[views.q1.export]\nurl = "export"\ninterval_seconds = 1\n')


def test_every_query_is_exact_under_inserts_updates_and_deletes(tmp_path):
    def wait_until_exact(name):
        expected = stores.compute_view(name)
        assert any(value is not None for row in expected for value in row), name
        deadline = time.monotonic() + 120
        while (actual := count_rows(pipeline.query(f"SELECT * FROM {name}") or [])) != expected:
            assert time.monotonic() < deadline, f"{name} has {actual - expected}, not {expected - actual}"
            time.sleep(0.1)

    def read_export():
        rows = DeltaTable(tmp_path / "export").to_pyarrow_table(engine="datafusion")
        names = [name for name in rows.column_names if not name.startswith("_")]
        return count_rows(row.values() for row in rows.select(names).to_pylist())

    config_path = tmp_path / "crossfeed.toml"
    with (
        PostgresServer(tmp_path / "postgres") as postgres,
        MongoServer(tmp_path / "mongo") as mongo,
        psycopg.connect(postgres.url, autocommit=True) as connection,
        pymongo.MongoClient(mongo.url) as client,
    ):
        stores = Stores(tmp_path, connection, client)
        stores.change_tables(0.95, 0)
        write_config(config_path, postgres.url, mongo.url)
        with ObservedPipeline(config_path) as pipeline:
            for _ in range(3):
                list(map(wait_until_exact, VIEWS))
                stores.change_tables(0.2, 0.05)
            pipeline.kill()
            pipeline.worker_count += 1
            pipeline.start()
            list(map(wait_until_exact, VIEWS))
            pipeline.wait_for(lambda: read_export() == stores.compute_view("q1"))
            config = load_config(config_path)
            for name in ("q1", "q2", "q21"):
                assert not any(
                    item.differences for item in verify_view(config, open_storage(config), name, 60)
                )
        assert "Traceback" not in pipeline.log_path.read_text()
