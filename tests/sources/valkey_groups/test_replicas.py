"""A primary with one replica, and no Sentinel."""

import math
import select
import socket
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace

import psycopg
import pytest
import valkey

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.sources.valkey.rdb_channel import is_rdb_channel_safe
from crossfeed.sources.valkey.replication_info import WriteQuorum
from crossfeed.sources.valkey.topology import connect_to_primaries
from crossfeed.testbed.proxy import Proxy
from tests.background import run_repeatedly
from tests.sources.valkey.support import (
    assert_converges,
    build_replica,
    build_server,
    build_source,
    connect,
    run_commands,
    start_replica,
)
from tests.system.rebuild.support import ObservedPipeline
from tests.system.rebuild.test_database_identity import write_config
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

DELAY_EXEMPTION = "CONFIG SET repl-diskless-sync-delay 3600"
needs_exemption = pytest.mark.usefixtures("skip_without_exemption")


@pytest.fixture
def skip_without_exemption(servers):
    with connect_to_primaries(build_source(servers[0].url).context) as (client,):
        if not is_rdb_channel_safe(client.valkey_version):
            pytest.skip("this server version always counts capture for min-replicas-to-write")


@pytest.fixture
def servers(tmp_path):
    """The primary, its replica, and the proxy through which that replicates."""
    with ExitStack() as stack:
        primary, standby = (stack.enter_context(build_server(tmp_path / name)) for name in "ab")
        proxy = stack.enter_context(Proxy(primary.port))
        run_commands(connect(primary), "CONFIG SET repl-diskless-sync-delay 0; HSET tier:1 points 1")
        run_commands(connect(standby), f"REPLICAOF 127.0.0.1 {proxy.port}")
        wait_until(lambda: connect(primary).execute_command("WAIT", 1, 100))
        wait_until(lambda: connect(standby).info("replication")["master_link_status"] == "up")
        yield primary, standby, proxy


def fetch_offset(server):
    return connect(server).info("replication")["master_repl_offset"]


def wait_for_offset(server, offset):
    wait_until(lambda: fetch_offset(server) >= offset)


def follow_primary(server, primary):
    run_commands(connect(server), f"REPLICAOF 127.0.0.1 {primary.port}")
    wait_until(lambda: connect(server).info("replication")["master_link_status"] == "up")


def test_capture_does_not_stand_in_for_a_lost_replica(servers):
    primary, standby, _ = servers
    client = connect(primary)
    run_commands(client, DELAY_EXEMPTION)
    with start_replica(primary.url) as replica:
        run_commands(client, "CONFIG SET min-replicas-to-write 1; HSET tier:2 points 2")
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]
        standby.kill()
        with pytest.raises(TransientError, match="min-replicas-to-write 1"):
            replica.read_until(lambda: not replica.session.fetch_head(), timeout=20)
        with pytest.raises(TransientError, match="min-replicas-to-write 1"):
            replica.reopen()
        wait_until(lambda: client.info("replication")["min_slaves_good_slaves"] == 0)
        with pytest.raises(valkey.ResponseError, match="NOREPLICAS"):
            client.hset("tier:3", "points", 3)


def list_consumer_states(client):
    info = client.info("replication")
    return [item["state"] for item in info.values() if isinstance(item, dict) and item["port"] == 0]


@needs_exemption
def test_paused_capture_does_not_stand_in_for_a_lost_replica(servers):
    """Without a call to the session, capture cannot notice the loss and disconnect."""
    primary, standby, _ = servers
    client = connect(primary)
    run_commands(client, "CONFIG SET min-replicas-to-write 1 min-replicas-max-lag 3600")
    with start_replica(primary.url) as replica:
        replica.read_until(lambda: list_consumer_states(client) == ["bg_transfer"], timeout=20)
        run_commands(client, "HINCRBY tier:1 points 1")
        replica.catch_up()
        assert replica.rows["tiers"][1,]["points"] == 2 and replica.checkpoint.position.generation == 1
        standby.kill()
        wait_until(lambda: client.info("replication")["min_slaves_good_slaves"] == 0)
        assert list_consumer_states(client) == ["bg_transfer"]
        with pytest.raises(valkey.ResponseError, match="NOREPLICAS"):
            client.hset("tier:3", "points", 3)


