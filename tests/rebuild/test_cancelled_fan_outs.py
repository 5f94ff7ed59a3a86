"""A staged fan-out holds back its source's log, which a correction or a repair then needs."""

import psycopg
import pytest

from crossfeed.cluster.verification.verifier import verify_view
from crossfeed.config.export import ExportConfig
from crossfeed.config.loader import load_config
from crossfeed.export.exporter import TableExporter
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import PostgresServer
from tests.export.readers import read_with_deltalake
from tests.rebuild.support import ObservedPipeline, drop_slot

SALE_COUNT = 2000
CONFIG_TEMPLATE = """
[storage]
url = "data"
[cluster]
fan_out_slice_rows = 10
version_interval_seconds = 0.5
[sources.shop]
type = "postgres"
urls = ["{shop_url}"]
[sources.prices]
type = "postgres"
urls = ["{prices_url}"]
[views.costs]
sql = '''SELECT CAST(s.prefix || r.rate AS TINYINT) AS cost
FROM shop.sales s LEFT JOIN prices.rates r USING (rate_id)'''
"""


def execute_sql(url, sql):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(sql)


@pytest.fixture(scope="module")
def prices_url(tmp_path_factory):
    with PostgresServer(tmp_path_factory.mktemp("prices") / "postgres") as server:
        execute_sql(
            server.url,
            "CREATE TABLE rates (rate_id int PRIMARY KEY, rate text);"
            "INSERT INTO rates VALUES (1, '1'); ANALYZE",
        )
        yield server.url


@pytest.fixture(scope="module")
def pipeline(tmp_path_factory, prices_url):
    """Only the last sale has a prefix, so a rate of three digits fails only in the last slice."""
    directory = tmp_path_factory.mktemp("costs")
    with PostgresServer(directory / "postgres") as server:
        execute_sql(
            server.url,
            "CREATE TABLE sales (id int PRIMARY KEY, rate_id int, prefix text);"
            f"INSERT INTO sales SELECT i, 1, i / {SALE_COUNT} FROM generate_series(1, {SALE_COUNT}) i;"
            "ANALYZE",
        )
        path = directory / "crossfeed.toml"
        path.write_text(CONFIG_TEMPLATE.format(shop_url=server.url, prices_url=prices_url))
        with ObservedPipeline(path) as pipeline:
            pipeline.wait_for_status("costs", "fresh")
            yield pipeline


def start_fan_out(pipeline, prices_url, rate):
    execute_sql(prices_url, f"UPDATE rates SET rate = '{rate}'")
    pipeline.wait_for(
        lambda: any(r.fan_out and r.fan_out.watermark for r in pipeline.read_views().records.values())
    )


def has_rate(pipeline, rate):
    rows = pipeline.query("SELECT cost, count(*) FROM costs GROUP BY ALL ORDER BY ALL")
    return rows == [(rate, SALE_COUNT - 1), (10 + rate, 1)]


def test_expression_that_fails_in_a_slice_stops_the_view_until_the_rate_is_corrected(pipeline, prices_url):
    [(old_rate,)] = pipeline.query("SELECT min(cost) FROM costs")
    start_fan_out(pipeline, prices_url, 100)
    pipeline.wait_for_status("costs", "stale", "1100")
    assert has_rate(pipeline, old_rate)
    execute_sql(prices_url, "UPDATE rates SET rate = '2'")
    pipeline.wait_for(lambda: has_rate(pipeline, 2))


def test_view_that_has_stopped_in_a_fan_out_can_be_exported_and_verified(pipeline, prices_url, tmp_path):
    [(old_sum,)] = pipeline.query("SELECT sum(cost) FROM costs")
    start_fan_out(pipeline, prices_url, 100)
    pipeline.wait_for_status("costs", "stale", "1100")
    assert all(record.fan_out for record in pipeline.read_views().records.values())
    config = load_config(pipeline.config_path)
    storage, export_config = open_storage(config), ExportConfig(url=str(tmp_path / "lake"))

    results = list(verify_view(config, storage, "costs", 60))
    assert results and not any(result.differences for result in results)
    assert TableExporter(storage, "costs", export_config, 1).export_latest_version()
    assert sum(read_with_deltalake(export_config)["cost"].to_pylist()) == old_sum

    execute_sql(prices_url, "UPDATE rates SET rate = '5'")
    pipeline.wait_for(lambda: has_rate(pipeline, 5))


def test_gap_in_the_held_log_is_repaired(pipeline, prices_url):
    [generation] = pipeline.read_generations("costs", "prices")
    start_fan_out(pipeline, prices_url, 3)
    with pipeline.pause_role("capture"):
        drop_slot(prices_url)
        execute_sql(prices_url, "UPDATE rates SET rate = '4'")
    pipeline.wait_for(lambda: has_rate(pipeline, 4))
    assert pipeline.read_generations("costs", "prices") == [generation + 1]
