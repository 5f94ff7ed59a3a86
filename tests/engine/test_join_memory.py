"""A join holds about as many tuples at once as its result has, also if conditions reject most key matches."""

import pytest

from crossfeed.columnar.indexed_table import IndexedTable
from crossfeed.engine import relation
from tests.engine.literal_tables import LiteralTables, count_view_rows

ROW_COUNT = 100
PERIODS = ("id BIGINT; code BIGINT; first_day BIGINT; last_day BIGINT; v BIGINT", 100)
PERIOD_ROWS = f"SELECT range, 1, range, range, 0 FROM range({ROW_COUNT})"
RANGE = "o.day BETWEEN {0}.first_day AND {0}.last_day"


@pytest.fixture
def match_counts(monkeypatch):
    """The number of pairs from each probe of an index."""

    def record_candidates(*arguments):
        rows, slots = find_candidates(*arguments)
        counts.append(len(rows))
        return rows, slots

    counts, find_candidates = [], IndexedTable.find_candidates
    monkeypatch.setattr(IndexedTable, "find_candidates", record_candidates)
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


@pytest.mark.xfail(strict=True, reason="a fallible key waits for the joins that are written before it")
def test_periods_do_not_multiply_if_the_table_with_a_computed_key_is_written_last(match_counts):
    tables = LiteralTables(
        o=("id BIGINT; code BIGINT; text VARCHAR", 10**6, f"SELECT range, 1, range FROM range({ROW_COUNT})"),
        d=("id BIGINT; day BIGINT", ROW_COUNT, f"SELECT range, range FROM range({ROW_COUNT})"),
        x=(*PERIODS, PERIOD_ROWS),
        y=(*PERIODS, PERIOD_ROWS),
    )
    tables.load_view("""SELECT o.id FROM db.o JOIN db.x USING (code) JOIN db.y USING (code)
        JOIN db.d ON d.id = o.text::BIGINT
        WHERE d.day BETWEEN x.first_day AND x.last_day AND d.day BETWEEN y.first_day AND y.last_day""")
    assert sum(match_counts) < ROW_COUNT**3
