"""An error in or beside a correlated subquery blocks a view exactly while an outer row needs it."""

from random import Random

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import plan_sql
from tests.seeds import FIRST_SEED

AMOUNT = "(SELECT o.amount FROM db.o WHERE o.id = CAST(e.text AS INT))"
EVENTS = "FROM db.e WHERE e.ref = o.id"
FIRST_EVENT = f"SELECT o.id, (SELECT e.id {EVENTS} {{}}) AS x FROM db.o"
RANKING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only LIMIT 1 passes errors on")
GROUP_KEY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an error in a group's key blocks")
FALLIBLE_LIMIT = "ORDER BY CAST(e.text AS INT), e.id LIMIT 1"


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
        f"FROM db.o WHERE amount IN (SELECT CAST(text AS INT) {EVENTS})",
        f"FROM db.o WHERE EXISTS ({EVENTS} AND CAST(text AS INT) = amount)",
        pytest.param(FIRST_EVENT.format(f"{FALLIBLE_LIMIT} OFFSET 1"), marks=RANKING),
        pytest.param(f"FROM db.o WHERE amount IN (SELECT e.id {EVENTS} {FALLIBLE_LIMIT})", marks=RANKING),
        pytest.param(
            f"FROM db.o WHERE (amount > 0) IN (SELECT CAST(text AS INT) > 0 AND e.id > 0 {EVENTS})",
            marks=GROUP_KEY,
        ),
        pytest.param(
            f"FROM db.o WHERE EXISTS ({EVENTS} AND CAST(text AS INT) = amount AND e.id > amount)",
            marks=GROUP_KEY,
        ),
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
        "offset-order",
        "in-order",
        "in-conjunction",
        "exists-inequality",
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


@pytest.mark.parametrize(
    "sql",
    [
        f"FROM db.o WHERE NOT EXISTS ({EVENTS} AND CAST(text AS INT) = amount)",
        f"FROM db.o WHERE EXISTS ({EVENTS} AND CAST(text AS INT) = amount AND CAST(text AS DOUBLE) = amount)",
        f"FROM db.o WHERE amount NOT IN (SELECT CAST(text AS INT) {EVENTS})",
        f"SELECT id, amount IN (SELECT CAST(text AS INT) {EVENTS}) AS x FROM db.o",
        "FROM db.o WHERE (id, amount) IN (SELECT ref, CAST(text AS INT) FROM db.e)",
    ],
)
def test_failed_key_blocks_exactly_while_an_outer_row_has_its_other_key(sql):
    random = Random(f"{FIRST_SEED} {sql}")
    tables = LiteralTables(
        o=("id BIGINT; amount BIGINT", 100, "VALUES (0, 0), (1, 1), (2, 2)"),
        e=("id BIGINT; ref BIGINT; text VARCHAR", 10**6, "SELECT range, range, '1' FROM range(6)"),
    )
    cluster, outcomes = RestartableCluster(plan_sql(sql, tables.descriptions), 2, random), set()
    for step in range(30):
        row = [random.choice([0, 1, 2, 8, 9, None]), random.choice(["x", "x", "0", "1", "2", None])]
        row = {10: [9, "x"], 20: [1, "x"]}.get(step, row)
        tables.database.execute(f"UPDATE db.e SET ref = ?, text = ? WHERE id = {random.randrange(6)}", row)
        if step % 10 == 0:
            tables.database.execute("UPDATE db.e SET text = '2' WHERE text = 'x' AND ref <> ?", row[:1])
            cluster.restart_workers(random.randint(1, 3))
        tables.upsert_tables(cluster)
        is_needed = bool(tables.database.sql("FROM db.e WHERE text = 'x' AND ref < 3").fetchall())
        outcomes.add(is_needed)
        assert bool(cluster.errors.blocking.count) == is_needed
        if not is_needed:
            assert count_view_rows(cluster) == tables.compute_expected_rows(sql.replace("CAST(", "TRY_CAST("))
    assert outcomes == {False, True}


@pytest.mark.parametrize(
    "value",
    [
        "epoch(strptime('2026 ' || replace(e.text, '1', 'UTC'), '%Y %Z'))",
        "epoch(date_trunc(if(e.text = 'x', 'era', 'day'), DATE '2026-01-01'))",
        "date_diff(if(e.text = 'x', 'era', 'day'), DATE '2025-01-01', DATE '2026-01-01')",
        "epoch(timezone(replace(e.text, '1', 'UTC'), TIMESTAMP '2026-01-01'))",
        "array_length([')', e.text], if(e.text = 'x', 2, 1))",
    ],
    ids=["strptime", "date_trunc", "date_diff", "timezone", "array_length"],
)
@pytest.mark.parametrize(
    "condition",
    [
        "CASE WHEN ref + 1 > 5 THEN true WHEN {} > 0 THEN length(text) + 0 IN (SELECT id FROM db.o) END",
        "EXISTS (FROM db.o WHERE o.id = e.ref AND {} > 0)",
        "CASE WHEN e.id + 1 > (SELECT min(id) FROM db.o) THEN {} > 0 END AND ascii(text) + 1 < 99",
    ],
    ids=["untaken-branch", "precomputed-condition", "infallible-copy"],
)
def test_unneeded_failure_that_try_does_not_catch_does_not_block(condition, value):
    tables, sql = create_tables(), f"SELECT e.id FROM db.e WHERE {condition}"
    cluster = tables.load_view(sql.format(value))
    assert not cluster.errors.blocking.count
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql.format(1))
