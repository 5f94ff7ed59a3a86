"""A cluster of two primaries, each with half of the slots."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import pytest
import valkey
from valkey.crc import key_slot

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.sources.valkey.follower import Follower
from crossfeed.sources.valkey.state import ResumeToken, decode_record
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers.valkey_groups import ValkeyClusterNode
from tests.background import run_repeatedly
from tests.sources.valkey.support import (
    build_source,
    connect,
    count_calls,
    replay_rows,
    run_commands,
    start_replica,
)
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

PAIR_COUNT = 60
TABLES = {
    "accounts": {
        "key_pattern": "account:{{{pair}}}:{side}",
        "columns": {"pair": "BIGINT", "side": "BIGINT", "balance": "BIGINT"},
    },
    "counts": {
        "key_pattern": "count:{{{pair}}}",
        "columns": {"pair": "BIGINT", "count": "BIGINT"},
        "value_column": "count",
    },
}
TRANSFER_SCRIPT = """
redis.call('HINCRBY', KEYS[1], 'balance', -1); redis.call('HINCRBY', KEYS[2], 'balance', 1)
return redis.call('INCR', KEYS[3])
"""


def list_keys(pair):
    return [f"account:{{{pair}}}:0", f"account:{{{pair}}}:1", f"count:{{{pair}}}"]


class Cluster:
    def __init__(self, directory, stack):
        self.directory, self.stack = directory, stack
        self.nodes, self.replicas = [], []
        self.counts = {}
        for first_slot in (0, 8192):
            run_commands(self.add_node().client, f"CLUSTER ADDSLOTSRANGE {first_slot} {first_slot + 8191}")
        self.wait_until_ready()
        self.owners = {pair: self.nodes[key_slot(b"%d" % pair) // 8192] for pair in range(PAIR_COUNT)}
        for pair in range(PAIR_COUNT):
            assert self.try_transfer(pair)

    def add_node(self):
        node = ValkeyClusterNode(self.directory / str(len(self.nodes)))
        self.stack.callback(node.kill)
        node.start()
        node.client = connect(node)
        node.node_id = node.client.execute_command("CLUSTER", "MYID").decode()
        for other in self.nodes:
            run_commands(node.client, f"CLUSTER MEET 127.0.0.1 {other.port} {other.bus_port}")
        self.nodes.append(node)
        return node

    def wait_until_ready(self):
        def is_ready(node):
            known = node.client.execute_command("CLUSTER", "NODES").decode()
            is_up = b"cluster_state:ok" in node.client.execute_command("CLUSTER", "INFO")
            return is_up and all(other.node_id in known for other in self.nodes)

        wait_until(lambda: all(map(is_ready, self.nodes)))

    def try_transfer(self, pair):
        for node in self.nodes:
            with suppress(valkey.ResponseError):
                pipeline = node.client.pipeline(transaction=False).execute_command("ASKING")
                _, self.counts[pair] = pipeline.eval(TRANSFER_SCRIPT, 3, *list_keys(pair)).execute()
                return True
        return False

    def migrate_keys(self, pair, target):
        source, slot = self.owners[pair], key_slot(b"%d" % pair)
        run_commands(target.client, f"CLUSTER SETSLOT {slot} IMPORTING {source.node_id}")
        run_commands(source.client, f"CLUSTER SETSLOT {slot} MIGRATING {target.node_id}")
        for key in list_keys(pair):
            run_commands(source.client, f"MIGRATE 127.0.0.1 {target.port} {key} 0 60000")
        for key in source.client.execute_command("CLUSTER", "GETKEYSINSLOT", slot, 10):
            source.client.execute_command("MIGRATE", "127.0.0.1", target.port, key, 0, 60000)
        for node in dict.fromkeys([target, *(node for node in self.nodes if node not in self.replicas)]):
            run_commands(node.client, f"CLUSTER SETSLOT {slot} NODE {target.node_id}")
        self.owners[pair] = target

    def migrate_atomically(self, pair, target):
        source, slot = self.owners[pair], key_slot(b"%d" % pair)
        if target.program == "redis-server":
            run_commands(target.client, f"CLUSTER MIGRATION IMPORT {slot} {slot}")
        else:
            run_commands(
                source.client, f"CLUSTER MIGRATESLOTS SLOTSRANGE {slot} {slot} NODE {target.node_id}"
            )
        wait_until(lambda: not source.client.execute_command("CLUSTER", "COUNTKEYSINSLOT", slot))
        self.owners[pair] = target

    def write_continuously(self, choose_pair):
        return run_repeatedly(lambda: self.try_transfer(choose_pair()), 0)

    def add_replica(self, primary):
        self.replicas.append(standby := self.add_node())
        self.wait_until_ready()
        run_commands(standby.client, f"CLUSTER REPLICATE {primary.node_id}")
        wait_until(lambda: standby.client.info("replication").get("master_link_status") == "up")
        return standby


@pytest.fixture
def cluster(request, tmp_path, monkeypatch):
    if version := {"redis": "7.0.0", "redis8": "8"}.get(getattr(request, "param", None)):
        monkeypatch.setattr(ValkeyClusterNode, "program", "redis-server")
        monkeypatch.setattr(ValkeyClusterNode, "version", version)
    with ExitStack() as stack:
        yield Cluster(tmp_path, stack)


def get_counts(replica):
    """Return each pair's transfers, and check that no row is missing and no transfer is split."""
    counts = {pair: row["count"] for (pair,), row in replica.rows["counts"].items()}
    expected = {(pair, side): counts[pair] * (2 * side - 1) for pair in range(PAIR_COUNT) for side in (0, 1)}
    assert {key: row["balance"] for key, row in replica.rows["accounts"].items()} == expected
    return counts


