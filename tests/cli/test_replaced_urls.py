"""The slot at a replaced URL is released, however long its server is down, and no other slot is."""

import shutil
import stat

import pytest

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer, ValkeyServer
from tests.cli.support import execute_sql, list_replication_objects, run_command, write_config
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

WARNING = "may still hold this pipeline's replication slot"


@pytest.fixture
def old_server(tmp_path):
    with PostgresServer(tmp_path / "old") as server:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (7)")
        yield server


def write_url(directory, url):
    return write_config(directory, {"east": url}, {"ids": "SELECT id FROM east.orders"})


def create_pipeline(directory, url):
    return ObservedPipeline(write_url(directory, url), worker_count=1)


def wait_for_sum(pipeline, expected_sum):
    pipeline.wait_for(lambda: pipeline.query("SELECT sum(id) FROM ids") == [(expected_sum,)])


def list_url_files(directory):
    return sorted(directory.glob("data/source-urls/*/*.captured"))


@pytest.mark.parametrize("releasing_command", ["run", "drop"])
def test_slot_is_released_once_the_old_server_is_back(
    tmp_path, create_database, old_server, releasing_command
):
    with create_pipeline(tmp_path, old_server.url) as pipeline:
        wait_for_sum(pipeline, 7)
        old_server.stop()
        path = write_url(tmp_path, create_database())
        assert pipeline.reload()
        wait_for_sum(pipeline, 3)
        pipeline.wait_for(lambda: WARNING in pipeline.log_path.read_text())
        assert WARNING in pipeline.run_command("check")
        pipeline.wait_for(lambda: WARNING in " ".join(run_command("status", path).stdout.split()))
    assert [stat.S_IMODE(item.stat().st_mode) for item in list_url_files(tmp_path)] == [0o600] * 2
    if releasing_command == "run":
        with pipeline:
            pipeline.wait_for_status("ids", "fresh")
            old_server.start()
            pipeline.wait_for(lambda: len(list_url_files(tmp_path)) == 1)
            pipeline.wait_for(lambda: WARNING not in " ".join(pipeline.run_command("status").split()))
    else:
        result = run_command("drop", path, "--yes")
        assert (result.returncode, WARNING in result.stdout) == (1, True)
        old_server.start()
        assert run_command("drop", path, "--yes").returncode == 0
        assert not (tmp_path / "data" / "source-urls").exists()
    assert list_replication_objects(old_server.url) == []


@pytest.mark.parametrize("has_route", [False, True])
def test_other_route_to_the_same_server_keeps_the_slot(tmp_path, old_server, has_route):
    with Proxy(old_server.port) as proxy:
        with create_pipeline(tmp_path, proxy.rewrite_url(old_server.url)) as pipeline:
            wait_for_sum(pipeline, 7)
        first_files = list_url_files(tmp_path)
        if not has_route:
            proxy.cut()
        with create_pipeline(tmp_path, old_server.url) as pipeline:
            pipeline.wait_for(lambda: not first_files[0].exists())
            execute_sql(old_server.url, "INSERT INTO orders VALUES (1)")
            wait_for_sum(pipeline, 8)
            assert pipeline.read_generations("ids", "east") == [1]


def test_copy_of_a_pipeline_keeps_the_slot_of_the_original(tmp_path, create_database, old_server):
    (original := tmp_path / "original").mkdir()
    with create_pipeline(original, old_server.url) as pipeline:
        wait_for_sum(pipeline, 7)
    shutil.copytree(original, copy := tmp_path / "copy", ignore=shutil.ignore_patterns("cache"))
    with create_pipeline(copy, create_database()) as pipeline:
        wait_for_sum(pipeline, 3)
        assert "is not known on this node" in pipeline.log_path.read_text()
    assert run_command("drop", pipeline.config_path, "--yes").returncode == 0
    assert len(list_replication_objects(old_server.url)) == 2


