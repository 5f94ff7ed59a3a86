"""`crossfeed verify` on a pipeline under load. Differences are planted in rows outside the load."""

import contextlib
import dataclasses
import itertools
import re
import threading

import msgspec
import psycopg
import pymongo
import pytest
import valkey

from crossfeed.config.loader import load_config
from crossfeed.storage.object_store import ObjectNotFoundError
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CaptureRecord
from crossfeed.storage.segments import parse_stream_name
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.verification.verifier import verify_view
from tests.background import run_repeatedly
from tests.system.pipeline.damage import StoredRows, run_verify
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {
    "all orders": "SELECT * FROM erp.orders",
    "express": """SELECT ERP.orders.order_id, [amount, weight_kg] AS measures, o.status
        FROM ERP.orders JOIN (SELECT * EXCLUDE (amount, weight_kg) FROM "all orders") o USING (order_id)
        WHERE o.is_express""",
}
INSERT_ORDER = "INSERT INTO orders (order_id, status, amount, currency) VALUES (%s, 'new', 1, 'EUR')"


class Deployment:
    def __init__(self, environment, pipeline, resources):
        self.environment = environment
        self.pipeline = pipeline
        self.config = load_config(environment.config_path)
        self.storage = open_storage(self.config)
        urls = environment.dataset.urls
        self.orders = resources.enter_context(psycopg.connect(urls["erp"][1], autocommit=True))
        self.tiers = resources.enter_context(valkey.from_url(urls["crm"][0]))
        client = resources.enter_context(pymongo.MongoClient(urls["tms"][0]))
        self.shipments = client.get_default_database().shipments

    def run_verify(self, *options):
        return run_verify(self.environment.config_path, *options)

    def wait_for_row(self, condition):
        self.pipeline.wait_until_served("freight")
        with self.pipeline.connect() as connection:
            wait_until(lambda: connection.execute(f"SELECT 1 FROM freight WHERE {condition}").fetchall())

    def alternate_values(self):
        """Keep changing one row of each store between two values."""
        bits = itertools.cycle([0, 1])

        def write_next_value():
            bit = next(bits)
            self.orders.execute("UPDATE orders SET amount = %s WHERE order_id = -1", [bit])
            self.shipments.update_one({"_id": "hot"}, {"$set": {"carrier_id": bit}})
            self.tiers.hset("tier:-1", "tier", bit)

        return run_repeatedly(write_next_value, 0.005)

    def corrupt_stored_row(self, relation, key_name, key, column_name, value):
        """Commit a layer of `freight` that replaces one value. The pipeline must be stopped."""
        stored = StoredRows(self.environment.config_path, relation)
        row = stored.find_rows(key_name, key)
        stored.commit_layer([row], [stored.set_column(row, column_name, [value])])


@pytest.fixture(scope="module")
def deployment():
    with contextlib.ExitStack() as resources:
        environment = resources.enter_context(FreightEnvironment(shard_counts={"erp": 2}, extra_views=VIEWS))
        pipeline = resources.enter_context(Pipeline(environment.config_path))
        for view_name in environment.views:
            pipeline.wait_until_served(view_name)
        deployment = Deployment(environment, pipeline, resources)
        deployment.orders.cursor().executemany(INSERT_ORDER, [[-1], [-2], [-3], [-4]])
        deployment.shipments.insert_one({"_id": "hot", "order_id": -1, "dest": {"city": "Oslo"}})
        deployment.tiers.hset("tier:-2", "tier", "gold")
        deployment.wait_for_row("shipment_id = 'hot'")
        yield deployment


@pytest.fixture
def load(deployment):
    with deployment.environment.create_load(), deployment.alternate_values():
        yield


def test_changing_rows_raise_no_alarm(deployment, load):
    def read_writers():
        entries = deployment.storage.metadata.get_prefix("captures/").values()
        return [msgspec.msgpack.decode(entry.value, type=CaptureRecord).writer for entry in entries]

    writers = read_writers()
    exit_code, output = deployment.run_verify()
    assert (exit_code, output.count("equal "), output.splitlines()[-1]) == (0, 12, "No differences."), output
    assert read_writers() == writers, "a capture session was restarted"