def follow_until(replica, predicate):
    """Check every checkpoint, and open a new session after an error, as capture does."""
    is_open = True

    def read_checkpoint():
        nonlocal is_open
        earlier_counts = get_counts(replica)
        try:
            if not is_open:
                replica.reopen()
            replica.session.fetch_head()
            has_checkpoint = replica.read_batch(0.02)
        except TransientError:
            return (is_open := False)
        is_open = True
        assert all(count >= earlier_counts[pair] for pair, count in get_counts(replica).items())
        return has_checkpoint and predicate()

    wait_until(read_checkpoint, timeout=120)


def test_rows_are_the_union_of_the_primaries(cluster):
    source = build_source(cluster.nodes[0].url, TABLES)
    description = source.describe_table(["accounts"])
    assert description.estimated_row_count == 2 * PAIR_COUNT
    source.check_prerequisites([description.schema])
    with source.open_table_reader(description.schema) as parts:
        assert sum(rows.num_rows for rows in parts) == 2 * PAIR_COUNT
    with start_replica(cluster.nodes[0].url, TABLES, chunk_row_count=50) as replica:
        assert get_counts(replica) == cluster.counts
        for pair in range(PAIR_COUNT):
            cluster.owners[pair].client.delete(*list_keys(pair)[1:])
        includes_heads = source.create_head_check(description.schema, replica.checkpoint.position)
        assert not includes_heads(replica.checkpoint.position)
        replica.reopen()
        replica.catch_up()
        assert includes_heads(replica.checkpoint.position)
        assert (len(replica.rows["accounts"]), replica.rows["counts"]) == (PAIR_COUNT, {})
        assert replica.checkpoint.position.generation == 1


@pytest.mark.parametrize(
    ("cluster", "migrate"),
    [
        ("valkey", Cluster.migrate_keys),
        ("redis", Cluster.migrate_keys),
        ("valkey", Cluster.migrate_atomically),
    ],
    indirect=["cluster"],
)
def test_every_checkpoint_is_whole_while_slots_move_to_a_new_primary(cluster, migrate):
    moving_pair, generator = 0, random.Random(1)

    def reshard():
        nonlocal moving_pair
        target = cluster.add_node()
        cluster.wait_until_ready()
        for moving_pair in range(PAIR_COUNT):
            migrate(cluster, moving_pair, target)
            count = cluster.counts[moving_pair]
            wait_until(lambda count=count, pair=moving_pair: cluster.counts[pair] > count + 10)

    with start_replica(cluster.nodes[0].url, TABLES) as replica:
        with (
            cluster.write_continuously(
                lambda: generator.choice([moving_pair, generator.randrange(PAIR_COUNT)])
            ),
            ThreadPoolExecutor(1) as executor,
        ):
            resharding = executor.submit(reshard)
            follow_until(replica, resharding.done)
            resharding.result()
        follow_until(replica, lambda: get_counts(replica) == cluster.counts)


