"""A join holds about as many tuples at once as its result has, also if conditions reject most key matches."""

import pytest

from crossfeed.columnar.hash_index import HashIndex
from crossfeed.engine.relations import relation
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.planner.catalog import build_table

pytestmark = pytest.mark.slow

ROW_COUNT = 100
PERIODS = ("id BIGINT; code BIGINT; first_day BIGINT; last_day BIGINT; v BIGINT", 100)
PERIOD_ROWS = f"SELECT range, 1, range, range, 0 FROM range({ROW_COUNT})"
RANGE = "o.day BETWEEN {0}.first_day AND {0}.last_day"


@pytest.fixture
def match_counts(monkeypatch):
    """The number of pairs from each probe of an index."""

    def record_matches(*arguments):
        for rows, slots in iterate_matches(*arguments):
            counts.append(len(rows))
            yield rows, slots

    counts, iterate_matches = [], HashIndex.iterate_matches
    monkeypatch.setattr(HashIndex, "iterate_matches", record_matches)
    monkeypatch.setattr(relation, "_MAX_BATCH_PAIR_COUNT", 1000)
    return counts


@pytest.mark.parametrize(
    "clauses",
    [
        "LEFT JOIN db.x ON x.code = o.code AND {x} LEFT JOIN db.y ON y.code = o.code AND {y}",
        "JOIN db.x ON x.code = o.code AND {x} JOIN db.y ON y.code = o.code AND {y}",
        "JOIN db.x ON x.code = o.code AND o.day - x.first_day = x.v * 0 JOIN db.y ON y.code = x.code AND {y}",
    ],
    ids=["left", "inner", "fallible"],
)
def test_validity_periods_do_not_multiply(clauses, match_counts):
    tables = LiteralTables(
        o=(
            "id BIGINT; code BIGINT; day BIGINT; v BIGINT",
            10**6,
            f"SELECT range, 1, range, 0 FROM range({ROW_COUNT})",
        ),
        x=(*PERIODS, PERIOD_ROWS),
        y=(*PERIODS, PERIOD_ROWS),
    )
    sql = "SELECT o.id, o.v, x.v AS x, y.v AS y FROM db.o " + clauses.format(
        x=RANGE.format("x"), y=RANGE.format("y")
    )
    cluster = tables.load_view(sql)
    for name in "oxy":
        tables.database.execute(f"UPDATE db.{name} SET v = 1")
        tables.upsert_tables(cluster, name)
        assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
    assert max(match_counts) <= 1000 and sum(match_counts) < ROW_COUNT**3


def test_key_from_two_tables_takes_linear_work(match_counts):
    children = ("id BIGINT; ref BIGINT; sku BIGINT", 1000, "SELECT range, 1, range FROM range(1000)")
    tables = LiteralTables(o=("id BIGINT", 1, "VALUES (1)"), i=children, p=children)
    sql = """SELECT i.id, p.id AS pick FROM db.o LEFT JOIN db.i ON i.ref = o.id
        LEFT JOIN db.p ON p.ref = o.id AND p.sku = i.sku"""
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)
    assert sum(match_counts) < 20_000


