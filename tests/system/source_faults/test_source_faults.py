"""Events in the sources of one `crossfeed run`, under writes, as a SQL client sees them."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.testbed.pipeline import Pipeline
from tests.sources.mongodb.helpers import try_migration
from tests.sources.postgres.database import Database
from tests.system.source_faults.stores import (
    MongoStore,
    PostgresStore,
    ShardedMongoStore,
    ValkeyStore,
    compute_rows,
)
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

STORE_TYPES = {"erp": PostgresStore, "tms": MongoStore, "sharded": ShardedMongoStore, "crm": ValkeyStore}
WRITE_INTERVAL_SECONDS = 0.01


class ObservedView:
    """The view of one store. Each sample must be the state after a transaction, and none may go back."""

    def __init__(self, pipeline, source_name, store):
        self.store = store
        self.transaction_number = 0
        self.generation = 1
        self._pipeline = pipeline
        self._name = f"{source_name}_counters"
        wait_until(self._is_served)

    def _is_served(self):
        self._pipeline.check_running()
        with contextlib.suppress(psycopg.Error):
            return self.read_rows()

    def read_rows(self):
        with self._pipeline.connect() as connection, connection.transaction():
            rows = connection.execute(f"SELECT id, value FROM {self._name} ORDER BY id").fetchall()
            statement = "SELECT generation FROM crossfeed.positions WHERE view_name = %s"
            [(generation,)] = connection.execute(statement, [self._name])
        assert rows and rows == compute_rows(rows[0][1])
        assert (generation, rows[0][1]) >= (self.generation, self.transaction_number)
        self.generation, self.transaction_number = generation, rows[0][1]
        return rows

    def wait_for_new_transactions(self):
        """Sample until the view has transactions that commit after this call."""
        expected_number = self.store.read_rows()[0][1] + 10
        wait_until(lambda: self.read_rows()[0][1] >= expected_number)

    @contextlib.contextmanager
    def check_under_writes(self, added_generation_count=0):
        """Write throughout the body, sample before and after it, and then compare the view with the store."""
        stop = threading.Event()
        self.read_rows()
        expected_generation = self.generation + added_generation_count

        def write_until_stopped():
            while not stop.wait(WRITE_INTERVAL_SECONDS):
                self.store.write_transaction()

        with ThreadPoolExecutor(1) as executor:
            writer = executor.submit(write_until_stopped)
            try:
                self.wait_for_new_transactions()
                yield
                self.wait_for_new_transactions()
            finally:
                stop.set()
        writer.result()
        wait_until(lambda: self.read_rows() == self.store.read_rows())
        assert self.generation == expected_generation


@pytest.fixture(scope="module")
def views(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source_faults")
    with contextlib.ExitStack() as resources:
        stores = {name: store_type(resources, directory / name) for name, store_type in STORE_TYPES.items()}
        sections = ['[storage]\nurl = "storage"']
        for name, store in stores.items():
            sections += [
                f'[sources.{name}]\ntype = "{store.type}"\nurls = ["{store.url}"]',
                store.table_section.format(name=name),
                f'[views.{name}_counters]\nsql = "SELECT id, value FROM {name}.counters"',
            ]
        config_path = directory / "crossfeed.toml"
        config_path.write_text("\n".join(sections))
        pipeline = resources.enter_context(Pipeline(config_path))
        yield {name: ObservedView(pipeline, name, store) for name, store in stores.items()}


def test_unrelated_postgres_ddl_has_no_effect(views):
    view = views["erp"]
    with view.check_under_writes(), Database(view.store.url) as database:
        for statement in (
            "ALTER TABLE counters ADD COLUMN volatile float DEFAULT random()",
            "ALTER TABLE counters ALTER unused TYPE bigint",
            "ALTER TABLE counters DROP COLUMN unused",
            "CREATE INDEX CONCURRENTLY ON counters (value)",
            "VACUUM FULL counters",
            "CREATE TABLE other AS TABLE counters; DROP TABLE other",
        ):
            database.execute(statement)
            view.read_rows()


def test_truncate_and_refill_in_one_transaction_is_atomic(views):
    view = views["erp"]
    with view.check_under_writes(), Database(view.store.url) as database:
        # The rows that are deleted again make the transaction span several batches of the log.
        database.execute("""
            LOCK counters;
            CREATE TEMPORARY TABLE copied AS SELECT id, value FROM counters;
            TRUNCATE counters;
            ALTER TABLE counters ADD COLUMN padding text;
            INSERT INTO counters (id, padding) SELECT -n, repeat('x', 1000000) FROM generate_series(1, 150) n;
            DELETE FROM counters;
            INSERT INTO counters (id, value) TABLE copied""")


def test_postgres_failover_to_a_synchronized_standby(views):
    view, store = views["erp"], views["erp"].store
    with view.check_under_writes(), Database(store.standby.url) as standby:
        with Database(store.url) as primary:

            def is_slot_synchronized():
                primary.execute("SELECT pg_log_standby_snapshot()")
                return standby.fetch_value(
                    "SELECT bool_or(synced AND NOT temporary) FROM pg_replication_slots"
                )

            wait_until(is_slot_synchronized)
        store.primary.kill()
        standby.execute("SELECT pg_promote()")


def test_mongodb_election_and_unrelated_ddl(views):
    view, store = views["tms"], views["tms"].store
    with view.check_under_writes():
        store.counters.create_index("value")
        store.client.db.command("collMod", "counters", validator={"id": {"$exists": True}})
        store.client.db.create_collection("other").drop()
        store.servers[store.client.admin.command("hello")["primary"]].kill()


def test_sharded_mongodb_migration_and_shard_restart(views):
    view, store = views["sharded"], views["sharded"].store
    with view.check_under_writes():
        options = {"min": {"region": 1}, "max": {"region": 2}, "toShard": "shard1"}
        wait_until(lambda: try_migration(store.client, "moveRange", "db.counters", **options))
        view.wait_for_new_transactions()
        store.cluster.shards[1].kill()
        store.cluster.shards[1].start()


def test_sharded_mongodb_goes_on_in_a_new_generation_after_its_shard_key_changes(views):
    view, store = views["sharded"], views["sharded"].store
    with view.check_under_writes(added_generation_count=1):
        store.counters.create_index(["region", "id"])
        store.client.admin.command("refineCollectionShardKey", "db.counters", key={"region": 1, "id": 1})


def test_valkey_replica_promotion_and_then_full_resync(views):
    view, store = views["crm"], views["crm"].store
    with view.check_under_writes():
        store.primary.kill()
        store.replica_client.replicaof("NO", "ONE")
        store.client = store.replica_client
    with view.check_under_writes(added_generation_count=1):
        store.client.config_set("repl-backlog-size", "16kb")
        store.proxy.cut("reset")
        wait_until(lambda: not store.client.info("replication")["connected_slaves"])
        offset = store.client.info("replication")["master_repl_offset"]

        def overflow_backlog():
            store.client.set("padding", "x" * 100_000)
            return store.client.info("replication")["repl_backlog_first_byte_offset"] > offset + 1

        wait_until(overflow_backlog)
        store.proxy.restore()
