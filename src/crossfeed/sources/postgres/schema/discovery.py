"""The tables that `crossfeed init` offers."""

from collections.abc import Iterator
from contextlib import closing
from typing import Any

from crossfeed.sources.context import ShardContext
from crossfeed.sources.discovery import MAX_TABLE_COUNT, DiscoveredTable
from crossfeed.sources.postgres.client.connection import ConnectionPool

_POSTGRES_TABLES_QUERY = """
SELECT nspname, relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND NOT relispartition AND nspname !~ '^pg_' AND nspname <> 'information_schema'
ORDER BY nspname <> 'public', 1, 2 LIMIT %s
"""


def discover_tables(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    with closing(ConnectionPool(context)) as pool, pool.acquire() as connection:
        rows = connection.query(_POSTGRES_TABLES_QUERY, [MAX_TABLE_COUNT + 1])
    for schema, table in rows:
        yield DiscoveredTable((table,) if schema == "public" else (schema, table))