@needs_exemption
@pytest.mark.parametrize("delay_seconds", [0, 2.5])
def test_exempt_capture_goes_on_without_the_write_quorum(servers, delay_seconds):
    primary, standby, _ = servers
    client = connect(primary)
    run_commands(client, "CONFIG SET min-replicas-to-write 1")
    with Proxy(primary.port) as proxy:
        proxy.set_delay(delay_seconds, log_only=True)
        with start_replica(proxy.rewrite_url(primary.url)) as replica:
            replica.read_until(lambda: list_consumer_states(client) == ["bg_transfer"], timeout=30)
            run_commands(client, "HSET tier:2 points 2")
            standby.kill()
            wait_until(lambda: client.info("replication")["min_slaves_good_slaves"] == 0)
            assert_converges(replica, client)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a stream without a completed fork always counts"
)
def test_paused_capture_does_not_stand_in_for_a_lost_replica_before_its_exemption(servers):
    primary, standby, _ = servers
    client = connect(primary)
    run_commands(client, f"{DELAY_EXEMPTION}; CONFIG SET min-replicas-to-write 1 min-replicas-max-lag 3600")
    with start_replica(primary.url):
        standby.kill()
        wait_until(lambda: f"'port': {standby.port}" not in str(client.info("replication")))
        with pytest.raises(valkey.ResponseError, match="NOREPLICAS"):
            client.hset("tier:3", "points", 3)


@needs_exemption
def test_exemption_from_the_write_quorum_repeats_and_omits_no_command(servers):
    primary, _, _ = servers
    client = connect(primary)
    with start_replica(primary.url) as replica:
        with run_repeatedly(lambda: client.hincrby("tier:1", "points", 1), 0):
            run_commands(client, "CONFIG SET min-replicas-to-write 1")
            for _ in range(3):
                wait_until(lambda: replica.catch_up() or "bg_transfer" in str(client.info("replication")))
                replica.catch_up()
                replica.reopen()
        assert_converges(replica, client)
        assert replica.checkpoint.position.generation == 1


def test_primary_survives_its_demotion_after_an_abandoned_exemption(servers):
    """Run with `--server valkey-server=VERSION` for a version that has the server's bug, such as 8.1.1."""
    primary, standby, _ = servers
    client = connect(primary)
    run_commands(client, "CONFIG SET min-replicas-to-write 1")
    with build_replica(primary.url):  # It requests the transfer, and never reads its reply.
        wait_until(lambda: not client.info("persistence")["rdb_bgsave_in_progress"])
        time.sleep(2)  # The server starts a pending fork once a second.
    run_commands(connect(standby), "REPLICAOF NO ONE; CONFIG SET repl-diskless-sync-delay 0")
    run_commands(client, "CONFIG SET min-replicas-to-write 0; HSET tier:2 points 2")
    follow_primary(primary, standby)
    assert not client.exists("tier:2")


@pytest.mark.parametrize("version", ["", "7.2.9", "8.0.6", "8.1.5", "9.0.1"])
def test_no_exemption_is_requested_from_a_server_that_it_can_crash(version):
    assert not is_rdb_channel_safe(tuple(map(int, filter(None, version.split(".")))))


def test_declared_write_quorum_needs_no_permission_for_config(servers):
    primary, standby, _ = servers
    run_commands(connect(primary), DELAY_EXEMPTION)
    run_commands(connect(primary), "CONFIG SET min-replicas-to-write 1; ACL SETUSER default -config")
    build_source(primary.url, min_replicas_to_write=1).check_prerequisites([])
    with start_replica(primary.url, settings={"min_replicas_to_write": 1}) as replica:
        assert (1,) in replica.rows["tiers"]
        standby.kill()
        with pytest.raises(TransientError, match="min-replicas-to-write 1"):
            replica.read_until(lambda: not replica.session.fetch_head(), timeout=20)


