import time
from contextlib import ExitStack, contextmanager, suppress

import msgspec
import pymongo
import pytest
from bson import Timestamp
from pymongo.errors import OperationFailure

from crossfeed.config.sources import MongoConfig
from crossfeed.model.positions import Checkpoint
from crossfeed.sources.registry import create_source
from crossfeed.testbed.servers import MongoServer
from crossfeed.testbed.servers.ports import LOOPBACK_HOST
from tests.sources.replica import Replica

COLUMNS = {"order_id": "BIGINT", "city": {"path": "dest.city", "type": "VARCHAR"}}
requires_supported_cluster = pytest.mark.skipif(
    (MongoServer.version or "8.2") < "8.2", reason="older clusters are refused"
)


@contextmanager
def start_replica_set(directory):
    """Yield the URL of a three-member replica set, and its servers by host."""
    with ExitStack() as stack:
        servers = [MongoServer(directory / str(index), initiate=False) for index in range(3)]
        for server in servers:
            stack.callback(server.kill)
            server.start()
        servers_by_host = {f"{LOOPBACK_HOST}:{server.port}": server for server in servers}
        config = {
            "_id": "rs0",
            "members": [{"_id": index, "host": host} for index, host in enumerate(servers_by_host)],
        }
        with pymongo.MongoClient(servers[0].url) as client:
            client.admin.command("replSetInitiate", config)
        yield f"mongodb://{','.join(servers_by_host)}/db?replicaSet=rs0", servers_by_host


def try_migration(client, command_name, namespace, **options):
    """Return whether the chunk has moved. The server abandons a migration whose locks transactions delay."""
    with suppress(OperationFailure):
        return client.admin.command(command_name, namespace, **options)


def get_url(database):
    host, port = database.client.address
    return f"mongodb://{host}:{port}/{database.name}?directConnection=true"


def build_source(url, columns=COLUMNS, table_names=("shipments",), **options):
    tables = {name: {"columns": columns} for name in table_names}
    return create_source(
        "tms", 0, MongoConfig(type="mongodb", urls=[url], tables=tables, **options), "0" * 12
    )


def build_replica(url, columns=COLUMNS, table_names=("shipments",), chunk_row_count=250_000):
    source = build_source(url, columns, table_names)
    tables = [source.describe_table([name]).schema for name in table_names]
    source.check_prerequisites(tables)
    return Replica(source, tables, chunk_row_count)


def get_rows(replica, table_name="shipments"):
    """Return the declared columns' values by `_id`, which must be unique as text."""
    rows = {key[0]: tuple(row.values())[2:] for key, row in replica.rows[table_name].items()}
    assert len(rows) == len(replica.rows[table_name])
    return rows


def read_snapshot(collection, checkpoint):
    """Return the collection's documents at the position that the checkpoint's text names."""
    read_concern = {
        "level": "snapshot",
        "atClusterTime": Timestamp(*map(int, checkpoint.position.text.split("."))),
    }
    return list(collection.database.cursor_command("find", collection.name, readConcern=read_concern))


def assert_backlog_is_replayed(collection, replica):
    """Write for several seconds, so that the log needs several slices, and then read every event."""
    count, started_at = 0, time.monotonic()
    with collection.database.client.start_session() as session:
        while count < 150_000 or time.monotonic() - started_at < 3:
            documents = [{"_id": key, "region": 0} for key in range(count, count + 3001)]
            session.with_transaction(
                lambda _, documents=documents: collection.insert_many(documents, session=session)
            )
            count += len(documents)
    head, keys = replica.session.fetch_head(), []
    while True:
        batch = replica.session.read_log(0.01)
        keys += [int(key) for changes in batch.changes.values() for key in changes.rows["_id"].to_pylist()]
        if batch.checkpoint:
            assert len(keys) % 3001 == 0
            if batch.checkpoint.position.log_offset >= head:
                break
    assert keys == list(range(count))


def assert_repaired_once_after_upgrade(replica):
    token = msgspec.msgpack.decode(replica.checkpoint.resume_token) | {"format_version": 1}
    replica.checkpoint = Checkpoint(replica.checkpoint.position, msgspec.msgpack.encode(token))
    for expected_names in (["shipments"], []):
        replica.table_gaps = {}
        replica.reopen()
        replica.catch_up()
        assert list(replica.table_gaps) == expected_names
