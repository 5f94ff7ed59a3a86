"""Each kind of write command, against the server's own result."""

import pytest

from tests.sources.valkey.support import (
    assert_converges,
    build_server,
    build_server_with_renamed_command,
    connect,
    count_calls,
    count_key_reads,
    fetch_expected_rows,
    run_commands,
    start_replica,
    uses_debug_command,
)

pytestmark = [pytest.mark.integration, pytest.mark.slow]

INITIAL_COMMANDS = (
    "SELECT 0; FLUSHALL; HSET tier:1 tier gold points 5 other x; HSET tier:2 other x; HSET tier:3 tier tin;"
    "SET note:1 10; SET note:2 hello; HSET staged tier new points 9; SET text abc; SADD set 3 1 2;"
    "ZADD sorted 1 a; GEOADD places 13 38 a; SELECT 1; HSET tier:7 tier far; SET note:7 far; SELECT 0"
)
MODELLED_COMMANDS = [
    "hset tier:1 points 6; HMSET tier:4 tier a tier b; HSETNX tier:2 tier c; HSETNX tier:1 tier ignored",
    "HSET tier:5 other x; HINCRBY tier:6 other 1; HDEL tier:1 other points",
    "HINCRBY tier:1 points -7; HINCRBY tier:2 points 3; HINCRBY tier:9 points 4",
    "HINCRBYFLOAT tier:1 points 2",
    "HSETEX tier:1 FXX EX 1000 FIELDS 2 tier fields points 1; HSETEX tier:8 FIELDS 1 tier a",
    "HGETDEL tier:1 FIELDS 1 tier; HGETEX tier:1 EX 1000 FIELDS 1 points; HPERSIST tier:1 FIELDS 1 points",
    "HEXPIRE tier:1 0 FIELDS 1 tier; HEXPIRE tier:3 1000 FIELDS 1 tier",
    "SET note:1 a XX GET; SETEX note:3 1000 b; PSETEX note:4 900000 c; SETNX note:5 d; SETNX note:2 ignored",
    "MSET note:1 a tier:1 b; MSETNX note:8 a note:9 b; MSETEX 2 note:2 c note:6 d EX 1000",
    "GETSET note:1 a; GETDEL note:2; SET note:1 b IFEQ a; GETEX note:1 EX 1000; PERSIST note:1",
    "INCR note:1; DECRBY note:1 20; DECR note:3; INCRBY note:4 7; INCRBYFLOAT note:1 0.5",
    "APPEND note:2 !; APPEND note:3 a; SETRANGE note:2 1 EE; SETRANGE note:1 5 x; SETRANGE note:4 2 y",
    "DEL tier:1 note:1; UNLINK tier:2; DELIFEQ note:2 hello; EXPIRE tier:3 -1",
    "RENAME tier:1 tier:2; RENAMENX note:1 note:5; RENAME tier:3 elsewhere; RENAME note:2 note:2",
    "COPY note:1 note:2 REPLACE; COPY tier:3 tier:9 DB 1; MOVE tier:3 1",
    "SUNIONSTORE tier:1 set; ZUNIONSTORE note:1 1 sorted; SINTERSTORE note:2 missing; RENAME tier:1 tier:2",
    "DEL tier:1; LPUSH tier:1 tier:2; SADD set tier:2; PUBLISH tier:2 a; HSET note:5 body a",
    "HSET tier:1:history tier old; HSET xtier:1 tier old",
    "MULTI; DEL tier:1; HINCRBY tier:1 points 2; SELECT 1; HSET tier:2 tier far; SELECT 0; EXEC",
    "SELECT 1; HSET tier:1 tier far; FLUSHDB; SWAPDB 1 2; SELECT 0",
    "FLUSHDB ASYNC; HINCRBY tier:1 points 1",
    "SELECT 1; FLUSHALL; SELECT 0",
]
REREAD_COMMANDS = [
    "HDEL tier:3 tier; HDEL tier:1 tier points; HGETDEL tier:2 FIELDS 1 other",
    "HSETEX tier:3 PXAT 1 FIELDS 1 tier a; HGETEX tier:2 PXAT 1 FIELDS 1 other",
    "RENAME staged tier:1; HINCRBY tier:1 points 1; RENAME tier:1 tier:2; COPY text note:1 REPLACE",
    "COPY tier:1 tier:4; RENAME note:1 tier:1; RENAME tier:3 note:2",
    "SELECT 1; MOVE tier:7 0; COPY note:7 note:1 DB 0 REPLACE; SELECT 0",
    "SORT set STORE tier:1; SORT missing STORE note:1",
    "GEORADIUS places 13 38 9 km STORE tier:1; GEOSEARCHSTORE note:1 places FROMMEMBER a BYRADIUS 1 km",
    "BITOP NOT tier:1 text; BITOP OR note:5 text note:2; SETBIT note:1 50 1; BITFIELD note:2 SET u8 0 255",
    "PFADD note:5 a b; PFCOUNT note:5; PFMERGE note:6 note:5",
]


@pytest.fixture(scope="module")
def module_server(tmp_path_factory):
    with build_server(tmp_path_factory.mktemp("valkey")) as server:
        yield server


@pytest.fixture
def shared_client(module_server):
    with connect(module_server, single_connection_client=True) as client:
        run_commands(client, INITIAL_COMMANDS)
        yield client


@pytest.fixture
def replica(module_server, shared_client):
    with start_replica(module_server.url) as replica:
        # Until the stream names its database, every written key is read again.
        run_commands(shared_client, "SELECT 2; INCR counter; SELECT 0")
        yield replica