@pytest.mark.parametrize("migrate", [Cluster.migrate_keys, Cluster.migrate_atomically])
def test_every_checkpoint_is_whole_while_slots_move_and_a_replica_is_stalled(cluster, migrate):
    """The held checkpoints get rarer, so one can span several migrations of a key."""
    primaries, generator = list(cluster.nodes), random.Random(1)
    for node in primaries:
        node.client.config_set("repl-diskless-sync-delay", 0)
    standby = cluster.add_replica(primaries[0])

    def move_pairs():
        for pair in [*range(6), *range(6)]:
            migrate(cluster, pair, next(node for node in primaries if node is not cluster.owners[pair]))
            count = cluster.counts[pair]
            wait_until(lambda count=count, pair=pair: cluster.counts[pair] > count + 200)

    with start_replica(primaries[1].url, TABLES, settings={"replica_timeout_seconds": 3}) as replica:
        standby.client.execute_command("CONFIG", "SET", "masterauth", "wrong")
        run_commands(standby.client, "CLIENT KILL TYPE master")
        with cluster.write_continuously(lambda: generator.randrange(6)), ThreadPoolExecutor(1) as executor:
            resharding = executor.submit(move_pairs)
            follow_until(replica, resharding.done)
            resharding.result()
        follow_until(replica, lambda: get_counts(replica) == cluster.counts)


@pytest.mark.parametrize(
    ("cluster", "migrate"),
    [
        ("valkey", Cluster.migrate_keys),
        ("valkey", Cluster.migrate_atomically),
        ("redis8", Cluster.migrate_atomically),
    ],
    indirect=["cluster"],
)
def test_key_moves_to_and_from_a_node_whose_stream_is_late(cluster, migrate):
    prompt, late = cluster.nodes
    pair = next(pair for pair, owner in cluster.owners.items() if owner is prompt)
    with Proxy(late.port) as proxy:
        run_commands(late.client, f"CONFIG SET cluster-announce-port {proxy.port}")
        wait_until(lambda: f":{proxy.port}@" in prompt.client.execute_command("CLUSTER", "NODES").decode())
        with start_replica(prompt.url, TABLES) as replica:
            proxy.set_delay(1, log_only=True)
            for target in (late, prompt):
                migrate(cluster, pair, target)
                wait_until(lambda: cluster.try_transfer(pair))
                follow_until(replica, lambda: get_counts(replica) == cluster.counts)


def test_keys_of_a_primary_that_was_removed_during_an_outage_stay(cluster):
    kept, removed = cluster.nodes
    with start_replica(kept.url, TABLES) as replica:
        replica.session.close()
        run_commands(removed.client, f"CLUSTER MIGRATESLOTS SLOTSRANGE 8192 16383 NODE {kept.node_id}")
        wait_until(lambda: removed.client.info("replication")["role"] != "master")
        for pair in range(PAIR_COUNT):
            assert cluster.try_transfer(pair)
        follow_until(replica, lambda: "," not in replica.checkpoint.position.text)
        replica.session.close()
        follow_until(replica, lambda: get_counts(replica) == cluster.counts)


def test_replica_of_the_only_configured_node_continues_without_a_scan(cluster):
    standby = cluster.add_replica(primary := cluster.nodes[0])
    # A session opens only once gossip has told every node the new roles.
    expected_ids = {primary.node_id, cluster.nodes[1].node_id}
    wait_until(lambda: all(read_primary_ids(node) == expected_ids for node in cluster.nodes))
    with start_replica(primary.url, TABLES) as replica:
        offset = primary.client.info("replication")["master_repl_offset"]
        wait_until(lambda: standby.client.info("replication")["master_repl_offset"] >= offset)
        cluster.nodes.pop(0).kill()
        run_commands(standby.client, "CLUSTER FAILOVER TAKEOVER")
        for pair in range(PAIR_COUNT):
            wait_until(lambda pair=pair: cluster.try_transfer(pair))
        follow_until(replica, lambda: get_counts(replica) == cluster.counts)
        assert (replica.checkpoint.position.generation, count_calls(standby.client, "scan")) == (1, 0)


PIPELINE_CONFIG = """
storage.url = "data"
views.ledger.sql = "SELECT pair, side, balance, count FROM crm.accounts FULL JOIN crm.counts USING (pair)"
[sources.crm]
type = "valkey"
urls = ["URL"]
[sources.crm.tables.accounts]
key_pattern = "account:{{{pair}}}:{side}"
columns = { pair = "BIGINT", side = "BIGINT", balance = "BIGINT" }
[sources.crm.tables.counts]
key_pattern = "count:{{{pair}}}"
columns = { pair = "BIGINT", count = "BIGINT" }
value_column = "count"
"""