def test_capture_without_permission_for_config_does_not_stand_in_for_a_second_replica(servers):
    primary, _, _ = servers
    client = connect(primary)
    with start_replica(primary.url) as replica:
        run_commands(client, "CONFIG SET min-replicas-to-write 2; ACL SETUSER default -config")
        for action in (replica.reopen, lambda: replica.source.check_prerequisites([])):
            with pytest.raises(ConfigError, match=r"\+config\|get, or declare .* min_replicas_to_write"):
                action()
        replica.source = build_source(primary.url, min_replicas_to_write=2)
        with pytest.raises(TransientError, match="1 current replicas and min-replicas-to-write 2"):
            replica.reopen()
        wait_until(lambda: client.info("replication")["min_slaves_good_slaves"] < 2)


def test_capture_without_permission_for_config_does_not_stand_in_for_a_late_replica(servers):
    """With a min-replicas-max-lag below 5, the server counts only capture."""
    primary, _, _ = servers
    run_commands(connect(primary), "ACL SETUSER default -config")
    info = {
        "role": "master",
        "slave0": "ip=127.0.0.1,port=6380,state=online,offset=14,lag=5",
        "slave1": "ip=127.0.0.1,port=0,state=online,offset=0,lag=0",
    }
    with connect_to_primaries(build_source(primary.url, min_replicas_to_write=1).context) as (client,):
        assert WriteQuorum(client).is_met(info | {"min_slaves_good_slaves": "2"})
        assert not WriteQuorum(client).is_met(info | {"min_slaves_good_slaves": "1"})


def test_head_of_a_late_replica_is_its_primarys(servers):
    primary, standby, proxy = servers
    with start_replica(standby.url) as replica:
        proxy.set_delay(3, log_only=True)
        run_commands(connect(primary), "HSET tier:2 points 2")
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]


def test_replica_with_a_silent_link_has_no_head(servers):
    _, standby, proxy = servers
    proxy.cut("blackhole")
    with start_replica(standby.url) as replica, pytest.raises(TransientError, match="has not heard"):
        replica.read_until(lambda: not replica.session.fetch_head(), timeout=30)


def test_replica_that_is_behind_the_stored_position_is_not_scanned(servers):
    primary, standby, proxy = servers
    with start_replica(primary.url) as replica:
        proxy.set_delay(600, log_only=True)
        run_commands(connect(primary), "HSET tier:2 points 2")
        replica.catch_up()
        replica.source = build_source(standby.url)
        with pytest.raises(TransientError, match="has not reached the captured offset"):
            replica.reopen()
        run_commands(connect(standby), f"REPLICAOF 127.0.0.1 {primary.port}")
        offset = replica.checkpoint.position.offset
        wait_until(lambda: connect(standby).info("replication")["master_repl_offset"] >= offset)
        replica.reopen()
        replica.catch_up()
        assert (2,) in replica.rows["tiers"] and replica.checkpoint.position.generation == 1


@pytest.mark.parametrize("permission", ["+info", "-info"])
def test_replica_that_is_behind_the_stored_position_after_a_failover_is_not_scanned(
    servers, tmp_path, permission
):
    primary, standby, proxy = servers
    with build_server(tmp_path / "c") as successor, start_replica(primary.url) as replica:
        follow_primary(successor, primary)
        wait_for_offset(standby, fetch_offset(successor))  # The successor's backlog starts there.
        proxy.cut("reset")
        run_commands(connect(primary), "HSET tier:2 points 2")
        replica.catch_up()
        wait_for_offset(successor, replica.checkpoint.position.offset)
        run_commands(connect(successor), f"REPLICAOF NO ONE; ACL SETUSER default {permission}")
        run_commands(connect(standby), "CLIENT PAUSE 600000 WRITE")  # It applies none of its stream.
        follow_primary(standby, successor)
        replica.source = build_source(standby.url)
        with pytest.raises(TransientError, match="has not reached the captured offset"):
            replica.reopen()
        run_commands(connect(standby), "CLIENT UNPAUSE")
        wait_for_offset(standby, replica.checkpoint.position.offset)
        replica.reopen()
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]


