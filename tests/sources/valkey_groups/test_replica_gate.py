"""Changes are published only once the replicas that a failover can promote have acknowledged them."""

import time
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.testbed.servers.valkey_groups import SentinelServer, ValkeyClusterNode
from tests.sources.valkey.support import build_server, build_source, connect, run_commands, start_replica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@dataclass
class Group:
    primary: object
    standby: object
    url: str
    settings: dict
    promotion_commands: str = "REPLICAOF NO ONE"
    sentinel: object = None


def start_cluster(directory, stack):
    primary, standby = nodes = [ValkeyClusterNode(directory / name) for name in "ab"]
    for node in nodes:
        stack.callback(node.kill)
        node.start()
    client = connect(primary)
    run_commands(client, "CONFIG SET repl-diskless-sync-delay 0; CLUSTER ADDSLOTSRANGE 0 16383")
    run_commands(client, f"CLUSTER MEET 127.0.0.1 {standby.port} {standby.bus_port}")
    node_id = client.execute_command("CLUSTER", "MYID")
    wait_until(lambda: node_id in connect(standby).execute_command("CLUSTER", "NODES"))
    connect(standby).execute_command("CLUSTER", "REPLICATE", node_id)
    wait_until(lambda: client.execute_command("CLUSTER", "REPLICAS", node_id))
    wait_until(lambda: b"cluster_state:ok" in client.execute_command("CLUSTER", "INFO"))
    return Group(
        primary, standby, primary.url, {}, f"CLUSTER FAILOVER TAKEOVER; CLUSTER FORGET {node_id.decode()}"
    )


@pytest.fixture
def group(request, tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.sources.waits.REPORT_DELAY", 0)
    with ExitStack() as stack:
        if request.param == "cluster":
            group = start_cluster(tmp_path, stack)
        else:
            primary, standby = (stack.enter_context(build_server(tmp_path / name)) for name in "ab")
            run_commands(connect(primary), "CONFIG SET repl-diskless-sync-delay 0")
            run_commands(connect(standby), f"REPLICAOF 127.0.0.1 {primary.port}")
            group = Group(primary, standby, primary.url, {})
        wait_until(lambda: connect(group.standby).info("replication").get("master_link_status") == "up")
        if request.param == "sentinel":
            group.sentinel = stack.enter_context(SentinelServer(tmp_path / "sentinel", group.primary))
            group.url, group.settings = f"{group.sentinel.url}?sentinel_service=main", {}
            wait_for_sentinel_field(group, b"master-link-status", b"ok")
        run_commands(connect(group.primary), "HSET tier:1 points 1")
        yield group


def wait_for_sentinel_field(group, name, value):
    def has_value():
        replies = connect(group.sentinel).execute_command("SENTINEL", "REPLICAS", "main")
        return any(value == reply[reply.index(name) + 1] for reply in replies)

    wait_until(has_value)


def read_until_wait(replica, subject):
    waits = replica.source.context.waits
    wait_until(lambda: [replica.read_batch(), subject in (waits.describe_overdue() or "")][1], timeout=20)


def disconnect_standby(group):
    run_commands(connect(group.standby), "CONFIG SET masterauth wrong; CLIENT KILL TYPE master")


def assert_write_is_held(group, replica, customer_id):
    run_commands(connect(group.primary), f"HSET tier:{customer_id} points 2")
    read_until_wait(replica, f"127.0.0.1:{group.standby.port} to acknowledge")
    for _ in range(20):
        replica.read_batch()
    assert (customer_id,) not in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["sentinel", "cluster", "standalone"], indirect=True)
def test_published_write_survives_a_failover(group):
    with start_replica(group.url, settings=group.settings) as replica:
        replica.catch_up()
        disconnect_standby(group)
        assert_write_is_held(group, replica, 2)
        published_rows, generation = dict(replica.rows["tiers"]), replica.checkpoint.position.generation
        group.primary.kill()
        run_commands(connect(group.standby), group.promotion_commands)
        replica.source = build_source(group.standby.url)
        replica.reopen()
        replica.catch_up()
        assert replica.rows["tiers"] == published_rows and list(published_rows) == [(1,)]
        assert replica.checkpoint.position.generation == generation


