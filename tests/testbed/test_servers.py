import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import obstore
import psutil
import psycopg
import pymongo
import pytest
import valkey

from crossfeed.installation import binaries
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.servers import (
    EtcdCluster,
    MinioServer,
    MongoServer,
    PostgresServer,
    ValkeyServer,
    get_executable,
    ports,
)
from crossfeed.testbed.servers.process import is_process_alive

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def assert_listens_on_loopback_only(server):
    connections = psutil.Process(server.pid).net_connections()
    addresses = {connection.laddr.ip for connection in connections if connection.status == "LISTEN"}
    assert addresses and addresses <= {"127.0.0.1", "::1"}


def test_postgres_keeps_logical_slot_across_crash_in_private_directory(tmp_path):
    tmp_path.chmod(0o700)
    with PostgresServer(tmp_path / "with space", {"work_mem": "7MB"}) as server:
        assert_listens_on_loopback_only(server)
        with psycopg.connect(server.url, autocommit=True) as connection:
            connection.execute("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")
            server.kill()
        server.start()
        with psycopg.connect(server.url) as connection:
            query = "SELECT slot_name, current_setting('work_mem') FROM pg_replication_slots"
            assert connection.execute(query).fetchall() == [("slot", "7MB")]
    assert tmp_path.stat().st_mode & 0o777 == 0o700


def test_postgres_starts_from_base_backup(tmp_path):
    with PostgresServer(tmp_path / "primary") as primary:
        standby = PostgresServer(tmp_path / "standby")
        options = ["--write-recovery-conf", "--checkpoint=fast", "--no-sync"]
        command = [get_executable("pg_basebackup"), "-d", primary.url, "-D", standby.data_directory]
        subprocess.run([*command, *options], check=True)
        with standby, psycopg.connect(standby.url) as connection:
            assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)


def test_mongo_is_writable_after_crash_and_after_port_change(tmp_path):
    with MongoServer(tmp_path) as server:
        assert_listens_on_loopback_only(server)
        with pymongo.MongoClient(server.url, journal=True) as client:
            client.get_database().items.insert_one({"_id": 1})
        server.kill()
        server.start()
    with MongoServer(tmp_path) as moved_server, pymongo.MongoClient(moved_server.url) as client:
        assert moved_server.port != server.port
        client.get_database().items.insert_one({"_id": 2})
        assert client.get_database().items.distinct("_id") == [1, 2]


def test_paused_valkey_stops_cleanly_and_keeps_data(tmp_path):
    with ValkeyServer(tmp_path) as server:
        assert_listens_on_loopback_only(server)
        with valkey.from_url(server.url) as client:
            client.set("key", "value")
        os.kill(server.pid, signal.SIGSTOP)
        server.stop()
        server.start()
        with valkey.from_url(server.url) as client:
            assert client.get("key") == b"value"


def call_etcd(member, method, body):
    request = urllib.request.Request(f"http://127.0.0.1:{member.port}/v3/{method}", json.dumps(body).encode())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


@pytest.mark.parametrize("member_count", [1, 3])
def test_killed_etcd_member_rejoins_with_data(tmp_path, member_count):
    with EtcdCluster(tmp_path, member_count) as cluster:
        assert len(set(cluster.urls)) == member_count
        call_etcd(cluster.members[0], "kv/put", {"key": "YQ==", "value": "Yg=="})
        member = cluster.members[-1]
        assert_listens_on_loopback_only(member)
        member.kill()
        member.start()
        assert call_etcd(member, "kv/range", {"key": "YQ=="})["kvs"][0]["value"] == "Yg=="


def test_minio_bucket_keeps_objects_and_conditional_create_across_crash(tmp_path):
    with MinioServer(tmp_path) as server:
        assert_listens_on_loopback_only(server)
        store = obstore.store.from_url(server.url, **server.options)
        store.put("object", b"first", mode="create")
        server.kill()
        server.start()
        with pytest.raises(obstore.exceptions.AlreadyExistsError):
            store.put("object", b"second", mode="create")
        assert store.get("object").bytes() == b"first"
        assert [entry["path"] for entry in store.list().collect()] == ["object"]


