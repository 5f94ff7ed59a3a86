"""A verifier on a running pipeline."""

import time

import pytest

from crossfeed.cli.status import fetch_status
from crossfeed.config.loader import load_config
from crossfeed.monitoring.metrics import format_metrics
from crossfeed.monitoring.tables import build_tables
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ShardId
from crossfeed.storage.verification_record import VERIFICATION_KEY, VerificationRecord
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql
from tests.sources.valkey.support import build_server, connect
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

CONFIG = """
storage.url = "data"
verification = {{ max_bytes_per_day = "{max_bytes}", max_seconds_per_day = 86400, interval_seconds = 2 }}
views.cities.sql = "SELECT id, city FROM erp.sites"
views.tiers.sql = "SELECT id, tier FROM crm.tiers"
sources.erp = {{ type = "postgres", urls = ["{postgres_url}"] }}
[sources.crm]
type = "valkey"
urls = ["{valkey_url}"]
tables.tiers = {{ key_pattern = "tier:{{id}}", columns = {{ id = "BIGINT", tier = "VARCHAR" }} }}
"""
# PostgreSQL writes no log for a table that is marked as unlogged.
UNLOGGED_SQL = """
UPDATE pg_class SET relpersistence = 'u' WHERE oid = 'sites'::regclass;
UPDATE sites SET city = 'Faro' WHERE id = 2;
UPDATE pg_class SET relpersistence = 'p' WHERE oid = 'sites'::regclass
"""


class Deployment:
    def __init__(self, directory, postgres, valkey):
        self.postgres_url, self._valkey_url, self.path = (
            postgres.url,
            valkey.url,
            directory / "crossfeed.toml",
        )

    def create_pipeline(self, max_bytes):
        urls = {"postgres_url": self.postgres_url, "valkey_url": self._valkey_url}
        self.path.write_text(CONFIG.format(max_bytes=max_bytes, **urls))
        return ObservedPipeline(self.path, worker_count=1)

    def fetch_status(self):
        return fetch_status(open_storage(load_config(self.path)))

    def read_record(self):
        metadata = open_storage(load_config(self.path)).metadata
        return read_record(metadata, VERIFICATION_KEY, VerificationRecord) or VerificationRecord()

    def has_verified_all(self, since):
        tables = self.fetch_status().verification
        return len(tables) == 4 and all((item.verified_at or 0) > since for item in tables)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("verifier")
    with PostgresServer(directory / "postgres") as postgres, build_server(directory / "valkey") as valkey:
        execute_sql(postgres.url, "CREATE TABLE sites (id int PRIMARY KEY, city text)")
        execute_sql(postgres.url, "INSERT INTO sites SELECT generate_series(1, 1000), 'Oslo'")
        with connect(valkey) as client:
            for index in range(100):
                client.hset(f"tier:{index}", "tier", "gold")
        yield Deployment(directory, postgres, valkey)


def test_unlogged_change_is_found_and_repaired(deployment):
    with deployment.create_pipeline("1TB") as pipeline:
        pipeline.wait_for_status("cities", "fresh")
        pipeline.wait_for(lambda: deployment.has_verified_all(since=0))
        execute_sql(deployment.postgres_url, UNLOGGED_SQL)
        pipeline.wait_for(lambda: pipeline.query("SELECT city FROM cities WHERE id = 2") == [("Faro",)])
        repaired_at = time.time()
        pipeline.wait_for(lambda: deployment.has_verified_all(repaired_at))
        status = deployment.fetch_status()
    [rows] = [table.rows for table in build_tables(status) if table.title == "Verification"]
    assert {row[:2] for row in rows} >= {("cities", "erp.sites"), ("tiers", "crm.tiers")}
    assert b'crossfeed_verification_differs{table="erp.sites",view="cities"} 0.0' in format_metrics(status)
    assert pipeline.log_path.read_text().count("repairing view") == 1


def test_comparison_is_stopped_at_the_budget_and_its_shard_waits_for_a_day(deployment):
    def list_errors():
        return [item.error for item in deployment.read_record().tables if item.table]

    expected = ["the comparison needs more than verification.max_bytes_per_day"] * 2
    pipeline = deployment.create_pipeline("100B")
    if (deployment.path.parent / "data").exists():  # A comparison may have been interrupted.
        open_storage(load_config(deployment.path)).metadata.delete(VERIFICATION_KEY)
    with pipeline:
        for view_name in ("cities", "tiers"):
            pipeline.wait_for_status(view_name, "fresh")
        pipeline.wait_for(lambda: list_errors() == expected)
    for source_name in ("erp", "crm"):
        assert deployment.read_record().available_at[ShardId(source_name, 0).key] > time.time() + 80_000
