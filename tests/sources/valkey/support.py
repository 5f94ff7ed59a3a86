"""A Valkey source with a hash table and a string table, and their rows as a plain client reads them."""

import contextlib
import re

import pyarrow as pa
import pytest
import valkey

from crossfeed.config.sources import ValkeyConfig
from crossfeed.model.changes import Operation
from crossfeed.sources.registry import create_source
from crossfeed.testbed.servers import ValkeyServer
from tests.sources.replica import Replica
from tests.waiting import wait_until

TABLES = {
    "tiers": {
        "key_pattern": "tier:{customer_id}",
        "columns": {"customer_id": "BIGINT", "tier": "VARCHAR", "points": "BIGINT"},
    },
    "notes": {
        "key_pattern": "note:{note_id}",
        "columns": {"note_id": "BIGINT", "body": "BLOB"},
        "value_column": "body",
    },
}
uses_debug_command = pytest.mark.parametrize(
    "server", [{"enable-debug-command": "local"}], indirect=True, ids=["debug"]
)


class DisposableServer(ValkeyServer):
    def __exit__(self, *exception_info):
        self.discard()  # A clean shutdown waits 10 s for a replica that acknowledges no offset.


def build_server(directory, settings=None):
    return DisposableServer(directory, settings)


def build_server_with_renamed_command(directory, name, new_name):
    path = directory / "rename.conf"
    path.write_text(f'rename-command {name} "{new_name}"\n')
    return build_server(directory, {"include": str(path)})


def connect(server, **options):
    """Return a client whose `execute_command` does not reinterpret replies, except those of INFO."""
    client = valkey.Valkey("127.0.0.1", server.port, **options)
    info_callback = client.response_callbacks["INFO"]
    client.response_callbacks.clear()
    client.set_response_callback("INFO", info_callback)
    return client


def run_commands(client, commands):
    """Run the semicolon-separated `commands`. Skip the test if an old server lacks one."""
    for command in commands.split(";"):
        try:
            client.execute_command(*command.split())
        except valkey.ResponseError as error:
            if ValkeyServer.version and re.search("unknown command|syntax error", str(error)):
                pytest.skip(f"version {ValkeyServer.version} lacks {command.strip()}")
            raise


def build_source(url, tables=TABLES, **settings):
    config = ValkeyConfig(type="valkey", urls=[url], tables=tables, **settings)
    return create_source("crm", 0, config, "0123456789ab")


def build_replica(url, tables=TABLES, settings=None, **options):
    source = build_source(url, tables, **settings or {})
    return Replica(source, [source.describe_table([name]).schema for name in tables], **options)


@contextlib.contextmanager
def start_replica(url, tables=TABLES, **options):
    with build_replica(url, tables, **options) as replica:
        replica.backfill()
        yield replica


def fetch_expected_rows(client):
    """Return the rows of `TABLES` in the client's database."""
    keys = [key for key in client.keys("*") if re.fullmatch(rb"(tier|note):\d+", key)]
    pipeline = client.pipeline()
    pipeline.execute_command("SELECT", client.client_info().split(b" db=")[1].split()[0])
    for key in keys:
        pipeline.execute_command(*(("HMGET", key, "tier", "points") if b"tier" in key else ("GET", key)))
    rows = {"tiers": {}, "notes": {}}
    for key, reply in zip(keys, pipeline.execute(raise_on_error=False)[1:], strict=True):
        row_id = int(key.partition(b":")[2])
        if isinstance(reply, list):
            rows["tiers"][(row_id,)] = build_tier_row(row_id, *reply)
        elif isinstance(reply, bytes):
            rows["notes"][(row_id,)] = {"note_id": row_id, "body": reply}
    return rows


def build_tier_row(customer_id, tier, points):
    return {
        "customer_id": customer_id,
        "tier": None if tier is None else tier.decode(),
        "points": None if points is None else int(points),
    }


def assert_converges(replica, client):
    expected = fetch_expected_rows(client)
    replica.catch_up()
    assert dict(replica.rows) == expected


def replay_rows(replica, table_name, write_keys):
    """Return the replayed rows at the replica's last checkpoint. `write_keys` precedes each checkpoint."""

    def try_reach_next_checkpoint():
        write_keys()
        replica.catch_up()
        return replay.try_reach(replica.checkpoint)

    table = replica.tables[table_name]
    keys = pa.Table.from_pylist(list(replica.rows[table_name].values()), table.arrow_schema)
    with replica.source.open_replay(table, keys) as replay:
        for _ in range(2):  # The first checkpoint can have the offset of the reads.
            wait_until(try_reach_next_checkpoint)
        changes = replay.build_changes()
    rows = changes.rows.filter(changes.operations == Operation.UPSERT).to_pylist()
    return {tuple(row[name] for name in table.primary_key): row for row in rows}


def count_calls(client, *command_names):
    statistics = client.info("commandstats")
    return sum(statistics.get(f"cmdstat_{name}", {}).get("calls", 0) for name in command_names)


def count_key_reads(client):
    return count_calls(client, "scan", "hmget", "hlen", "mget")
