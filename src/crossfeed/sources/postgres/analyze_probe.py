"""Detection of ANALYZE, which clears the flag that shows that a table has had an inheritance child.

From PostgreSQL 15, ANALYZE stores its time in shared memory before it clears that flag. PostgreSQL 14 reports
it late, and a reader can wait for the statistics collector for 10 seconds. So nothing is detected there.
"""

from crossfeed.sources.postgres.connection import Connection

_SHARED_STATISTICS_VERSION = 150000
_TIMES_QUERY = """
SELECT pg_stat_get_last_analyze_time(%(oid)s::oid), pg_stat_get_last_autoanalyze_time(%(oid)s::oid),
    pg_stat_get_db_stat_reset_time(oid)
FROM pg_database WHERE datname = current_database()
"""


class AnalyzeProbe:
    def __init__(self) -> None:
        self._times: dict[int, tuple[object, ...]] = {}

    def detect_analyze(self, connection: Connection, oid: int) -> bool:
        """Return whether the table `oid` may have been analyzed since the last call with that `oid`."""
        if connection.info.server_version < _SHARED_STATISTICS_VERSION:
            return False
        previous = self._times.get(oid)
        [self._times[oid]] = connection.query(_TIMES_QUERY, {"oid": oid})
        return self._times[oid] != previous