def try_planned_failover(client):
    """The server abandons an attempt after 5 seconds."""
    with suppress(valkey.ResponseError, AssertionError):
        client.execute_command("CLUSTER", "FAILOVER")
        wait_until(lambda: client.info("replication")["role"] == "master", timeout=6)
    return client.info("replication")["role"] == "master"


def test_every_served_version_is_whole_through_resharding_and_failovers(cluster, tmp_path):
    generator, served_counts = random.Random(1), {}

    def check_view():
        rows = connection.execute("SELECT * FROM ledger ORDER BY pair, side").fetchall()
        counts = {pair: count for pair, _, _, count in rows}
        assert rows == [
            (pair, side, counts[pair] * (2 * side - 1), counts[pair])
            for pair in range(PAIR_COUNT)
            for side in (0, 1)
        ]
        assert all(counts[pair] >= count for pair, count in served_counts.items())
        served_counts.update(counts)

    def wait_for_new_writes():
        counts = dict(cluster.counts)
        pipeline.wait_for(lambda: all(served_counts.get(pair, 0) > counts[pair] for pair in counts))

    (tmp_path / "crossfeed.toml").write_text(PIPELINE_CONFIG.replace("URL", cluster.nodes[0].url))
    # A new node refuses commands for 2 s, which would fail the check of a first start.
    standbys = [cluster.add_replica(node) for node in cluster.nodes[:2]]
    with ObservedPipeline(tmp_path / "crossfeed.toml", worker_count=1) as pipeline:
        pipeline.wait_until_served("ledger")
        with (
            pipeline.connect() as connection,
            run_repeatedly(check_view, 0.05),
            run_repeatedly(lambda: cluster.try_transfer(generator.randrange(PAIR_COUNT)), 0.001),
        ):
            target = cluster.add_node()
            cluster.wait_until_ready()
            for pair in range(20):
                (cluster.migrate_keys if pair < 15 else cluster.migrate_atomically)(pair, target)
                if pair == 10:
                    pipeline.kill_role("capture")
            wait_for_new_writes()
            wait_until(lambda: try_planned_failover(standbys[1].client))
            wait_for_new_writes()

        # The only configured node dies. A failover loses what its replica has not received.
        offset = cluster.nodes[0].client.info("replication")["master_repl_offset"]
        wait_until(lambda: standbys[0].client.info("replication")["master_repl_offset"] >= offset)
        cluster.nodes.pop(0).kill()
        pipeline.wait_for_status("ledger", "stale")
        run_commands(standbys[0].client, "CLUSTER FAILOVER TAKEOVER")
        for pair in range(PAIR_COUNT):
            wait_until(lambda pair=pair: cluster.try_transfer(pair))
        with pipeline.connect() as connection:
            pipeline.wait_for(lambda: check_view() or served_counts == cluster.counts)
        pipeline.wait_for_status("ledger", "fresh")
        pipeline.config_path.write_text(PIPELINE_CONFIG.replace("URL", standbys[0].url))
        assert pipeline.reload()
        pipeline.run_command("verify")


def test_seed_node_outside_the_cluster_is_skipped(cluster, tmp_path):
    with ValkeyClusterNode(tmp_path / "removed") as removed:
        url = f"valkey://127.0.0.1:{removed.port},127.0.0.1:{cluster.nodes[0].port}"
        assert build_source(url, TABLES).describe_table(["counts"]).estimated_row_count == PAIR_COUNT
        with pytest.raises(TransientError, match="0 of 16384 slots"):
            build_source(removed.url, TABLES).describe_table(["counts"])


def test_failed_target_of_a_first_migration_is_not_skipped(cluster):
    target, source = cluster.add_node(), cluster.owners[0]
    cluster.wait_until_ready()
    with start_replica(source.url, TABLES) as replica:
        run_commands(target.client, f"CLUSTER SETSLOT {key_slot(b'0')} IMPORTING {source.node_id}")
        run_commands(source.client, f"CLUSTER SETSLOT {key_slot(b'0')} MIGRATING {target.node_id}")
        run_commands(source.client, f"MIGRATE 127.0.0.1 {target.port} {list_keys(0)[0]} 0 60000")
        cluster.nodes.pop().kill()
        for node in cluster.nodes:
            run_commands(node.client, "CONFIG SET cluster-node-timeout 3000")
        wait_until(
            lambda: all(b",fail " in n.client.execute_command("CLUSTER", "NODES") for n in cluster.nodes)
        )
        with pytest.raises(TransientError, match="importing"):
            replica.reopen()


