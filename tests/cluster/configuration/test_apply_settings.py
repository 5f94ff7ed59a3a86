"""`crossfeed apply` and SIGHUP change users and secrets, and name each setting that they cannot apply."""

import asyncio
import signal
import tomllib
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import psycopg
import pytest
import tomli_w

from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.configuration.settings_check import fetch_differences, relay_settings_requests
from crossfeed.config.loader import load_config
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, run_command, write_config
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders", "amounts": "SELECT amount FROM east.orders"}
ANN = '[gateway.users.ann]\npassword = "ann-secret"\n'
BOB = '[gateway.users.bob]\npassword = "bob-secret"\n'


def connect(url, user_name, password=None):
    return psycopg.connect(url, user=user_name, password=password or f"{user_name}-secret", autocommit=True)


def wait_for_login(url, user_name, password=None):
    """Return a connection on which both views have been read."""

    def try_login():
        with suppress(psycopg.Error):
            connection = connect(url, user_name, password)
            try:
                connection.execute("SELECT * FROM ids, amounts")
            except psycopg.Error:
                connection.close()
                raise
            return connection

    return wait_until(try_login)


def check_is_closed(connection):
    with pytest.raises(psycopg.OperationalError):
        connection.execute("SELECT * FROM amounts")


def test_users_of_crossfeed_run_change_also_on_open_connections(tmp_path, create_database):
    def write_settings(text):
        return write_config(tmp_path, sources, VIEWS, f'[storage]\nurl = "data"\n{text}')

    def apply_settings(text):
        result = run_command("apply", write_settings(text))
        assert result.returncode == 0, result.stdout

    sources = {"east": create_database()}
    with ObservedPipeline(write_settings(""), worker_count=1) as pipeline:
        anonymous = wait_for_login(url := pipeline.url, "crossfeed")
        apply_settings(ANN + BOB)
        check_is_closed(anonymous)
        ann, bob = connect(url, "ann"), connect(url, "bob")
        bob.execute("BEGIN; DECLARE rows CURSOR FOR SELECT * FROM amounts")

        apply_settings(ANN.replace("ann-secret", "rotated"))
        with pytest.raises(psycopg.OperationalError):
            bob.execute("FETCH rows")
        for user_name in ("ann", "bob"):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                connect(url, user_name)
        assert len(ann.execute("SELECT * FROM amounts").fetchall()) == 2

        path = write_settings(f'[gateway]\nthreads = 1\n{ANN}views = ["ids"]\n')
        result = run_command("apply", path)
        assert (result.returncode, "gateway.threads needs a restart" in result.stdout) == (1, True)
        check_is_closed(ann)
        with connect(url, "ann") as ann, pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("SELECT * FROM amounts")
        assert run_command("apply", path, "--definitions-only").returncode == 0

        write_settings(f"[gateway]\nthreads = 1\n{BOB}")
        assert not pipeline.reload()
        assert "needs a restart: gateway.threads" in pipeline.log_path.read_text()
        wait_for_login(url, "bob").close()


def test_password_of_a_source_rotates_in_a_file_but_not_in_a_variable(tmp_path):
    def rotate_password(password):
        execute_sql(server.url, f"ALTER ROLE reader PASSWORD '{password}'")
        (tmp_path / "password").write_text(f"{password}\n")

    with PostgresServer(tmp_path / "postgres") as server:
        execute_sql(
            server.url, "CREATE ROLE reader LOGIN SUPERUSER; CREATE TABLE orders (id int PRIMARY KEY)"
        )
        [(rules_path,)] = execute_sql(server.url, "SHOW hba_file")
        rules = Path(rules_path)
        rules.write_text(f"host all reader 127.0.0.1/32 scram-sha-256\n{rules.read_text()}")
        execute_sql(server.url, "SELECT pg_reload_conf()")
        rotate_password("first-secret")
        url, views = (
            f"postgresql://reader:${{PASSWORD}}@{server.url.partition('@')[2]}",
            {"ids": VIEWS["ids"]},
        )
        pipeline = ObservedPipeline(path := write_config(tmp_path, {"east": url}, views), worker_count=1)
        pipeline.environment["PASSWORD"] = "first-secret"
        with pipeline:
            pipeline.wait_for_status("ids", "fresh")
            rotate_password("second-secret")
            refused = run_command("apply", path, environment={"PASSWORD": "second-secret"})
            assert (refused.returncode, "sources.east.urls[0] differs" in refused.stdout) == (1, True)

            write_config(tmp_path, {"east": url.replace("PASSWORD", "file:password")}, views)
            for row_count, password in enumerate(["second-secret", "third/@secret"], 1):
                rotate_password(password)
                assert run_command("apply", path).returncode == 0
                execute_sql(
                    server.url,
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'reader'; "
                    f"INSERT INTO orders VALUES ({row_count})",
                )
                pipeline.wait_for(lambda n=row_count: pipeline.query("SELECT count(*) FROM ids") == [(n,)])
            records = open_storage(load_config(path)).metadata.get_prefix("")
    for text in (refused.stdout, pipeline.log_path.read_text(), repr(records)):
        assert not any(part in text for part in ("first-secret", "second-secret", "third"))