def test_replica_that_is_behind_the_stored_position_after_two_failovers_is_not_scanned(servers, tmp_path):
    def fetch_replication_id(server):
        return connect(server).info("replication")["master_replid"]

    primary, standby, proxy = servers
    with ExitStack() as stack:
        second, third, late = (stack.enter_context(build_server(tmp_path / name)) for name in "cde")
        replica = stack.enter_context(start_replica(primary.url))
        run_commands(connect(standby), "CONFIG SET repl-diskless-sync-delay 0")
        for server, parent in ((second, primary), (third, primary), (late, standby)):
            follow_primary(server, parent)
        wait_for_offset(late, fetch_offset(primary))
        proxy.cut("reset")
        run_commands(connect(primary), "HSET tier:2 points 2")
        replica.catch_up()
        for server in (second, third):
            wait_for_offset(server, replica.checkpoint.position.offset)
        primary.kill()
        run_commands(connect(second), "REPLICAOF NO ONE")
        run_commands(connect(standby), "CLIENT PAUSE 600000 WRITE")  # It passes on only the replication ID.
        for server in (standby, third):
            follow_primary(server, second)
        wait_until(lambda: fetch_replication_id(late) == fetch_replication_id(second))
        run_commands(connect(third), "REPLICAOF NO ONE")
        run_commands(connect(late), "CLIENT PAUSE 600000 WRITE")
        follow_primary(late, third)
        replica.source = build_source(late.url)
        with pytest.raises(TransientError, match="has not reached the captured offset"):
            replica.reopen()
        run_commands(connect(late), "CLIENT UNPAUSE")
        wait_for_offset(late, replica.checkpoint.position.offset)
        replica.reopen()
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]


def try_reopen(replica):
    try:
        replica.reopen()
    except TransientError as error:
        assert "has not reached the captured offset" in str(error)
        return False
    return True


def assert_is_not_scanned(replica):
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        if try_reopen(replica):
            pytest.fail("capture has started to scan the late replica")
        time.sleep(0.1)


@pytest.fixture
def late_standby(servers, tmp_path):
    """Capture, a promoted server that has its 3,000 last writes, and a replica that has none of them."""
    primary, standby, proxy = servers
    with build_server(tmp_path / "c") as successor, start_replica(primary.url) as replica:
        follow_primary(successor, primary)
        wait_for_offset(standby, fetch_offset(successor))
        proxy.cut("reset")
        pipeline = connect(primary).pipeline(transaction=False)
        for _ in range(3000):
            pipeline.hincrby("tier:2", "points", 1)
        pipeline.execute()
        replica.catch_up()
        wait_for_offset(successor, replica.checkpoint.position.offset)
        run_commands(connect(successor), "REPLICAOF NO ONE")
        run_commands(connect(standby), "CONFIG SET repl-diskless-sync-delay 0; CLIENT PAUSE 600000 WRITE")
        follow_primary(standby, successor)
        yield replica, successor, standby


def test_new_replica_of_a_late_one_is_not_scanned_without_permission_for_info(late_standby, tmp_path):
    replica, _, standby = late_standby
    with build_server(tmp_path / "d") as child:
        follow_primary(child, standby)
        run_commands(connect(standby), "ACL SETUSER default -info")
        replica.source = build_source(child.url, replica_catch_up_seconds=1)
        assert_is_not_scanned(replica)
        run_commands(connect(standby), "CLIENT UNPAUSE")
        wait_until(lambda: try_reopen(replica))
        replica.read_until(lambda: True)
        assert replica.rows["tiers"][2,]["points"] == 3000


def restart_late_replica(server, primary_port):
    """Restart `server` from an RDB file, with its stream paused."""
    run_commands(connect(server), "SAVE")
    server.kill()
    server.settings = {**server.settings, "replicaof": f"127.0.0.1 {server.port}"}
    server.start()
    run_commands(connect(server), f"CLIENT PAUSE 600000 WRITE; REPLICAOF 127.0.0.1 {primary_port}")
    wait_until(lambda: connect(server).info("replication")["master_link_status"] == "up")