def read_primary_ids(node):
    rows = map(str.split, node.client.execute_command("CLUSTER", "NODES").decode().splitlines())
    return {fields[0] for fields in rows if "master" in fields[2].split(",")}


def test_detached_replica_does_not_inherit_the_stored_copy(cluster):
    standby = cluster.add_replica(primary := cluster.nodes[0])
    if standby.node_id > primary.node_id:  # Copies are assigned in the order of node IDs.
        wait_until(lambda: try_planned_failover(standby.client))
        primary, standby = standby, primary
        wait_until(lambda: standby.client.info("replication").get("master_link_status") == "up")
    # A session opens only once gossip has told every node the new roles.
    expected_ids = {primary.node_id, cluster.nodes[1].node_id}
    wait_until(lambda: all(read_primary_ids(node) == expected_ids for node in cluster.nodes))
    with start_replica(primary.url, TABLES) as replica:
        offset = primary.client.info("replication")["master_repl_offset"]
        wait_until(lambda: standby.client.info("replication")["master_repl_offset"] >= offset)
        run_commands(standby.client, "CLUSTER REPLICATE NO ONE")
        follow_until(replica, lambda: replica.checkpoint.position.text.count(",") == 2)
        pair = next(pair for pair, owner in cluster.owners.items() if owner is cluster.nodes[0])
        primary.client.delete(*list_keys(pair))
        replica.catch_up()
        assert (pair,) not in replica.rows["counts"]


def test_slot_assignments_in_the_stream_start_no_scan(cluster):
    source, target = cluster.nodes
    cluster.add_replica(source)
    wait_until(lambda: all(read_primary_ids(n) == {source.node_id, target.node_id} for n in cluster.nodes))
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    with start_replica(source.url, TABLES) as replica:
        scan_count = count_calls(source.client, "scan")
        cluster.migrate_keys(pair, target)
        assert cluster.try_transfer(pair)
        follow_until(replica, lambda: get_counts(replica) == cluster.counts)
        replica.catch_up()
        assert count_calls(source.client, "scan") == scan_count


@pytest.mark.parametrize("source_index", [0, 1])
def test_key_on_two_nodes_has_the_value_that_clients_see(cluster, source_index):
    source, target = cluster.nodes[source_index], cluster.nodes[1 - source_index]
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    slot, keys = key_slot(b"%d" % pair), " ".join(list_keys(pair))
    migration = ("MIGRATE", "127.0.0.1", target.port, "", 0, 60000)
    with start_replica(source.url, TABLES) as replica:
        run_commands(target.client, f"CLUSTER SETSLOT {slot} IMPORTING {source.node_id}")
        run_commands(source.client, f"CLUSTER SETSLOT {slot} MIGRATING {target.node_id}")
        # COPY leaves the keys on both nodes, as a timeout can.
        source.client.execute_command(*migration, "COPY", "KEYS", *keys.split())
        for _ in range(2):
            cluster.counts[pair] = source.client.eval(TRANSFER_SCRIPT, 3, *keys.split())
            replica.catch_up()
            assert get_counts(replica) == cluster.counts
            replica.reopen()
            replica.backfill()
            assert get_counts(replica) == cluster.counts
        source.client.execute_command(*migration, "REPLACE", "KEYS", *keys.split())
        assert cluster.try_transfer(pair)
        follow_until(replica, lambda: get_counts(replica) == cluster.counts)


@pytest.mark.parametrize("has_string_table", [False, True])
def test_imported_copy_is_no_row_while_the_owners_key_has_another_type(cluster, has_string_table):
    source, target = cluster.nodes
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    slot, key = key_slot(b"%d" % pair), list_keys(pair)[0]
    migration = ("MIGRATE", "127.0.0.1", target.port, key, 0, 60000)
    tables = TABLES | (
        {"texts": TABLES["accounts"] | {"value_column": "balance"}} if has_string_table else {}
    )
    with start_replica(source.url, tables) as replica:
        run_commands(target.client, f"CLUSTER SETSLOT {slot} IMPORTING {source.node_id}")
        run_commands(source.client, f"CLUSTER SETSLOT {slot} MIGRATING {target.node_id}")
        source.client.execute_command(*migration, "COPY")
        replica.catch_up()
        source.client.set(key, 1)
        for _ in range(2):
            replica.catch_up()
            assert (pair, 0) not in replica.rows["accounts"]
            replica.reopen()
        with replica.source.open_table_reader(replica.tables["accounts"]) as parts:
            assert sum(rows.num_rows for rows in parts) == 2 * PAIR_COUNT - 1
        source.client.delete(key)  # Clients are now redirected to the copy.
        replica.catch_up()
        assert (pair, 0) in replica.rows["accounts"]


