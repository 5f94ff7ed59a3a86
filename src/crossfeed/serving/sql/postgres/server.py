"""Runs a private PostgreSQL server, and pools connections to it.

The server listens only on a socket inside its data directory, which no other user can enter. It holds nothing
that must survive, so it starts again from a new data directory after a crash, a failed page checksum or a
failed write. It cannot run without writing, so on a full disk that directory is in shared memory.

A page of zeros passes PostgreSQL's checksum, and reads as empty. So every page is loaded into the shared
buffers at the start, and the files are checked after that. A page that is added later begins in a buffer.
PostgreSQL evicts none while a buffer is free, so it never reads a page from the disk again.
"""

import errno
import logging
import os
import signal
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import psycopg

from crossfeed.model.errors import ConfigError, LocalDiskError
from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.postgres.connection import Connection, ConnectionLostError, DataDirectoryError
from crossfeed.serving.sql.postgres.data_directory import (
    OWNER_ROLE,
    WORKING_DIRECTORY,
    create_data_directory,
    create_memory_directory,
    find_truncated_file,
    find_zeroed_file,
    has_free_space,
    read_relation_caches,
    remove_changed_caches,
    remove_data_directories,
)
from crossfeed.serving.sql.postgres.programs import (
    INSTALLATION_HINT,
    locate_programs,
    read_version,
    release_segment_on_exit,
    spawn_program,
)

SHARED_BUFFER_BYTES = 128 * 2**20  # Only the buffers in use take memory.
_MAX_IDLE_CONNECTION_COUNT = 16
_POLL_INTERVAL_SECONDS = 0.005
_FILE_CHECK_INTERVAL_SECONDS, _FILE_CHECK_SECONDS = 1.0, 0.02
_SLOW_CONNECT_SECONDS = 1.0
_PING_TIMEOUT_SECONDS = 5
_SETTINGS = {
    "listen_addresses": "",
    "unix_socket_directories": WORKING_DIRECTORY,
    "port": 5432,
    "max_connections": 200,
    "restart_after_crash": "off",
    "default_transaction_read_only": "on",
    "default_transaction_isolation": "repeatable read",
    # Ends a statement whose connection the gateway has closed.
    "client_connection_check_interval": "1s",
    "deadlock_timeout": "50ms",
    "temp_file_limit": "1GB",
    "shared_buffers": f"{SHARED_BUFFER_BYTES}B",
    "huge_pages": "off",
    "timezone": "UTC",
    "jit": "off",
    # Neither the log nor `pg_stat_activity` shows clients' queries.
    "log_min_messages": "fatal",
    "log_min_error_statement": "panic",
    "track_activities": "off",
    # These save background processes.
    "autovacuum": "off",
    "io_method": "sync",
    "max_worker_processes": 0,
    "max_logical_replication_workers": 0,
    "max_wal_senders": 0,
    "wal_level": "minimal",
}
_LOAD_PAGES_SQL = """
    BEGIN; CREATE EXTENSION pg_prewarm SCHEMA pg_catalog;
    SELECT sum(pg_prewarm(oid)) FROM pg_class WHERE pg_relation_filenode(oid) IS NOT NULL; ROLLBACK
"""

_logger = logging.getLogger(__name__)


