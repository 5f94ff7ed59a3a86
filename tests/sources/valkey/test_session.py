"""Scans, backfill, restarts, resyncs, failovers and network faults."""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint
from crossfeed.sources.session import SessionRequest
from crossfeed.sources.valkey.state import ResumeToken, decode_record
from crossfeed.sources.valkey.stream import open_stream_at_head
from crossfeed.testbed.proxy import Proxy
from tests.sources.valkey.support import (
    TABLES,
    assert_converges,
    build_replica,
    build_server,
    build_source,
    connect,
    count_key_reads,
    run_commands,
    start_replica,
    uses_debug_command,
)
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def insert_tiers(client, row_count):
    script = "for i = 1, ARGV[1] do redis.call('HSET', 'tier:' .. i, 'tier', 'gold', 'points', i) end"
    client.eval(script, 0, row_count)


@contextlib.contextmanager
def write_continuously(server, build_commands):
    stop = threading.Event()

    def write_until_stopped():
        with connect(server) as client:
            for step in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                run_commands(client, build_commands(step))

    thread = threading.Thread(target=write_until_stopped)
    thread.start()
    try:
        yield
        assert thread.is_alive()
    finally:
        stop.set()
        thread.join()


@contextlib.contextmanager
def start_standby(directory, primary):
    with build_server(directory / "standby") as standby, connect(standby) as client:
        run_commands(client, f"REPLICAOF 127.0.0.1 {primary.port}")
        wait_until(lambda: client.info("replication")["master_link_status"] == "up")
        yield standby, client


def wait_until_replicated(client, standby_client):
    offset = client.info("replication")["master_repl_offset"]
    wait_until(lambda: standby_client.info("replication")["master_repl_offset"] >= offset)


def read_until_disconnected(replica):
    with pytest.raises(TransientError):
        replica.read_until(lambda: False)


def test_position_is_the_servers_offset(server, client):
    run_commands(client, "CONFIG SET repl-ping-replica-period 3600")
    with start_replica(server.url) as replica:
        client.set("note:1", bytes(range(256)) * 4000)
        client.set("note:2", b"")
        assert_converges(replica, client)
        info = client.info("replication")
        assert replica.checkpoint.position.text == f"{info['master_replid']}:{info['master_repl_offset']}"


@pytest.mark.parametrize("database", [0, 3])
def test_start_does_not_wait_for_the_servers_fork(server, client, database):
    run_commands(client, "CONFIG SET repl-diskless-sync-delay 3600")
    with start_replica(server.url):  # The stream selects the database now, and never again.
        run_commands(client, f"HSET tier:1 points 1; SELECT {database}; HSET tier:2 points 1")
    with start_replica(server.url) as replica, connect(server) as reader:
        for commands in ("HINCRBY tier:1 points 1; DEL tier:2; SET note:1 a", "FLUSHDB; HSET tier:3 tier a"):
            run_commands(client, commands)
            assert_converges(replica, reader)
            replica.reopen()
        assert replica.checkpoint.position.generation == 1


@pytest.mark.parametrize("follows_standby", [False, True])
def test_database_of_a_stream_without_select_is_found(tmp_path, server, client, follows_standby):
    with start_standby(tmp_path, server) as (standby, standby_client):
        followed, followed_client = (standby, standby_client) if follows_standby else (server, client)

        def is_write_interpreted():
            read_count = count_key_reads(followed_client)
            run_commands(client, "HINCRBY tier:1 points 1")
            wait_until_replicated(client, standby_client)
            replica.catch_up()
            return count_key_reads(followed_client) == read_count

        run_commands(client, "SELECT 3; HSET tier:1 points 1")
        wait_until_replicated(client, standby_client)
        with start_replica(followed.url.removesuffix("0") + "3") as replica:
            wait_until(is_write_interpreted)
            assert_converges(replica, client)


def test_database_from_a_fork_before_the_streams_start_is_not_used(server, client, monkeypatch):
    def open_after_fork_and_write(connection, source_client, info):
        wait_until(lambda: client.info("stats")["total_forks"])
        run_commands(client, "HSET tier:1 points 1")
        return open_stream_at_head(connection, source_client, source_client.fetch_info("replication"))

    def get_selected_database():
        return decode_record(replica.checkpoint.resume_token, ResumeToken).selected_database

    run_commands(client, "CONFIG SET repl-diskless-sync-delay 0; SELECT 3")
    monkeypatch.setattr("crossfeed.sources.valkey.stream.open_stream_at_head", open_after_fork_and_write)
    with start_replica(server.url.removesuffix("0") + "3") as replica:
        replica.read_until(lambda: get_selected_database() is not None)
        run_commands(client, "HINCRBY tier:1 points 1")
        assert_converges(replica, client)