@pytest.mark.parametrize("gets_keys", [False, True])
def test_detached_replica_with_slots_does_not_keep_the_stored_copy(cluster, gets_keys):
    """It is the only heir of the replication ID, and gets one slot, or all keys but the deleted ones."""
    standby = cluster.add_replica(primary := cluster.nodes[0])
    expected_ids = {primary.node_id, cluster.nodes[1].node_id}
    wait_until(lambda: all(read_primary_ids(node) == expected_ids for node in cluster.nodes))
    deleted_pair, *pairs = (pair for pair, owner in cluster.owners.items() if owner is primary)
    with start_replica(primary.url, TABLES) as replica:
        replica.session.close()
        offset = primary.client.info("replication")["master_repl_offset"]
        wait_until(lambda: standby.client.info("replication")["master_repl_offset"] >= offset)
        run_commands(standby.client, "CLUSTER REPLICATE NO ONE")
        cluster.replicas.clear()
        wait_until(lambda: all(len(read_primary_ids(node)) == 3 for node in cluster.nodes))
        cluster.wait_until_ready()
        primary.client.delete(*list_keys(deleted_pair))
        for pair in pairs if gets_keys else pairs[:1]:
            cluster.migrate_keys(pair, standby)
        # A primary without consumers gets a new replication ID when its backlog expires.
        old_id = primary.client.info("replication")["master_replid"]
        run_commands(primary.client, "CONFIG SET repl-backlog-ttl 1")
        wait_until(lambda: primary.client.info("replication")["master_replid"] != old_id)
        run_commands(primary.client, "CONFIG SET repl-backlog-ttl 3600")
        replica.reopen()
        replica.catch_up()
        assert {pair for (pair,) in replica.rows["counts"]} == set(range(PAIR_COUNT)) - {deleted_pair}


def test_detached_replica_whose_keys_are_written_again_does_not_keep_the_stored_copy(cluster):
    """It takes the slots of its failed primary. Every key then exists again, with another value."""
    standby = cluster.add_replica(primary := cluster.nodes[0])
    other = cluster.nodes[1]
    wait_until(lambda: all(standby.node_id not in read_primary_ids(node) for node in cluster.nodes))
    with start_replica(other.url, TABLES) as replica:
        replica.session.close()
        offset = primary.client.info("replication")["master_repl_offset"]
        wait_until(lambda: standby.client.info("replication")["master_repl_offset"] >= offset)
        run_commands(standby.client, "CLUSTER REPLICATE NO ONE")
        cluster.nodes.pop(0).kill()
        for node in cluster.nodes:
            run_commands(node.client, f"CLUSTER FORGET {primary.node_id}")
        run_commands(standby.client, "CLUSTER ADDSLOTSRANGE 0 8191")
        cluster.wait_until_ready()
        for pair in range(PAIR_COUNT):
            assert cluster.try_transfer(pair)
        replica.reopen()
        replica.catch_up()
        assert get_counts(replica) == cluster.counts


def test_primary_without_its_write_quorum_holds_no_other(tmp_path):
    with ExitStack() as stack:
        cluster = Cluster(tmp_path, stack)
        blocked, writable = cluster.nodes
        blocked_pair, writable_pair = (
            next(pair for pair, owner in cluster.owners.items() if owner is node) for node in cluster.nodes
        )
        replica = stack.enter_context(start_replica(writable.url, TABLES))
        blocked.client.config_set("min-replicas-to-write", 1)
        blocked.client.execute_command("PEXPIRE", list_keys(blocked_pair)[2], 1500)
        for _ in range(2):
            assert cluster.try_transfer(writable_pair)
            wait_until(lambda: replica.catch_up() or (blocked_pair,) not in replica.rows["counts"])
            replica.read_until(lambda: blocked.client.info("replication")["min_slaves_good_slaves"] == 0)
            with pytest.raises(valkey.ResponseError, match="NOREPLICAS"):
                blocked.client.set(list_keys(blocked_pair)[2], 1)
            replica.reopen()
        blocked.client.config_set("min-replicas-to-write", 0)
        blocked.client.set(list_keys(blocked_pair)[2], 7)
        replica.catch_up()
        assert replica.rows["counts"][blocked_pair,]["count"] == 7
        assert replica.rows["counts"][writable_pair,]["count"] == 3


