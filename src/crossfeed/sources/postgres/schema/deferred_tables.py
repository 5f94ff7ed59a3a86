"""Tables that a session leaves out, so that the log goes on for the others.

A table is deferred if the role lacks a privilege for it, or if a lock keeps the publication from being
changed for it. Each checkpoint has the cause as the table's error, so only its views wait. Once the cause has
gone the session ends, and the next one captures the table as a new one, with a gap.

A partition that is left as it was can have a filter, so its parent is then deferred too.
"""

import time
from collections.abc import Sequence

from crossfeed.model.errors import ConfigError, ProblemList, TableRedefinedError, TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool
from crossfeed.sources.postgres.prerequisites import check_server_and_columns, find_missing_privileges
from crossfeed.sources.postgres.schema.catalog import Catalog, fetch_catalog
from crossfeed.sources.postgres.schema.publication import (
    add_table,
    list_other_tables,
    remove_tables,
)
from crossfeed.sources.postgres.schema.publication_filters import is_filter_sufficient, update_filters

_CHECK_INTERVAL_SECONDS = 2.0
_LOCKS_QUERY = """
SELECT 1 FROM pg_locks
WHERE relation = ANY(%s::oid[]) AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
"""


class DeferredTables:
    """Decides which of `tables` a session captures.

    Attributes:
        errors: By the name of each deferred table, the cause.
    """

    def __init__(self, tables: Sequence[TableSchema]) -> None:
        self.errors: dict[str, str] = {}
        self._tables = tables
        self._unauthorized_tables: list[TableSchema] = []
        self._locked_oids: list[list[int]] = []  # The relations of each postponed change to the publication.
        self._filtered_names: list[str] = []
        self._next_check_time = 0.0

    @property
    def captured_tables(self) -> list[TableSchema]:
        return [table for table in self._tables if table.name not in self.errors]

    def check_prerequisites(self, connection: Connection, catalog: Catalog) -> None:
        """Defer the tables that lack a privilege, unless all do. Raise `ConfigError` for other problems."""
        check_server_and_columns(connection, catalog, self._tables)
        all_problems = ProblemList()
        for table in self._tables:
            if problems := list(find_missing_privileges(connection, catalog, table, self._tables)):
                self.errors[table.name] = str(problems[0])
                self._unauthorized_tables.append(table)
                for problem in problems:
                    all_problems.add(problem)
        if not self.captured_tables:
            all_problems.raise_errors()

    def update_publication(self, connection: Connection, catalog: Catalog) -> None:
        """Change the publication one table at a time, and postpone each change that is locked."""
        locked_names = [
            table.name for table in self.captured_tables if not add_table(connection, catalog, table)
        ]
        for name in update_filters(connection, self._tables, {*self.errors, *locked_names}):
            table = next(item for item in self._tables if item.name == name)
            if is_filter_sufficient(connection, catalog, table):
                self._locked_oids.append([catalog.tables[name].root.oid])
            else:
                locked_names.append(name)
        for name in locked_names:
            self.errors[name] = (
                f"{connection.context.label}: table {name!r} cannot be published while VACUUM, CREATE INDEX "
                "or other DDL holds a lock on it (see pg_locks)"
            )
            tree = catalog.tables[name]
            self._locked_oids.append([relation.oid for relation in (tree.root, *tree.children)])
        other_tables = list_other_tables(connection, catalog)
        removed_names = remove_tables(connection, [name for _, name in other_tables])
        self._locked_oids += [[oid] for oid, name in other_tables if name not in removed_names]
        self._filtered_names = _find_filtered_tables(
            connection, [table.name for table in self.captured_tables]
        )
        for name in self._filtered_names:
            self.errors[name] = (
                f"{connection.context.label}: a partition or child of table {name!r} is still published with "
                "a row filter or a column list"
            )
        if self.errors and not self.captured_tables:
            raise TransientError(min(self.errors.values()))

    def check_causes(self, pool: ConnectionPool) -> None:
        """Raise `TableRedefinedError` if a new session can do what this one has postponed."""
        if not (self.errors or self._locked_oids) or time.monotonic() < self._next_check_time:
            return
        self._next_check_time = time.monotonic() + _CHECK_INTERVAL_SECONDS
        with pool.acquire_reserved() as connection:
            is_blocked = all(connection.query(_LOCKS_QUERY, [oids]) for oids in self._locked_oids) and all(
                self._lacks_privilege(connection, table) for table in self._unauthorized_tables
            )
            is_blocked &= _find_filtered_tables(connection, self._filtered_names) == self._filtered_names
        if not is_blocked:
            raise TableRedefinedError(f"{pool.context.label}: the lock or the grants of a table have changed")

    def _lacks_privilege(self, connection: Connection, table: TableSchema) -> bool:
        """Return whether a missing privilege is still the only problem of `table`."""
        catalog = fetch_catalog(connection, [table.name]).catalog
        try:
            check_server_and_columns(connection, catalog, [table])
        except ConfigError:
            return False
        return any(find_missing_privileges(connection, catalog, table, [table]))


def _find_filtered_tables(connection: Connection, names: Sequence[str]) -> list[str]:
    tables = fetch_catalog(connection, names).catalog.tables if names else {}
    return [name for name, table in tables.items() if table.filtered_descendants]