@pytest.mark.parametrize(
    ("original_state", "command"), [("polling", "run"), ("stopped", "run"), ("stopped", "drop")]
)
def test_volume_snapshot_keeps_the_slot_of_the_original(
    tmp_path, create_database, old_server, original_state, command
):
    """A snapshot keeps inodes. So it has the first directory, and the original continues in a copy."""
    (snapshot_directory := tmp_path / "snapshot").mkdir()
    with create_pipeline(snapshot_directory, old_server.url) as snapshot:
        wait_for_sum(snapshot, 7)
    directory = tmp_path / "original"
    shutil.copytree(snapshot_directory, directory, ignore=shutil.ignore_patterns("cache"))
    original = create_pipeline(directory, old_server.url)
    if original_state == "polling":
        text = original.config_path.read_text()
        original.config_path.write_text(text.replace("urls =", "egress_cost_per_gb = 0.09\nurls ="))
    write_url(snapshot_directory, create_database())
    with original:
        if original_state == "polling":
            original.wait_for(lambda: "polling the log" in original.log_path.read_text())
        else:
            [(lsn,)] = execute_sql(old_server.url, "UPDATE orders SET id = 7 RETURNING pg_current_wal_lsn()")
            sql = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn > '{lsn}'"
            original.wait_for(lambda: execute_sql(old_server.url, sql))
            original.stop()
        if command == "drop":
            assert run_command("drop", snapshot.config_path, "--yes").returncode == 0
        else:
            with snapshot:
                wait_for_sum(snapshot, 3)
                snapshot.wait_for(lambda: len(list_url_files(snapshot_directory)) == 1)
        assert execute_sql(old_server.url, "SELECT 1 FROM pg_replication_slots WHERE NOT temporary")
        if original_state == "stopped":
            original.start()
        execute_sql(old_server.url, "INSERT INTO orders VALUES (1)")
        wait_for_sum(original, 8)
        assert original.read_generations("ids", "east") == [1]


@pytest.mark.parametrize("new_password", ["first-secret", "second-secret"])
def test_previous_url_gets_only_its_own_password(tmp_path, create_database, old_server, new_password):
    """The old server accepts `new_password` by now, so the slot stays only if capture does not send it."""

    def add_password(url, password):
        return url.replace("postgres@", f"capture:{password}@")

    new_url = create_database()
    execute_sql(new_url, "DROP ROLE IF EXISTS capture; CREATE ROLE capture LOGIN SUPERUSER")
    execute_sql(old_server.url, "CREATE ROLE capture LOGIN SUPERUSER PASSWORD 'first-secret'")
    rules = "host all capture 127.0.0.1/32 scram-sha-256\nhost all postgres 127.0.0.1/32 trust\n"
    (old_server.data_directory / "pg_hba.conf").write_text(rules)
    execute_sql(old_server.url, "SELECT pg_reload_conf()")
    with create_pipeline(tmp_path, add_password(old_server.url, "first-secret")) as pipeline:
        wait_for_sum(pipeline, 7)
    assert [b"first-secret" in path.read_bytes() for path in list_url_files(tmp_path)] == [False]
    execute_sql(old_server.url, f"ALTER ROLE capture PASSWORD '{new_password}'")
    pipeline = create_pipeline(tmp_path, add_password(new_url, new_password))
    pipeline.environment["PGPASSFILE"] = str(password_file := tmp_path / "pgpass")
    with pipeline:
        wait_for_sum(pipeline, 3)
        if new_password != "first-secret":
            pipeline.wait_for(lambda: "no password supplied" in pipeline.log_path.read_text())
            assert len(list_replication_objects(old_server.url)) == 2
            password_file.touch(0o600)
            password_file.write_text(f"*:{old_server.port}:*:capture:{new_password}\n")
        pipeline.wait_for(lambda: not list_replication_objects(old_server.url))
    execute_sql(new_url, "DROP OWNED BY capture")


def test_slot_is_released_after_the_source_gets_another_type(tmp_path, old_server):
    with create_pipeline(tmp_path, old_server.url) as pipeline:
        wait_for_sum(pipeline, 7)
    with ValkeyServer(tmp_path / "valkey", {"repl-diskless-sync-delay": 0}) as server:
        path = write_url(tmp_path, server.url)
        table = 'key_pattern = "o:{id}"\ncolumns = { id = "INTEGER", a = "VARCHAR" }\n'
        path.write_text(
            path.read_text().replace('"postgres"', '"valkey"') + "[sources.east.tables.orders]\n" + table
        )
        with pipeline:
            pipeline.wait_for(lambda: not list_replication_objects(old_server.url))