def test_failover_after_deletes_needs_no_scan(cluster):
    pair, primary = next(iter(cluster.owners.items()))
    standby = cluster.add_replica(primary)
    wait_until(lambda: all(standby.node_id not in read_primary_ids(node) for node in cluster.nodes))
    with start_replica(primary.url, TABLES) as replica:
        replica.catch_up()
        generation = replica.checkpoint.position.generation
        primary.client.delete(list_keys(pair)[2])
        wait_until(lambda: try_planned_failover(standby.client))

        def resume_capture():
            with suppress(TransientError):
                replica.reopen()
                replica.catch_up()
                return True

        wait_until(resume_capture)
        assert (pair,) not in replica.rows["counts"]
        assert replica.checkpoint.position.generation == generation


@pytest.mark.parametrize(
    "steps",
    [
        "abort delete",
        "abort update delete",
        "update delete abort",
        "abort delete create delete",
        "delete abort",
    ],
)
def test_copy_left_by_an_aborted_migration_does_not_outlive_a_delete(cluster, steps):
    source, target = cluster.nodes
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    slot, key = key_slot(b"%d" % pair), list_keys(pair)[2]
    with start_replica(source.url, TABLES) as replica:
        run_commands(target.client, f"CLUSTER SETSLOT {slot} IMPORTING {source.node_id}")
        run_commands(source.client, f"CLUSTER SETSLOT {slot} MIGRATING {target.node_id}")
        run_commands(source.client, f"MIGRATE 127.0.0.1 {target.port} {key} 0 60000 COPY")
        for step in steps.split():
            replica.catch_up()
            if step == "abort":
                for node in cluster.nodes:
                    run_commands(node.client, f"CLUSTER SETSLOT {slot} STABLE")
            elif step == "delete":
                source.client.delete(key)
            else:
                source.client.set(key, 7)
                replica.catch_up()
                assert replica.rows["counts"][pair,]["count"] == 7
        replica.catch_up()
        assert (pair,) not in replica.rows["counts"]
        replica.reopen()
        replica.backfill()
        assert (pair,) not in replica.rows["counts"]


@pytest.mark.parametrize(
    "steps",
    ["start migrate abort", "migrate start abort", "start migrate stop abort", "migrate abort start"],
)
def test_migrated_key_is_a_row_only_while_its_migration_is_not_aborted(cluster, steps):
    def begin_migration():
        run_commands(target.client, f"CLUSTER SETSLOT {slot} IMPORTING {source.node_id}")
        run_commands(source.client, f"CLUSTER SETSLOT {slot} MIGRATING {target.node_id}")

    source, target = cluster.nodes
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    slot, key = key_slot(b"%d" % pair), list_keys(pair)[2]
    for step in steps.split():
        if step == "start":
            replica = cluster.stack.enter_context(start_replica(source.url, TABLES))
        elif step == "stop":
            replica.catch_up()
            replica.session.close()
        elif step == "migrate":
            begin_migration()
            run_commands(source.client, f"MIGRATE 127.0.0.1 {target.port} {key} 0 60000")
        else:
            for node in cluster.nodes:
                run_commands(node.client, f"CLUSTER SETSLOT {slot} STABLE")
    assert source.client.get(key) is None
    if "stop" in steps:
        replica.reopen()
    replica.catch_up()
    assert (pair,) not in replica.rows["counts"]
    replica.reopen()
    begin_migration()
    replica.catch_up()
    assert get_counts(replica) == cluster.counts


@pytest.mark.parametrize("migrate", [Cluster.migrate_keys, Cluster.migrate_atomically])
@pytest.mark.parametrize("is_target_current", [False, True])
def test_key_that_is_renamed_before_its_slot_moves_has_one_row(
    cluster, monkeypatch, migrate, is_target_current
):
    """The source's stream, and optionally the target's, is applied only as far as a cut requires."""

    def advance_selected_stream(follower, duration):
        if follower.stream.replication_id != info["master_replid"]:
            return advance(follower, duration) if is_target_current else True
        while follower.stream.received_offset < info["master_repl_offset"]:
            follower.stream.receive(duration)
        return follower.apply_until(info["master_repl_offset"])

    source, target = cluster.nodes
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    names = [f"account:{{{pair}}}:{side}" for side in (0, 2, 3)]
    for node in cluster.nodes:
        node.client.config_set("repl-diskless-sync-delay", 0)
    with start_replica(source.url, TABLES) as replica:
        # Until a stream's database is known, each write causes a read, which advances that stream.
        replica.read_until(
            lambda: (
                all(
                    node.selected_database == 0
                    for node in decode_record(replica.checkpoint.resume_token, ResumeToken).nodes
                )
                or not all(map(cluster.try_transfer, range(PAIR_COUNT)))
            )
        )
        source.client.rename(*names[:2])
        info, advance = source.client.info("replication"), Follower.advance
        source.client.rename(*names[1:])
        migrate(cluster, pair, target)
        monkeypatch.setattr(Follower, "advance", advance_selected_stream)
        for _ in range(3):
            wait_until(lambda: replica.read_batch(0.1))
            assert len(replica.rows["accounts"]) == 2 * PAIR_COUNT


