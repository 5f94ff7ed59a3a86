"""The director's oracle. Source shards keep their records, and each shard of orders joins its own rows."""

import functools
from collections.abc import Mapping, Sequence

import pyarrow as pa

from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.testbed.deployments.hosts.answers import extract_filter
from crossfeed.testbed.deployments.hosts.context import HostContext, ask_members
from crossfeed.testbed.deployments.hosts.layout import SOURCE_TABLES, Member
from crossfeed.testbed.deployments.hosts.shard import decode_table
from crossfeed.testbed.oracle import BaseOracle, Rows, SourceShard, run_queries
from crossfeed.testbed.record import Commits


class ShardedOracle(BaseOracle):
    def __init__(self, context: HostContext) -> None:
        self._context = context
        self._members = context.layout.members

    @functools.cached_property
    def commits(self) -> dict[str, Commits]:
        commits = {}
        for source in SOURCE_TABLES:
            parts = self._context.fetch_available(self._members[source], "commits", bytes).values()
            table = pa.concat_tables(map(decode_table, parts)).sort_by("times")
            commits[source] = Commits(source, *(column.to_numpy() for column in table.columns))
        return commits

    def get_last_positions(self) -> dict[SourceShard, int]:
        shards = self._context.layout.list_shards()
        positions = self._context.fetch_available(shards, "last_position", int)
        return {(shard.role, shard.number): positions.get(shard, 0) for shard in shards}

    def compute_checksum(self, view_name: str, positions: Mapping[SourceShard, int]) -> tuple[int, str]:
        argument = (view_name, positions)
        sums = self._context.fetch_values(self._members["erp"], "checksum", tuple[int, str], argument)
        return sum(row_count for row_count, _ in sums), str(sum(int(checksum) for _, checksum in sums))

    def compute_answers(
        self, queries: Sequence[str], view_name: str, positions: Mapping[SourceShard, int]
    ) -> list[Rows]:
        """Copies the view's rows to this host's disk: for the fair mix, only those that a query selects."""
        is_fair = self._context.layout.scenario.mix == "fair"
        condition = " OR ".join(f"({extract_filter(sql)})" for sql in queries) if is_fair else "true"

        def fetch_rows(shard: Member) -> str:
            path = self._context.directory / f"{shard.name}.parquet"
            path.write_bytes(
                self._context.fetch_value(shard, "view", bytes, (view_name, positions, condition))
            )
            return str(path)

        with open_database(
            Optimizer.JOINS, temp_directory=str(self._context.directory / "spill")
        ) as database:
            database.read_parquet(ask_members(fetch_rows, self._members["erp"])).create_view(view_name)
            return run_queries(database, queries)
