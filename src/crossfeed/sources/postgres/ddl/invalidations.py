"""Detection of DDL that leaves no trace in the catalog, through the server's cache invalidations.

A partition or child that joins a table invalidates its parent, and can leave only after that invalidation has
been sent. The server analyzes a prepared statement again if one of its `regclass` constants was invalidated,
and the analysis converts the literal `now`. So that value changes with each such DDL statement, and reading
it locks no table. It also changes with some harmless events, such as ANALYZE or DDL on any schema.
"""

from collections.abc import Set
from datetime import datetime

from crossfeed.sources.postgres.client.connection import Connection

_STATEMENT_NAME = "crossfeed_invalidation"


class InvalidationProbe:
    def __init__(self) -> None:
        self._connection: Connection | None = None
        self._oids: Set[int] = frozenset()
        self._analysis_time: datetime | None = None

    def detect_invalidation(self, connection: Connection, oids: Set[int]) -> bool:
        """Return whether one of the relations `oids` may have been invalidated since the last call."""
        previous, self._analysis_time = self._analysis_time, self._fetch_analysis_time(connection, oids)
        return self._analysis_time != previous

    def _fetch_analysis_time(self, connection: Connection, oids: Set[int]) -> datetime | None:
        if not oids:
            return None
        if connection is not self._connection or oids != self._oids:
            if connection is self._connection:
                connection.fetch_results(f"DEALLOCATE {_STATEMENT_NAME}")
            constants = ", ".join(f"'{oid}'::regclass" for oid in oids)
            connection.query(
                f"PREPARE {_STATEMENT_NAME} AS SELECT 'now'::timestamptz, cardinality(ARRAY[{constants}])"
            )
            self._connection, self._oids = connection, oids
        return connection.query(f"EXECUTE {_STATEMENT_NAME}")[0][0]
