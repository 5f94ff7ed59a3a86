import datetime
import tomllib
from pathlib import Path

import pyarrow as pa
import pymongo
import pytest
import valkey
from bson import Decimal128
from deltalake import write_deltalake

from crossfeed.cli.init.arguments import parse_arguments
from crossfeed.cli.init.writer import write_starting_config
from crossfeed.config.loader import expand_variables
from crossfeed.model.errors import ConfigError
from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import MongoServer, ValkeyServer
from tests.cli.support import execute_sql, fetch_view_rows, run_command
from tests.sources.clickhouse.database import Database

pytestmark = [pytest.mark.system, pytest.mark.slow]


def fill_mongodb(url):
    sent_at = datetime.datetime(2026, 1, 2)
    with pymongo.MongoClient(url) as client:
        client.db.shipments.insert_many(
            [
                {"order": 1, "kg": 2.0, "dest": {"city": "Oslo"}, "tags": ["a"], "sent at": sent_at},
                {"order": 2, "kg": 3, "dest": {"city": None}, "Order": "x", "fee": Decimal128("1.25")},
            ]
        )


def fill_valkey(port):
    with valkey.Valkey("127.0.0.1", port) as client:
        for number in (1, 2, 3):
            client.hset(f"tier:{number}", mapping={"tier": "gold", "points": number, "zip": "0150"})
            client.set(f"limit:eu:{number}", "1500.50")
            client.rpush(f"queue:{number}", "job")
        client.set("counter", 1)


def test_written_config_runs_for_every_source_type(tmp_path, create_database, monkeypatch):
    postgres_url = create_database()
    execute_sql(
        postgres_url,
        'CREATE SCHEMA "my schema"; CREATE TABLE "my schema"."Odd\n\'\'\'" ("select" int PRIMARY KEY);'
        'INSERT INTO "my schema"."Odd\n\'\'\'" VALUES (7); ANALYZE',
    )
    lake = tmp_path / "lake"
    rates = pa.table({"rate": [1.5], "carrier_id": [4]})
    write_deltalake(lake / "rates", rates, configuration={"delta.enableChangeDataFeed": "true"})
    (lake / "not_a_table").mkdir()
    config_path = tmp_path / "crossfeed.toml"
    with (
        MongoServer(tmp_path / "mongo") as mongo,
        ValkeyServer(tmp_path / "valkey") as valkey_server,
        ClickHouseServer(tmp_path / "clickhouse") as clickhouse,
    ):
        fill_mongodb(mongo.url)
        fill_valkey(valkey_server.port)
        Database(clickhouse.url).execute(
            "CREATE TABLE zones ENGINE MergeTree ORDER BY code AS SELECT 5 AS code"
        )
        urls = [f"erp={postgres_url}", f"tms={mongo.url}", valkey_server.url, lake, f"dw={clickhouse.url}"]
        result = run_command("init", *urls, "--output", config_path)
        assert result.returncode == 0, result.stdout
        assert "export DW_PASSWORD=" in result.stdout
        assert "table 'notes' has no primary key" in result.stdout
        text = config_path.read_text()
        assert "secret" not in text + result.stdout.replace(str(tmp_path), "")
        sources = tomllib.loads(text)["sources"]
        shipment_columns = sources["tms"]["tables"]["shipments"]["columns"]
        assert shipment_columns == {
            "order": "BIGINT",
            "kg": "DOUBLE",
            "dest_city": {"path": "dest.city", "type": "VARCHAR"},
            "tags": "JSON",
            "sent_at": {"path": "sent at", "type": "TIMESTAMPTZ"},
            "Order_2": {"path": "Order", "type": "VARCHAR"},
            "fee": "DECIMAL(38,9)",
        }
        assert sources["valkey"]["tables"] == {
            "limit_eu": {
                "key_pattern": "limit:eu:{id}",
                "columns": {"id": "BIGINT", "value": "DOUBLE"},
                "value_column": "value",
            },
            "tier": {
                "key_pattern": "tier:{id}",
                "columns": {"id": "BIGINT", "points": "BIGINT", "tier": "VARCHAR", "zip": "VARCHAR"},
            },
        }
        assert sources["delta"]["tables"] == {"rates": {"primary_key": ["carrier_id"]}}

        monkeypatch.setenv("DW_PASSWORD", "testbed/secret")
        row_counts = {
            "erp_odd____": 1,
            "tms_shipments": 2,
            "valkey_limit_eu": 3,
            "delta_rates": 1,
            "dw_zones": 1,
        }
        with Pipeline(config_path, worker_count=1) as pipeline:
            for name, row_count in row_counts.items():
                assert len(fetch_view_rows(pipeline, name)) == row_count


def test_written_view_is_not_named_like_a_catalog_table(tmp_path, create_database):
    run_command("init", f"pg={create_database()}", "--output", path := tmp_path / "crossfeed.toml")
    assert list(tomllib.loads(path.read_text())["views"]) == ["view_pg_orders"]


