"""A valid view advances, and an expression's failure blocks it exactly if a reader would meet it."""

import functools

import pytest

from crossfeed.model.errors import DataError
from tests.engine.literal_tables import LiteralTables, count_view_rows

JOINED = "FROM db.o JOIN db.d ON d.id = o.ref"


def list_blocking_keys(cluster):
    return [(error.table, error.key) for error in cluster.errors.blocking.examples]


@pytest.mark.parametrize(
    "expression",
    [
        "coalesce(day, '9999-12-31') - day",
        "year(CASE WHEN id > 1 THEN day ELSE '2000-01-01' END)",
        "coalesce(day, '9999-12-31') > day",
        "abs(coalesce(id, '7'))",
        "greatest(day, '2020-01-01') + 1",
    ],
)
def test_string_literal_takes_the_type_of_a_column(expression):
    tables = LiteralTables(t=("id BIGINT; day DATE", 2, "VALUES (1, '2026-01-01'), (2, NULL)"))
    sql = f"SELECT ({expression})::VARCHAR AS value FROM db.t WHERE ({expression}) IS DISTINCT FROM NULL"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    "condition", ["amount > ratio", "ratio = amount", "amount BETWEEN 0 AND ratio", "amount IN (1, ratio)"]
)
@pytest.mark.parametrize("amount", [100, 2 * 10**10])
def test_comparison_with_a_dimension_blocks_if_its_cast_fails(condition, amount):
    tables = LiteralTables(
        o=("id BIGINT; ref BIGINT; amount DECIMAL(18,2)", 10**6, f"VALUES (1, 1, {amount})"),
        d=("id BIGINT; ratio DECIMAL(38,28)", 1, "VALUES (1, 1.5)"),
    )
    cluster = tables.load_view(f"SELECT {condition} AS value {JOINED}")
    try:
        cluster.read_view()
    except DataError:
        assert cluster.errors.blocking.count == 1
    else:
        assert cluster.errors.blocking.count == 0


@pytest.mark.parametrize(
    "expression",
    [
        "hour(TIMESTAMPTZ '2026-01-01' AT TIME ZONE zone)",
        "length(('a' LIKE 'a' ESCAPE zone[5:])::VARCHAR)",
    ],
    ids=["time-zone", "escape"],
)
def test_failure_that_try_does_not_catch_is_an_error_cell(expression):
    tables = LiteralTables(
        o=("id BIGINT; ref BIGINT; payer BIGINT", 10**6, "VALUES (1, 1, 7)"),
        d=("id BIGINT; zone VARCHAR", 9, "SELECT range, if(range = 7, 'Nowhere', 'UTC') FROM range(9)"),
    )
    excluded = f"SELECT o.id FROM db.o JOIN (FROM db.d WHERE {expression} >= 0) d ON d.id = o.ref"
    assert count_view_rows(tables.load_view(excluded)) == {(1,): 1}
    for value, key in [(expression, ("db.d", "id = 7")), (f"TRY({expression} + o.id)", ("db.o", "id = 1"))]:
        cluster = tables.load_view(f"SELECT {value} AS value FROM db.o JOIN db.d ON d.id = o.payer")
        assert list_blocking_keys(cluster) == [key]


@pytest.mark.parametrize(
    ("sql", "key"),
    [
        ("SELECT payload FROM db.d", "id = 2"),
        (f"SELECT payload {JOINED}", "id = 2"),
        ("SELECT payload FROM db.d WHERE id = 1", None),
        ("SELECT TRY(payload) AS payload FROM db.d", None),
    ],
)
def test_json_that_duckdb_rejects_is_not_published(sql, key):
    rows = r"""VALUES (1, '"\ud83d\ude00"'), (2, '"\ud83d"')"""
    tables = LiteralTables(
        o=("id BIGINT; ref BIGINT", 10**6, "VALUES (1, 2)"), d=("id BIGINT; payload JSON", 2, "VALUES (1, 1)")
    )
    tables.database.execute(
        f"CREATE OR REPLACE TABLE db.d AS SELECT id::BIGINT AS id, payload FROM ({rows}) t(id, payload)"
    )
    assert list_blocking_keys(tables.load_view(sql)) == ([("db.d", key)] if key else [])


