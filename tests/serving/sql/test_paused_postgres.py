"""A paused process of a private PostgreSQL does not block the statement that needs it."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import psycopg
import pytest

from crossfeed.serving.errors import SqlError
from crossfeed.serving.sql.postgres.connection import Connection
from crossfeed.serving.sql.postgres.programs import spawn_program
from crossfeed.serving.sql.postgres.server import PostgresServer
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def server(tmp_path):
    server = PostgresServer(tmp_path / "postgres")
    yield server
    server.stop()


@pytest.fixture
def executor():
    with ThreadPoolExecutor(1) as executor:
        yield executor


@pytest.fixture
def pause_process(executor):
    """Resume the processes before `executor` waits for its thread."""
    processes = []

    def pause_process(process_id):
        processes.append(process := psutil.Process(process_id))
        # A gateway may resume the process between two checks.
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED or process.suspend())

    yield pause_process
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.resume()


def test_paused_processes_are_resumed_when_needed(server, executor, pause_process):
    def get_backend_id(user_name):
        with server.borrow_connection(user_name, {}) as connection:
            assert connection.fetch_rows("SELECT initcap('a')") == [["A"]]
            return connection._process_id

    backend_id = get_backend_id("first")
    postmaster_id = psutil.Process(backend_id).ppid()
    pause_process(backend_id)
    assert executor.submit(get_backend_id, "first").result(timeout=30) == backend_id
    pause_process(postmaster_id)
    assert executor.submit(get_backend_id, "second").result(timeout=30) != backend_id
    pause_process(postmaster_id)
    executor.submit(server.stop).result(timeout=30)


def test_interrupt_ends_the_statement_of_a_paused_backend(server, executor, pause_process):
    def interrupt_statement():
        connection.interrupt()
        return future.done()

    connection = Connection(server.connect("reader"), "reader")
    pause_process(connection._process_id)
    future = executor.submit(connection.fetch_rows, "SELECT pg_sleep(60)")
    wait_until(interrupt_statement)
    connection.close()
    with pytest.raises(SqlError, match="canceling statement"):
        future.result()


def test_timeout_applies_to_a_backend_that_pauses_in_an_internal_statement(
    connection, executor, pause_process, monkeypatch
):
    def pause_and_apply_settings(backend, settings):
        patch.undo()
        pause_process(backend._process_id)
        backend.settings = None
        backend.apply_settings(settings)

    connection.execute("SELECT 1; SET statement_timeout = '2s'")
    with monkeypatch.context() as patch, suppress(psycopg.errors.QueryCanceled):
        patch.setattr(Connection, "apply_settings", pause_and_apply_settings)
        assert executor.submit(connection.execute, "SELECT 1").result(timeout=30).fetchone() == (1,)
    with monkeypatch.context() as patch:
        patch.setattr(Connection, "apply_settings", pause_and_apply_settings)
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            executor.submit(connection.execute, "SELECT pg_sleep(60)").result(timeout=30)


@pytest.mark.parametrize("process_name", ["postmaster", "backend"])
def test_process_that_pauses_while_a_connection_opens_is_resumed(
    server, executor, pause_process, monkeypatch, process_name
):
    def pause_and_connect(*arguments, **options):
        monkeypatch.undo()
        if process_name == "postmaster":
            pause_process(postmaster.pid)
            is_paused.set()
        return psycopg.connect(*arguments, **options)

    def resume_backends():
        server.resume_backends()
        return future.done()

    server.connect("reader").close()
    postmaster, is_paused = psutil.Process(server._process.pid), threading.Event()
    with server.connect_as_owner() as owner:
        owner.run_script("BEGIN; LOCK pg_db_role_setting")  # A new backend reads it before it is ready.
        monkeypatch.setattr(psycopg, "connect", pause_and_connect)
        future = executor.submit(server.connect, "reader")
        if process_name == "backend":
            rows = wait_until(lambda: owner.fetch_rows("SELECT pid FROM pg_lock_status() WHERE NOT granted"))
            pause_process(int(rows[0][0]))
        else:
            wait_until(is_paused.is_set)
    wait_until(resume_backends, timeout=30)
    with future.result() as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_server_that_pauses_during_its_start_is_resumed(server, executor, pause_process, monkeypatch):
    def spawn_paused_program(*arguments, **options):
        process = spawn_program(*arguments, **options)
        pause_process(process.pid)
        return process

    monkeypatch.setattr("crossfeed.serving.sql.postgres.server.spawn_program", spawn_paused_program)
    assert executor.submit(server.ensure_running).result(timeout=60) == 1


def test_server_that_is_paused_during_its_stop_is_resumed(server, executor, pause_process, monkeypatch):
    server.ensure_running()
    process = server._process
    send_signal = process.send_signal

    def drop_first_resumption(number):
        """This has the effect of a second pause directly after it."""
        if number == signal.SIGCONT:
            monkeypatch.undo()
        else:
            send_signal(number)

    pause_process(process.pid)
    monkeypatch.setattr(process, "send_signal", drop_first_resumption)
    executor.submit(server.stop).result(timeout=30)
    assert process.returncode is not None
