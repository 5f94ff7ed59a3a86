"""A random view over random tables, with its from-scratch result."""

import pyarrow as pa
from msgspec.structs import replace

from crossfeed.planner.explain import format_plan
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_sql import FALLIBLE_CAST, ViewGenerator
from tests.engine.random_tables import RandomTable
from tests.engine.reference import ReferenceDatabase


class RandomHotKeyCluster(LocalCluster):
    """Keys become hot with a few rows, and cold at random, so that rows move in both directions."""

    def __init__(self, plan, worker_count, random):
        super().__init__(plan, worker_count, hot_key_row_count=random.randint(1, 3))
        self._random = random

    def list_hot_key_reports(self, results):
        cold = {
            name: tuple(key for key in keys.after if self._random.random() < 0.25)
            for name, keys in self.hot_keys.items()
        }
        return [
            {name: replace(report, cold=cold.get(name, ())) for name, report in reports.items()}
            for reports in super().list_hot_key_reports(results)
        ]


class RandomView:
    """`sql` is one view, or views by name of which the last is maintained. The default is a random join."""

    def __init__(
        self, random, condition_probability=0.2, sql=None, extra_value_count=0, table_class=RandomTable
    ):
        self._random = random
        self._change_counts = [0, 2, 15, 30, 40] if extra_value_count else [0, 1, 2, 6, 15]
        self.tables = {name: table_class(name, random, extra_value_count) for name in ("t0", "t1", "t2")}
        generator = ViewGenerator(list(self.tables), random, condition_probability)
        generator.generate_view(random.choice([1, 2, 2, 3, 3, 3, 4, 4, 5]))
        self.view_sql = {"result": sql} if isinstance(sql, str) else sql or generator.view_sql
        self.name = list(self.view_sql)[-1]
        print(self.view_sql)
        self.plan = plan_view(self.name, self.view_sql, self.describe_table)
        self._reference = ReferenceDatabase()
        for table in self.tables.values():
            self._reference.store_table(table.schema, table.read_rows())
        for name, sql in self.view_sql.items():
            # DuckDB's optimizer may move a cast above its guard, which the plan must not do.
            self._reference.create_view(name, sql.replace(FALLIBLE_CAST, "TRY_CAST"))

    def describe_table(self, source_name, name_parts):
        return self.tables[name_parts[0]].description

    def read_rows(self, mirror, shard):
        rows = list(self.tables[mirror.table.name].shards[shard].values())
        return pa.Table.from_pylist(rows, mirror.table.arrow_schema)

    def create_cluster(self, plan):
        print(format_plan(plan))
        return RandomHotKeyCluster(plan, self._random.randint(1, 4), self._random)

    def change_tables(self, is_first_step=False, skipped_names=(), held_names=()):
        """Return the changes by mirror name and shard. The reference keeps the old rows of `held_names`."""
        changes = {}
        for mirror in self.plan.mirrors:
            if mirror.table.name in skipped_names:
                continue
            table = self.tables[mirror.table.name]
            change_count = self._random.choice(
                [0, 15, 15, 15, 15, 30] if is_first_step else self._change_counts
            )
            for shard, shard_changes in table.apply_random_changes(change_count).items():
                changes[mirror.name, shard] = shard_changes.select_columns(mirror.table.arrow_schema.names)
        for name in self.tables.keys() - held_names:
            self._reference.store_table(self.tables[name].schema, self.tables[name].read_rows())
        return changes

    def assert_exact(self, cluster):
        self._reference.assert_view_equals(self.name, cluster)