def test_database_in_the_token_of_an_earlier_release_is_not_used(server, client):
    with start_replica(server.url) as replica:
        run_commands(client, "HSET tier:1 points 1")
        replica.catch_up()
        replication_id = client.info("replication")["master_replid"]
        token = msgspec.msgpack.encode({"replication_id": replication_id, "selected_database": 3})
        replica.checkpoint = Checkpoint(replica.checkpoint.position, token)
        replica.reopen()
        run_commands(client, "HINCRBY tier:1 points 1")
        assert_converges(replica, client)
        assert replica.checkpoint.position.generation == 1


def test_increments_during_scan_and_backfill_count_once(server, client):
    insert_tiers(client, 20_000)
    sample = random.Random(1).sample

    def build_commands(step):
        source, target = sample(range(21_000), 2)
        return f"HINCRBY tier:{source} points 1; COPY tier:{source} tier:{target} REPLACE"

    with build_replica(server.url, chunk_row_count=3000) as replica:
        with write_continuously(server, build_commands):
            replica.backfill(after_chunk=replica.read_batch)
        assert_converges(replica, client)


@pytest.mark.parametrize("command", ["SWAPDB 0 1", "FLUSHDB"])
def test_database_replaced_during_scan(server, client, command):
    insert_tiers(client, 100_000)
    run_commands(client, "SELECT 1; HSET tier:1 tier far; HSET tier:2 tier far; SELECT 0")
    with build_replica(server.url) as replica:
        replica.read_batch(0)
        run_commands(client, f"{command}; HINCRBY tier:1 points 1")
        replica.backfill()
        assert_converges(replica, client)


def test_backfill_reads_nothing_after_the_scan(server, client):
    insert_tiers(client, 100)
    with build_replica(server.url, chunk_row_count=10) as replica:
        replica.read_until(lambda: True)
        read_count = count_key_reads(client)
        replica.backfill(after_chunk=replica.reopen)
        assert count_key_reads(client) == read_count
        assert_converges(replica, client)


def test_large_transaction_is_atomic(server, client):
    with start_replica(server.url) as replica:
        insert_tiers(client, 30_000)
        while not (replica.read_batch(0) and replica.rows["tiers"]):
            pass
        assert len(replica.rows["tiers"]) == 30_000


def test_large_difference_is_split_into_batches_with_one_checkpoint(server, client):
    with start_replica(server.url) as replica:
        client.eval("for i = 1, 70 do redis.call('SETRANGE', 'note:' .. i, 1048576, 'x') end", 0)
        batches = [replica.session.read_log(0.05)]
        while not (batches[-1].changes and batches[-1].checkpoint):
            batches.append(replica.session.read_log(0.05))
        parts = [batch for batch in batches if batch.changes]
        assert [batch.checkpoint is None for batch in parts] == [True, False]
        assert sum(len(batch.changes["notes"]) for batch in parts) == 70


@pytest.mark.parametrize("key_count", [200, 10**6])
def test_checkpoints_advance_while_keys_are_continuously_replaced(server, client, key_count):
    draw = random.Random(2).randrange

    def build_commands(step):
        return f"HSET staged points {step}; RENAME staged tier:{draw(key_count)}"

    with Proxy(server.port) as proxy, start_replica(proxy.rewrite_url(server.url)) as replica:
        proxy.set_delay(0.05)
        with write_continuously(server, build_commands):
            for _ in range(5):
                replica.catch_up()
        assert_converges(replica, client)


def test_restart_reads_only_the_log(server, client):
    run_commands(client, "SELECT 2; HSET tier:1 points 1; SET note:1 a")
    with start_replica(server.url.removesuffix("0") + "2") as replica:
        for _ in range(300):
            run_commands(client, "HINCRBY tier:1 points 1")
            replica.catch_up()
        assert len(replica.state) < 300
        replica.session.close()
        run_commands(client, "HINCRBY tier:1 points 1; APPEND note:1 b")
        read_count = count_key_reads(client)
        replica.reopen()
        replica.catch_up()
        assert count_key_reads(client) == read_count
        assert client.info("stats")["sync_full"] == 1
        assert replica.rows["tiers"][(1,)]["points"] == 302
        assert_converges(replica, client)