def test_nested_unions_keep_row_ids_small():
    tables = LiteralTables(t=("id BIGINT", 100, "FROM range(100)"))
    sql = functools.reduce("(FROM ({}) WHERE id >= 0) UNION ALL {}".format, ["SELECT id FROM db.t"] * 25)
    cluster = tables.load_view(sql)
    assert max(cluster.stored["view"]["id0"].to_pylist()) <= 101 * 25
    tables.upsert_tables(cluster)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_only_a_sum_itself_must_fit_38_digits(worker_count):
    rows = "SELECT range, if(range % 2 = 0, 6e9, -6e9) FROM range(41)"
    tables = LiteralTables(t=("id BIGINT; balance DECIMAL(38,28)", 41, rows))
    cluster = tables.load_view("SELECT sum(balance)::BIGINT AS total FROM db.t", worker_count)
    tables.database.execute("UPDATE db.t SET balance = -balance")
    tables.upsert_tables(cluster)
    assert count_view_rows(cluster) == {(-6 * 10**9,): 1}
    tables.database.execute("UPDATE db.t SET balance = abs(balance)")
    with pytest.raises(DataError, match="more than 38 digits"):
        tables.upsert_tables(cluster)


@pytest.mark.parametrize(("condition", "is_blocking"), [("absent IS NOT NULL", False), ("bad > 0", True)])
def test_error_in_a_wide_row_affects_only_its_own_column(condition, is_blocking):
    tables = LiteralTables(t=("id BIGINT; text VARCHAR; absent INTEGER", 1, "VALUES (1, 'x', NULL)"))
    branch = (
        f"SELECT {', '.join(f'id + {n} AS c{n}' for n in range(70))}, text::INTEGER AS bad, absent FROM db.t"
    )
    cluster = tables.load_view(f"FROM ({branch} UNION ALL {branch}) WHERE {condition}")
    assert list_blocking_keys(cluster) == [("db.t", "id = 1")] * is_blocking


@pytest.mark.parametrize("worker_count", [1, 3])
def test_correlated_group_blocks_while_an_outer_row_needs_one_of_its_errors(worker_count):
    tables = LiteralTables(
        o=("id BIGINT; ref BIGINT", 10**6, "VALUES (1, 0)"),
        s=(
            "id BIGINT; ref BIGINT; text VARCHAR",
            10**6,
            "SELECT range, range % 2, if(range IN (3, 5), 'x', '1') FROM range(20)",
        ),
    )
    sql = "SELECT (SELECT sum(text::INTEGER) FROM db.s WHERE s.ref = o.ref)::BIGINT AS total FROM db.o"
    cluster = tables.load_view(sql, worker_count)
    assert count_view_rows(cluster) == {(10,): 1}
    for name, assignment, keys in [
        ("o", "ref = 1", ["id = 3"]),
        ("s", "text = '2' WHERE id = 3", ["id = 5"]),
        ("s", "text = '2' WHERE id = 5", []),
    ]:
        tables.database.execute(f"UPDATE db.{name} SET {assignment}")
        tables.upsert_tables(cluster, name)
        assert list_blocking_keys(cluster) == [("db.s", key) for key in keys]
    assert count_view_rows(cluster) == {(12,): 1}