@pytest.mark.parametrize("calendar_join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("period_join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("calendar_size", [ROW_COUNT, 10**4, 900_000])
def test_periods_do_not_multiply_if_a_dimension_has_the_day(
    calendar_join, period_join, calendar_size, match_counts
):
    tables = LiteralTables(
        o=("id BIGINT; code BIGINT; ref BIGINT", 10**6, f"SELECT range, 1, range FROM range({ROW_COUNT})"),
        d=("id BIGINT; day BIGINT", calendar_size, f"SELECT range, range FROM range({ROW_COUNT})"),
        x=(*PERIODS, PERIOD_ROWS),
        y=(*PERIODS, PERIOD_ROWS),
    )
    sql = (
        f"SELECT o.id, d.day, x.id AS x, y.id AS y FROM db.o {calendar_join} db.d ON d.id = o.ref"
        + "".join(
            f" {period_join} db.{n} ON {n}.code = o.code AND d.day BETWEEN {n}.first_day AND {n}.last_day"
            for n in "xy"
        )
    )
    cluster = tables.load_view(sql)
    assert len(cluster.stored["view"]) == ROW_COUNT and sum(match_counts) < ROW_COUNT**3
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("calendar_join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("key", ["d.id = o.text::BIGINT", "d.day = o.text::BIGINT", "d.date = o.time::DATE"])
def test_table_with_a_computed_key_is_joined_before_the_periods_that_need_it(
    calendar_join, key, match_counts
):
    rows = f"SELECT range, 1, range, DATE '2026-01-01' + range::INT FROM range({ROW_COUNT})"
    tables = LiteralTables(
        o=("id BIGINT; code BIGINT; text VARCHAR; time TIMESTAMP", 10**6, rows),
        d=("id BIGINT; code BIGINT; day BIGINT; date DATE", ROW_COUNT, rows),
        x=(*PERIODS, PERIOD_ROWS),
        y=(*PERIODS, PERIOD_ROWS),
    )
    sql = f"SELECT o.id, x.id AS x, y.id AS y FROM db.o {calendar_join} db.d ON {key}" + "".join(
        f" JOIN db.{n} ON {n}.code = o.code AND d.day BETWEEN {n}.first_day AND {n}.last_day" for n in "xy"
    )
    cluster = tables.load_view(sql)
    assert sum(match_counts) < ROW_COUNT**3
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    "key",
    [
        "d.id",
        pytest.param(
            "d.id + 0",
            marks=pytest.mark.xfail(strict=True, reason="a fallible right key keeps its written place"),
        ),
        pytest.param(
            "d.day",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="that join may multiply too"),
        ),
    ],
)
def test_periods_do_not_multiply_if_the_table_with_a_computed_key_is_written_last(key, match_counts):
    tables = LiteralTables(
        o=("id BIGINT; code BIGINT; text VARCHAR", 10**6, f"SELECT range, 1, range FROM range({ROW_COUNT})"),
        d=("id BIGINT; day BIGINT", ROW_COUNT, f"SELECT range, range FROM range({ROW_COUNT})"),
        x=(*PERIODS, PERIOD_ROWS),
        y=(*PERIODS, PERIOD_ROWS),
    )
    tables.load_view(f"""SELECT o.id FROM db.o JOIN db.x USING (code) JOIN db.y USING (code)
        JOIN db.d ON {key} = o.text::BIGINT
        WHERE d.day BETWEEN x.first_day AND x.last_day AND d.day BETWEEN y.first_day AND y.last_day""")
    assert sum(match_counts) < ROW_COUNT**3


@pytest.mark.parametrize("calendar_join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("period_count", [100, 10**6, 10**8])
@pytest.mark.parametrize(("row", "is_blocking"), [("2, 2", False), ("-2, 1", False), ("2, 1", True)])
def test_earlier_steps_protect_the_key_of_a_table_that_is_joined_early(
    calendar_join, period_count, row, is_blocking
):
    tables = LiteralTables(
        o=("id BIGINT; code BIGINT; text VARCHAR", 10**6, f"VALUES (1, 1, '1'), ({row}, 'x')"),
        d=("id BIGINT; day BIGINT", 1, "VALUES (1, 1)"),
        x=(PERIODS[0], period_count, PERIOD_ROWS),
    )
    cluster = tables.load_view(f"""SELECT o.id FROM db.o JOIN db.x ON x.code = o.code AND o.id + 1 > x.v
        {calendar_join} db.d ON d.id = o.text::BIGINT WHERE d.day BETWEEN x.first_day AND x.last_day""")
    assert bool(cluster.errors.blocking.count) == is_blocking
    assert is_blocking or count_view_rows(cluster) == {(1,): 1}


TENANT_COLUMNS = "tenant BIGINT; id BIGINT; number BIGINT; ref BIGINT"
TENANT_ROWS = f"SELECT 1, range, range, range FROM range({ROW_COUNT})"
ORDER_JOIN = "JOIN db.o ON o.tenant = i.tenant AND o.number = i.ref"


def assert_work_is_linear(tables, sql, match_counts):
    expected = tables.compute_expected_rows(
        sql.replace("CAST(", "TRY_CAST(")
    )  # DuckDB ignores a key's guard.
    assert count_view_rows(tables.load_view(sql)) == expected
    assert sum(match_counts) < ROW_COUNT**2 / 4


@pytest.mark.parametrize(
    "clauses",
    [
        f"{ORDER_JOIN} JOIN db.c ON c.tenant = i.tenant AND c.id = o.ref",
        f"{ORDER_JOIN} JOIN db.c ON c.tenant = i.tenant AND c.number = o.ref",
        f"LEFT {ORDER_JOIN} JOIN db.c ON c.tenant = i.tenant AND c.id = o.ref",
        f"JOIN db.c ON c.tenant = i.tenant {ORDER_JOIN} AND c.id = o.ref",
        pytest.param(
            "JOIN db.o ON o.number = i.ref JOIN db.c ON c.tenant = i.tenant AND c.id = o.ref",
            marks=pytest.mark.xfail(strict=True, reason="no key shows which join has fewer matches"),
        ),
    ],
)
def test_join_on_part_of_a_key_waits_for_the_table_with_the_rest(clauses, match_counts):
    sizes = {"i": 200_000, "o": 120_000, "c": 20_000}
    tables = LiteralTables(**{name: (TENANT_COLUMNS, size, TENANT_ROWS) for name, size in sizes.items()})
    tables.descriptions = [build_table(f"db.{name}", TENANT_COLUMNS, size, 2) for name, size in sizes.items()]
    assert_work_is_linear(tables, f"SELECT i.id, c.number FROM db.i {clauses} WHERE c.ref >= 0", match_counts)


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize(
    "condition",
    [
        "b.code = a.code AND b.day = a.time::DATE",
        "b.code = a.code AND b.number = a.number - 1",
        "b.number + 1 = a.number AND b.code = a.code",
        "b.code + 1 = a.code + 1 AND b.number = a.number - 1",
        "b.code = a.code AND b.text = substr(a.text, 1, 2)",
        "b.code = a.code AND b.number = array_length(range(0, a.number))",
        "b.code = a.code AND b.number = array_length(range(a.number), 1) + array_length(ARRAY[',', '('])",
        "b.code = a.code AND abs(b.number) < 60 AND (b.number * 2)::TINYINT = a.number",
        "b.code = a.code AND CAST(a.number * 2 AS TINYINT) = b.number AND a.number < 60",
        pytest.param(
            "b.code = a.code AND b.number = a.text::BIGINT",
            marks=pytest.mark.xfail(strict=True, reason="the other key may be what protects a cast of text"),
        ),
        pytest.param(
            "b.code = a.code AND b.time = time_bucket(INTERVAL 1 DAY, a.time)",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="TRY may miss its failure"),
        ),
    ],
)
def test_computed_equality_is_part_of_the_key(join, condition, match_counts):
    columns = "id BIGINT; code BIGINT; number BIGINT; text VARCHAR; day DATE; time TIMESTAMP"
    rows = (
        f"SELECT range, 1, range, range, DATE '2026-01-01' + range::INT AS day, day FROM range({ROW_COUNT})"
    )
    tables = LiteralTables(a=(columns, 10**6, rows), b=(columns, 1000, rows))
    assert_work_is_linear(tables, f"SELECT a.id, b.number FROM db.a {join} db.b ON {condition}", match_counts)