def test_late_replica_is_not_scanned_after_its_restart_without_permission_for_info(late_standby):
    replica, successor, standby = late_standby
    run_commands(connect(successor), "ACL SETUSER default -info")
    restart_late_replica(standby, successor.port)
    replica.source = build_source(standby.url, replica_catch_up_seconds=1)
    assert_is_not_scanned(replica)
    run_commands(connect(standby), "CLIENT UNPAUSE")
    wait_until(lambda: try_reopen(replica))
    replica.read_until(lambda: True)
    assert replica.rows["tiers"][2,]["points"] == 3000


@contextmanager
def forward_slowly(server):
    """Yield a port that passes on about 10 kB of the server's replies a second."""

    def forward_connection():
        with suppress(OSError), listener.accept()[0] as downstream:
            listener.close()  # Capture cannot reach the parent.
            with socket.create_connection(("127.0.0.1", server.port)) as upstream:
                peers = {upstream: downstream, downstream: upstream}
                while not is_stopped.wait(0.01):
                    for source in select.select(list(peers), [], [], 0)[0]:
                        peers[source].sendall(source.recv(100))

    is_stopped = threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=forward_connection, daemon=True).start()
        try:
            yield listener.getsockname()[1]
        finally:
            is_stopped.set()


def test_slow_replica_is_not_scanned_after_its_restart_without_permission_for_info(late_standby, monkeypatch):
    replica, successor, standby = late_standby
    fast_clock = SimpleNamespace(monotonic=lambda: 1000 * time.monotonic())  # Any default timeout expires.
    monkeypatch.setattr("crossfeed.sources.valkey.replication_info.time", fast_clock)
    with forward_slowly(successor) as port:
        restart_late_replica(standby, port)
        run_commands(connect(standby), "CLIENT UNPAUSE")
        replica.source = build_source(standby.url)
        assert_is_not_scanned(replica)


@pytest.mark.parametrize("has_handovers", [False, True])
def test_replica_of_an_emptied_primary_is_scanned_without_permission_for_info(
    servers, tmp_path, has_handovers
):
    """In a cluster, a failing capture gets a new source more often than `replica_catch_up_seconds`."""

    def try_next_session():
        if has_handovers:
            replica.source = build_source(standby.url, **settings)
        return try_reopen(replica)

    settings = {"replica_catch_up_seconds": 1}
    primary, standby, _ = servers
    run_commands(connect(primary), f"HSET tier:2 tier {'a' * 100_000}")
    with build_server(tmp_path / "c") as emptied, start_replica(standby.url, settings=settings) as replica:
        replica.catch_up()
        run_commands(connect(emptied), "CONFIG SET repl-diskless-sync-delay 0 repl-ping-replica-period 1")
        run_commands(connect(emptied), "ACL SETUSER default -info")
        follow_primary(standby, emptied)
        wait_until(try_next_session, timeout=30)
        replica.catch_up()
        assert not replica.rows["tiers"]


@pytest.mark.parametrize("remedy", ["grant", "setting"])
def test_view_on_the_replica_of_an_emptied_primary_resumes_after_either_hint(servers, tmp_path, remedy):
    primary, standby, _ = servers
    run_commands(connect(primary), f"HSET tier:2 tier {'a' * 100_000}")
    tables = 'tables.items = { key_pattern = "tier:{id}", columns = { id = "BIGINT" } }'
    path = write_config(tmp_path, "valkey", [standby.url], tables)
    with build_server(tmp_path / "c") as emptied, ObservedPipeline(path, 1) as pipeline:
        pipeline.wait_for(lambda: pipeline.query("SELECT count(*) FROM items") == [(2,)])
        assert not build_source(standby.url).list_warnings()
        run_commands(connect(emptied), "CONFIG SET repl-diskless-sync-delay 0 repl-ping-replica-period 1")
        run_commands(connect(emptied), "HSET tier:3 points 3; ACL SETUSER default -info")
        follow_primary(standby, emptied)
        pipeline.wait_for_status("items", "stale", "replica_catch_up_seconds")
        assert len(pipeline.query("SELECT id FROM items")) == 2
        assert "does not answer INFO" in build_source(standby.url).list_warnings()[0]
        if remedy == "grant":
            run_commands(connect(emptied), "ACL SETUSER default +info")
        else:
            write_config(tmp_path, "valkey", [standby.url], f"replica_catch_up_seconds = 1\n{tables}")
            assert pipeline.reload()
        pipeline.wait_for(lambda: pipeline.query("SELECT id FROM items") == [(3,)])


