"""Stores with a standby, each under one workload whose state at any transaction is known.

Transaction `n` sets row 0 to `n`, adds row `n`, and deletes row `n / 2` if `n` is even. It reads `n - 1` from
the store, so it can be retried after any failure. The rows then show which transaction a version ends at, and
any lost, repeated or split transaction changes them.
"""

import contextlib

import psycopg
import pymongo
import valkey
from pymongo.errors import PyMongoError

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer, ShardedMongoCluster, ValkeyServer
from crossfeed.testbed.servers.ports import LOOPBACK_HOST
from tests.sources.mongodb.helpers import start_replica_set
from tests.sources.postgres.database import Database, create_standby
from tests.waiting import wait_until

_MONGO_TABLE = '[sources.{name}.tables.counters]\ncolumns = {{ id = "BIGINT", value = "BIGINT" }}'


def compute_rows(transaction_number):
    """Return the sorted `(id, value)` rows after that transaction."""
    return [
        (0, transaction_number),
        *((n, n) for n in range(transaction_number // 2 + 1, transaction_number + 1)),
    ]


class PostgresStore:
    type = "postgres"
    table_section = ""

    def __init__(self, resources, directory):
        self.primary = resources.enter_context(PostgresServer(directory / "primary"))
        with Database(self.primary.url) as database:
            database.execute("CREATE TABLE counters (id bigint PRIMARY KEY, value bigint, unused int)")
            database.execute("INSERT INTO counters VALUES (0, 0)")
            self.standby = create_standby(database, directory / "standby")
            self.standby.settings["sync_replication_slots"] = "on"
            resources.enter_context(self.standby)
            database.execute("ALTER SYSTEM SET synchronized_standby_slots = 'standby'")
            database.execute("SELECT pg_reload_conf()")
        hosts = ",".join(f"{LOOPBACK_HOST}:{server.port}" for server in (self.primary, self.standby))
        self.url = f"postgresql://postgres@{hosts}/postgres?target_session_attrs=primary"

    def write_transaction(self):
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(self.url) as connection:
            [(n,)] = connection.execute("UPDATE counters SET value = value + 1 WHERE id = 0 RETURNING value")
            connection.execute("INSERT INTO counters (id, value) VALUES (%s, %s)", [n, n])
            connection.execute("DELETE FROM counters WHERE id * 2 = %s", [n])

    def read_rows(self):
        with psycopg.connect(self.url) as connection:
            return connection.execute("SELECT id, value FROM counters ORDER BY id").fetchall()


class MongoStore:
    type = "mongodb"
    table_section = _MONGO_TABLE

    def __init__(self, resources, directory):
        self.url, self.servers = resources.enter_context(start_replica_set(directory))
        self._connect(resources)

    def _connect(self, resources):
        self.client = resources.enter_context(pymongo.MongoClient(self.url, serverSelectionTimeoutMS=120_000))
        self.counters = self.client.db.counters
        self.counters.insert_one({"id": 0, "value": 0, "region": 0})

    def write_transaction(self):
        def write(session):
            counter = self.counters.find_one({"id": 0}, session=session)
            n = counter["value"] + 1
            # Row 0 avoids region 1, which migrates. A document cannot move to a shard with its orphan.
            update = {"$set": {"value": n, "region": (-1, 0, 2, 3)[n % 4]}}
            self.counters.update_one(counter, update, session=session)
            self.counters.insert_one({"id": n, "value": n, "region": n % 3}, session=session)
            self.counters.delete_many({"id": n / 2}, session=session)

        with contextlib.suppress(PyMongoError), self.client.start_session() as session:
            session.with_transaction(write)

    def read_rows(self):
        return sorted((document["id"], document["value"]) for document in self.counters.find())


class ShardedMongoStore(MongoStore):
    """Row 0's shard key changes in each transaction, within a shard or across shards."""

    def __init__(self, resources, directory):
        self.cluster = resources.enter_context(ShardedMongoCluster(directory))
        self.url = self.cluster.url
        with pymongo.MongoClient(self.url) as client:
            client.admin.command("enableSharding", "db", primaryShard="shard0")
            client.admin.command("shardCollection", "db.counters", key={"region": 1})
            client.admin.command("moveRange", "db.counters", min={"region": 2}, toShard="shard1")
        self._connect(resources)


class ValkeyStore:
    """Crossfeed follows the replica, through `proxy`."""

    type = "valkey"
    table_section = (
        '[sources.{name}.tables.counters]\nkey_pattern = "counter:{{id}}"\n'
        'columns = {{ id = "BIGINT", value = "BIGINT" }}'
    )

    def __init__(self, resources, directory):
        self.primary = resources.enter_context(ValkeyServer(directory / "primary"))
        self.replica = ValkeyServer(directory / "replica")
        resources.enter_context(self.replica)
        self.client = resources.enter_context(valkey.Valkey(LOOPBACK_HOST, self.primary.port))
        self.replica_client = resources.enter_context(valkey.Valkey(LOOPBACK_HOST, self.replica.port))
        self.client.hset("counter:0", "value", 0)
        self.replica_client.replicaof(LOOPBACK_HOST, self.primary.port)
        wait_until(lambda: self.replica_client.info("replication")["master_link_status"] == "up")
        self.proxy = resources.enter_context(Proxy(self.replica.port))
        self.url = self.proxy.rewrite_url(self.replica.url)

    def write_transaction(self):
        client = self.client
        with contextlib.suppress(valkey.ConnectionError):
            n = int(client.hget("counter:0", "value")) + 1
            transaction = client.pipeline().hincrby("counter:0", "value").hset(f"counter:{n}", "value", n)
            transaction.delete(f"counter:{n / 2:.15g}").execute()

    def read_rows(self):
        values = {key: self.client.hget(key, "value") for key in self.client.keys("counter:*")}
        return sorted((int(key.partition(b":")[2]), int(value)) for key, value in values.items() if value)
