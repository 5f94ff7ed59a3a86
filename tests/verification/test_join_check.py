"""The comparison of stored rows with a view's original SQL."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from crossfeed.model.schema import Column, TableDescription, TableSchema, build_arrow_schema
from crossfeed.planner.planner import plan_view
from crossfeed.storage.records import ViewDefinition
from crossfeed.verification.database import open_scratch_database
from crossfeed.verification.join_check import compare_with_join

pytestmark = pytest.mark.slow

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


def count_differences(directory, view_sql, stored_rows, describe_current=describe_table, **fields):
    plan = plan_view("actual", view_sql, describe_table)
    version = SimpleNamespace(
        read_view_rows=lambda: [build_table(stored_rows, plan.columns)],
        read_mirror_rows=lambda mirror, shard: [
            build_table(ROWS[mirror.table.name], COLUMNS).select(mirror.table.arrow_schema.names)
        ],
    )
    with open_scratch_database(directory) as database:
        definition = ViewDefinition("actual", 1, "", (), plan, **fields)
        differences = compare_with_join(database, definition, version, view_sql, describe_current)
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


STAR_SQL = (
    "SELECT o.* EXCLUDE (shape, tags), u.name AS other FROM erp.orders o JOIN tms.Orders u ON u.id = o.id"
)
PLANNED_COLUMNS = dict.fromkeys(["erp.orders", "tms.Orders"], ("id", "name", "tags", "shape"))


@pytest.mark.parametrize(
    ("planned_columns", "unsupported"), [({}, {}), (PLANNED_COLUMNS, {}), (PLANNED_COLUMNS, {"area": "no"})]
)
def test_star_does_not_select_columns_added_later(tmp_path, planned_columns, unsupported):
    def describe_wider_table(source_name, name_parts):
        schema = TableSchema(source_name, name_parts[0], (*COLUMNS, Column("note", "VARCHAR")), ("id",))
        return TableDescription(schema, 10, {"shape": "unsupported"} | unsupported)

    arguments = ({"actual": STAR_SQL}, [(1, "a", "upper")], describe_wider_table)
    assert count_differences(tmp_path, *arguments, planned_columns=planned_columns) == {}


@pytest.mark.parametrize("planned_columns", [{}, PLANNED_COLUMNS])
def test_excluded_columns_may_have_been_dropped(tmp_path, planned_columns):
    def describe_narrower_table(source_name, name_parts):
        return TableDescription(TableSchema(source_name, name_parts[0], COLUMNS[:2], ("id",)), 10)

    for rows, difference_count in (([(1, "a", "upper")], 0), ([(1, "wrong", "upper")], 2)):
        arguments = ({"actual": STAR_SQL}, rows, describe_narrower_table)
        assert (
            len(count_differences(tmp_path, *arguments, planned_columns=planned_columns)) == difference_count
        )


def test_both_tables_of_an_earlier_releases_star_may_gain_one_column(tmp_path):
    def describe_wider_table(source_name, name_parts):
        schema = TableSchema(source_name, name_parts[0], (*COLUMNS, Column("note", "VARCHAR")), ("id",))
        return TableDescription(schema, 10, {"shape": "unsupported"})

    sql = STAR_SQL.replace("u.name AS other", "u.* EXCLUDE (id, shape, name)")
    assert count_differences(tmp_path, {"actual": sql}, [(1, "a", None)], describe_wider_table) == {}


@pytest.mark.parametrize(
    "value",
    [
        "length(json_extract_string(repeat('[', o.id::INT) || ']', '$')) - 1",
        "9223372036854775806 + o.id - 9223372036854775806",
        "(ln(2 - o.id) + 1)::BIGINT",
        "replace(o.id::VARCHAR, '2', 'x')",
        "day(strptime(((o.id - 1) * 40 + 1)::VARCHAR, '%d'))",
        "list_transform([o.id], lambda x: x + 9223372036854775806)[1] - 9223372036854775806",
    ],
)
@pytest.mark.parametrize(
    "template", ["SELECT o.id {}", "SELECT max(o.id + 0) * 1 AS id {} GROUP BY o.id + 1"]
)
def test_expression_may_fail_on_a_row_that_a_join_excludes(tmp_path, value, template):
    sql = template.format(f"FROM erp.orders o JOIN erp.Orders u ON u.id = o.id WHERE {value} = 1")
    assert count_differences(tmp_path, {"actual": sql}, [(1,)]) == {}


JOINED_ROWS = "FROM erp.orders o JOIN erp.Orders u USING (id)"
FAILING_CONDITIONS = ["replace(o.id::VARCHAR, '2', 'x')::INT = 1", "o.id + 9223372036854775806 > 0"]


@pytest.mark.parametrize("condition", FAILING_CONDITIONS)
def test_failure_on_an_excluded_row_does_not_change_the_result_of_try(tmp_path, condition):
    view_sql = {"actual": f"SELECT TRY(coalesce(o.name::INT, 0)) AS x {JOINED_ROWS} WHERE {condition}"}
    assert count_differences(tmp_path, view_sql, [(None,)]) == {}
    assert len(count_differences(tmp_path, view_sql, [(0,)])) == 2


@pytest.mark.parametrize(
    ("template", "row"),
    [
        ("SELECT max(id) AS a, a + 1 AS b, b + 1 AS c {}", (1, 2, 3)),
        ("SELECT max(id) AS id {} GROUP BY o.name HAVING id > 0", (1,)),
        ("SELECT row_number() OVER (ORDER BY o.id, u.id) AS n {} QUALIFY n <= 3", (1,)),
        ("SELECT unnest([id]) AS a, a + 1 AS b {}", (1, 2)),
    ],
)
def test_failure_on_an_excluded_row_beside_a_nonscalar_alias(tmp_path, template, row):
    sql = template.format(f"{JOINED_ROWS} WHERE id + 9223372036854775806 > 0")
    assert count_differences(tmp_path, {"actual": sql}, [row]) == {}


@pytest.mark.parametrize(
    "condition",
    [
        "replace(o.id::VARCHAR, '2', 'x') = o.id",
        "replace(id::VARCHAR, '2', 'x') <> o.id + 1",
        "replace(id::VARCHAR, '2', 'x') = o.id",
    ],
)
def test_implicit_cast_between_columns_may_fail_on_an_excluded_row(tmp_path, condition):
    assert count_differences(tmp_path, {"actual": f"SELECT id {JOINED_ROWS} WHERE {condition}"}, [(1,)]) == {}


@pytest.mark.parametrize(
    "clauses",
    [
        "JOIN erp.Orders u ON u.id = o.id AND u.id = o.text",
        "JOIN erp.orders p ON o.text = p.id JOIN erp.Orders u ON u.id = o.id",
        "JOIN (SELECT id, id AS text FROM erp.Orders) u USING (id, text)",
        "WHERE EXISTS (FROM erp.Orders u WHERE u.id = o.id AND o.text = u.id)",
    ],
)
def test_implicit_cast_in_a_join_key_may_fail_on_an_excluded_row(tmp_path, clauses):
    rows = "SELECT id, replace(id::VARCHAR, '2', 'x') AS text FROM erp.orders"
    view_sql = {"actual": f"SELECT o.id FROM ({rows}) o {clauses}"}
    assert count_differences(tmp_path, view_sql, [(1,)]) == {}
    assert len(count_differences(tmp_path, view_sql, [(2,)])) == 2


@pytest.mark.parametrize(
    "template",
    [
        "SELECT id FROM (SELECT id, ({}) AS unused FROM erp.orders o)",
        "SELECT CASE WHEN id < 0 THEN ({}) ELSE id END AS id FROM erp.orders o",
    ],
)
@pytest.mark.parametrize("condition", ["true", "s.name = o.name"])
def test_unused_scalar_subquery_may_return_several_rows(tmp_path, template, condition):
    view_sql = {"actual": template.format(f"SELECT s.id FROM erp.orders s WHERE {condition}")}
    assert count_differences(tmp_path, view_sql, [(1,), (2,)]) == {}
    assert len(count_differences(tmp_path, view_sql, [(1,), (3,)])) == 2


ZONED_ROWS = """SELECT id // 3 AS k, hour(timezone(if(id = 1, 'etc/gmt+3', name), TIMESTAMP 'epoch')) AS h
    FROM erp.orders o WHERE name IS NOT NULL"""


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT k + 3 AS h FROM ({ZONED_ROWS}) ORDER BY k LIMIT 1",
        f"SELECT h FROM ({ZONED_ROWS.replace('id // 3', 'id')}) JOIN erp.Orders u ON u.id = k WHERE h > 0",
    ],
    ids=["tie-breaker", "excluded-row"],
)
def test_unneeded_time_zone_may_be_unknown(tmp_path, sql):
    assert count_differences(tmp_path, {"actual": sql}, [(3,)]) == {}


BUCKET = "time_bucket(to_days(2 - id::INT), DATE '2026-01-01')"


@pytest.mark.parametrize(
    "value",
    [
        "time_bucket(to_days(id::INT - 1), DATE '2026-01-01')",
        "time_bucket(INTERVAL 1 DAY, TIMESTAMPTZ 'epoch', name)",
        "name LIKE 'a' ESCAPE repeat('!', id)",
    ],
)
def test_unneeded_column_of_a_ranking_may_fail_despite_try(tmp_path, value):
    rows = f"SELECT name, {value} AS unused FROM erp.orders"
    view_sql = {"actual": f"SELECT name FROM ({rows}) ORDER BY name LIMIT 1"}
    assert count_differences(tmp_path, view_sql, [("a",)]) == {}


def test_time_bucket_of_an_excluded_row_may_have_no_width(tmp_path):
    view_sql = {"actual": f"SELECT id {JOINED_ROWS} WHERE {BUCKET} > time_bucket('1 day', DATE 'epoch')"}
    assert count_differences(tmp_path, view_sql, [(1,)]) == {}
    assert len(count_differences(tmp_path, view_sql, [(2,)])) == 2
