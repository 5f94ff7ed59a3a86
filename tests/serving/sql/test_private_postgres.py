"""The life cycle and the limits of the gateway's PostgreSQL."""

import contextlib
import math
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import psutil
import psycopg
import pytest
from psycopg import errors

from crossfeed.installation import binaries
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.serving.sql.postgres import programs
from crossfeed.serving.sql.postgres.connection import ConnectionLostError
from crossfeed.serving.sql.postgres.data_directory import create_data_directory
from crossfeed.serving.sql.postgres.server import PostgresServer
from tests.serving.gateway import fetch_count, load_view
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def get_postmaster(directory):
    return psutil.Process(int((directory / "postmaster.pid").read_text().split()[0]))


def has_ended(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@pytest.mark.parametrize("is_postmaster", [True, False])
def test_queries_continue_after_a_crash(gateway, is_postmaster):
    with gateway.connect(autocommit=False) as connection:
        assert fetch_count(connection) == 1000
        postmaster = get_postmaster(gateway.database.cache_directory / "postgres")
        processes = [postmaster, *postmaster.children()]
        processes[0 if is_postmaster else -1].kill()
        assert connection.execute("SELECT max(order_id) FROM freight").fetchone() == (999,)
        wait_until(lambda: all(map(has_ended, processes)))
        assert connection.execute("SELECT 'freight'::regclass::text").fetchone() == ("freight",)


def test_server_ends_with_a_killed_parent(tmp_path):
    directory = tmp_path / ("long " * 30)
    script = """if True:
        import pathlib, sys
        from crossfeed.serving.sql.postgres.server import PostgresServer
        connection = PostgresServer(pathlib.Path(sys.argv[1])).connect("mo")
        print(flush=True)
        connection.execute("SELECT pg_sleep(3600)")
    """
    environment = os.environ | {"PGPORT": "1", "PGSSLMODE": "require", "PGOPTIONS": "-c missing=1"}
    with subprocess.Popen(
        [sys.executable, "-c", script, directory], stdout=subprocess.PIPE, env=environment
    ) as parent:
        assert parent.stdout.readline()
        postmaster = get_postmaster(directory)
        processes = [postmaster, *postmaster.children()]
        observed = (
            postmaster.uids().real != 0,
            postmaster.net_connections("inet"),
            directory.stat().st_mode & 0o777,
        )
        parent.send_signal(signal.SIGKILL)
    assert observed == (True, [], 0o700)
    wait_until(lambda: all(map(has_ended, processes)))


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SELECT pg_read_file('PG_VERSION')", "42501"),
        ("SELECT current_setting('data_directory')", "42501"),
        ("TABLE pg_authid", "42501"),
        ("SELECT lo_create(0)", "42501"),
        ("SELECT pg_advisory_lock(1)", "42501"),
        ("SELECT pg_advisory_lock(order_id) FROM freight", "0A000"),
        ("SELECT pg_logical_emit_message(false, 'a', 'b')", "42501"),
        ("SELECT backend_terminate(backend_pid())", "42501"),
        ("SELECT backend_cancel(backend_pid())", "42501"),
        ("SELECT backend_set_config('work_mem', '1TB', false)", "42501"),
        ("SELECT set_config('role', 'crossfeed_owner', false)", "42501"),
        ("SELECT 1 INTO copied", "25006"),
        ("SELECT * FROM freight FOR UPDATE", "25006"),
        ("WITH d AS (DELETE FROM freight RETURNING *) SELECT * FROM d", "25006"),
        ("WITH u AS (SELECT) UPDATE pg_settings SET setting = '1TB' WHERE name = 'work_mem'", "25006"),
        ("SELECT length(repeat('x', 1000000000))", "53200"),
    ],
)
def test_client_has_no_privileges_and_limited_memory(connection, sql, sqlstate):
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate
    assert fetch_count(connection) == 1000


def test_client_can_signal_only_the_gateways_sessions(connection):
    sql = "SELECT pg_cancel_backend(backend_pid()), pg_terminate_backend(backend_pid()), pg_sleep(0.01)"
    assert connection.execute(sql).fetchone() == (False, False, "")


@pytest.mark.parametrize(
    "sql", ["SELECT pg_sleep(3600)", r"SELECT repeat('a', 999) ~ '^(.*)(.*)(.*)(.*)\1\2\3\4$' FROM freight"]
)
def test_statement_timeout_applies(connection, sql):
    connection.execute("SET statement_timeout = 200")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        connection.execute(sql)


def test_configured_directory_must_have_the_pinned_version(tmp_path):
    with pytest.raises(ConfigError, match="no `postgres` program of version 18"):
        programs.locate_programs(tmp_path)


