"""An error in or beside a correlated subquery blocks a view exactly while an outer row needs it."""

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows

AMOUNT = "(SELECT o.amount FROM db.o WHERE o.id = CAST(e.text AS INT))"
EVENTS = "FROM db.e WHERE e.ref = o.id"
FIRST_EVENT = f"SELECT o.id, (SELECT e.id {EVENTS} {{}}) AS x FROM db.o"
GROUP_KEY = pytest.mark.xfail(strict=True, reason="an error in any key of a correlated group blocks")


def create_tables():
    """Event 50 has the invalid text, and refers to no order."""
    events = "SELECT range, if(range = 50, 9, 1), if(range = 50, 'x', '1') FROM range(100)"
    return LiteralTables(
        o=("id BIGINT; amount BIGINT", 100, "VALUES (1, 1)"),
        e=("id BIGINT; ref BIGINT; text VARCHAR", 10**6, events),
    )


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT e.id, CASE WHEN e.ref = 1 THEN {AMOUNT} END AS x FROM db.e",
        f"SELECT e.id, CASE e.ref WHEN 9 THEN 0 WHEN NULL THEN 2 ELSE {AMOUNT} END AS x FROM db.e",
        "SELECT id FROM db.e WHERE (SELECT amount > 0 FROM db.o WHERE o.id = ref) AND CAST(text AS INT) > 0",
        FIRST_EVENT.format("AND CAST(e.text AS INT) > 0 ORDER BY e.id DESC LIMIT 1"),
        FIRST_EVENT.format("ORDER BY CAST(e.text AS INT), e.id LIMIT 1"),
        FIRST_EVENT.format("AND e.id > o.amount ORDER BY CAST(e.text AS INT), e.id LIMIT 1"),
        "SELECT id FROM db.e WHERE EXISTS (FROM db.o WHERE o.id = e.ref AND CAST(e.text AS INT) > 0)",
        pytest.param(f"FROM db.o WHERE amount IN (SELECT CAST(text AS INT) {EVENTS})", marks=GROUP_KEY),
        pytest.param(f"FROM db.o WHERE EXISTS ({EVENTS} AND CAST(text AS INT) = amount)", marks=GROUP_KEY),
    ],
    ids=[
        "then",
        "else",
        "earlier-operand",
        "limit-condition",
        "limit-order",
        "limit-domain",
        "outer",
        "in",
        "exists",
    ],
)
def test_error_blocks_only_while_it_is_needed(sql):
    tables = create_tables()
    cluster = tables.load_view(sql, 3)
    for assignment, is_blocking in [("ref = 1", True), ("ref = 9", False), ("ref = 1, text = '0'", False)]:
        tables.database.execute(f"UPDATE db.e SET {assignment} WHERE id = 50")
        tables.upsert_tables(cluster, "e")
        assert bool(cluster.errors.blocking.count) == is_blocking
        if not is_blocking:
            assert count_view_rows(cluster) == tables.compute_expected_rows(sql.replace("CAST(", "TRY_CAST("))


@pytest.mark.parametrize(
    "value",
    [
        f"CASE WHEN substr(e.text, length(e.text) - 0) < 'a' THEN {AMOUNT} END",
        f"CASE WHEN ascii(e.text) - 48 > 9 THEN 0 ELSE {AMOUNT} END",
        "CASE WHEN ascii(e.text) - 48 < 10 THEN CAST(e.text AS INT) IN (SELECT id FROM db.o) END",
    ],
    ids=["then", "else", "in"],
)
def test_fallible_test_protects_a_key_of_the_same_column(value):
    tables, sql = create_tables(), f"SELECT e.id, {value} AS x FROM db.e"
    cluster = tables.load_view(sql)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql.replace("CAST(", "TRY_CAST("))
    tables.database.execute("UPDATE db.e SET text = '99999999999' WHERE id = 50")
    tables.upsert_tables(cluster, "e")
    assert cluster.errors.blocking.count


@pytest.mark.parametrize(
    "sql",
    [
        FIRST_EVENT.format("ORDER BY CAST(e.text AS INT), e.id LIMIT 1 OFFSET 1"),
        f"FROM db.o WHERE amount - 1 IN (SELECT e.id {EVENTS} ORDER BY CAST(e.text AS INT), e.id LIMIT 1)",
        f"FROM ({FIRST_EVENT.format('ORDER BY CAST(e.text AS INT), e.id LIMIT 1')}) WHERE x = 0",
    ],
    ids=["offset", "in", "filter"],
)
def test_error_in_a_needed_order_blocks_even_if_its_own_row_is_dropped(sql):
    tables = create_tables()
    tables.database.execute("UPDATE db.e SET ref = 1")
    assert tables.load_view(sql).errors.blocking.count
