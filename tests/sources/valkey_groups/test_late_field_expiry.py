"""A Redis 8 replica ignores an HPERSIST that arrives after the field's deadline, and loses the field."""

from contextlib import nullcontext

import pytest

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import ValkeyServer
from tests.sources.valkey.support import build_server, connect, run_commands, start_replica
from tests.sources.valkey.test_session import start_standby, wait_until_replicated
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

_READS_THE_REPLICA = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan reads the replica")


@pytest.mark.parametrize("is_scanned_late", [False, pytest.param(True, marks=_READS_THE_REPLICA)])
def test_field_outlives_a_late_hpersist(tmp_path, monkeypatch, is_scanned_late):
    monkeypatch.setattr(ValkeyServer, "program", "redis-server")
    monkeypatch.setattr(ValkeyServer, "version", "8")
    with (
        build_server(tmp_path / "primary", {"repl-diskless-sync-delay": 0}) as server,
        Proxy(server.port) as proxy,
        start_standby(tmp_path, proxy) as (standby, standby_client),
    ):
        run_commands(client := connect(server), "HSET tier:2 tier b points 1")
        wait_until_replicated(client, standby_client)
        with nullcontext() if is_scanned_late else start_replica(standby.url) as running:
            run_commands(client, "HPEXPIRE tier:2 3000 FIELDS 1 tier")
            wait_until_replicated(client, standby_client)
            proxy.cut("blackhole")
            assert client.execute_command("HPERSIST", "tier:2", "FIELDS", 1, "tier") == [1]
            wait_until(lambda: standby_client.hget("tier:2", "tier") is None)
            proxy.restore()
            wait_until_replicated(client, standby_client)
            with nullcontext(running) if running else start_replica(standby.url) as replica:
                replica.catch_up()
                assert replica.rows["tiers"][2,]["tier"] == "b"
