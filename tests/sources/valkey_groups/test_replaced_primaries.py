"""Capture follows the server that clients use, although another one also answers as the primary."""

from contextlib import ExitStack

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.valkey import topology
from crossfeed.testbed.servers.valkey_groups import SentinelServer, ValkeyClusterNode
from tests.sources.valkey.support import build_server, connect, run_commands, start_replica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def start_nodes(stack, directory, slot_ranges):
    """A node whose range is None becomes a replica of the first."""
    nodes = [ValkeyClusterNode(directory / str(index)) for index in range(len(slot_ranges))]
    for node, slot_range in zip(nodes, slot_ranges, strict=True):
        node.settings |= {"enable-debug-command": "local", "repl-diskless-sync-delay": 0}
        stack.callback(node.kill)
        node.start()
        node.node_id = connect(node).execute_command("CLUSTER", "MYID")
        run_commands(connect(node), f"CLUSTER MEET 127.0.0.1 {nodes[0].port} {nodes[0].bus_port}")
        if slot_range:
            run_commands(connect(node), f"CLUSTER ADDSLOTSRANGE {slot_range}")
    for node, slot_range in zip(nodes, slot_ranges, strict=True):
        wait_until(lambda node=node: all(other.node_id in list_nodes(node) for other in nodes))
        wait_until(lambda node=node: b"cluster_state:ok" in connect(node).execute_command("CLUSTER", "INFO"))
        if not slot_range:
            connect(node).execute_command("CLUSTER", "REPLICATE", nodes[0].node_id)
            wait_until(lambda node=node: connect(node).info("replication")["master_link_status"] == "up")
            wait_until(lambda: all(b"slave" in list_nodes(other) for other in nodes))
    return nodes


def list_nodes(node):
    return connect(node).execute_command("CLUSTER", "NODES")


def test_host_name_that_leads_to_another_node_is_not_followed(stack, tmp_path, monkeypatch):
    """As if all nodes had one port and announced one name, which resolves to the first."""
    nodes = start_nodes(stack, tmp_path, ["0 8191", "8192 16383"])
    for node in nodes:
        run_commands(connect(node), "CONFIG SET cluster-announce-hostname localhost")
    wait_until(lambda: all(list_nodes(node).count(b"localhost") == 2 for node in nodes))
    run_commands(connect(nodes[0]), "HSET tier:2 points 1")
    run_commands(connect(nodes[1]), "HSET tier:1 points 1")
    connect_socket = topology.Connection.__init__

    def connect_by_name(self, context, address, *arguments):
        is_name = address.host == "localhost"
        connect_socket(
            self, context, address._replace(port=nodes[0].port) if is_name else address, *arguments
        )

    monkeypatch.setattr(topology.Connection, "__init__", connect_by_name)
    with start_replica(nodes[0].url) as replica:
        assert sorted(replica.rows["tiers"]) == [(1,), (2,)]


def test_takeover_is_followed_while_the_former_primary_answers(stack, tmp_path):
    def read_new_row():
        try:
            replica.reopen()
            replica.catch_up()
        except TransientError:
            return False
        return (2,) in replica.rows["tiers"]

    primary, standby = start_nodes(stack, tmp_path, ["0 16383", None])
    with start_replica(f"valkey://127.0.0.1:{primary.port},127.0.0.1:{standby.port}") as replica:
        replica.catch_up()
        for node in (primary, standby):
            run_commands(connect(node), "CONFIG SET cluster-node-timeout 2000")
        run_commands(connect(primary), "DEBUG DROP-CLUSTER-PACKET-FILTER -2")
        run_commands(connect(standby), "CLUSTER FAILOVER TAKEOVER; HSET tier:2 points 1")
        with pytest.raises(TransientError, match="promoted"):
            replica.session.fetch_head()
            replica.session.is_head_sufficient()
        wait_until(read_new_row)