class PostgresServer:
    """Starts on first use, and again on the first use after a crash. Thread-safe.

    `program_directory` is `gateway.postgres_directory`.
    """

    def __init__(self, directory: Path, program_directory: Path | None = None) -> None:
        self.directory = directory
        self.program_directory = program_directory
        self._lock = threading.RLock()
        self._process: subprocess.Popen[bytes] | None = None
        self.start_count = 0
        self._start_error: str | None = None
        self._directory_descriptor = -1
        self._next_file_check_at = 0.0
        self._data_directory = directory
        self._relation_caches: dict[Path, bytes] = {}
        self._role_names: set[str] = set()
        self._idle_connections: deque[Connection] = deque()
        self._busy_connections: set[Connection] = set()
        self._connect_times: dict[int, float] = {}  # When each thread in `_open_connection` entered it.

    @property
    def version(self) -> str:
        return read_version(locate_programs(self.program_directory))

    def find_problem(self) -> str | None:
        """Return why the server cannot answer. It takes no lock, so it never blocks."""
        with suppress(psutil.Error):
            process = self._process
            if process and psutil.Process(process.pid).status() == psutil.STATUS_STOPPED:
                return "is paused"
        return self._start_error and f"cannot start: {self._start_error}"

    def resume_backends(self) -> None:
        """Call periodically, since the gateway's own statements have no cancellation. It never blocks."""
        for connection in self._busy_connections.copy():
            connection.resume_backend()
        process, started_at = self._process, min(self._connect_times.copy().values(), default=None)
        if process and started_at and time.monotonic() - started_at > _SLOW_CONNECT_SECONDS:
            _resume_process_tree(process)  # A backend reports its id only once it is ready.

    def restart_if_ended(self) -> None:
        """Keep `find_problem` current while no query uses the server."""
        process = self._process
        if self._start_error or (process and process.poll() is not None):
            with suppress(ConfigError, LocalDiskError, OSError):
                self.ensure_running()

    def ensure_running(self) -> int:
        """Return how many times the server has started. Raises ConfigError or LocalDiskError."""
        with self._lock:
            if self._process and self._process.poll() is not None:
                _logger.warning("restarting the PostgreSQL server in %s, which has ended", self.directory)
                self.stop()
            if self._process and time.monotonic() >= self._next_file_check_at:
                self._check_files()
            if self._process is None:
                try:
                    self._start_process()
                except (ConfigError, LocalDiskError, OSError) as error:
                    self._start_error = str(error)
                    raise
                self._start_error = None
            return self.start_count

    def stop(self) -> None:
        with self._lock:
            while self._idle_connections:
                self._idle_connections.pop().close()
            if process := self._process:
                self._process = None
                process.send_signal(signal.SIGQUIT)
                while process.poll() is None:
                    _resume_process_tree(process)
                    time.sleep(_POLL_INTERVAL_SECONDS)
                os.close(self._directory_descriptor)
                remove_data_directories(self.directory)

    def connect(self, user_name: str) -> psycopg.Connection:
        """Return a new connection of an unprivileged role, which is created if necessary."""
        with self._lock:
            self.ensure_running()
            if user_name not in self._role_names:
                with self.connect_as_owner() as owner:
                    # CREATE ROLE refuses names such as `public`. The name of an existing role is an error.
                    owner.run_script(
                        'CREATE ROLE "new role" LOGIN CONNECTION LIMIT 100; UPDATE pg_authid '
                        f"SET rolname = {quote_literal(user_name)} WHERE rolname = 'new role'"
                    )
                self._role_names.add(user_name)
        return self._open_connection(user_name)

    @contextmanager
    def connect_as_owner(self) -> Iterator[Connection]:
        """Yield a superuser's connection, which must never get a client's SQL."""
        with self._use_server(), self._open_owner_connection() as owner:
            try:
                yield owner
            except SqlError as error:
                if error.state == SqlState.DISK_FULL:
                    raise DataDirectoryError(error.message) from None
                raise

    @contextmanager
    def borrow_connection(self, user_name: str, settings: Mapping[str, str]) -> Iterator[Connection]:
        """Yield a pooled connection of the unprivileged role `user_name`, with `settings` applied."""
        with self._use_server() as start_count:
            connection = self._take_idle_connection(user_name, settings)
            connection = connection or Connection(self.connect(user_name), user_name)
            try:
                with self._track_connection(connection):
                    connection.apply_settings(settings)
                    yield connection
            finally:
                self._return_connection(connection, start_count)

    @contextmanager
    def _open_owner_connection(self) -> Iterator[Connection]:
        with (
            self._open_connection(OWNER_ROLE, "-c default_transaction_read_only=off") as connection,
            self._track_connection(owner := Connection(connection, OWNER_ROLE)),
        ):
            yield owner

    @contextmanager
    def _track_connection(self, connection: Connection) -> Iterator[None]:
        self._busy_connections.add(connection)
        try:
            yield
        finally:
            self._busy_connections.remove(connection)

    def _check_files(self) -> None:
        """Each system call gives up the GIL, so a busy process checks less often."""
        started_at = time.monotonic()
        if path := find_truncated_file(self._data_directory, locate_programs(self.program_directory)):
            self._discard_directory(f"{path} is truncated or missing")
        slowdown = max((time.monotonic() - started_at) / _FILE_CHECK_SECONDS, 1)
        self._next_file_check_at = started_at + slowdown * _FILE_CHECK_INTERVAL_SECONDS

    def _discard_directory(self, cause: str) -> None:
        _logger.error("discarding the data directory %s: %s", self._data_directory, cause)
        self.stop()

    @contextmanager
    def _use_server(self) -> Iterator[int]:
        """Yield the result of `ensure_running`, and stop that server if the body finds its files unusable."""
        with translate_server_errors():
            start_count = self.ensure_running()
            try:
                yield start_count
            except DataDirectoryError as error:
                with self._lock:
                    if self._process and start_count == self.start_count:
                        self._discard_directory(error.detail)
                raise

    def _take_idle_connection(self, user_name: str, settings: Mapping[str, str]) -> Connection | None:
        while True:
            with self._lock:
                candidates = [
                    item
                    for item in self._idle_connections
                    if item.user_name == user_name and item.custom_names <= settings.keys()
                ]
                if not candidates:
                    return None
                connection = max(candidates, key=lambda item: item.settings == settings)
                self._idle_connections.remove(connection)
            if not connection.is_terminated:
                connection.resume_backend()
                return connection
            connection.close()

    def _return_connection(self, connection: Connection, start_count: int) -> None:
        connection.notices.clear()
        with self._lock:
            if not (connection.is_reusable and self._process and start_count == self.start_count):
                connection.close()
                return
            self._idle_connections.appendleft(connection)
            if len(self._idle_connections) > _MAX_IDLE_CONNECTION_COUNT:
                self._idle_connections.pop().close()

    def _build_connection_string(self, user_name: str, options: str = "") -> str:
        """Every parameter that matters is explicit, since libpq's defaults come from the environment."""
        return psycopg.conninfo.make_conninfo(
            # A socket's path has at most 107 bytes, which the directory's own path may exceed.
            host=f"/proc/self/fd/{self._directory_descriptor}",
            hostaddr="",
            port=5432,
            dbname="crossfeed",
            user=user_name,
            options=options,
            client_encoding="UTF8",
            channel_binding="disable",
            gssencmode="disable",
            require_auth="none",
            target_session_attrs="any",
        )

    def _open_connection(self, user_name: str, options: str = "") -> psycopg.Connection:
        if process := self._process:  # Nothing could interrupt the wait for a paused server.
            process.send_signal(signal.SIGCONT)
        remove_changed_caches(self._relation_caches)
        self._connect_times[threading.get_ident()] = time.monotonic()
        try:
            return psycopg.connect(self._build_connection_string(user_name, options), autocommit=True)
        except psycopg.OperationalError as error:  # It has no SQLSTATE.
            if "too many " in str(error) or "connection slots" in str(error):
                message = "too many statements are running in the gateway's PostgreSQL"
                raise SqlError(SqlState.TOO_MANY_CONNECTIONS, message, "close half-read cursors") from None
            raise DataDirectoryError(str(error)) from None
        finally:
            del self._connect_times[threading.get_ident()]

    def _start_process(self) -> None:
        programs = locate_programs(self.program_directory)
        remove_data_directories(self.directory)
        if has_free_space(self.directory):
            try:
                return self._start_in_directory(self.directory, programs)
            except (ConfigError, OSError) as error:
                # PostgreSQL's programs remove their files when they fail, which frees some space again.
                if os.strerror(errno.ENOSPC) not in str(error) and has_free_space(self.directory):
                    raise
                remove_data_directories(self.directory)
        _logger.warning("the disk of %s is full, so that directory is kept in memory", self.directory)
        try:
            self._start_in_directory(create_memory_directory(self.directory), programs)
        except (ConfigError, OSError) as error:
            remove_data_directories(self.directory)
            raise LocalDiskError(
                f"the disk of {self.directory} is full, and PostgreSQL cannot run in memory: {error}",
                "Free space in storage.local_directory.",
            ) from None

    def _start_in_directory(self, directory: Path, programs: Path, is_retry: bool = False) -> None:
        create_data_directory(directory, programs)
        self._data_directory = directory
        options = [f"--{name}={value}" for name, value in _SETTINGS.items()]
        log_path = directory / "server.log"
        with log_path.open("wb") as log:
            self._process = spawn_program(
                [programs / "postgres", "-D", WORKING_DIRECTORY, *options],
                directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self._directory_descriptor = os.open(directory, os.O_PATH)
        self.start_count += 1
        self._role_names.clear()
        self._relation_caches = {}
        connection_string = (
            f"{self._build_connection_string(OWNER_ROLE)} connect_timeout={_PING_TIMEOUT_SECONDS}"
        )
        while psycopg.pq.PGconn.ping(connection_string.encode()) != psycopg.pq.Ping.OK:
            if self._process.poll() is not None:
                output = log_path.read_text(errors="replace").strip()
                self.stop()
                raise ConfigError(f"{programs / 'postgres'} did not start: {output[-500:]}")
            _resume_process_tree(self._process)
            time.sleep(_POLL_INTERVAL_SECONDS)
        release_segment_on_exit(directory)
        try:
            self._load_pages(programs)
        except SqlError as error:
            self._discard_directory(cause := error.detail or error.message)
            if is_retry:
                hint = None if isinstance(error, ConnectionLostError) else INSTALLATION_HINT
                raise ConfigError(f"PostgreSQL cannot load {directory}: {cause}", hint) from None
            self._start_in_directory(directory, programs, is_retry=True)

    def _load_pages(self, programs: Path) -> None:
        with translate_server_errors(), self._open_owner_connection() as owner:
            self._relation_caches = read_relation_caches(self._data_directory)
            owner.run_script(_LOAD_PAGES_SQL)
        if path := find_zeroed_file(self._data_directory, programs):
            raise DataDirectoryError(f"{path} has a page of zeros")


def _resume_process_tree(process: subprocess.Popen[bytes]) -> None:
    """`psutil.Process.children` reads a file of every process, which would block the caller's event loop."""
    process.send_signal(signal.SIGCONT)
    with suppress(OSError):  # The next call continues if a process has just ended.
        for child_id in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
            os.kill(int(child_id), signal.SIGCONT)


@contextmanager
def translate_server_errors() -> Iterator[None]:
    try:
        yield
    except psycopg.OperationalError as error:
        raise ConnectionLostError from error
    except (ConfigError, LocalDiskError) as error:
        raise SqlError(SqlState.CANNOT_CONNECT_NOW, error.message, error.hint) from None
