"""An expression that fails for a row does not block a view if an earlier equality has no match for it."""

import numpy as np
import pytest
from msgspec.structs import replace

from crossfeed.model.changes import Changes
from crossfeed.planner.rules import bucket_band_joins
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.test_error_cells import set_errors
from tests.planner.catalog import plan_sql

pytestmark = pytest.mark.slow

COLUMNS = "id BIGINT; k BIGINT; month INTEGER; day DATE; text VARCHAR; estimate DOUBLE"
DAY = "make_date(2026, o.month, 1)"
ITEMS = "FROM db.i WHERE i.k = o.k"
NEXT_ITEM = "(SELECT i.month FROM db.i WHERE i.id = o.id + 1)"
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
        f"WHERE coalesce(id * 2 < 0 OR NULL, k > 0, EXISTS (FROM db.i WHERE i.day = {DAY}))",
        f"WHERE k < 9 AND coalesce(nullif(month * 2, 4), nullif(k, 0), {NEXT_ITEM}) > 2",
        f"JOIN db.i p ON p.id = o.k WHERE 2 < coalesce(o.month * 2, o.k, {NEXT_ITEM})",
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
    expected.update([(98,)] if any(word in clauses for word in ("LEFT", "ELSE", "WHERE coalesce")) else [])
    assert count_view_rows(tables.load_view(sql, 2)) == expected


@UNTAKEN_BRANCH
def test_key_beside_an_inequality_does_not_block_in_an_untaken_branch():
    subquery = f"SELECT count(*) FROM db.i WHERE i.day = {DAY} AND i.id > o.k"
    tables, sql = create_tables(), f"SELECT CASE WHEN month < 13 THEN ({subquery}) END AS n FROM db.o"
    tables.database.execute("UPDATE db.o SET month = 13 WHERE id = 1")
    assert not tables.load_view(sql).errors.blocking.count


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


@pytest.mark.parametrize(
    "value",
    [
        f"coalesce(id * 2, estimate, {NEXT_ITEM})",
        f"coalesce(id, estimate, {NEXT_ITEM})",
        "coalesce(id, estimate::INT, (SELECT i.k FROM db.i WHERE i.id = o.estimate::INT))",
        f"CASE WHEN id + 1 < 1 THEN coalesce(estimate, {NEXT_ITEM}) END",
        f"CASE WHEN id + 1 > 1 THEN 0 WHEN estimate > 0 THEN {NEXT_ITEM} END",
        "CASE WHEN id + 1 > 1 THEN true WHEN estimate > 0 THEN id + 1 IN (SELECT id FROM db.i) END",
        f"coalesce(nullif(id * 2, 4), k, estimate, {NEXT_ITEM})",
        f"coalesce((SELECT i.k FROM db.i WHERE i.month = o.month), estimate, {NEXT_ITEM})",
        f"coalesce(nullif(id * 2, 4), nullif(k, 0), {NEXT_ITEM})",
    ],
)
def test_key_guard_does_not_read_an_error_cell_in_an_untaken_branch(value):
    tables, sql = create_tables(), f"SELECT o.id, {value} AS x FROM db.o"
    tables.descriptions[0] = replace(tables.descriptions[0], fallible_columns=frozenset(["estimate"]))
    cluster = LocalCluster(plan_sql(sql, tables.descriptions), 2)
    for mirror in cluster.plan.mirrors:
        table = mirror.table
        rows = tables.database.sql(f"FROM db.{table.name}").to_arrow_table().select(table.value_names)
        changes = Changes.from_rows(rows).conform_to(table)
        if table.name == "o" and "estimate" in table.value_names:
            changes = set_errors(changes, "estimate", np.ones(len(changes), np.bool_))
        cluster.apply({(mirror.name, 0): changes})
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("has_buckets", [False, True])
@pytest.mark.parametrize("table_name", ["o", "i"])
def test_error_cell_in_a_band_does_not_block_without_a_match(table_name, has_buckets, monkeypatch):
    monkeypatch.setattr(bucket_band_joins, "IS_ENABLED", has_buckets)
    sql = "SELECT o.id FROM db.o JOIN db.i ON i.k = o.k AND i.month BETWEEN o.month - 1 AND o.month + 1"
    tables = create_tables(10**6)
    tables.database.execute(f"INSERT INTO db.{table_name} (id, k) VALUES (99, 99)")
    descriptions = [replace(item, fallible_columns=frozenset(["month"])) for item in tables.descriptions]
    cluster = LocalCluster(plan_sql(sql, descriptions), 2)
    for mirror in cluster.plan.mirrors:
        table = mirror.table
        rows = tables.database.sql(f"FROM db.{table.name}").to_arrow_table().select(table.value_names)
        changes = set_errors(Changes.from_rows(rows).conform_to(table), "month", rows["id"].to_numpy() == 99)
        cluster.apply({(mirror.name, 0): changes})
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
