"""What is pushed to a source must accept every row that the view's SQL does."""

import pytest

from crossfeed.model.access import AccessEstimate
from crossfeed.model.predicates import format_predicate
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.access import add_reductions
from crossfeed.planner.planner import plan_view

TYPES = {
    "id": "BIGINT",
    "n": "INTEGER",
    "s": "VARCHAR",
    "b": "BOOLEAN",
    "d": "DATE",
    "f": "DOUBLE",
    "u": "UUID",
}
UUID = "0000000a-0000-0000-0000-00000000000b"


def find_predicates(sql):
    def describe_table(source, parts):
        columns = tuple(Column(*item) for item in TYPES.items())
        return TableDescription(TableSchema(source, parts[0], columns, ("id",)), 1000)

    plan, _ = add_reductions(plan_view("v", {"v": sql}, describe_table), lambda _: AccessEstimate())
    return {mirror.table.name: format_predicate(mirror.predicate, str) for mirror in plan.mirrors}


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("n = 1 AND s <> 'it''s'", "(n IN ('1')) AND (s NOT IN ('it''s'))"),
        ("3 > n", "(n < ('3'))"),
        ("n NOT BETWEEN 1 AND 1 + 1", "(n < ('1') OR n > ('2'))"),
        ("NOT (n IN (1, 2) OR s IS NULL)", "(n NOT IN ('1', '2')) AND (s IS NOT NULL)"),
        ("(n = 1 AND b) OR id < 0", "(n IN ('1') OR id < ('0')) AND (b NOT IN ('false') OR id < ('0'))"),
        ("id % 50 = 7 AND n + 1 > 2 AND NOT b", "(b IN ('false')) AND (id % 50 IN ('7'))"),
        ("d >= DATE '2026-01-31' + 1", "(d >= ('2026-02-01'))"),
        (f"u = '{UUID.upper()}'", f"(u IN ('{UUID}'))"),
        ("n = 1 OR lower(s) = 'a'", "true"),
        ("NOT (n = 1 AND lower(s) = 'a')", "true"),
        ("n < 1.5", "true"),
        ("n < 3000000000", "true"),
        ("id = 9007199254740992e0", "true"),
        ("s = 1", "true"),
        ("s = 'a' COLLATE NOCASE", "true"),
        ("s BETWEEN 'a' AND 'z' COLLATE NOCASE", "true"),
        ("d NOT BETWEEN '2026-01-01 12:00' AND TIMESTAMP '2026-02-01'", "true"),
        ("id BETWEEN 9007199254740993 AND f", "true"),
        ("n NOT IN (1, NULL)", "true"),
        ("f > 1", "true"),
        ("d < TIMESTAMP '2026-01-01 12:00'", "true"),
        ("CASE WHEN b THEN true ELSE n = 1 END", "true"),
    ],
)
def test_condition(condition, expected):
    assert find_predicates(f"SELECT id FROM db.t WHERE {condition}") == {"t": expected}


@pytest.mark.parametrize(
    ("clauses", "left", "right"),
    [
        ("AND a.n = 1 AND z.n = 2", "true", "(n IN ('2'))"),
        ("WHERE a.n = 1 AND z.n = 2", "(n IN ('1'))", "(n IN ('2'))"),
        ("WHERE z.n IS NULL OR z.n = 2", "true", "true"),
        # Without the rows of z that these remainders exclude, the casts would fail on padded tuples.
        ("WHERE CAST(coalesce(z.s, 'x') AS INT) > 0 AND z.n % 2 = 0 AND a.n % 2 = 0", "true", "true"),
        (
            "LEFT JOIN db.y ON y.id = a.id AND CAST(coalesce(z.s, 'x') AS INT) > y.n WHERE a.n % 2 = 0",
            "true",
            "true",
        ),
    ],
)
def test_left_join(clauses, left, right):
    sql = f"SELECT a.id FROM db.a LEFT JOIN db.z ON a.id = z.id {clauses}"
    assert find_predicates(sql).items() >= {"a": left, "z": right}.items()


def test_self_join_needs_the_rows_of_both_sides():
    sql = "SELECT x.id FROM db.t x JOIN db.t y USING (s) WHERE x.n = 1"
    assert find_predicates(sql) == {"t": "true"}
    assert find_predicates(f"{sql} AND y.n = 2") == {"t": "(n IN ('2') OR n IN ('1'))"}
