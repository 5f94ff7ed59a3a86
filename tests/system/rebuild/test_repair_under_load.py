"""Logs are lost while the load goes on. Every sampled version must equal the oracle's join."""

import shutil

import pymongo
import pytest

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from tests.system.pipeline.checks import SampleLog
from tests.system.rebuild.support import drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"statuses": "SELECT order_id, status FROM erp.orders"}


@pytest.fixture(scope="module")
def environment():
    with FreightEnvironment(FreightSize(10_000, 3_000), shard_counts={"erp": 2}, extra_views=VIEWS) as result:
        yield result


def sample_until_generations(log, pipeline, source, generations, view_names=("freight", "statuses")):
    def has_reached_generations():
        for view_name in view_names:
            log.read_view(view_name)
        return all(pipeline.read_generations(name, source) == generations for name in view_names)

    pipeline.wait_for(has_reached_generations)


def test_slots_of_two_shards_are_dropped(environment, pipeline):
    log = SampleLog(environment, pipeline)
    with environment.create_load():
        log.read_new_versions("freight", 2)
        drop_slot(environment.dataset.urls["erp"][1])
        sample_until_generations(log, pipeline, "erp", [1, 2])
        for url in environment.dataset.urls["erp"]:
            drop_slot(url)
        sample_until_generations(log, pipeline, "erp", [2, 3])
        log.read_new_versions("freight", 2)
    log.check_all()


def test_every_process_is_killed_while_differences_are_fetched(environment, pipeline):
    log, [proxy, _] = SampleLog(environment, pipeline), environment.proxies["erp"]
    first, second = pipeline.read_generations("freight", "erp")

    def is_comparing():
        return any(
            item.repair_number and not item.is_stored for item in pipeline.read_capture("erp").backfills
        )

    with environment.create_load():
        proxy.set_delay(0.03)
        drop_slot(environment.dataset.urls["erp"][0])
        pipeline.wait_for(is_comparing)
        pipeline.kill()
        proxy.set_delay(0)
        pipeline.start()
        sample_until_generations(log, pipeline, "erp", [first + 1, second])
    log.check_all()


def test_second_gap_comes_before_the_first_repair_is_applied(environment, pipeline):
    log, url = SampleLog(environment, pipeline), environment.dataset.urls["erp"][0]
    first, second = pipeline.read_generations("freight", "erp")

    def has_fetched_differences():
        backfills = pipeline.read_capture("erp").backfills
        return any(
            item.repair_number and item.exact_from and item.exact_from[0] > first for item in backfills
        )

    with environment.create_load():
        with pipeline.pause_role("worker"):
            drop_slot(url)
            pipeline.wait_for(has_fetched_differences)
            pipeline.wait_for_status("freight", "stale", "replication slot")
            assert log.read_view("freight").row_count > 0
            drop_slot(url)
            pipeline.wait_for(lambda: pipeline.read_capture("erp").first_generation == first + 2)
        sample_until_generations(log, pipeline, "erp", [first + 2, second])
    log.check_all()


def test_gap_comes_while_a_view_is_being_built(environment, pipeline):
    log, url = SampleLog(environment, pipeline), environment.dataset.urls["erp"][0]
    first, second = pipeline.read_generations("freight", "erp")
    environment.views |= {
        "copied": "SELECT order_id, amount FROM erp.orders",
        "extended": "SELECT order_id, amount, currency FROM erp.orders",
    }
    environment.write_config()
    with environment.create_load():
        with pipeline.pause_role("worker"):
            assert pipeline.reload()
            pipeline.wait_for(
                lambda: any(not b.repair_number for b in pipeline.read_capture("erp").backfills)
            )
            drop_slot(url)
            pipeline.wait_for(lambda: pipeline.read_capture("erp").first_generation == first + 1)
        sample_until_generations(log, pipeline, "erp", [first + 1, second], list(environment.views))
    log.check_all()


def test_collection_is_replaced_and_delta_feed_is_lost(environment, pipeline):
    [mongo_url], [lake] = environment.dataset.urls["tms"], environment.dataset.urls["warehouse"]
    with pipeline.pause_role("capture"), pymongo.MongoClient(mongo_url) as client:
        client.get_default_database().shipments.aggregate([{"$out": "shipments"}])
        with environment.create_load(LoadRates(rates=10), duration_seconds=1) as load:
            load.wait_until_finished()
        shutil.rmtree(f"{lake}/rates/_change_data")
    for source in ("tms", "warehouse"):
        pipeline.wait_for(lambda source=source: pipeline.has_served_repair("freight", source))
        assert pipeline.read_generations("freight", source) == [1]
    SampleLog(environment, pipeline).check_all()


def test_document_that_does_not_fit_stops_the_view_until_it_is_deleted(environment, pipeline):
    with pymongo.MongoClient(environment.dataset.urls["tms"][0]) as client:
        shipments = client.get_default_database().shipments
        shipments.insert_one({"_id": "unfit", "order_id": "not a number"})
        pipeline.wait_for_status("freight", "stale", "_id = unfit")
        pipeline.wait_for_status("freight", "stale", "text that does not convert to BIGINT")
        shipments.delete_one({"_id": "unfit"})
    pipeline.wait_for_status("freight", "fresh")
    SampleLog(environment, pipeline).check_all()
