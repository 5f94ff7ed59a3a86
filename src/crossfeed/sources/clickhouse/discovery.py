"""The tables that `crossfeed init` offers, each with its sorting key as the primary key."""

from collections.abc import Iterator
from contextlib import closing
from typing import Any

from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.context import ShardContext
from crossfeed.sources.discovery import DiscoveredTable, guess_primary_key


def discover_tables(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    with closing(Client(context)) as client:
        rows = client.fetch_table(
            "SELECT table, name, is_in_sorting_key FROM system.columns WHERE database = currentDatabase() "
            "ORDER BY table, position"
        ).to_pylist()
    for table in dict.fromkeys(row["table"] for row in rows):
        columns = {row["name"].decode(): row["is_in_sorting_key"] for row in rows if row["table"] == table}
        sorting_key = [name for name, is_in_key in columns.items() if is_in_key]
        name = table.decode()
        yield DiscoveredTable(
            (name,), {"primary_key": sorting_key} if sorting_key else guess_primary_key(name, list(columns))
        )
