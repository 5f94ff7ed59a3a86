"""Changes that the replication stream does not describe."""

import itertools

import pytest

from crossfeed.sources.valkey import state
from crossfeed.sources.valkey.client import Client
from tests.sources.valkey.support import (
    build_server,
    build_server_with_renamed_command,
    connect,
    count_calls,
    start_replica,
)
from tests.sources.valkey_groups.test_sentinel import CONFIG
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

UNLOGGED_WRITE = "redis.set_repl(redis.REPL_NONE); redis.call('HSET', 'tier:1', 'points', 2)"


def test_repair_reads_the_server_and_not_captures_copy(tmp_path):
    with build_server(tmp_path / "server") as server, connect(server) as client:
        client.hset("tier:1", "points", 1)
        (tmp_path / "crossfeed.toml").write_text(CONFIG.format(url=server.url))
        with ObservedPipeline(tmp_path / "crossfeed.toml", worker_count=1) as pipeline:
            pipeline.wait_for_status("tiers", "fresh")
            client.eval(UNLOGGED_WRITE, 0)
            pipeline.run_command("verify", "--repair")
            pipeline.wait_for(lambda: pipeline.query("SELECT * FROM tiers") == [(1, 2)])
            client.hincrby("tier:1", "points", 1)
            pipeline.wait_for(lambda: pipeline.query("SELECT * FROM tiers") == [(1, 3)])


def test_view_without_origin_builds_reads_the_server_and_not_captures_copy(tmp_path):
    with build_server(tmp_path / "server") as server, connect(server) as client:
        client.hset("tier:1", "points", 1)
        config_path = tmp_path / "crossfeed.toml"
        config_path.write_text('views.ids.sql = "SELECT id FROM crm.tiers"' + CONFIG.format(url=server.url))
        with ObservedPipeline(config_path, worker_count=1) as pipeline:
            for name in ("ids", "tiers"):
                pipeline.wait_for_status(name, "fresh")
        client.eval(UNLOGGED_WRITE, 0)
        pipeline.run_command("drop", "--view", "tiers", "--yes")
        with ObservedPipeline(config_path, worker_count=1) as pipeline:
            pipeline.wait_for_status("tiers", "fresh")
            assert pipeline.query("SELECT * FROM tiers") == [(1, 2)]


@pytest.mark.parametrize(
    ("name", "is_scanned"), [("LOYALTY.AWARD", True), ("JSON.SET", False), ("VADD", False)]
)
def test_unknown_modules_command_may_change_any_key(tmp_path, monkeypatch, name, is_scanned):
    """A renamed command that has the flag `module` and an unlogged write stand for a module's command."""
    execute = Client.execute

    def add_module_flag(client, *request):
        reply = execute(client, *request)
        if request == ("COMMAND", "INFO", name.encode()):
            reply[0][2].append(b"module")
        return reply

    monkeypatch.setattr(Client, "execute", add_module_flag)
    with (
        build_server_with_renamed_command(tmp_path, "SETBIT", name) as server,
        connect(server) as client,
        start_replica(server.url) as replica,
    ):
        scan_count = count_calls(client, "scan")
        client.eval(UNLOGGED_WRITE, 0)
        client.execute_command(name, "other", 0, 1)
        replica.catch_up()
        assert (count_calls(client, "scan") > scan_count, (1,) in replica.rows["tiers"]) == (is_scanned,) * 2


def test_stored_negative_zero_key_of_an_earlier_release_is_deleted(tmp_path, monkeypatch):
    tables = {"grid": {"key_pattern": "grid:{x}", "columns": {"x": "DOUBLE", "price": "BIGINT"}}}
    definition_type = state.TableDefinition
    with build_server(tmp_path) as server, connect(server) as client:
        client.hset("grid:1.0", "price", 1)
        monkeypatch.setattr(
            state.StateLog,
            "_build_definition",
            lambda *_: definition_type(0, "grid:{x}", {"x": "DOUBLE"}, True),
        )
        with start_replica(server.url, tables) as replica:
            monkeypatch.undo()
            replica.rows["grid"][(-0.0,)] = {"x": -0.0, "price": 2}  # No delete can name this key now.
            replica.reopen()
            replica.catch_up()
            assert list(replica.rows["grid"]) == [(1.0,)]


@pytest.mark.xfail(strict=True, reason="a position needs every table to be exact at one offset")
def test_keys_that_always_need_another_read_hold_only_their_table(tmp_path, monkeypatch):
    read_keys, numbers = Client.read_keys, itertools.count(1)

    def write_then_read(*arguments, **options):
        """Before each read, the key that is being read changes again, and so does a new one."""
        number = next(numbers)
        for key in (number, number + 1):
            client.setbit(f"note:{key}", number, 1)
        return read_keys(*arguments, **options)

    with build_server(tmp_path) as server, connect(server) as client, start_replica(server.url) as replica:
        monkeypatch.setattr(Client, "read_keys", write_then_read)
        client.pipeline().setbit("note:1", 0, 1).hset("tier:1", "points", 1).execute()
        wait_until(lambda: replica.read_batch() and replica.rows["tiers"], timeout=5)