@pytest.mark.parametrize("group", ["standalone"], indirect=True)
def test_other_replica_is_awaited_if_the_url_leads_to_a_replica(group, tmp_path):
    with build_server(tmp_path / "c") as sibling:
        run_commands(connect(sibling), f"REPLICAOF 127.0.0.1 {group.primary.port}")
        wait_until(lambda: connect(sibling).exists("tier:1"))
        with start_replica(sibling.url) as replica:
            replica.catch_up()
            disconnect_standby(group)
            assert_write_is_held(group, replica, 2)
            connect(group.standby).config_set("masterauth", "")
            replica.catch_up()
            assert (2,) in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["standalone"], indirect=True)
def test_each_replica_behind_one_address_is_awaited(group, tmp_path):
    with build_server(tmp_path / "c") as sibling:
        run_commands(connect(sibling), f"CONFIG SET replica-announce-port {group.standby.port}")
        run_commands(connect(sibling), f"REPLICAOF 127.0.0.1 {group.primary.port}")
        wait_until(lambda: connect(sibling).exists("tier:1"))
        with start_replica(group.url) as replica:
            replica.catch_up()
            disconnect_standby(group)
            run_commands(connect(group.primary), "HSET tier:2 points 2; WAIT 1 0")
            read_until_wait(replica, f"(2):{group.standby.port} to acknowledge")
            for _ in range(20):
                replica.read_batch()
            assert (2,) not in replica.rows["tiers"]
            connect(group.standby).config_set("masterauth", "")
            replica.catch_up()
            assert (2,) in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["sentinel", "standalone"], indirect=True)
def test_unlisted_replica_is_awaited_after_it_has_disconnected(group):
    run_commands(connect(group.standby), "CONFIG SET replica-announced no")
    if group.sentinel:
        wait_until(lambda: not connect(group.sentinel).execute_command("SENTINEL", "REPLICAS", "main"))
    with start_replica(group.url) as replica:
        replica.catch_up()
        disconnect_standby(group)
        assert_write_is_held(group, replica, 2)
        replica.reopen()
        assert_write_is_held(group, replica, 3)


@pytest.mark.parametrize("group", ["cluster"], indirect=True)
def test_replica_with_two_addresses_is_awaited_again_after_a_bypass(group):
    def is_awaited_again():
        run_commands(connect(group.primary), "HINCRBY tier:1 points 1")
        replica.catch_up()
        return "to catch up" not in (replica.source.context.waits.describe_overdue() or "")

    run_commands(connect(group.standby), "CONFIG SET replica-announce-ip 127.0.0.2; CLIENT KILL TYPE master")
    wait_until(lambda: "127.0.0.2" in str(connect(group.primary).info("replication")))
    with start_replica(group.url, settings={"replica_timeout_seconds": 4}) as replica:
        disconnect_standby(group)
        run_commands(connect(group.primary), "HSET tier:2 points 2")
        replica.read_until(lambda: (2,) in replica.rows["tiers"])
        connect(group.standby).config_set("masterauth", "")
        wait_until(is_awaited_again)
        disconnect_standby(group)
        wait_until(lambda: connect(group.primary).info("replication")["connected_slaves"] == 1)
        replica.session.fetch_head()
        run_commands(connect(group.primary), "HSET tier:3 points 3")
        read_until_wait(replica, f"127.0.0.1:{group.standby.port}")
        assert "to acknowledge" in replica.source.context.waits.describe_overdue()
        assert (3,) not in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["standalone"], indirect=True)
