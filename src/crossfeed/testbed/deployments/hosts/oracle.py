"""The director's oracle. Source shards keep their records, and each shard of orders joins its own rows."""

import functools
from collections.abc import Mapping, Sequence

import pyarrow as pa

from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.types import quote_identifier
from crossfeed.testbed.deployments.hosts.answers import extract_filter
from crossfeed.testbed.deployments.hosts.context import HostContext, ask_members
from crossfeed.testbed.deployments.hosts.layout import SOURCE_TABLES, Member
from crossfeed.testbed.deployments.hosts.shard import decode_table
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.oracle import CHECKSUM_SQL, BaseOracle, Rows, SourceShard, run_queries
from crossfeed.testbed.record import Commits


class ShardedOracle(BaseOracle):
    def __init__(self, context: HostContext) -> None:
        self._context = context
        self._members = context.layout.members
        self._copied_selection: tuple[str, Mapping[SourceShard, int], str] | None = None

    @functools.cached_property
    def commits(self) -> dict[str, Commits]:
        commits = {}
        for source in SOURCE_TABLES:
            parts = self._context.fetch_available(self._members[source], "commits", bytes).values()
            table = pa.concat_tables(map(decode_table, parts)).sort_by("times")
            commits[source] = Commits(source, *(column.to_numpy() for column in table.columns))
        return commits

    def get_last_positions(self) -> dict[SourceShard, int]:
        return self._last_positions

    @functools.cached_property
    def _last_positions(self) -> dict[SourceShard, int]:
        shards = self._context.layout.list_shards()
        positions = self._context.fetch_available(shards, "last_position", int)
        return {(shard.role, shard.number): positions.get(shard, 0) for shard in shards}

    def compute_checksum(self, view_name: str, positions: Mapping[SourceShard, int]) -> tuple[int, str]:
        if view_name in self._context.layout.scenario.upper_views:
            sql = CHECKSUM_SQL.format(view=quote_identifier(view_name))
            [[(row_count, checksum)]] = self._run_queries([sql], view_name, positions, "true")
            return row_count, checksum
        argument = (view_name, positions)
        sums = self._context.fetch_values(self._members["erp"], "checksum", tuple[int, str], argument)
        return sum(row_count for row_count, _ in sums), str(sum(int(checksum) for _, checksum in sums))

    def compute_answers(
        self, queries: Sequence[str], view_name: str, positions: Mapping[SourceShard, int]
    ) -> list[Rows]:
        """Of the fair mix's rows, only those that a query selects are copied to this host."""
        is_filtered = self._context.layout.scenario.mix == "fair" and view_name == FREIGHT_VIEW_NAME
        condition = " OR ".join(f"({extract_filter(sql)})" for sql in queries) if is_filtered else "true"
        return self._run_queries(queries, view_name, positions, condition)

    def _run_queries(
        self, queries: Sequence[str], view_name: str, positions: Mapping[SourceShard, int], condition: str
    ) -> list[Rows]:
        directory, upper_views = self._context.directory, self._context.layout.scenario.upper_views
        copied_name = FREIGHT_VIEW_NAME if view_name in upper_views else view_name
        # The final samples differ only in positions past the last commits, so they share one copy.
        selection = (
            copied_name,
            {k: min(v, self._last_positions[k]) for k, v in positions.items()},
            condition,
        )

        def copy_rows(shard: Member) -> None:
            rows = self._context.fetch_value(shard, "view", bytes, selection)
            (directory / f"{shard.name}.parquet").write_bytes(rows)

        if selection != self._copied_selection:
            ask_members(copy_rows, self._members["erp"])
            self._copied_selection = selection
        with open_database(Optimizer.JOINS, temp_directory=str(directory / "spill")) as database:
            database.read_parquet(str(directory / "erp-*.parquet")).create_view(copied_name)
            for name, sql in upper_views.items() if view_name in upper_views else ():
                database.execute(f"CREATE VIEW {quote_identifier(name)} AS {sql}")
            return run_queries(database, queries)