def test_replica_is_not_awaited_for_writes_that_a_failover_has_lost(servers, tmp_path):
    primary, standby, proxy = servers
    with build_server(tmp_path / "c") as follower, start_replica(primary.url) as replica:
        proxy.cut("reset")
        run_commands(connect(primary), f"HSET tier:2 tier {'a' * 10000}")
        replica.catch_up()
        run_commands(connect(standby), "REPLICAOF NO ONE; CONFIG SET repl-diskless-sync-delay 0")
        follow_primary(follower, standby)
        replica.source = build_source(follower.url)
        replica.reopen()
        replica.catch_up()
        assert list(replica.rows["tiers"]) == [(1,)]


def test_head_check_of_verify_passes_after_a_promotion(servers):
    _, standby, _ = servers
    with start_replica(standby.url) as replica:
        has_reached = replica.source.create_head_check(replica.tables["tiers"], replica.checkpoint.position)
        run_commands(connect(standby), "REPLICAOF NO ONE")
        replica.reopen()
        replica.read_until(lambda: has_reached(replica.checkpoint.position), timeout=20)


def test_lag_is_reported_as_unknown_until_the_primary_answers(servers, monkeypatch):
    primary, standby, proxy = servers
    monkeypatch.setattr("crossfeed.sources.waits.REPORT_DELAY", 0)
    monkeypatch.setattr("crossfeed.sources.valkey.replication_info._UPSTREAM_RETRY_SECONDS", 0)
    client = connect(primary)
    run_commands(client, "ACL SETUSER default -info")
    with start_replica(standby.url) as replica:
        waits = replica.source.context.waits
        replica.catch_up()
        unknown_message = waits.describe_overdue()
        proxy.set_delay(600, log_only=True)
        run_commands(client, "HSET tier:2 points 2; ACL SETUSER default +info")
        primary_offset = client.info("replication")["master_repl_offset"]
        assert replica.session.fetch_head()[1] >= primary_offset
        assert "lag is unknown" in unknown_message and waits.describe_overdue() is None


def test_view_is_not_fresh_while_its_replicas_lag_is_unknown(servers, tmp_path):
    primary, standby, _ = servers
    client = connect(primary)
    run_commands(client, "ACL SETUSER default -info")
    tables = 'tables.items = { key_pattern = "tier:{id}", columns = { id = "BIGINT" } }'
    with ObservedPipeline(write_config(tmp_path, "valkey", [standby.url], tables), 1) as pipeline:
        pipeline.wait_for_status("items", "lagging", "lag is unknown")
        for table_name in ("views", "positions"):
            assert pipeline.query(f"SELECT lag_seconds FROM crossfeed.{table_name}") == [(math.inf,)]
        run_commands(client, "ACL SETUSER default +info")
        run_commands(connect(standby), "CLIENT KILL TYPE replica")  # A new session asks the primary at once.
        pipeline.wait_for_status("items", "fresh")


def test_wait_includes_a_write_that_a_replica_with_an_unknown_lag_lacks(servers, tmp_path):
    primary, standby, _ = servers
    run_commands(connect(primary), "CONFIG SET repl-ping-replica-period 1; ACL SETUSER default -info")
    tables = 'tables.items = { key_pattern = "tier:{id}", columns = { id = "BIGINT" } }'
    with ObservedPipeline(write_config(tmp_path, "valkey", [standby.url], tables), 1) as pipeline:
        pipeline.wait_for_status("items", "lagging", "lag is unknown")
        run_commands(connect(standby), "CLIENT PAUSE 600000 WRITE")  # It applies none of its stream.
        run_commands(connect(primary), "HSET tier:2 points 2")
        with pipeline.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SET LOCAL statement_timeout = '60s'; SELECT crossfeed.wait_for('shop')")