def test_backlog_overflow_emits_only_the_differences(server, client):
    run_commands(client, "CONFIG SET repl-backlog-size 16kb")
    insert_tiers(client, 100)
    with start_replica(server.url) as replica:
        replica.session.close()
        run_commands(client, "DEL tier:1; HSET tier:2 tier tin; HSET tier:200 tier new; HSET tier:3 other x")
        for _ in range(50):
            client.set("padding", bytes(100_000))
        request = SessionRequest(list(replica.tables.values()), replica.checkpoint, replica.state)
        with contextlib.closing(replica.source.open_session(request)) as session:
            while (batch := session.read_log(0.05)).checkpoint is None:
                assert not batch.changes
        changes = batch.changes["tiers"]
        operations = dict(zip(changes.rows["customer_id"].to_pylist(), changes.operations, strict=True))
        assert operations == {1: Operation.DELETE, 2: Operation.UPSERT, 200: Operation.UPSERT}
        assert not changes.truncate
        replica.reopen()
        replica.read_until(lambda: True)
        assert replica.checkpoint.position.generation == 2
        replica.reopen()
        replica.read_until(lambda: True)
        assert replica.checkpoint.position.generation == 2
        assert_converges(replica, client)


def test_crash_that_loses_writes_raises_the_generation(server, client):
    run_commands(client, "HSET tier:1 tier saved; SAVE")
    with start_replica(server.url) as replica:
        run_commands(client, "HSET tier:1 tier lost; HSET tier:2 tier lost")
        replica.catch_up()
        server.kill()
        read_until_disconnected(replica)
        with pytest.raises(TransientError, match="unreachable"):
            replica.reopen()
        server.start()
        replica.reopen()
        replica.read_until(lambda: True)
        assert replica.checkpoint.position.generation == 2
        assert [row["tier"] for row in replica.rows["tiers"].values()] == ["saved"]


def test_clean_restart_continues_without_a_scan(server, client):
    run_commands(client, "HSET tier:1 points 1")
    client.config_set("repl-ping-replica-period", 3600)
    with start_replica(server.url) as replica:
        run_commands(client, "HINCRBY tier:1 points 1")
        replica.catch_up()
        with ThreadPoolExecutor() as executor:  # The shutdown adds a command to the stream.
            executor.submit(server.stop)
            read_until_disconnected(replica)
        server.start()
        with connect(server) as new_client:
            run_commands(new_client, "HINCRBY tier:1 points 1")
            replica.reopen()
            replica.catch_up()
            assert count_key_reads(new_client) == 0
            assert replica.rows["tiers"][(1,)]["points"] == 3


@pytest.mark.parametrize("is_consumer_ahead", [False, True])
def test_failover(tmp_path, server, client, is_consumer_ahead):
    insert_tiers(client, 10)
    with start_standby(tmp_path, server) as (standby, standby_client), start_replica(server.url) as replica:
        run_commands(client, "CONFIG SET repl-ping-replica-period 3600; HINCRBY tier:1 points 1")
        wait_until_replicated(client, standby_client)
        run_commands(standby_client, "REPLICAOF NO ONE; HINCRBY tier:2 points 1")
        if is_consumer_ahead:
            run_commands(client, "HSET tier:99 tier lost")
            replica.catch_up()
        server.kill()
        replica.source = build_source(standby.url)
        replica.reopen()
        replica.catch_up()
        assert (count_key_reads(standby_client) > 0) == is_consumer_ahead
        position = replica.checkpoint.position
        assert position.generation == (2 if is_consumer_ahead else 1)
        assert position.text.startswith(standby_client.info("replication")["master_replid"])
        assert_converges(replica, standby_client)


def test_replica_is_followed_through_its_promotion(tmp_path, server, client):
    with start_standby(tmp_path, server) as (standby, standby_client):
        run_commands(client, "SELECT 3; HSET tier:1 points 1")
        wait_until_replicated(client, standby_client)
        with start_replica(standby.url.removesuffix("0") + "3") as replica:
            run_commands(client, "HINCRBY tier:1 points 1; HINCRBY tier:2 points 5")
            wait_until_replicated(client, standby_client)
            assert_converges(replica, client)
            run_commands(standby_client, "REPLICAOF NO ONE; SELECT 3; HINCRBY tier:1 points 1")
            read_until_disconnected(replica)
            replica.reopen()
            replica.catch_up()
            assert replica.rows["tiers"][(1,)]["points"] == 3
            assert replica.checkpoint.position.generation == 1