def start_sentinel_service(stack, directory, sentinel_count):
    primary, standby = (stack.enter_context(build_server(directory / name)) for name in "ab")
    run_commands(connect(primary), "CONFIG SET repl-diskless-sync-delay 0; HSET tier:1 points 1")
    run_commands(connect(standby), f"REPLICAOF 127.0.0.1 {primary.port}")
    wait_until(lambda: connect(standby).exists("tier:1"))
    sentinels = [
        stack.enter_context(SentinelServer(directory / f"sentinel{index}", primary))
        for index in range(sentinel_count)
    ]
    for sentinel in sentinels:
        client = connect(sentinel)
        wait_until(
            lambda c=client: len(c.execute_command("SENTINEL", "SENTINELS", "main")) == sentinel_count - 1
        )
        wait_until(lambda c=client: "b'ok'" in str(c.execute_command("SENTINEL", "REPLICAS", "main")))
    hosts = ",".join(f"127.0.0.1:{sentinel.port}" for sentinel in sentinels)
    return primary, standby, sentinels, f"valkey://{hosts}?sentinel_service=main"


def test_no_session_publishes_a_write_on_the_minority_side(stack, tmp_path):
    primary, standby, sentinels, url = start_sentinel_service(stack, tmp_path, 3)
    with start_replica(url) as replica:
        replica.catch_up()
        run_commands(connect(sentinels[0]), "SENTINEL SET main down-after-milliseconds 500 quorum 2")
        for server in (standby, *sentinels[1:]):
            server.kill()
        replicas = ("SENTINEL", "REPLICAS", "main")
        wait_until(lambda: "s_down" in str(connect(sentinels[0]).execute_command(*replicas)))
        run_commands(connect(primary), "HSET tier:2 points 1")
        with pytest.raises(TransientError, match="may have been replaced"):
            replica.reopen()
            replica.read_until(lambda: (2,) in replica.rows["tiers"], timeout=10)


def test_head_of_the_former_primary_is_not_sufficient_after_a_failover(stack, tmp_path):
    _, standby, [sentinel], url = start_sentinel_service(stack, tmp_path, 1)
    with start_replica(url) as replica:
        replica.catch_up()
        replica.session.fetch_head()
        assert replica.session.is_head_sufficient()
        run_commands(connect(sentinel), "SENTINEL FAILOVER main")
        command = ("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "main")
        wait_until(lambda: int(connect(sentinel).execute_command(*command)[1]) == standby.port)
        with pytest.raises(TransientError):
            replica.session.fetch_head()
            replica.session.is_head_sufficient()


@pytest.mark.parametrize("has_replica", [True, False])
def test_url_that_leads_to_another_server_ends_the_session(stack, tmp_path, monkeypatch, has_replica):
    """As after a change in DNS, the established connections stay on the first server."""
    primary, successor = (stack.enter_context(build_server(tmp_path / name)) for name in "ab")
    if has_replica:
        run_commands(connect(primary), "CONFIG SET repl-diskless-sync-delay 0; HSET tier:1 points 1")
        run_commands(connect(successor), f"REPLICAOF 127.0.0.1 {primary.port}")
        wait_until(lambda: connect(successor).exists("tier:1"))
    with start_replica(primary.url) as replica:
        replica.catch_up()
        assert replica.session.is_head_sufficient()
        run_commands(connect(successor), "REPLICAOF NO ONE")
        wait_until(lambda: connect(primary).info("replication")["connected_slaves"] == 1)
        connect_socket = topology.Connection.__init__

        def connect_to_successor(self, context, address, *arguments):
            connect_socket(self, context, address._replace(port=successor.port), *arguments)

        monkeypatch.setattr(topology.Connection, "__init__", connect_to_successor)
        with pytest.raises(TransientError, match="now leads to another server"):
            # A missing replica is a reason to look at once.
            wait_until(
                lambda: (replica.session.fetch_head(), replica.session.is_head_sufficient()) and has_replica,
                timeout=20,
            )