def test_gateway_of_a_cluster_reads_its_own_file_and_is_named_if_that_differs(cluster):
    def write_users(path, text):
        path.write_text(cluster.format_config(VIEWS) + text)

    cluster.start_all_roles(VIEWS)
    anonymous = wait_for_login(url := cluster.gateway.url, "crossfeed")
    cluster.wait_for_rows("ids", [(1,), (2,)])
    operator_path = cluster.directory / "operator.toml"
    gateway_path = cluster.gateway.data_directory / "crossfeed.toml"
    write_users(operator_path, ANN)
    result = run_command("apply", operator_path)
    assert (result.returncode, "gateway.users.ann differs" in result.stdout) == (1, True)

    write_users(gateway_path, ANN)
    result = run_command("apply", operator_path)
    assert result.returncode == 0, result.stdout
    check_is_closed(anonymous)
    ann = connect(url, "ann")
    write_users(gateway_path, BOB)
    cluster.reload_node(cluster.gateway)
    check_is_closed(ann)

    bob = connect(url, "bob")
    cluster.coordinator.kill()
    write_users(gateway_path, ANN)
    assert "No coordinator is running" in run_command("apply", operator_path).stdout
    wait_for_login(url, "ann").close()
    check_is_closed(bob)


def test_standby_that_lacks_a_url_is_named(cluster, create_database):
    def fetch_standby_differences():
        return fetch_differences(load_config(operator_path), cluster.metadata, timeout_seconds=30)

    cluster.start_all_roles(VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    standby = cluster.start_node("coordinator", VIEWS, "--workers", "1")
    cluster.sources["west"] = create_database()
    cluster.write_file(cluster.coordinator, VIEWS)
    (operator_path := cluster.directory / "operator.toml").write_text(cluster.format_config(VIEWS))
    [difference] = wait_until(fetch_standby_differences)
    assert difference.startswith("sources.west.urls[0] differs from the file or the environment of the coord")
    cluster.write_file(standby, VIEWS)
    result = run_command("apply", operator_path)
    assert result.returncode == 0, result.stdout


def test_concurrent_commands_get_answers_although_a_node_is_slow(tmp_path, monkeypatch):
    async def compare_concurrently():
        slow_node = SimpleNamespace(request=lambda *arguments: asyncio.sleep(0.4))
        relay = asyncio.create_task(relay_settings_requests(metadata, watcher, [slow_node]))
        commands = (asyncio.to_thread(fetch_differences, watcher.config, metadata, 30) for _ in range(3))
        assert await asyncio.gather(*commands) == [[], [], []]
        relay.cancel()

    monkeypatch.setattr(signal, "signal", lambda number, handler: None)
    watcher = ConfigWatcher(write_config(tmp_path, {"east": "postgresql://unused"}, VIEWS))
    metadata = open_storage(watcher.config).metadata
    asyncio.run(compare_concurrently())


def test_address_that_belongs_to_one_machine_is_not_compared_with_the_applied_file(cluster):
    cluster.start_all_roles(VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    document = tomllib.loads(cluster.format_config(VIEWS))
    document.setdefault("monitoring", {})["listen"] = "127.0.0.1:1"
    (operator_path := cluster.directory / "operator.toml").write_text(tomli_w.dumps(document))
    result = run_command("apply", operator_path)
    assert result.returncode == 0, result.stdout
