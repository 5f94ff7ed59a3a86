"""An expression that fails for a row does not block a view if an earlier equality has no match for it."""

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows

COLUMNS = "id BIGINT; k BIGINT; month INTEGER; day DATE; text VARCHAR; estimate DOUBLE"
DAY = "make_date(2026, o.month, 1)"
ITEMS = "FROM db.i WHERE i.k = o.k"
UNTAKEN_BRANCH = pytest.mark.xfail(strict=True, reason="the subquery's key is computed for all rows")


def create_tables(order_count=1000):
    rows = "SELECT range, range % 2, range, make_date(2026, range, 1), range, range FROM range(1, 7)"
    return LiteralTables(o=(COLUMNS, order_count, rows), i=(COLUMNS, 10_000, rows))


@pytest.mark.parametrize("order_count", [1000, 10**6])
@pytest.mark.parametrize(
    "clauses",
    [
        f"JOIN db.i p ON p.id = o.k JOIN db.i ON i.k = o.k AND i.day = {DAY}",
        f"JOIN db.i ON i.k = o.k WHERE i.day = {DAY}",
        f"LEFT JOIN db.i ON i.k = o.k AND i.day = {DAY}",
        "JOIN db.i ON i.k = o.k AND i.month = o.month::TINYINT",
        "JOIN db.i ON i.k = o.k WHERE i.month = o.estimate::BIGINT",
        f"WHERE EXISTS ({ITEMS} AND i.day = {DAY})",
        f"WHERE EXISTS ({ITEMS} AND {DAY} > '2026-02-01')",
        f"WHERE EXISTS ({ITEMS} AND o.month > 1 AND i.text::INT = o.id)",
        f"WHERE id IN (SELECT i.text::INT {ITEMS} AND o.month > 1)",
        f"WHERE id = (SELECT i.id {ITEMS} AND o.month > 1 ORDER BY i.text::INT LIMIT 1 OFFSET 1)",
        f"WHERE CASE WHEN month < 13 THEN EXISTS (FROM db.i WHERE i.day = {DAY}) END",
        f"WHERE CASE WHEN month < 13 THEN {DAY} IN (SELECT day FROM db.i) ELSE true END",
        f"WHERE CASE WHEN month < 13 THEN {DAY} NOT IN (SELECT day FROM db.i WHERE id < 4) ELSE true END",
        f"WHERE coalesce(k > 0, EXISTS (FROM db.i WHERE i.day = {DAY}))",
        f"WHERE coalesce(NULL, id > 4 OR NULL, {DAY} IN (SELECT day FROM db.i WHERE id > 2))",
        pytest.param(
            f"WHERE CASE WHEN month - 1 < 12 THEN EXISTS (FROM db.i WHERE i.day = {DAY}) ELSE true END",
            marks=UNTAKEN_BRANCH,
        ),
        "JOIN db.i ON i.k = o.k WHERE i.month = o.month + 1",
        "WHERE CASE WHEN month < 13 THEN EXISTS (FROM db.i WHERE i.month = o.month + 1) ELSE true END",
    ],
)
def test_row_without_a_match_does_not_block(clauses, order_count):
    tables, sql = create_tables(order_count), f"SELECT o.id FROM db.o {clauses}"
    expected = tables.compute_expected_rows(sql)
    tables.database.execute("INSERT INTO db.o VALUES (98, 98, 2147483647, NULL, '1', 'NaN')")
    tables.database.execute("INSERT INTO db.i VALUES (99, 99, 1, NULL, 'x', 1)")
    expected.update([(98,)] if any(word in clauses for word in ("LEFT", "ELSE", "coalesce")) else [])
    assert count_view_rows(tables.load_view(sql, 2)) == expected


@pytest.mark.parametrize(
    "subquery",
    [
        f"SELECT sum(i.id * o.month) {ITEMS} AND o.month > 1",
        f"SELECT i.id {ITEMS} AND o.month IS NOT NULL ORDER BY abs(i.month - o.month), i.id LIMIT 1",
        "SELECT i.month + o.month FROM db.i WHERE i.id = o.k AND o.month > 1",
        f"SELECT count(*) {ITEMS} AND o.month > 1 AND o.month IN (SELECT id * 2 FROM db.i)",
    ],
)
def test_subquery_reads_the_outer_column_of_its_condition(subquery):
    tables, sql = create_tables(), f"SELECT o.id, ({subquery}) AS x FROM db.o"
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)