@pytest.mark.parametrize("commands", MODELLED_COMMANDS)
def test_modelled_command_needs_no_read(replica, shared_client, commands):
    read_count = count_key_reads(shared_client)
    run_commands(shared_client, commands)
    replica.catch_up()
    assert count_key_reads(shared_client) == read_count
    assert_converges(replica, shared_client)


@pytest.mark.parametrize("commands", REREAD_COMMANDS)
def test_value_from_outside_the_copy_needs_no_scan(replica, shared_client, commands):
    scan_count = count_calls(shared_client, "scan")
    run_commands(shared_client, commands)
    assert_converges(replica, shared_client)
    assert count_calls(shared_client, "scan") == scan_count


def test_restore_is_reread(replica, shared_client):
    shared_client.restore("tier:1", 0, shared_client.dump("staged"), replace=True)
    shared_client.restore("note:9", 900_000, shared_client.dump("text"))
    assert_converges(replica, shared_client)
    assert replica.rows["tiers"][(1,)]["tier"] == "new"


def test_swapdb_replaces_rows_in_the_same_generation(replica, shared_client):
    run_commands(shared_client, "SWAPDB 1 0; HINCRBY tier:7 points 1")
    assert_converges(replica, shared_client)
    assert list(replica.rows["tiers"]) == [(7,)]
    assert replica.checkpoint.position.generation == 1


def test_failed_script_keeps_its_earlier_writes(replica, shared_client):
    script = "redis.call('HINCRBY', 'tier:1', 'points', 1); redis.call('DEL', 'note:1'); error('failure')"
    with pytest.raises(Exception, match="failure"):
        shared_client.eval(script, 0)
    assert_converges(replica, shared_client)
    assert replica.rows["tiers"][(1,)]["points"] == 6


def test_expiry_removes_keys_and_fields(replica, shared_client):
    run_commands(
        shared_client, "PEXPIRE note:1 1; HPEXPIRE tier:1 1 FIELDS 1 tier; HPEXPIRE tier:3 1 FIELDS 1 tier"
    )
    tiers = replica.rows["tiers"]
    replica.read_until(
        lambda: (1,) not in replica.rows["notes"] and (3,) not in tiers and tiers[(1,)]["tier"] is None
    )
    assert_converges(replica, shared_client)


@pytest.mark.parametrize(
    "command",
    [
        "HINCRBY tier:1 points 1",
        "HINCRBYFLOAT tier:1 points 1",
        "HSETNX tier:1 points 1",
        "HSETEX tier:1 KEEPTTL FIELDS 1 points 1",
    ],
)
@uses_debug_command
def test_write_to_expired_field_ignores_its_old_value(server, client, command):
    run_commands(client, "DEBUG SET-ACTIVE-EXPIRE 0; HSET tier:1 tier gold points 5")
    with start_replica(server.url) as replica:
        run_commands(client, f"HPEXPIRE tier:1 1 FIELDS 1 points; DEBUG SLEEP 0.01; {command}")
        assert_converges(replica, client)
        keeps_expired_ttl = server.program == "redis-server" and "KEEPTTL" in command
        assert replica.rows["tiers"][(1,)]["points"] == (None if keeps_expired_ttl else 1)


@uses_debug_command
def test_copy_omits_an_expired_field(server, client):
    run_commands(client, "DEBUG SET-ACTIVE-EXPIRE 0; HSET tier:1 tier gold points 5")
    with start_replica(server.url) as replica:
        run_commands(client, "HPEXPIRE tier:1 1 FIELDS 1 points; DEBUG SLEEP 0.01; COPY tier:1 tier:2")
        replica.catch_up()
        assert replica.rows["tiers"][(2,)] == {"customer_id": 2, "tier": "gold", "points": None}


@uses_debug_command
def test_checkpoint_includes_the_delete_that_a_reread_causes(server, client):
    run_commands(client, "DEBUG SET-ACTIVE-EXPIRE 0; CONFIG SET repl-ping-replica-period 3600")
    with start_replica(server.url) as replica:
        run_commands(client, "HSET staged tier a; RENAME staged tier:1; PEXPIRE tier:1 1; DEBUG SLEEP 0.01")
        replica.catch_up()
        assert replica.rows["tiers"] == {}
        assert replica.checkpoint.position.offset == client.info("replication")["master_repl_offset"]


def test_eviction_deletes_rows(server, client):
    for index in range(200):
        client.set(f"note:{index}", bytes(20_000))
    with start_replica(server.url) as replica:
        limit = client.info("memory")["used_memory"] - 2_000_000
        run_commands(client, f"CONFIG SET maxmemory-policy allkeys-random maxmemory {limit}; SET note:0 a")
        run_commands(client, "CONFIG SET maxmemory 0")
        assert_converges(replica, client)
        assert 0 < len(replica.rows["notes"]) < 200


@pytest.mark.parametrize(
    ("name", "arguments", "scans"), [("HSET", "tier:1 tier a", False), ("FLUSHDB", "", True)]
)
def test_unknown_command_is_never_skipped(tmp_path, name, arguments, scans):
    with build_server_with_renamed_command(tmp_path, name, "OPAQUE") as server, connect(server) as client:
        run_commands(client, "HMSET tier:1 tier gold; HMSET tier:2 tier gold")
        with start_replica(server.url) as replica:
            initial_rows, scan_count = fetch_expected_rows(client), count_calls(client, "scan")
            run_commands(client, f"OPAQUE {arguments}")
            assert_converges(replica, client)
            assert replica.rows != initial_rows
            assert (count_calls(client, "scan") > scan_count) == scans