@pytest.mark.parametrize("server_class", [PostgresServer, MongoServer, ValkeyServer])
def test_failed_start_shows_the_log(tmp_path, server_class):
    with pytest.raises(CrossfeedError, match=r"(?s)exited with code.*no_such_setting"):
        server_class(tmp_path, {"no_such_setting": 1}).start()


def test_server_outlives_the_thread_that_started_it(tmp_path):
    server = ValkeyServer(tmp_path)
    with ThreadPoolExecutor() as executor:
        executor.submit(server.start).result()
    pid = server.pid
    with server, valkey.from_url(server.url) as client:
        assert client.info()["process_id"] == pid


OWNER_SCRIPT = """
import os, signal, sys
from crossfeed.testbed.servers import PostgresServer

signal.signal(signal.SIGINT, signal.SIG_IGN)
with PostgresServer(sys.argv[1]) as server:
    if os.fork() == 0:  # A forked child that outlives the owner must not keep the server alive.
        sys.stdin.read()
        os._exit(0)
    print(server.pid, server.url, flush=True)
    sys.stdin.read()
"""


@pytest.mark.parametrize("is_paused", [False, True])
def test_server_ignores_terminal_interrupt_and_dies_with_killed_owner(tmp_path, is_paused):
    command = [sys.executable, "-c", OWNER_SCRIPT, tmp_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, start_new_session=True, text=True, **pipes) as owner:
        pid, url = owner.stdout.readline().split()
        os.killpg(owner.pid, signal.SIGINT)
        psycopg.connect(url).close()
        server_process = psutil.Process(int(pid))
        processes = [server_process, *server_process.children()]
        if is_paused:
            server_process.suspend()
        owner.kill()
        deadline = time.monotonic() + 60
        while any(map(is_process_alive, processes)):
            assert time.monotonic() < deadline
            time.sleep(0.02)


def test_port_of_stopped_server_is_not_reassigned(tmp_path, monkeypatch):
    with ValkeyServer(tmp_path) as server:
        server.stop()
        monkeypatch.setattr(ports, "_PORT_RANGE", range(server.port, server.port + 1))
        monkeypatch.setattr(ports, "_ATTEMPT_COUNT", 1)
        with pytest.raises(CrossfeedError, match="No free port"):
            ports.PortReservation()


def test_interrupted_installation_is_replaced_once_by_concurrent_callers(tmp_path, monkeypatch):
    prefixes = []

    def run_installer(match_spec, prefix, lock_descriptor):
        prefixes.append(prefix)
        (prefix / "bin").mkdir(parents=True)
        (prefix / "bin" / "etcd").write_text(f"attempt {len(prefixes)}")
        if len(prefixes) == 1:
            raise KeyboardInterrupt

    monkeypatch.setenv(binaries.CACHE_DIRECTORY_VARIABLE, str(tmp_path))
    monkeypatch.setattr(binaries, "_run_installer", run_installer)
    with pytest.raises(KeyboardInterrupt):
        get_executable("etcd")
    with ThreadPoolExecutor(8) as executor:
        assert {path.read_text() for path in executor.map(get_executable, ["etcd"] * 8)} == {"attempt 2"}
    assert len(prefixes) == 2


def test_unknown_executable_is_named():
    with pytest.raises(CrossfeedError, match="'unknown-server'"):
        get_executable("unknown-server")


def test_port_that_minio_refuses_is_not_reserved(monkeypatch):
    monkeypatch.setattr(ports, "_PORT_RANGE", range(13333, 13334))
    monkeypatch.setattr(ports, "_ATTEMPT_COUNT", 1)
    with pytest.raises(CrossfeedError, match="No free port"):
        ports.PortReservation()