def test_written_view_omits_columns_that_differ_only_in_case(tmp_path, create_database):
    url, path = create_database(), tmp_path / "crossfeed.toml"
    execute_sql(url, 'ALTER TABLE orders ADD "Amount" int; CREATE TABLE pairs (a int PRIMARY KEY, "A" int)')
    execute_sql(url, "INSERT INTO pairs VALUES (1, 2); ANALYZE")
    write_starting_config([f"erp={url}"], path)
    text = path.read_text()
    assert tomllib.loads(text)["views"] == {"erp_orders": {"sql": "SELECT id\nFROM erp.orders\n"}}
    assert "Amount cannot be read" in text and "erp.pairs has no column" in text
    assert (result := run_command("check", path)).returncode == 0, result.stdout


def test_file_is_removed_if_the_disk_is_full(tmp_path, create_database):
    class FullDiskPath(type(tmp_path)):
        def open(self, mode, **options):
            super().open(mode, **options).close()
            return Path("/dev/full").open("w", **options)

    path = FullDiskPath(tmp_path / "crossfeed.toml")
    with pytest.raises(ConfigError, match="No space left"):
        write_starting_config([create_database()], path)
    assert not path.exists()


def test_existing_file_is_not_overwritten(tmp_path, create_database):
    path = tmp_path / "crossfeed.toml"
    path.write_text("edited")
    result = run_command("init", create_database(), "--output", path)
    assert (result.returncode, "already exists" in result.stdout, path.read_text()) == (2, True, "edited")


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("postgresql://u:p%40ss%26@h/db", "postgresql://u:${ERP_PASSWORD}@h/db"),
        ("postgresql://h/db?password=p%40ss%26&user=u", "postgresql://h/db?password=${ERP_PASSWORD}&user=u"),
        ("mongodb://u:p%40ss%26@h1:1,h2:2/db", "mongodb://u:${ERP_PASSWORD}@h1:1,h2:2/db"),
        ("redis://:p%40ss%26@h:6379", "redis://:${ERP_PASSWORD}@h:6379"),
        ("postgresql://u@h:5432/db", "postgresql://u@h:5432/db"),
    ],
)
def test_variable_replaces_password_and_expands_to_the_same_url(url, expected, monkeypatch):
    assert parse_arguments([f"erp={url}"])[0].written_urls == [expected]
    monkeypatch.setenv("ERP_PASSWORD", "p@ss&")
    assert expand_variables(expected, "urls") == url


def test_shards_with_different_passwords_get_different_variables(monkeypatch):
    monkeypatch.setenv("OWN", "c")
    [source] = parse_arguments(["kv=redis://a@h1", "kv=redis://b@h2", "kv=redis://:${OWN}@h3"])
    assert source.written_urls == [
        "redis://:${KV_PASSWORD}@h1",
        "redis://:${KV_PASSWORD_1}@h2",
        "redis://:${OWN}@h3",
    ]


@pytest.mark.parametrize("argument", ["host=h password=hunter2", "oracle://u:hunter2@h/db"])
def test_invalid_argument_is_not_quoted(argument):
    with pytest.raises(ConfigError, match="argument 1 is neither") as raised:
        parse_arguments([argument])
    assert "hunter2" not in str(raised.value)


def test_unreadable_columns_are_listed_and_credentials_get_no_view(tmp_path, create_database):
    url = create_database()
    execute_sql(
        url,
        "ALTER TABLE orders ADD origin int GENERATED ALWAYS AS (1) VIRTUAL;"
        "CREATE TABLE logins (id int PRIMARY KEY, password_hash text);"
        "INSERT INTO logins VALUES (1, 'x'); ANALYZE",
    )
    assert run_command("init", f"erp={url}", "--output", tmp_path / "new.toml").returncode == 0
    text = (tmp_path / "new.toml").read_text()
    assert "origin cannot be read: virtual generated columns are not in" in text
    assert list(tomllib.loads(text)["views"]) == ["erp_orders"]


def test_object_keyed_by_ids_is_one_column_and_digits_stay_text(tmp_path):
    with MongoServer(tmp_path / "mongo") as mongo, pymongo.MongoClient(mongo.url) as client:
        client.db.shipments.insert_many(
            {"scans": {f"hub{n}": {"kg": 1}}, "by_year": {"2024": 1}, "to": {"zip": "90210"}}
            for n in range(90)
        )
        assert run_command("init", mongo.url, "--output", tmp_path / "crossfeed.toml").returncode == 0
    source = tomllib.loads((tmp_path / "crossfeed.toml").read_text())["sources"]["mongodb"]
    zip_column = {"path": "to.zip", "type": "VARCHAR"}
    assert source["tables"]["shipments"]["columns"] == {
        "scans": "JSON",
        "by_year": "JSON",
        "to_zip": zip_column,
    }
