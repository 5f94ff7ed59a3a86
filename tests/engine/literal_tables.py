"""Evaluates a view over literal rows in the engine, and in plain DuckDB."""

from collections import Counter

from crossfeed.model.changes import Changes
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.types import get_carried_type
from tests.engine.local_cluster import LocalCluster
from tests.planner.catalog import build_table, plan_sql


class LiteralTables:
    """`tables` maps a name in the source `db` to its column definitions, row estimate and `VALUES` list."""

    def __init__(self, **tables):
        self.database = open_database(Optimizer.NONE, threads=1, async_threads=0)
        self.database.execute("CREATE SCHEMA db")
        self.descriptions = []
        for name, (definitions, row_count, values) in tables.items():
            self.descriptions.append(build_table(f"db.{name}", definitions, row_count))
            self.database.execute(f"CREATE TABLE db.{name} ({definitions.replace(';', ',')})")
            self.database.execute(f"INSERT INTO db.{name} {values}")

    def read_rows(self, mirror):
        columns = ", ".join(f"{c.name}::{get_carried_type(c.type)} AS {c.name}" for c in mirror.table.columns)
        rows = self.database.sql(f"SELECT {columns} FROM db.{mirror.table.name}").to_arrow_table()
        return rows.cast(mirror.table.arrow_schema)

    def load_view(self, sql, worker_count=1):
        cluster = LocalCluster(plan_sql(sql, self.descriptions), worker_count)
        self.upsert_tables(cluster)
        return cluster

    def upsert_tables(self, cluster, *names):
        """Write all rows of the tables `names`, or of every table."""
        mirrors = [item for item in cluster.plan.mirrors if item.table.name in names or not names]
        cluster.apply({(item.name, 0): Changes.from_rows(self.read_rows(item)) for item in mirrors})

    def compute_expected_rows(self, sql):
        relation = self.database.sql(sql)
        casts = (f"#{number}::{get_carried_type(str(t))}" for number, t in enumerate(relation.types, 1))
        return Counter(relation.project(", ".join(casts)).fetchall())


def count_view_rows(cluster):
    assert cluster.errors.describe_blocking() is None
    return Counter(tuple(row.values()) for row in cluster.read_view().to_pylist())