@pytest.mark.xfail(
    strict=True, reason="a failed join key has no matches on which to test the earlier condition"
)
def test_condition_on_both_sides_protects_a_join_key():
    tables = LiteralTables(
        o=("id BIGINT; text VARCHAR", 10**6, "VALUES (1, '5'), (9, 'x')"), d=("id BIGINT", 1, "VALUES (5)")
    )
    cluster = tables.load_view("SELECT o.id FROM db.o, db.d WHERE o.id < d.id AND o.text::BIGINT = d.id")
    assert count_view_rows(cluster) == {(1,): 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed right key is in no joined row")
def test_further_join_protects_a_right_key():
    tables = LiteralTables(
        o=("id BIGINT", 10**9, "VALUES (5)"),
        s=("id BIGINT; text VARCHAR", 100, "VALUES (1, '5'), (2, 'x')"),
        d=("id BIGINT", 1, "VALUES (2)"),
    )
    sql = "SELECT o.id FROM db.o JOIN db.s ON o.id = s.text::BIGINT JOIN db.d ON d.id = s.id + 1"
    assert count_view_rows(tables.load_view(sql)) == {(5,): 1}


@pytest.mark.xfail(strict=True, reason="only the aggregates of correlated subqueries pass errors on")
def test_error_in_a_group_that_a_join_excludes_does_not_block():
    tables = LiteralTables(
        o=("id BIGINT", 10**6, "VALUES (1)"), s=("id BIGINT; text VARCHAR", 2, "VALUES (1, '5'), (2, 'x')")
    )
    sql = "SELECT total FROM db.o JOIN (SELECT id, max(text::INT) AS total FROM db.s GROUP BY id) USING (id)"
    assert count_view_rows(tables.load_view(sql)) == {(5,): 1}


def test_excluded_failure_does_not_depend_on_the_order_of_changes():
    children = ("id BIGINT; ref BIGINT; text VARCHAR", 1000)
    tables = LiteralTables(
        o=("id BIGINT", 10**6, "VALUES (1)"),
        a=(*children, "VALUES (1, 1, '0')"),
        b=(*children, "VALUES (1, 1, 'x')"),
    )
    cluster = tables.load_view(
        """SELECT o.id FROM db.o LEFT JOIN db.a ON a.ref = o.id LEFT JOIN db.b ON b.ref = o.id
        WHERE b.text::INTEGER > 0 AND a.text::INTEGER > 0"""
    )
    errors = cluster.errors
    tables.database.execute("UPDATE db.a SET text = '-1'")
    tables.upsert_tables(cluster, "a")
    assert cluster.errors == errors


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT o.id, s.depot {} QUALIFY row_number() OVER (PARTITION BY s.depot ORDER BY o.id) = 1",
        "SELECT s.depot, count(*) AS n {} GROUP BY s.depot",
        "SELECT o.id, d.id AS depot {} LEFT JOIN db.d ON d.id = s.depot",
    ],
    ids=["ranking", "aggregate", "join"],
)
def test_row_with_an_unknown_partition_key_is_deleted_from_its_partition(template, worker_count):
    tables = LiteralTables(
        o=("id BIGINT", 10**8, "FROM range(20)"),
        s=("id BIGINT; ref BIGINT; depot BIGINT", 10**8, "SELECT range, range, range % 5 FROM range(20)"),
        p=("id BIGINT; text VARCHAR", 10**8, "SELECT range, '1' FROM range(20)"),
        d=("id BIGINT", 10**8, "FROM range(5)"),
    )
    sql = template.format(
        "FROM db.o LEFT JOIN (SELECT s.* FROM db.s JOIN db.p USING (id) WHERE text::INT < 8) s ON ref = o.id"
    )
    cluster = tables.load_view(sql, worker_count)
    for text in "x1":
        tables.database.execute(f"UPDATE db.p SET text = '{text}' WHERE id < 8")
        tables.upsert_tables(cluster, "p")
        assert bool(cluster.errors.blocking.count) == (text == "x")
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


def test_error_in_the_sort_key_of_an_unused_correlated_limit_does_not_block():
    tables = LiteralTables(
        o=("id BIGINT", 10**6, "VALUES (1)"),
        s=("id BIGINT; ref BIGINT; text VARCHAR", 10**6, "VALUES (7, 1, '5'), (8, 2, 'x')"),
    )
    sql = "SELECT (SELECT s.id FROM db.s WHERE s.ref = o.id ORDER BY text::INT LIMIT 1) AS first FROM db.o"
    assert count_view_rows(tables.load_view(sql)) == {(7,): 1}


def test_infallible_key_protects_a_fallible_equality_of_a_deferred_join():
    tables = LiteralTables(
        o=("id BIGINT; code BIGINT; ref BIGINT; day BIGINT", 10**6, "VALUES (1, 1, 5, 3)"),
        x=("id BIGINT; code BIGINT; text VARCHAR", 100, "VALUES (1, 1, '5'), (2, 2, 'x')"),
        y=("id BIGINT; code BIGINT", 100, "VALUES (2, 1)"),
    )
    sql = """SELECT o.id FROM db.o JOIN db.x ON x.text::BIGINT = o.ref AND x.code = o.code
        JOIN db.y ON y.code = o.code AND x.id < y.id"""
    assert count_view_rows(tables.load_view(sql)) == {(1,): 1}
