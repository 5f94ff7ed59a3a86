"""A query has the same rows on the groups that `TopGroups` keeps as on all of them."""

import itertools

import pytest

from crossfeed.model.private_database import open_private_database
from crossfeed.serving.planning.top_groups import match_top_groups

GROUP_COUNT = 3000
GROUPS_SQL = f"""
    SELECT i AS c0, (nullif(hash(i) % 5000, 3)::INTEGER * 0.01 - 9)::DECIMAL(38,2) AS c1, i % 7 + 1 AS c2,
        if(i % 500 = 0, NULL, tan(i)) AS c3, 9007199254740992 + i * 7919 % 3001 AS c4, i % 2 AS c5,
        if(i = 70, 'nan', i::DOUBLE) AS c6, 'name ' || i AS c7
    FROM range({GROUP_COUNT}) t(i)
"""
AVERAGE = "numeric_divide(t.c1::VARCHAR, t.c2::DECIMAL(18,0)::VARCHAR)"
SOURCE = (
    "(SELECT r.c0, r.c1, r.c2, r.c3, r.c4, r.c5, r.c6, r.c7 FROM temp.g r) t(c0, c1, c2, c3, c4, c5, c6, c7)"
)


@pytest.fixture(scope="module")
def database():
    with open_private_database(arrow_large_buffer_size=True) as database:
        yield database


def count_kept_groups(database, sql):
    """Also compare the results."""
    groups = database.sql(GROUPS_SQL).to_arrow_table()
    top = match_top_groups(sql, frozenset({"sum", "unnest"}))
    kept = top.filter_groups(groups) if top else groups
    expected, actual = (database.register("g", rows).execute(sql).fetchall() for rows in (groups, kept))
    assert actual == expected, sql
    return len(kept)


@pytest.mark.parametrize(
    ("key", "is_estimated"),
    [
        *itertools.product(["t.c1", "t.c3", "t.c5", "t.c3 / t.c2", "t.c1::BIGINT"], [True]),
        (f"numeric_sort_key({AVERAGE})", True),
        (f"numeric_round({AVERAGE}, 1)::DECIMAL(38,1)", True),
        *itertools.product(
            ["t.c4", "t.c6", "t.c7", "t.c1::VARCHAR", AVERAGE, "t.c3 / t.c5", "round(t.c1, -1)"], [False]
        ),
    ],
)
def test_first_rows_are_kept(database, key, is_estimated):
    for order in ("", "DESC", "NULLS FIRST", "DESC NULLS FIRST"):
        sql = f"SELECT t.c0 FROM {SOURCE} ORDER BY {key} {order}, t.c0 DESC LIMIT 5 OFFSET 2"
        assert (count_kept_groups(database, sql) < GROUP_COUNT / 5) == is_estimated


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum(t.c1) OVER () FROM {SOURCE} ORDER BY t.c0",
        f"SELECT unnest(range(t.c0 // 100)) FROM {SOURCE} ORDER BY t.c0",
        f"SELECT -t.c0 AS c0 FROM {SOURCE} ORDER BY c0",
        f"SELECT t.c0 FROM {SOURCE} WHERE t.c2 = 3 ORDER BY t.c0",
        f"SELECT DISTINCT t.c2 FROM {SOURCE} ORDER BY t.c2",
        f"SELECT t.c2 FROM {SOURCE} GROUP BY ALL ORDER BY t.c2",
        "SELECT t.c0 FROM (SELECT r.c0 AS c0 FROM temp.g r ORDER BY r.c4 LIMIT 50) t ORDER BY t.c0",
    ],
)
def test_query_that_depends_on_later_rows_keeps_all(database, sql):
    assert count_kept_groups(database, f"{sql} LIMIT 5") == GROUP_COUNT
