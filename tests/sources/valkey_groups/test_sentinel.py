import itertools
from contextlib import ExitStack, suppress

import pytest
import valkey

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers.ports import PortReservation
from crossfeed.testbed.servers.valkey_groups import SentinelServer
from tests.background import run_repeatedly
from tests.sources.valkey.support import (
    assert_converges,
    build_server,
    build_source,
    connect,
    run_commands,
    start_replica,
)
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

CONFIG = """
storage.url = "data"
views.tiers.sql = "SELECT id, points FROM crm.tiers"
[sources.crm]
type = "valkey"
urls = ["{url}"]
tables.tiers = {{ key_pattern = "tier:{{id}}", columns = {{ id = "BIGINT", points = "BIGINT" }} }}
"""


@pytest.fixture
def service(tmp_path):
    """The primary, its replica, a Sentinel, and a URL whose first Sentinel is not running."""
    with ExitStack() as stack:
        primary, standby = (stack.enter_context(build_server(tmp_path / name)) for name in "ab")
        run_commands(connect(primary), "HSET tier:1 points 1")
        run_commands(connect(standby), f"REPLICAOF 127.0.0.1 {primary.port}")
        wait_until(lambda: connect(standby).info("replication")["master_link_status"] == "up")
        sentinel = stack.enter_context(SentinelServer(tmp_path / "sentinel", primary))
        stopped = SentinelServer(tmp_path / "stopped", primary)
        url = f"valkey://127.0.0.1:{stopped.port},127.0.0.1:{sentinel.port}?sentinel_service=main"
        yield primary, standby, sentinel, url