def test_retired_replica_is_forgotten_after_the_timeout(group):
    with start_replica(group.url, settings={"replica_timeout_seconds": 2}) as replica:
        replica.catch_up()
        group.standby.kill()
        run_commands(connect(group.primary), "HSET tier:2 points 2")
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]
        assert "replica" not in (replica.source.context.waits.describe_overdue() or "")


@pytest.mark.parametrize("group", ["sentinel", "cluster"], indirect=True)
def test_replica_that_is_disconnected_at_the_start_of_a_session_is_awaited(group):
    with start_replica(group.url) as replica:
        disconnect_standby(group)
        replica.source = build_source(group.url)
        replica.reopen()
        assert_write_is_held(group, replica, 2)
        connect(group.standby).config_set("masterauth", "")
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["sentinel", "cluster"], indirect=True)
def test_replica_is_bypassed_after_the_timeout_until_it_has_caught_up(group):
    def is_awaited_again():
        replica.catch_up()
        return "to catch up" not in (replica.source.context.waits.describe_overdue() or "")

    with start_replica(group.url, settings={"replica_timeout_seconds": 2}) as replica:
        disconnect_standby(group)
        run_commands(connect(group.primary), "HSET tier:2 points 2")
        replica.catch_up()
        assert (2,) in replica.rows["tiers"]
        read_until_wait(replica, f"127.0.0.1:{group.standby.port} to catch up")
        connect(group.standby).config_set("masterauth", "")
        wait_until(is_awaited_again)
        disconnect_standby(group)
        run_commands(connect(group.primary), "HSET tier:3 points 3")
        read_until_wait(replica, "to acknowledge")
        assert (3,) not in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["sentinel"], indirect=True)
def test_reconnections_do_not_restart_the_timeout(group):
    def reconnect_and_read():
        replica.reopen()
        for _ in range(5):
            replica.read_batch()
        return (2,) in replica.rows["tiers"]

    with start_replica(group.url, settings={"replica_timeout_seconds": 2}) as replica:
        disconnect_standby(group)
        run_commands(connect(group.primary), "HSET tier:2 points 2")
        wait_until(reconnect_and_read)


@pytest.mark.parametrize("group", ["sentinel", "cluster"], indirect=True)
def test_replica_that_is_never_promoted_is_not_awaited(group):
    if group.sentinel:
        run_commands(connect(group.standby), "CONFIG SET replica-priority 0")
        wait_for_sentinel_field(group, b"slave-priority", b"0")
    else:
        run_commands(connect(group.standby), "CONFIG SET cluster-replica-no-failover yes")
        wait_until(lambda: b"nofailover" in connect(group.primary).execute_command("CLUSTER", "NODES"))
    disconnect_standby(group)
    with start_replica(group.url, settings={"replica_timeout_seconds": 600}) as replica:
        assert (1,) in replica.rows["tiers"] and replica.source.context.waits.describe_overdue() is None


@pytest.mark.parametrize("group", ["sentinel"], indirect=True)
def test_replaced_primary_is_not_awaited_after_a_failover(group):
    sentinel = connect(group.sentinel)
    wait_until(lambda: connect(group.standby).exists("tier:1"))
    group.primary.kill()
    run_commands(sentinel, "SENTINEL FAILOVER main")
    wait_for_sentinel_field(group, b"port", b"%d" % group.primary.port)
    run_commands(sentinel, "SENTINEL SET main down-after-milliseconds 600000")
    with start_replica(group.url, settings={"replica_timeout_seconds": 600}) as replica:
        assert (1,) in replica.rows["tiers"]
        read_until_wait(replica, f"127.0.0.1:{group.primary.port} to catch up")


@pytest.mark.parametrize("group", ["cluster"], indirect=True)
def test_replica_outside_the_cluster_does_not_stand_in_for_a_disconnected_member(group, tmp_path):
    with build_server(tmp_path / "external") as external:
        run_commands(connect(external), f"REPLICAOF 127.0.0.1 {group.primary.port}")
        wait_until(lambda: connect(external).exists("tier:1"))
        with start_replica(group.url) as replica:
            disconnect_standby(group)
            assert_write_is_held(group, replica, 2)
            for _ in range(40):  # The external replica acknowledges once a second.
                replica.read_batch()
            assert (2,) not in replica.rows["tiers"]


