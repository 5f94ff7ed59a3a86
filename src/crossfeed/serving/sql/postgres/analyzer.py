"""Analyzes queries against the views that one group of users may read.

Each distinct set of readable views has a server of its own. A view that a user may not read does not exist in
that user's server, so no catalog, function or error message can reveal it.

An analysis must resolve names against the columns of the caller's snapshot, while other sessions may declare
newer or older ones. `_declaration` is withdrawn before any DDL starts. So if it is the same object before and
after an analysis, and the server has not restarted, the analysis has seen exactly its relations. Otherwise
the analysis is repeated under the lock, so that two such sessions cannot undo each other without end.
"""

import logging
import re
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path

from psycopg.pq.abc import PGresult

from crossfeed.config.gateway import GatewayConfig
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, AdmissionQueue, Cancellation
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.analysis.node_text import find_table_oids
from crossfeed.serving.sql.commands import build_read_only_error
from crossfeed.serving.sql.postgres.connection import Connection, ConnectionLostError
from crossfeed.serving.sql.postgres.relations import Definition, Relation, build_definitions
from crossfeed.serving.sql.postgres.server import SHARED_BUFFER_BYTES, PostgresServer, translate_server_errors
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.sql.values.catalog import Catalog
from crossfeed.serving.wire.pg_types import PgType, ResultColumn
from crossfeed.serving.wire.startup import DEFAULT_USER_NAME

_SLOT_COUNT = 8
_CACHE_BYTES = 32 * 2**20
_MAX_CATALOG_BYTES = SHARED_BUFFER_BYTES * 3 // 4
_RESTART_TIMEOUT_SECONDS = 10.0
_TREE_SETTINGS = {"debug_print_parse": "on", "debug_pretty_print": "off", "client_min_messages": "log"}
_WRITE_PATTERN = re.compile(r":(commandType\s+[^1\s]|hasForUpdate\s+true)")
_INVALID_DEFINITION_CLASSES = ("42", "54")  # Such as two names whose first 63 bytes are equal.

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class Analysis:
    """A query that PostgreSQL has accepted.

    Attributes:
        tree_text: The analyzed tree, in PostgreSQL's notation.
        relations: The views and `crossfeed` tables that the query reads, by OID.
    """

    sql: str
    tree_text: str
    parameter_types: list[PgType]
    columns: list[ResultColumn]
    relations: Mapping[int, Relation]
    catalog: Catalog


@dataclass(frozen=True)
class Caller:
    """The session for which a statement runs."""

    user_name: str
    settings: Mapping[str, str]
    cancellation: Cancellation


@dataclass(frozen=True, eq=False)
class _Declaration:
    """`oids` has None for a definition that PostgreSQL has refused."""

    start_count: int
    relations: Sequence[Relation]
    oids: Mapping[Definition, int | None]
    catalog: Catalog
    analyses: SizedCache[Analysis] = field(default_factory=lambda: SizedCache(_CACHE_BYTES))


class Analyzer:
    """Thread-safe."""

    def __init__(self, server: PostgresServer) -> None:
        self.server = server
        self._queue = AdmissionQueue(_SLOT_COUNT)
        self._lock = threading.RLock()
        self._declaration: _Declaration | None = None

    def analyze_query(
        self, caller: Caller, relations: Sequence[Relation], sql: str, type_oids: tuple[int, ...]
    ) -> Analysis:
        """Analyze `sql` in a database that has exactly `relations`."""
        deadline = time.monotonic() + _RESTART_TIMEOUT_SECONDS
        is_repeated = False
        while True:
            caller.cancellation.raise_if_canceled()
            try:
                with self._lock if is_repeated else nullcontext():
                    if analysis := self._try_analysis(caller, relations, sql, type_oids):
                        return analysis
                is_repeated = True
            except ConnectionLostError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(POLL_INTERVAL_SECONDS)

    def find_catalog(self, relations: Sequence[Relation]) -> Catalog | None:
        """Return the catalog that an analysis in `relations` would have now. Each declaration has its own."""
        with suppress(ConnectionLostError):
            return self._declare_relations(relations).catalog
        return None

    @contextmanager
    def borrow_connection(self, caller: Caller) -> Iterator[Connection]:
        """Yield a connection for short statements, which the caller's cancellation interrupts."""
        with (
            self._queue.hold_slot(caller.cancellation),
            self.server.borrow_connection(caller.user_name, caller.settings) as connection,
            caller.cancellation.allow_interrupt(connection.interrupt),
        ):
            yield connection

    def _try_analysis(
        self, caller: Caller, relations: Sequence[Relation], sql: str, type_oids: tuple[int, ...]
    ) -> Analysis | None:
        """Return None if the declared relations have changed meanwhile."""
        declaration = self._declare_relations(relations)
        key = (sql, type_oids, caller.user_name, *caller.settings.values())
        if analysis := declaration.analyses.get(key):
            return analysis
        try:
            analysis = self._run_analysis(caller, declaration, sql, type_oids)
        except SqlError:
            if self._is_current(declaration):
                raise
            return None
        if not self._is_current(declaration):
            return None
        declaration.analyses.put(key, analysis, len(sql) + len(analysis.tree_text))
        return analysis

    def _run_analysis(
        self, caller: Caller, declaration: _Declaration, sql: str, type_oids: Sequence[int]
    ) -> Analysis:
        tree_caller = Caller(caller.user_name, {**caller.settings, **_TREE_SETTINGS}, caller.cancellation)
        with self.borrow_connection(tree_caller) as connection:
            description = connection.describe_statement(sql, type_oids)
            tree_text = [notice.detail for notice in connection.notices if notice.message == "parse tree:"][
                -1
            ]
        if _WRITE_PATTERN.search(tree_text):
            raise build_read_only_error("a query that writes or locks rows")
        catalog, table_oids = declaration.catalog, find_table_oids(tree_text)
        if table_oids and not description.nfields:
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "the query must select at least one column")
        return Analysis(
            sql,
            tree_text,
            [catalog.get_type(description.param_type(index)) for index in range(description.nparams)],
            [_describe_column(description, index, catalog) for index in range(description.nfields)],
            {
                oid: definition.relation
                for definition, oid in declaration.oids.items()
                if oid and oid in table_oids and definition.relation
            },
            catalog,
        )

    def _is_current(self, declaration: _Declaration) -> bool:
        return self._declaration is declaration and self.server.start_count == declaration.start_count

    def _declare_relations(self, relations: Sequence[Relation]) -> _Declaration:
        with self._lock, translate_server_errors():
            start_count, previous = self.server.ensure_running(), self._declaration
            if previous and previous.start_count != start_count:
                previous = None
            if previous and previous.relations == relations:
                return previous
            self._declaration = None
            try:
                with self.server.connect_as_owner() as owner:
                    if previous and _measure_catalog(owner) > _MAX_CATALOG_BYTES:
                        raise ConnectionLostError  # Its dead rows would evict pages from the shared buffers.
                    oids = _replace_definitions(owner, previous.oids if previous else {}, relations)
                if self.server.start_count != start_count:
                    raise ConnectionLostError
            except SqlError:
                self.server.stop()  # Its relations are unknown.
                raise
            self._declaration = _Declaration(start_count, relations, oids, Catalog(self._read_catalog))
            return self._declaration

    def _read_catalog(self, sql: str) -> list[list[str | None]]:
        with self.server.borrow_connection(DEFAULT_USER_NAME, {"search_path": "pg_catalog"}) as connection:
            return connection.fetch_rows(sql)


