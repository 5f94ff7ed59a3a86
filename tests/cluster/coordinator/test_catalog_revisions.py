"""A capture that learns of a change to the catalog before the maintainers do."""

import asyncio

import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.transport.messages import CaptureReport
from crossfeed.config.loader import load_config
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, CaptureRecord, Catalog, ShardId
from crossfeed.storage.segments import Stream
from tests.cli.support import execute_sql, write_config
from tests.system.rebuild.support import ObservedPipeline

pytestmark = pytest.mark.system


def test_report_is_deferred_until_the_maintainers_have_its_catalog():
    async def send_reports():
        membership, shard_id = Membership(1, 0, 0), ShardId("east", 0)
        membership.set_catalog_revision(5)
        record, connection = CaptureRecord(1, Stream("log"), Stream("state")), object()
        for revision in (5, 7):
            membership.handle_message(
                connection, CaptureReport(shard_id, record, None, catalog_revision=revision)
            )
        for revision, expected in ((6, 5), (7, 7)):
            membership.set_catalog_revision(revision)
            assert membership.captures[shard_id].catalog_revision == expected

    asyncio.run(send_reports())


def test_coordinator_reads_a_catalog_that_another_process_has_written(tmp_path, create_database):
    """The start of `crossfeed run` beside a cluster is such a process."""

    def freeze_build(catalog):
        frozen = replace(catalog.definitions[0], invalid_mirrors=frozenset(["east_items"]))
        return replace(catalog, definitions=(frozen,))

    def has_updated_rows():
        rows = pipeline.query("SELECT amount, item_amount FROM pairs") or []
        assert all(first == second for first, second in rows)
        return rows == [(7, 7)] * 2

    execute_sql(
        url := create_database(),
        "CREATE TABLE items (LIKE orders INCLUDING ALL); INSERT INTO items TABLE orders",
    )
    sql = "SELECT o.amount, i.amount AS item_amount FROM east.orders o JOIN east.items i USING (id)"
    with ObservedPipeline(write_config(tmp_path, {"east": url}, {"pairs": sql}), worker_count=1) as pipeline:
        pipeline.wait_for_status("pairs", "fresh")
        writer = pipeline.read_capture("east").writer
        metadata = open_storage(load_config(pipeline.config_path)).metadata
        OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, freeze_build)
        pipeline.wait_for(lambda: pipeline.read_capture("east").writer > writer)
        execute_sql(url, "UPDATE orders SET amount = 7; UPDATE items SET amount = 7")
        pipeline.wait_for(has_updated_rows)