def wait_for_promotion(sentinel, standby):
    """The Sentinel closes the connections of `standby` as it promotes it, so only the Sentinel is asked."""
    command = ("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "main")
    wait_until(lambda: int(connect(sentinel).execute_command(*command)[1]) == standby.port, timeout=120)


def test_view_follows_the_promoted_replica_after_the_primary_dies(service, tmp_path):
    primary, standby, sentinel, url = service
    (tmp_path / "crossfeed.toml").write_text(CONFIG.format(url=url))
    with ObservedPipeline(tmp_path / "crossfeed.toml", worker_count=1) as pipeline:
        pipeline.wait_for(lambda: pipeline.query("SELECT * FROM tiers") == [(1, 1)])
        primary.kill()
        pipeline.wait_for_status("tiers", "stale")
        wait_for_promotion(sentinel, standby)
        run_commands(connect(standby), "HINCRBY tier:1 points 1")
        pipeline.wait_for(lambda: pipeline.query("SELECT * FROM tiers") == [(1, 2)])


def start_failover(sentinel):
    with suppress(valkey.ResponseError):  # The Sentinel does not know the replica yet.
        return connect(sentinel).execute_command("SENTINEL", "FAILOVER", "main")


def test_view_drops_the_writes_that_a_failover_loses(service, tmp_path):
    """The old primary accepts writes until the Sentinel demotes it."""
    primary, standby, sentinel, url = service

    def write_to_old_primary():
        with suppress(valkey.ReadOnlyError, valkey.ConnectionError):
            client.hset(f"tier:{next(numbers)}", "points", 1)

    def read_new_primary():
        return [(len(connect(standby).keys("tier:*")),)]

    client, numbers = connect(primary), itertools.count(2)
    (tmp_path / "crossfeed.toml").write_text(CONFIG.format(url=url))
    with ObservedPipeline(tmp_path / "crossfeed.toml", worker_count=1) as pipeline:
        pipeline.wait_until_served("tiers")
        with run_repeatedly(write_to_old_primary, 0.005):
            wait_until(lambda: start_failover(sentinel))
            wait_for_promotion(sentinel, standby)
            run_commands(connect(standby), "HSET tier:0 points 5")
            pipeline.wait_for(lambda: pipeline.query("SELECT points FROM tiers WHERE id = 0") == [(5,)])
        assert pipeline.query("SELECT count(*) FROM tiers") == read_new_primary()
        pipeline.run_command("verify")


def test_primary_that_still_runs_is_left_after_a_failover(service):
    _, standby, sentinel, url = service
    with pytest.raises(ConfigError, match="sentinel_service"):
        build_source(sentinel.url).describe_table(["tiers"])
    with start_replica(url) as replica:
        wait_until(lambda: start_failover(sentinel))
        with pytest.raises(TransientError):
            replica.read_until(lambda: not replica.session.fetch_head())
        run_commands(connect(standby), "HINCRBY tier:1 points 1")
        wait_until(
            lambda: connect(sentinel).info("sentinel")["master0"]["address"].endswith(f":{standby.port}")
        )
        replica.reopen()
        assert_converges(replica, connect(standby))


def test_sentinel_with_a_lower_epoch_does_not_replace_the_primary(service, tmp_path):
    _, standby, sentinel, _ = service
    wait_until(lambda: start_failover(sentinel))
    wait_until(lambda: connect(sentinel).info("sentinel")["master0"]["address"].endswith(f":{standby.port}"))
    with build_server(tmp_path / "old") as old, SentinelServer(tmp_path / "stale", old) as stale:
        url = f"valkey://127.0.0.1:{stale.port},127.0.0.1:{sentinel.port}?sentinel_service=main"
        with start_replica(url) as replica:
            sentinel.kill()
            replica.reopen()
            assert_converges(replica, connect(standby))


def test_promoted_replica_is_followed_before_the_failover_ends(service, tmp_path):
    primary, standby, sentinel, url = service
    with build_server(tmp_path / "c", {"replica-priority": 0}) as slow:
        # Its synchronization with the new primary never ends, so the failover does not.
        run_commands(connect(slow), f"REPLICAOF 127.0.0.1 {primary.port}")
        wait_until(lambda: connect(slow).info("replication")["master_link_status"] == "up")
        run_commands(connect(slow), "CONFIG SET masterauth wrong")

        def count_linked_replicas():
            replies = connect(sentinel).execute_command("SENTINEL", "REPLICAS", "main")
            return sum(reply[reply.index(b"master-link-status") + 1] == b"ok" for reply in replies)

        wait_until(lambda: count_linked_replicas() == 2)
        run_commands(connect(sentinel), "SENTINEL SET main failover-timeout 600000")
        wait_until(lambda: start_failover(sentinel))
        wait_for_promotion(sentinel, standby)
        wait_until(lambda: connect(standby).hset("tier:2", "points", 2) is not None)
        with start_replica(url) as replica:
            assert (2,) in replica.rows["tiers"]


def test_head_is_confirmed_without_sentinels_only_while_every_replica_follows(service):
    _, standby, sentinel, url = service
    wait_until(lambda: connect(sentinel).info("sentinel")["master0"]["slaves"] == 1)
    with start_replica(url) as replica:
        # The Sentinel comes to list capture too.
        replica.read_until(lambda: connect(sentinel).info("sentinel")["master0"]["slaves"] == 2)
        replica.reopen()
        wait_until(lambda: connect(standby).info("replication")["master_link_status"] == "up")
        sentinel.kill()
        for _ in range(10):
            replica.catch_up()
        run_commands(connect(standby), "REPLICAOF NO ONE")
        with pytest.raises(TransientError, match="may have been replaced"):
            replica.read_until(lambda: not replica.session.fetch_head())


def test_stored_primary_of_another_service_is_not_preferred(service, tmp_path):
    _, standby, sentinel, url = service
    wait_until(lambda: start_failover(sentinel))
    wait_until(lambda: connect(sentinel).info("sentinel")["master0"]["address"].endswith(f":{standby.port}"))
    with build_server(tmp_path / "green") as green, start_replica(url) as replica:
        run_commands(connect(green), "HSET tier:9 points 9")
        run_commands(connect(sentinel), f"SENTINEL MONITOR green 127.0.0.1 {green.port} 1")
        replica.source = build_source(url.replace("=main", "=green"))
        replica.reopen()
        assert_converges(replica, connect(green))


@pytest.fixture
def stale_sentinel(service, tmp_path):
    """A Sentinel with the epoch 0, whose primary is not the one that `service` has promoted."""
    _, standby, sentinel, _ = service
    wait_until(lambda: start_failover(sentinel))
    wait_until(lambda: connect(sentinel).info("sentinel")["master0"]["address"].endswith(f":{standby.port}"))
    with build_server(tmp_path / "old") as old, SentinelServer(tmp_path / "stale", old) as stale:
        yield stale


def test_identity_is_that_of_the_primary_with_the_stored_epoch(service, stale_sentinel):
    _, _, sentinel, _ = service
    url = f"valkey://127.0.0.1:{stale_sentinel.port},127.0.0.1:{sentinel.port}?sentinel_service=main"
    with start_replica(url) as replica:
        expected = replica.source.fetch_identity([])
        sentinel.kill()
        assert replica.source.fetch_identity([], replica.checkpoint) == expected


def test_lower_epoch_behind_one_host_is_accepted_only_once_the_primary_is_gone(service, stale_sentinel):
    _, standby, sentinel, _ = service
    with ExitStack() as stack, ExitStack() as first_route:
        proxy = first_route.enter_context(Proxy(sentinel.port))
        replica = stack.enter_context(start_replica(f"valkey://127.0.0.1:{proxy.port}?sentinel_service=main"))
        first_route.close()
        stack.enter_context(Proxy(stale_sentinel.port, Address(proxy.host, proxy.port)))
        with pytest.raises(TransientError, match="is still a primary"):
            replica.reopen()
        standby.kill()
        replica.reopen()
        replica.catch_up()
        assert not replica.rows["tiers"]


def add_unreachable_peers(sentinel):
    """Restart `sentinel` as one of three, of which the others are not running."""
    sentinel.kill()
    sentinel.peers = [PortReservation(), PortReservation()]
    with (sentinel.data_directory / "sentinel.conf").open("a") as file:
        for index, peer in enumerate(sentinel.peers):
            file.write(f"sentinel known-sentinel main 127.0.0.1 {peer.port} {index:040}\n")
    sentinel.start()

    def are_peers_silent():
        peers = connect(sentinel).execute_command("SENTINEL", "SENTINELS", "main")
        return all(int(peer[peer.index(b"last-ping-sent") + 1]) > 1000 for peer in peers)

    wait_until(are_peers_silent)


@pytest.mark.parametrize("acl_rule", ["+sentinel|sentinels", "-sentinel|sentinels"])
def test_lower_epoch_of_an_isolated_sentinel_is_refused_while_the_primary_is_unreachable(
    service, stale_sentinel, acl_rule
):
    _, standby, sentinel, _ = service
    add_unreachable_peers(stale_sentinel)
    run_commands(connect(stale_sentinel), f"ACL SETUSER default {acl_rule}")
    with ExitStack() as stack, ExitStack() as first_route:
        proxy = first_route.enter_context(Proxy(sentinel.port))
        replica = stack.enter_context(start_replica(f"valkey://127.0.0.1:{proxy.port}?sentinel_service=main"))
        first_route.close()
        stack.enter_context(Proxy(stale_sentinel.port, Address(proxy.host, proxy.port)))
        standby.kill()
        with pytest.raises(TransientError, match=str(standby.port)):
            replica.reopen()


def test_lag_is_unknown_after_a_replicas_loss_without_permission_to_list_the_sentinels_peers(service):
    def probe_head():
        replica.session.fetch_head()
        return replica.session.describe_unknown_lag()

    _, standby, sentinel, url = service
    wait_until(lambda: connect(sentinel).info("sentinel")["master0"]["slaves"] == 1)
    add_unreachable_peers(sentinel)
    run_commands(connect(sentinel), "ACL SETUSER default -sentinel|sentinels")
    with start_replica(url) as replica:
        replica.read_until(lambda: not probe_head())
        standby.kill()
        replica.read_until(lambda: "+sentinel|sentinels" in probe_head())


def test_isolated_sentinel_does_not_confirm_a_primary_that_has_lost_a_replica(service):
    _, standby, sentinel, url = service
    wait_until(lambda: connect(sentinel).info("sentinel")["master0"]["slaves"] == 1)
    add_unreachable_peers(sentinel)
    with start_replica(url) as replica:
        for _ in range(3):
            replica.catch_up()
        standby.kill()  # To the primary and the Sentinel, it may be a primary beyond a network partition.
        with pytest.raises(TransientError, match="may have been replaced"):
            replica.read_until(lambda: not replica.session.fetch_head(), timeout=20)
        with pytest.raises(TransientError, match="may have been replaced"):
            replica.reopen()