class Analyzers:
    """A gateway's analyzers. Only the one for all views starts before its first use. Thread-safe."""

    def __init__(self, config: GatewayConfig, cache_directory: Path) -> None:
        self._server = PostgresServer(cache_directory / "postgres", config.postgres_directory)
        self._lock = threading.Lock()
        self._setting_defaults: dict[str, str] = {}
        self._analyzers: dict[frozenset[str] | None, Analyzer] = {None: Analyzer(self._server)}

    def start_server(self) -> None:
        """Raises ConfigError if this machine has no usable PostgreSQL."""
        self._server.ensure_running()

    def list_servers(self) -> list[PostgresServer]:
        return [analyzer.server for analyzer in list(self._analyzers.values())]

    def resume_backends(self) -> None:
        for server in self.list_servers():
            server.resume_backends()

    def stop_servers(self) -> None:
        for analyzer in self._analyzers.values():
            analyzer.server.stop()

    @property
    def version(self) -> str:
        with translate_server_errors():
            return self._server.version

    def read_setting_defaults(self) -> dict[str, str]:
        """Return the settings that any user may change, by lower-case name."""
        if not self._setting_defaults:
            sql = "SELECT lower(name), current_setting(name) FROM pg_settings WHERE context = 'user'"
            with self._server.borrow_connection(
                DEFAULT_USER_NAME, {"search_path": "pg_catalog"}
            ) as connection:
                self._setting_defaults = {
                    name or "": value or "" for name, value in connection.fetch_rows(sql)
                }
        return self._setting_defaults

    def get_analyzer(self, view_names: frozenset[str] | None) -> Analyzer:
        with self._lock:
            if view_names not in self._analyzers:
                directory = self._server.directory.with_suffix(f".{len(self._analyzers)}")
                self._analyzers[view_names] = Analyzer(
                    PostgresServer(directory, self._server.program_directory)
                )
            return self._analyzers[view_names]


def _describe_column(description: PGresult, index: int, catalog: Catalog) -> ResultColumn:
    name = (description.fname(index) or b"").decode()
    return ResultColumn(name, catalog.get_type(description.ftype(index)), description.fmod(index))


def _measure_catalog(owner: Connection) -> int:
    return int(owner.fetch_rows("SELECT pg_database_size('crossfeed')")[0][0] or 0)


def _replace_definitions(
    owner: Connection, old_oids: Mapping[Definition, int | None], relations: Sequence[Relation]
) -> dict[Definition, int | None]:
    """Change only what differs, in one transaction, since clients send OIDs back in later queries."""
    oids = {definition: old_oids.get(definition) for definition in build_definitions(relations)}
    # In a deadlock with an analysis, the analysis fails and is repeated.
    owner.run_script("BEGIN; SET LOCAL deadlock_timeout = '1h'")
    for definition, oid in reversed(list(old_oids.items())):
        if oid and definition not in oids:
            owner.run_script(definition.drop_sql)
    for definition in [definition for definition in oids if definition not in old_oids]:
        try:
            result = owner.run_script(f"SAVEPOINT definition; {definition.create_sql}")
            oids[definition] = int(result.get_value(0, 0) or 0)
        except SqlError as error:
            if not error.state.startswith(_INVALID_DEFINITION_CLASSES):
                raise
            owner.run_script("ROLLBACK TO definition")
            _logger.warning("only DuckDB's dialect can read %s: %s", definition.name, error.message)
    owner.run_script("COMMIT")
    for definition, oid in oids.items():
        if oid and definition.change_oid_sql and definition not in old_oids:
            oids[definition] = int(owner.run_script(definition.change_oid_sql).get_value(0, 0) or 0)
    return oids