def test_offline_machine_is_told_what_to_install(tmp_path, monkeypatch):
    def fail_installation(*_):
        raise CrossfeedError("Cannot install:\nno route to host")

    monkeypatch.setenv(binaries.CACHE_DIRECTORY_VARIABLE, str(tmp_path))
    monkeypatch.setattr(binaries, "_run_installer", fail_installation)
    monkeypatch.setattr(programs, "read_version", lambda _: "15.4")
    with pytest.raises(ConfigError, match=r"(?s)no route to host.*postgresql-18.*postgres_directory"):
        programs.locate_programs.__wrapped__(None)


def test_killed_server_leaves_no_system_v_segment(tmp_path):
    def list_segment_ids():
        return [line.split()[1] for line in Path("/proc/sysvipc/shm").read_text().splitlines()]

    server = PostgresServer(tmp_path / "postgres")
    try:
        server.ensure_running()
        _, segment_id = (server.directory / "postmaster.pid").read_text().splitlines()[6].split()
        wait_until(lambda: segment_id in list_segment_ids())
        get_postmaster(server.directory).kill()
        wait_until(lambda: segment_id not in list_segment_ids())
    finally:
        server.stop()


def test_description_that_waits_for_a_lock_lets_other_threads_run(tmp_path, monkeypatch):
    server = PostgresServer(tmp_path / "postgres")
    with contextlib.ExitStack() as stack:
        stack.callback(server.stop)
        owner = stack.enter_context(server.connect_as_owner())
        connection = stack.enter_context(server.borrow_connection("analyst", {}))
        pool = stack.enter_context(ThreadPoolExecutor())
        owner.run_script("CREATE TABLE items (id integer)")

        def release_lock():
            wait_until(lambda: owner.fetch_rows("SELECT 1 FROM pg_lock_status() WHERE NOT granted"))
            owner.run_script("COMMIT")

        def lock_after_parsing(result):
            monkeypatch.undo()
            owner.run_script("BEGIN; LOCK items")
            pool.submit(release_lock)
            return result

        monkeypatch.setattr(connection, "_check_result", lock_after_parsing)
        assert connection.describe_statement("TABLE items").fname(0) == b"id"


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_damaged_catalog_changes_no_answer(gateway, damage, caplog, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.sql.postgres.server._FILE_CHECK_INTERVAL_SECONDS", 0)
    gateway.connect().close()  # The server has started.
    directory = gateway.database.cache_directory / "postgres"
    [path] = directory.glob("base/*/2617")  # pg_operator
    if damage == "delete":
        shutil.rmtree(directory / "base")
    elif damage == "truncate":
        os.truncate(path, 8192)
    else:
        flip_operator_names(directory)
    with gateway.connect() as connection:
        assert connection.execute("SELECT count(*) FROM freight WHERE order_id > 899").fetchone() == (100,)
    assert ("discarding the data directory" in caplog.text) == (damage != "flip")  # No page is read again.


def zero_cast_page(directory):
    [path] = directory.glob("base/*/2605")  # pg_cast. Without this page, `true::text` gives "t".
    with path.open("r+b") as file:
        file.seek(8192)
        file.write(bytes(8192))


def flip_operator_names(directory):
    [path] = directory.glob("base/*/2617")
    with path.open("r+b") as file:  # A concurrent check must not find the file truncated.
        file.write(path.read_bytes().replace(b">" + bytes(63), b"<" + bytes(63)))


@pytest.mark.parametrize("damage_directory", [zero_cast_page, flip_operator_names])
@pytest.mark.parametrize("is_running", [True, False])
def test_damaged_page_is_never_used(tmp_path, monkeypatch, damage_directory, is_running):
    def create_damaged_directory(directory, program_directory):
        monkeypatch.undo()
        create_data_directory(directory, program_directory)
        damage_directory(directory)

    server = PostgresServer(tmp_path / "postgres")
    try:
        if is_running:
            server.ensure_running()
            damage_directory(server.directory)
        else:
            monkeypatch.setattr(
                f"{PostgresServer.__module__}.create_data_directory", create_damaged_directory
            )
            assert server.ensure_running() == 2
        with server.borrow_connection("analyst", {}) as connection:
            assert connection.fetch_rows("SELECT true::text, 2 > 1") == [["true", "t"]]
    finally:
        server.stop()


@pytest.mark.parametrize("pattern", ["base/*/[0-9]*", "global/[0-9]*", "pg_xact/*", "**/pg_internal.init"])
def test_zeroed_files_change_no_definition_of_a_view(gateway, pattern):
    sql = (
        "SELECT attname FROM pg_attribute WHERE attrelid::int + 0 = 'freight'::regclass::int ORDER BY attnum"
    )
    with gateway.connect() as connection:
        assert fetch_count(connection) == 1000
        [server] = gateway.context.analyzers.list_servers()
        with server.connect_as_owner() as owner:
            owner.run_script("CHECKPOINT")
        for path in server.directory.glob(pattern):
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
        with server.connect("crossfeed") as new_backend:
            assert new_backend.execute(sql).fetchall() == [("order_id",), ("amount",), ("tier",), ("day",)]
        assert connection.execute("SELECT min((order_id >= 0)::text) FROM freight").fetchone() == ("true",)


def test_damaged_relation_cache_file_is_never_used(tmp_path):
    server = PostgresServer(tmp_path / "postgres")
    try:
        server.ensure_running()
        [path] = server.directory.glob("base/*/pg_internal.init")
        content = path.read_bytes()
        server.connect("analyst").close()
        assert path.read_bytes() == content
        path.write_bytes(content.replace(b"relpages", b"relpager"))
        with server.connect("analyst") as connection:
            assert "relpages" in connection.execute("SELECT to_json(c) FROM pg_class c").fetchone()[0]
    finally:
        server.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PostgreSQL's temporary files have no checksum")
def test_damaged_temporary_file_changes_no_answer(shared_gateway, connection):
    sql = "SELECT repeat('a', 100) || n FROM generate_series(1, 100000) n ORDER BY n DESC"
    connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}; FETCH c")
    [path] = shared_gateway.database.cache_directory.glob("postgres/base/pgsql_tmp/*")
    path.write_bytes(path.read_bytes().replace(b"a" * 100, b"c" + b"a" * 99))
    with contextlib.suppress(psycopg.Error):
        assert {text[0] for (text,) in connection.execute("FETCH ALL c")} == {"a"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="file sizes are checked at an interval")
