"""The comparison of stored rows with a view's original SQL."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from crossfeed.cluster.verification.database import open_scratch_database
from crossfeed.cluster.verification.join_check import compare_with_join
from crossfeed.model.schema import Column, TableDescription, TableSchema, build_arrow_schema
from crossfeed.planner.planner import plan_view
from crossfeed.storage.records import ViewDefinition

COLUMNS = (Column("id", "BIGINT"), Column("name", "VARCHAR"), Column("tags", "INTEGER[]"))
ROWS = {
    "orders": [(1, "a", "[1]"), (2, "a", "[]")],
    "Orders": [(1, "upper", None)],
    "billing.in'voices": [(2, "b", "[2, NULL]")],
}


def describe_table(source_name, name_parts):
    schema = TableSchema(source_name.lower(), ".".join(name_parts), COLUMNS, ("id",))
    return TableDescription(schema, 10, {"shape": "unsupported"})


def build_table(rows, columns):
    schema = build_arrow_schema(columns)
    return pa.Table.from_pylist([dict(zip(schema.names, row, strict=True)) for row in rows], schema)


def count_differences(directory, view_sql, stored_rows):
    plan = plan_view("actual", view_sql, describe_table)
    version = SimpleNamespace(
        read_view_rows=lambda: [build_table(stored_rows, plan.columns)],
        read_mirror_rows=lambda mirror, shard: [
            build_table(ROWS[mirror.table.name], COLUMNS).select(mirror.table.arrow_schema.names)
        ],
    )
    with open_scratch_database(directory) as database:
        definition = ViewDefinition("actual", 1, "", (), plan)
        differences = compare_with_join(database, definition, version, view_sql, describe_table)
    return {difference.description: difference.row_count for difference in differences}


@pytest.mark.parametrize(
    ("sql", "rows"),
    [
        ("SELECT a.name, b.name AS other FROM erp.orders a JOIN erp.Orders b USING (id)", [("a", "upper")]),
        ("SELECT orders.id FROM main.orders; -- a source with the name of a DuckDB schema", [(1,), (2,)]),
        ('SELECT * EXCLUDE (shape) FROM "my-erp".billing."in\'voices"', [(2, "b", "[2, NULL]")]),
        (
            "SELECT erp.orders.id FROM erp.orders JOIN tms.orders ON tms.orders.id = erp.orders.id",
            [(1,), (2,)],
        ),
        ("WITH t(x) AS (SELECT id, tags FROM erp.orders) SELECT x, tags[1] AS y FROM t", [(1, 1), (2, None)]),
        ("SELECT NULL AS x, to_days(id::INTEGER) AS y FROM Expected", [(None, "1 day")]),
    ],
)
def test_names_and_types_resolve_as_in_the_planner(tmp_path, sql, rows):
    view_sql = {"actual": sql, "expected": "SELECT id, name FROM erp.Orders"}
    assert count_differences(tmp_path, view_sql, rows) == {}


def test_rows_are_compared_as_a_multiset_without_collation(tmp_path):
    view_sql = {"actual": "SELECT name COLLATE NOCASE AS name FROM erp.orders"}
    assert count_differences(tmp_path, view_sql, [("a",), ("A",), (None,)]) == {
        "in the join but not in the view": 1,
        "in the view but not in the join": 2,
    }