def test_key_that_is_renamed_between_two_migrations_has_one_row(cluster, monkeypatch):
    """The first cut has only the first migration, although the slot has returned since."""

    def advance_to_first_migration(follower, duration):
        offset = offsets[follower.stream.replication_id]
        while follower.stream.received_offset < offset:
            follower.stream.receive(duration)
        follower.apply_until(max(offset, follower.stream.offset))

    source, target = cluster.nodes
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    names = [f"account:{{{pair}}}:{side}" for side in (0, 2)]
    source.client.delete(*list_keys(pair)[1:])
    with start_replica(source.url, TABLES) as replica:
        cluster.migrate_keys(pair, target)
        infos = [node.client.info("replication") for node in cluster.nodes]
        offsets = {info["master_replid"]: info["master_repl_offset"] for info in infos}
        for node in replica.session._servers._live_nodes:
            advance_to_first_migration(node.follower, 0.1)
            wait_until(partial(node.follower.resolve, 0.1))
        target.client.rename(*names)
        cluster.migrate_keys(pair, source)
        monkeypatch.setattr(Follower, "advance", advance_to_first_migration)
        wait_until(lambda: replica.read_batch(0.1))
        assert len(replica.rows["accounts"]) == 2 * PAIR_COUNT - 1


@pytest.fixture(params=[0, 1], ids=["to_higher_slots", "to_lower_slots"])
def migrating_pair(request, cluster):
    """A pair with one account on each node. Its count is on both, and is 7 only where clients read it."""
    source, target = cluster.nodes[request.param], cluster.nodes[1 - request.param]
    pair = next(pair for pair, owner in cluster.owners.items() if owner is source)
    slot, (account, _, count) = key_slot(b"%d" % pair), list_keys(pair)
    run_commands(target.client, f"CLUSTER SETSLOT {slot} IMPORTING {source.node_id}")
    run_commands(source.client, f"CLUSTER SETSLOT {slot} MIGRATING {target.node_id}")
    run_commands(source.client, f"MIGRATE 127.0.0.1 {target.port} {account} 0 60000")
    run_commands(source.client, f"MIGRATE 127.0.0.1 {target.port} {count} 0 60000 COPY")
    source.client.set(count, 7)
    return pair


def test_prerequisites_are_met_during_a_migration(cluster, migrating_pair):
    source = build_source(cluster.nodes[0].url, TABLES)
    source.check_prerequisites([source.describe_table([name]).schema for name in TABLES])
    hash_table = {key: value for key, value in TABLES["counts"].items() if key != "value_column"}
    source = build_source(cluster.nodes[0].url, {"counts": hash_table})
    with pytest.raises(ConfigError, match="have type string"):
        source.check_prerequisites([source.describe_table(["counts"]).schema])


def test_table_reader_gives_each_key_as_clients_read_it_during_a_migration(cluster, migrating_pair):
    def read_values(table_name, column_name):
        with source.open_table_reader(source.describe_table([table_name]).schema) as reader:
            rows = [row for batch in reader for row in batch.to_pylist()]
        return sorted(row[column_name] for row in rows if row["pair"] == migrating_pair)

    source = build_source(cluster.nodes[0].url, TABLES)
    assert (read_values("counts", "count"), read_values("accounts", "side")) == ([7], [0, 1])


def test_replay_has_the_rows_of_every_primary_at_a_checkpoint(cluster):
    with start_replica(cluster.nodes[0].url, TABLES) as replica:
        rows = replay_rows(replica, "accounts", lambda: list(map(cluster.try_transfer, range(PAIR_COUNT))))
        assert rows == replica.rows["accounts"]
