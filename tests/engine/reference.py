"""The from-scratch result of view SQL in DuckDB, for comparison with the engine's."""

from collections import Counter
from types import SimpleNamespace

from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.schema import Column
from crossfeed.model.types import get_carried_type, quote_identifier
from crossfeed.verification.database import open_scratch_database
from crossfeed.verification.join_check import compare_with_join


class ReferenceDatabase:
    def __init__(self):
        self._connection = open_database(Optimizer.NONE, threads=1, async_threads=0)

    def store_table(self, schema, rows):
        """Replace the source table of `schema` by `rows`, which have carried types."""
        columns = [
            f"CAST({quote_identifier(column.name)} AS {column.type}) AS {quote_identifier(column.name)}"
            for column in schema.columns
            if not column.name.startswith("__crossfeed_")
        ]
        self._connection.register("carried_rows", rows)
        self._connection.execute(
            f"CREATE SCHEMA IF NOT EXISTS {schema.source};"
            f"CREATE OR REPLACE TABLE {schema.source}.{schema.name} AS "
            f"SELECT {', '.join(columns)} FROM carried_rows"
        )

    def create_view(self, name, sql):
        self._connection.execute(f"CREATE OR REPLACE VIEW {name} AS {sql}")

    def assert_view_equals(self, name, cluster):
        """Assert that the view in the `LocalCluster` has DuckDB's column names, types and rows."""
        relation = self._connection.sql(f"FROM {name}")
        columns = tuple(Column(n, str(t)) for n, t in zip(relation.columns, relation.types, strict=True))
        assert cluster.errors.describe_blocking() is None
        assert cluster.plan.columns == columns, set(cluster.plan.columns) ^ set(columns)
        casts = ", ".join(f"CAST({quote_identifier(c.name)} AS {get_carried_type(c.type)})" for c in columns)
        actual, expected = map(_count_rows, [cluster.read_view(), relation.project(casts).to_arrow_table()])
        assert actual == expected, f"extra rows {actual - expected}, missing rows {expected - actual}"


def assert_verification_passes(cluster, view_sql, describe_table, read_mirror_rows, directory):
    """Assert that `crossfeed verify` accepts the view in the `LocalCluster`: the last of `view_sql`."""
    definition = SimpleNamespace(name=list(view_sql)[-1], plan=cluster.plan, planned_columns={})
    definition.list_read_mirrors = lambda: cluster.plan.mirrors
    version = SimpleNamespace(
        read_mirror_rows=lambda mirror, shard: [read_mirror_rows(mirror, shard)],
        read_view_rows=lambda: [cluster.read_view()],
        read_relation_rows=cluster.read_relation_rows,
    )
    with open_scratch_database(directory) as database:
        differences = compare_with_join(database, definition, version, view_sql, describe_table)
    assert not differences, differences


def _count_rows(table):
    # `str` distinguishes -0.0 from 0.0, and makes NaN equal to itself.
    columns = [[None if value is None else str(value) for value in column.to_pylist()] for column in table]
    return Counter(zip(*columns, strict=True))