def read_for(replica, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        replica.read_batch()


@pytest.mark.parametrize("group", ["sentinel"], indirect=True)
def test_replica_is_not_bypassed_while_sentinel_cannot_reach_the_primary(group, monkeypatch):
    """By default, the replica's timeout ends just before Sentinel promotes it."""
    monkeypatch.setattr("crossfeed.sources.valkey.replica_gate._LISTING_LIFETIME_SECONDS", 0.1)
    client, sentinel = connect(group.primary), connect(group.sentinel)

    def fetch_silence_ms():
        reply = sentinel.execute_command("SENTINEL", "MASTER", "main")
        return int(reply[reply.index(b"last-ok-ping-reply") + 1])

    run_commands(sentinel, "SENTINEL SET main down-after-milliseconds 600000")
    with start_replica(group.url, settings={"replica_timeout_seconds": 1}) as replica:
        run_commands(client, "ACL SETUSER default -ping")
        replica.read_until(lambda: fetch_silence_ms() > 4000)
        read_for(replica, 0.5)
        disconnect_standby(group)
        run_commands(client, "HSET tier:2 points 2")
        read_for(replica, 3)
        assert (2,) not in replica.rows["tiers"]
        run_commands(client, "ACL SETUSER default +ping")
        replica.read_until(lambda: (2,) in replica.rows["tiers"])


@pytest.mark.parametrize("group", ["sentinel"], indirect=True)
def test_held_write_is_not_published_when_its_replica_is_promoted(group, monkeypatch):
    """Sentinel no longer lists the promoted replica. That can precede the check of the primary."""
    monkeypatch.setattr("crossfeed.sources.valkey.replica_gate._LISTING_LIFETIME_SECONDS", 0.1)
    sentinel = connect(group.sentinel)
    with start_replica(group.url) as replica:
        disconnect_standby(group)
        assert_write_is_held(group, replica, 2)
        run_commands(sentinel, "SENTINEL FAILOVER main")
        with pytest.raises(TransientError):
            wait_until(
                lambda: sentinel.info("sentinel")["master0"]["address"].endswith(f":{group.standby.port}")
            )
            replica.read_until(lambda: (2,) in replica.rows["tiers"])
        assert (2,) not in replica.rows["tiers"]


@pytest.mark.parametrize("group", ["standalone"], indirect=True)
def test_replica_is_not_bypassed_for_the_delay_of_another(group, tmp_path):
    client = connect(group.primary)
    with build_server(tmp_path / "dead") as dead:
        run_commands(connect(dead), f"REPLICAOF 127.0.0.1 {group.primary.port}")
        wait_until(lambda: connect(dead).exists("tier:1"))
        with start_replica(group.url, settings={"replica_timeout_seconds": 6}) as replica:
            dead.kill()
            run_commands(client, "HSET tier:2 points 2")
            read_for(replica, 4)
            disconnect_standby(group)
            run_commands(client, "HSET tier:3 points 3")
            written_at = time.monotonic()
            replica.read_until(lambda: (3,) in replica.rows["tiers"])
            assert time.monotonic() - written_at >= 6


@pytest.mark.parametrize("group", ["sentinel", "cluster"], indirect=True)
def test_write_is_published_before_the_replica_acknowledges_it(group):
    """The replica's own INFO shows the write up to a second earlier."""
    client = connect(group.primary)

    def is_published_early():
        client.hincrby("tier:1", "points", 1)
        offset = client.info("replication")["master_repl_offset"]
        replica.catch_up()
        items = [item for item in client.info("replication").values() if isinstance(item, dict)]
        return any(item["port"] == group.standby.port and item["offset"] < offset for item in items)

    with start_replica(group.url) as replica:
        wait_until(is_published_early, timeout=20)