def test_key_that_a_lagging_replica_hides_as_expired_is_not_lost(tmp_path, server, client):
    with Proxy(server.port) as proxy, start_standby(tmp_path, proxy) as (standby, standby_client):
        run_commands(client, "SET warmup a")
        wait_until_replicated(client, standby_client)
        run_commands(client, "HSET tier:1 tier a; HSET tier:2 tier b points 1")
        run_commands(client, "PEXPIRE tier:1 2000; HPEXPIRE tier:2 2000 FIELDS 1 tier")
        wait_until_replicated(client, standby_client)
        proxy.cut("blackhole")
        run_commands(client, "PERSIST tier:1; HPERSIST tier:2 FIELDS 1 tier")
        wait_until(lambda: standby_client.hget("tier:2", "tier") is None)
        with start_replica(standby.url) as replica:
            proxy.restore()
            wait_until_replicated(client, standby_client)
            # A Redis replica ignores a late HPERSIST, and so differs from its primary.
            assert_converges(replica, standby_client if server.program == "redis-server" else client)


def test_replica_without_its_primary_is_unavailable(tmp_path, server):
    with start_standby(tmp_path, server) as (standby, standby_client), start_replica(standby.url) as replica:
        server.kill()
        wait_until(lambda: standby_client.info("replication")["master_link_status"] == "down")
        with pytest.raises(TransientError, match="lost the connection to its primary"):
            replica.session.fetch_head()


def test_added_table_and_column_are_scanned(server, client):
    run_commands(client, "HSET tier:1 tier gold points 5; HSET tier:2 tier tin; SET note:1 a")
    replica = build_replica(server.url)
    all_tables = replica.tables
    replica.tables = {"tiers": all_tables["tiers"].select_columns(["points"])}
    with replica:
        replica.backfill()
        run_commands(client, "DEL tier:2; HINCRBY tier:1 points 1")
        replica.tables = all_tables
        replica.reopen()
        replica.catch_up()
        assert replica.rows["tiers"] == {(1,): {"customer_id": 1, "tier": "gold", "points": 6}}
        assert replica.checkpoint.position.generation == 1
        replica.reopen()
        replica.backfill()
        assert_converges(replica, client)


def test_table_and_column_that_were_dropped_are_not_stale_when_added_again(server, client):
    run_commands(client, "HSET tier:1 tier gold points 5; SET note:1 a")
    with start_replica(server.url) as replica:
        all_tables, read_count = replica.tables, count_key_reads(client)
        replica.tables = {"tiers": all_tables["tiers"].select_columns(["points"])}
        replica.reopen()
        run_commands(client, "HSET tier:1 tier tin; HINCRBY tier:1 points 1; SET note:1 b")
        replica.catch_up()
        assert replica.rows["tiers"] == {(1,): {"customer_id": 1, "points": 6}}
        assert count_key_reads(client) == read_count
        replica.tables = all_tables
        replica.reopen()
        replica.backfill()
        assert_converges(replica, client)


def test_changed_key_pattern_replaces_the_rows(server, client):
    run_commands(client, "HSET tier:1 tier old; HSET level:2 tier new")
    with start_replica(server.url) as replica:
        tables = TABLES | {"tiers": TABLES["tiers"] | {"key_pattern": "level:{customer_id}"}}
        replica.source = build_source(server.url, tables)
        replica.reopen()
        replica.catch_up()
        assert list(replica.rows["tiers"]) == [(2,)]


def test_session_does_not_count_for_wait_and_outlives_repl_timeout(server, client):
    run_commands(client, "CONFIG SET repl-timeout 2")
    with start_replica(server.url) as replica:
        run_commands(client, "SET note:1 a")
        deadline = time.monotonic() + 4
        replica.read_until(lambda: time.monotonic() > deadline)
        assert client.wait(1, 100) == 0
        assert_converges(replica, client)


def test_silent_network_raises_transient_error(server):
    with Proxy(server.port) as proxy, start_replica(proxy.rewrite_url(server.url)) as replica:
        proxy.cut("blackhole")
        read_until_disconnected(replica)


@uses_debug_command
def test_delayed_log_is_not_an_error_and_delays_a_scan_once(server, client):
    insert_tiers(client, 20_000)
    with Proxy(server.port) as proxy, build_replica(proxy.rewrite_url(server.url)) as replica:
        proxy.set_delay(11, log_only=True)
        with write_continuously(server, lambda step: f"SET note:1 {step}; DEBUG SLEEP 0.001"):
            wait_until(lambda: client.exists("note:1"))
            replica.backfill()
        proxy.set_delay(0)
        assert_converges(replica, client)
