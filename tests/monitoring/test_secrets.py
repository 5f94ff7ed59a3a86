"""No password, right or wrong, appears in any output or stored file, for any type of source."""

import json
from contextlib import contextmanager
from urllib.parse import quote

import pyarrow as pa
import pymongo
import pytest
import urllib3
import valkey
from deltalake import write_deltalake

from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import MinioServer, MongoServer, PostgresServer, ValkeyServer
from tests.cli.support import execute_sql, run_command
from tests.sources.clickhouse.database import Database
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

PASSWORD = "hunter2@/x"
RIGHT_PASSWORDS = {"PASSWORD": PASSWORD, "CLICKHOUSE_PASSWORD": "testbed/secret"}
WRONG_PASSWORDS = dict.fromkeys(RIGHT_PASSWORDS, "hunter2@/wrong")
SECRET_FRAGMENTS = (b"hunter2", b"/secret", b"%2Fsecret")
SOURCE_NAMES = ("erp", "tms", "crm", "lake", "dw")
CONFIG = """
[storage]
url = "./data"
[cluster]
secret = "hunter2-cluster-secret"
[gateway.users.ana]
password = "hunter2-gateway"
[monitoring]
listen = "127.0.0.1:0"
[sources.erp]
type = "postgres"
urls = ["postgresql://capture:${{PASSWORD}}@127.0.0.1:{postgres.port}/postgres"]
[sources.tms]
type = "mongodb"
urls = ["mongodb://root:${{PASSWORD}}@127.0.0.1:{mongo.port}/db?authSource=admin&directConnection=true"]
tables.items.columns = {{ id = "BIGINT" }}
[sources.crm]
type = "valkey"
urls = ["valkey://:${{PASSWORD}}@127.0.0.1:{valkey.port}"]
tables.items = {{ key_pattern = "item:{{id}}", columns = {{ id = "BIGINT" }} }}
[sources.lake]
type = "delta"
urls = ["{minio.url}/lake"]
tables.items.primary_key = ["id"]
[sources.lake.storage_options]
endpoint = "{minio.endpoint}"
allow_http = "true"
region = "us-east-1"
access_key_id = "testbed"
secret_access_key = "${{PASSWORD}}"
[sources.dw]
type = "clickhouse"
urls = ["http://testbed:${{CLICKHOUSE_PASSWORD}}@127.0.0.1:{clickhouse.port}/default"]
tables.items.primary_key = ["id"]
"""


@contextmanager
def start_sources(directory):
    """Yield the text of a configuration whose five sources need a password."""
    key_file = directory / "key"
    key_file.write_text("testonlykey")
    key_file.chmod(0o600)
    with (
        PostgresServer(directory / "postgres") as postgres,
        MongoServer(directory / "mongo", {"keyFile": str(key_file)}, initiate=False) as mongo,
        ValkeyServer(directory / "valkey", {"requirepass": PASSWORD}) as valkey_server,
        MinioServer(directory / "minio", {"MINIO_ROOT_PASSWORD": PASSWORD}) as minio,
        ClickHouseServer(directory / "clickhouse") as clickhouse,
    ):
        execute_sql(postgres.url, f"CREATE ROLE capture LOGIN SUPERUSER PASSWORD '{PASSWORD}'")
        execute_sql(postgres.url, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
        rules = "host all capture 127.0.0.1/32 scram-sha-256\nhost all postgres 127.0.0.1/32 trust\n"
        (postgres.data_directory / "pg_hba.conf").write_text(rules)
        execute_sql(postgres.url, "SELECT pg_reload_conf()")
        with pymongo.MongoClient(mongo.url) as client:
            members = [{"_id": 0, "host": f"127.0.0.1:{mongo.port}"}]
            client.admin.command("replSetInitiate", {"_id": "rs0", "members": members})
            wait_until(lambda: client.admin.command("hello")["isWritablePrimary"])
            client.admin.command("createUser", "root", pwd=PASSWORD, roles=["root"])
        with pymongo.MongoClient(mongo.url, username="root", password=PASSWORD, authSource="admin") as client:
            client.db.items.insert_one({"id": 1})
        with valkey.from_url(
            f"valkey://:{quote(PASSWORD, safe='')}@127.0.0.1:{valkey_server.port}"
        ) as client:
            client.hset("item:1", "field", 1)
        options = {key: value for key, value in minio.options.items() if key != "client_options"}
        write_deltalake(
            f"{minio.url}/lake/items",
            pa.table({"id": [1]}),
            configuration={"delta.enableChangeDataFeed": "true"},
            storage_options=options | {"allow_http": "true"},
        )
        Database(clickhouse.url).execute("CREATE TABLE items ENGINE MergeTree ORDER BY id AS SELECT 1 AS id")
        servers = {"postgres": postgres, "mongo": mongo, "valkey": valkey_server, "minio": minio}
        views = "".join(
            f'[views.{name}_items]\nsql = "SELECT id FROM {name}.items"\n' for name in SOURCE_NAMES
        )
        yield CONFIG.format(**servers, clickhouse=clickhouse) + views


def collect_outputs(config_path, is_settled):
    """Run the pipeline until its status `is_settled`, and return all that it shows and stores."""

    def fetch_settled_status():
        pipeline.check_running()
        output = run_command("status", config_path, "--json").stdout
        status = json.loads(output) if output.startswith("{") else {"views": []}
        has_all_views = len(status["views"]) == len(SOURCE_NAMES)
        return has_all_views and status["is_running"] and is_settled(status) and status

    with Pipeline(config_path, worker_count=1) as pipeline:
        status = wait_until(fetch_settled_status)
        outputs = {
            path: urllib3.request("GET", status["page_url"] + path).data
            for path in ("", "status.json", "metrics", "health/fresh")
        }
    outputs |= {name: run_command(name, config_path).stdout.encode() for name in ("check", "explain")}
    files = [pipeline.log_path, *(config_path.parent / "data").rglob("*")]
    return outputs | {path: path.read_bytes() for path in files if path.is_file()}


def test_no_output_or_stored_file_has_a_password(tmp_path, monkeypatch):
    config_path = tmp_path / "crossfeed.toml"
    with start_sources(tmp_path) as config_text:
        config_path.write_text(config_text)
        for passwords, is_settled, failure_count in [
            (RIGHT_PASSWORDS, lambda status: all(view["version"] for view in status["views"]), 0),
            (WRONG_PASSWORDS, lambda status: all("Hint" in (s["error"] or "") for s in status["sources"]), 5),
        ]:
            for name, value in passwords.items():
                monkeypatch.setenv(name, value)
            outputs = collect_outputs(config_path, is_settled)
            assert outputs["check"].count(b"FAILED  source") == failure_count
            assert [key for key, data in outputs.items() if any(s in data for s in SECRET_FRAGMENTS)] == []