@pytest.mark.parametrize(
    "value",
    [
        "o.id > 9 AND EXISTS (FROM db.x WHERE x.code = o.code)",
        "EXISTS (FROM db.x WHERE x.code = o.code AND o.id > 9)",
        "(SELECT count(*) FROM db.x WHERE x.code = o.code AND nullif(o.id, 20) * 2 > 9 AND x.id > 1)",
        "o.id NOT IN (SELECT nullif(x.id, 30) FROM db.x WHERE o.id > 9 AND x.code = o.code)",
        "(SELECT x.id FROM db.x WHERE x.code = o.code AND o.id > 9 ORDER BY x.id LIMIT 1)",
    ],
)
def test_correlated_subquery_stores_no_product(value, match_counts):
    tables = LiteralTables(o=(*PERIODS, PERIOD_ROWS), x=(*PERIODS, PERIOD_ROWS))
    assert_work_is_linear(tables, f"SELECT o.id, {value} AS result FROM db.o", match_counts)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, e, n FROM db.t LEFT JOIN unnest(list) WITH ORDINALITY u(e, n) ON true",
        "SELECT id, e FROM db.t, unnest(list) u(e) ORDER BY e LIMIT 3",
        "SELECT id, e FROM (SELECT id, list[2:] AS tail FROM db.t), unnest(tail) u(e) ORDER BY e LIMIT 3",
        "SELECT id, e FROM (SELECT *, unnest(list) AS e FROM db.t) ORDER BY e LIMIT 3",
    ],
)
def test_element_does_not_store_its_list(sql):
    tables = LiteralTables(t=("id BIGINT; list BIGINT[]", 3, "VALUES (1, range(1000)), (2, []), (3, NULL)"))
    cluster = tables.load_view(sql)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
    assert sum(rows.nbytes for rows in cluster.read_relation_rows("unnest")) < 100 * 1000


@pytest.mark.parametrize("step", [1, -1], ids=["orders-first", "rates-first"])
def test_join_on_part_of_a_key_does_not_wait_for_a_product(step, match_counts):
    columns, rows = (
        "id BIGINT; day BIGINT; currency BIGINT",
        f"SELECT range, range, 1 FROM range({ROW_COUNT})",
    )
    tables = LiteralTables(p=(columns, 200_000, rows), o=(columns, 0, rows), r=(columns, 10_000, rows))
    tables.descriptions[1] = build_table("db.o", columns, 120_000, 2)
    condition = " AND ".join(["o.id = p.day", "r.currency = p.currency"][::step])
    sql = f"SELECT p.id, r.id AS rate FROM db.p, db.o, db.r WHERE {condition} AND r.day = o.day"
    assert_work_is_linear(tables, sql, match_counts)