class CollectingStore:
    """Loses the next object whose name matches `pattern`, as if it had been collected as garbage."""

    def __init__(self, storage, pattern):
        self.pattern = pattern
        self.lost_names = []
        self._storage = storage
        self._lock = threading.Lock()

    def get(self, name, *arguments):
        with self._lock:
            is_lost = self.pattern and re.fullmatch(self.pattern, name)
            if is_lost:
                self.pattern = None
                self.lost_names.append(name)
        if not is_lost:
            return self._storage.objects.get(name, *arguments)
        if name.startswith("captures/"):
            prefix, sequence, _ = parse_stream_name(name)
            key = prefix.removesuffix("/log")
            wait_until(
                lambda: read_record(self._storage.metadata, key, CaptureRecord).log.first_sequence > sequence
            )
        raise ObjectNotFoundError(name)


def test_collected_objects_are_replaced_by_a_newer_version(deployment, load):
    store = CollectingStore(deployment.storage, "views/(?!.*manifest).*")
    storage = dataclasses.replace(deployment.storage, objects=store)
    results = verify_view(deployment.config, storage, "all orders", 60)
    first_shard = next(results)
    store.pattern = "captures/erp/1/.*"
    wait_until(lambda: len(store.lost_names) == 2)
    second_shard, join = results
    assert first_shard.differences == second_shard.differences == join.differences == ()
    assert second_shard.version > first_shard.version


def test_changes_hidden_from_the_logs_are_found(deployment, load):
    # PostgreSQL writes no log for a table that is marked as unlogged.
    with psycopg.connect(deployment.environment.dataset.urls["erp"][1]) as connection:
        connection.execute(
            """
            UPDATE pg_class SET relpersistence = 'u' WHERE oid = 'orders'::regclass;
            UPDATE orders SET amount = 2 WHERE order_id = -2;
            DELETE FROM orders WHERE order_id = -3;
            UPDATE pg_class SET relpersistence = 'p' WHERE oid = 'orders'::regclass
            """
        )
    deployment.tiers.eval("redis.set_repl(redis.REPL_NONE) redis.call('HSET', 'tier:-3', 'tier', '')", 0)
    exit_code, output = deployment.run_verify("--view", "FREIGHT")
    assert (exit_code, output.count("DIFFERS"), output.count(" 1 row ")) == (3, 2, 3), output
    assert "order_id = -2: amount is 1.00 in the mirror and 2.00 in the source\n" in output
    assert f"in the mirror but not in the source:\n{'':12}order_id = -3\n" in output
    assert f"in the source but not in the mirror:\n{'':12}customer_id = -3\n" in output


def test_stopped_capture_is_not_reported_as_a_difference(deployment):
    deployment.pipeline.kill()
    deployment.orders.execute("UPDATE orders SET amount = 5 WHERE order_id = -1")
    exit_code, output = deployment.run_verify("--view", "express", "--stall-timeout", "1")
    assert exit_code == 1 and "capture has not advanced" in output and "DIFFERS" not in output, output


def test_corrupted_stored_rows_are_found(deployment):
    deployment.pipeline.kill()
    deployment.corrupt_stored_row("view", "order_id", -4, "city", "")
    deployment.corrupt_stored_row("tms_shipments", "_id", "hot", "city", None)
    deployment.pipeline.start()
    deployment.pipeline.wait_until_served("freight")
    # The log keeps writing another column of the corrupted shipment.
    with deployment.alternate_values():
        exit_code, output = deployment.run_verify("--view", "freight")
    assert exit_code == 3, output
    assert '_id = "hot": city is NULL in the mirror and "Oslo" in the source\n' in output
    join_output = output.partition("DIFFERS the view against")[2]
    assert 'order_id = -4, amount = 1.00, shipment_id = NULL, city = "", tier = NULL, rate' in join_output
    assert "order_id = -4, amount = 1.00, shipment_id = NULL, city = NULL, tier = NULL, rate" in join_output


def test_unknown_view_is_refused(deployment):
    exit_code, output = deployment.run_verify("--view", "absent")
    assert exit_code == 2 and "Use one of: freight" in output
