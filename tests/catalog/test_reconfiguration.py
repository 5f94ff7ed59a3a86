"""Which edits of a source's section affect the stored builds."""

import time
from unittest.mock import Mock

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from crossfeed.catalog.digests import find_reconfigured_mirrors
from crossfeed.catalog.reconciliation import plan_build
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.config.pipeline import Config
from crossfeed.sources.postgres.source import PostgresSource
from crossfeed.storage.records import ShardId
from tests.cli.support import execute_sql, write_config
from tests.system.rebuild.support import ObservedPipeline

pytestmark = pytest.mark.system

SQL = "SELECT id, amount FROM east.orders"


def build_config(source):
    return Config(storage={"url": "data"}, sources={"east": source}, views={"view": {"sql": SQL}})


def is_reconfigured(old_source, new_source):
    config = build_config(old_source)
    definition = plan_build(config, "view", 1, SourceCatalog(config, "pipeline"))
    assert not find_reconfigured_mirrors(config, definition)
    return bool(find_reconfigured_mirrors(build_config(new_source), definition))


@pytest.mark.parametrize("edit", [{"primary_key": ["id", "amount"]}, {"null_on_error": ["AMOUNT"]}])
def test_edit_of_a_section_in_another_letter_case_counts(tmp_path, edit):
    configuration = {"delta.enableChangeDataFeed": "true"}
    write_deltalake(tmp_path / "Orders", pa.table({"id": [1], "amount": [1]}), configuration=configuration)
    source, section = {"type": "delta", "urls": [str(tmp_path)]}, {"primary_key": ["ID"]}
    assert is_reconfigured(
        source | {"tables": {"orders": section}}, source | {"tables": {"orders": section | edit}}
    )


def test_only_the_declaration_of_a_used_column_counts(create_database):
    source = {"type": "postgres", "urls": [url := create_database()]}
    execute_sql(url, "ALTER TABLE orders ADD discount numeric, ALTER amount TYPE numeric")
    unused, used = (
        source | {"tables": {"orders": {"columns": {name: "DECIMAL(9,2)"}}}}
        for name in ("discount", "amount")
    )
    assert not is_reconfigured(source, unused)
    assert not is_reconfigured(unused, source)
    assert is_reconfigured(source, used)


def test_rows_of_the_old_shard_are_copied_when_a_shard_is_appended(tmp_path, create_database):
    def wait_for_row_count(count):
        pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM amounts") == [(count,)])

    urls = [create_database(), create_database()]
    path = write_config(tmp_path, {"east": urls[0]}, {"amounts": SQL})
    with ObservedPipeline(path, worker_count=1) as pipeline:
        wait_for_row_count(2)
        write_config(tmp_path, {"east": '", "'.join(urls)}, {"amounts": SQL})
        assert pipeline.reload()
        execute_sql(urls[0], "INSERT INTO orders VALUES (3, 30)")
        wait_for_row_count(5)
        assert pipeline.read_views().catalog.definitions[-1].origin_builds


def test_catalogs_of_a_process_share_the_query_budget():
    config = build_config({"type": "postgres", "urls": ["postgresql://unused"], "max_queries_per_second": 20})
    started_at = time.monotonic()
    for _ in range(11):
        SourceCatalog(config, "pipeline").create_source(ShardId("east", 0)).context.rate_limiter.acquire()
    assert time.monotonic() - started_at >= 0.5


def test_views_share_the_check_of_the_columns_that_they_have_in_common(create_database, monkeypatch):
    views = {
        "narrow": "SELECT id FROM east.orders",
        "wide": SQL,
        "upper": "SELECT sum(amount) AS x FROM wide",
    }
    config = Config(
        storage={"url": "data"},
        sources={"east": {"type": "postgres", "urls": [create_database(), create_database()]}},
        views={name: {"sql": sql} for name, sql in views.items()},
    )
    monkeypatch.setattr(PostgresSource, "check_prerequisites", check := Mock())
    sources, call_counts = SourceCatalog(config, "pipeline"), []
    for name in views:
        sources.check_prerequisites([plan_build(config, name, 1, sources)])
        call_counts.append(check.call_count)
    assert call_counts == [2, 4, 4]