def test_catalog_that_is_truncated_between_checks_changes_no_answer(gateway, monkeypatch):
    sql = "SELECT count(oprcode) FROM pg_operator"
    with gateway.connect() as connection:
        expected = connection.execute(sql).fetchone()
        [server] = gateway.context.analyzers.list_servers()
        monkeypatch.setattr(server, "_next_file_check_at", math.inf)
        [path] = server.directory.glob("base/*/2617")
        os.truncate(path, 8192)
        with contextlib.suppress(psycopg.Error):
            assert connection.execute(sql).fetchone() == expected


def test_catalog_that_outgrows_the_shared_buffers_is_created_again(gateway, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.sql.postgres.analyzer._MAX_CATALOG_BYTES", 0)
    with gateway.connect() as connection:
        assert fetch_count(connection) == 1000
        load_view(gateway.database, "other", "SELECT 7 AS id")
        assert connection.execute("TABLE other").fetchall() == [(7,)]
    assert [server.start_count for server in gateway.context.analyzers.list_servers()] == [2]


def test_server_runs_in_memory_while_the_disk_is_full(tmp_path, monkeypatch):
    server = PostgresServer(tmp_path / "postgres")
    try:
        with pytest.raises(ConnectionLostError), server.connect_as_owner() as owner:
            monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
            owner.run_script("DO $$ BEGIN RAISE disk_full; END $$")
        with server.connect_as_owner() as owner:
            [(process_id,)] = owner.fetch_rows("SELECT backend_pid()")
            memory_directory = Path(psutil.Process(int(process_id)).cwd())
        assert memory_directory.parent == Path("/dev/shm")
    finally:
        server.stop()
    assert not memory_directory.exists()


def test_cancellation_interrupts_a_function_of_a_view(gateway):
    def list_backends(condition="true"):
        with gateway.database._fallback_server.connect_as_owner() as owner:
            return owner.fetch_rows(
                "SELECT pid FROM pg_stat_get_activity(NULL) "  # pg_stat_activity lists clients' sessions.
                f"WHERE pg_get_userbyid(usesysid) ~ 'fallback' AND {condition}"
            )

    with gateway.connect() as connection, ThreadPoolExecutor() as pool:
        query = pool.submit(
            connection.execute, "SELECT sum(length(factorial(25000 + order_id)::text)) FROM freight"
        )
        wait_until(lambda: list_backends("backend_xmin IS NOT NULL"))
        connection.cancel_safe()
        assert isinstance(query.exception(), errors.QueryCanceled)
        # An interrupted connection is closed, while one that has finished its vector returns to the pool.
        wait_until(lambda: not list_backends())


def test_missing_file_that_a_client_names_is_no_damage(shared_gateway, connection):
    postmaster = get_postmaster(shared_gateway.database.cache_directory / "postgres")
    with pytest.raises(errors.UndefinedFile):
        connection.execute("SELECT pg_tablespace_location(1)")
    assert not has_ended(postmaster)
