"""Grouping, `IN` and `UNION` on PostgreSQL's columns, compared with PostgreSQL's own results."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import ConfigError
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster
from tests.sources.checksum_checks import read_table
from tests.sources.postgres.values.test_source_types import load_pairs

pytestmark = [pytest.mark.integration, pytest.mark.slow]

VALUES = {
    "bpchar": ["paid ", "paid", "zed", "ab  "],
    "citext": ["PAID", "paid", "Zed", "ab"],
    "stage": ["new", "paid", "shipped", "delivered"],
    "numeric": ["10", "10.00", "-2.5", "99"],
}
TEXT_QUERIES = [
    "SELECT count(*) FROM (SELECT a FROM pairs UNION SELECT 'paid' FROM pairs) u",
    "SELECT max(a) FROM (SELECT a FROM pairs UNION ALL SELECT 'paid' FROM pairs) u",
    "SELECT id, 'paid' IN (SELECT max(b) FROM pairs q WHERE q.id = p.id) FROM pairs p",
    "SELECT id FROM pairs WHERE a IN (SELECT a FROM pairs WHERE id = 1 UNION ALL SELECT NULL FROM pairs)",
    "SELECT count(*) FROM pairs, unnest(ARRAY[a, b]) t(x) GROUP BY x",
    "SELECT (max(ARRAY[a, b]))[1], count(DISTINCT list) FROM pairs WHERE a <> b",
]
NUMERIC_QUERIES = [
    "SELECT id FROM pairs WHERE a NOT IN (SELECT id FROM pairs)",
    "SELECT id FROM pairs WHERE a NOT IN (SELECT max(id) FROM pairs)",
    "SELECT id FROM pairs WHERE id IN (SELECT b FROM pairs)",
]


def plan_query(database, sql):
    view_sql = {"v": f"WITH pairs AS (FROM erp.pairs) {sql}"}
    return plan_view("v", view_sql, lambda _, name_parts: database.source.describe_table(name_parts))


def compute_rows(plan, source_rows):
    [mirror], cluster = plan.mirrors, LocalCluster(plan, 1)
    rows = pa.Table.from_pylist(source_rows, mirror.table.arrow_schema)
    cluster.apply({(mirror.name, 0): Changes(rows, np.full(len(rows), Operation.UPSERT, np.uint8))})
    return [tuple(row.values()) for row in cluster.read_view().to_pylist()]


@pytest.mark.parametrize("column_type", VALUES)
def test_operators_keep_the_source_type(database, column_type):
    load_pairs(database, column_type, VALUES[column_type])
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    for sql in NUMERIC_QUERIES if column_type == "numeric" else TEXT_QUERIES:
        actual = compute_rows(plan_query(database, sql), source_rows)
        assert Counter(actual) == Counter(database.execute(sql).fetchall()), sql


@pytest.mark.parametrize("column_type", ["citext", "stage"])
def test_key_that_loses_the_source_type_is_refused(database, column_type):
    load_pairs(database, column_type, [])
    for sql in [
        "SELECT count(DISTINCT (a, b)) FROM pairs",
        "SELECT DISTINCT {x: a} FROM pairs",
        "SELECT max(list_zip(list, list)) FROM pairs",
        "SELECT id FROM pairs QUALIFY row_number() OVER (ORDER BY (b, id)) = 1",
    ]:
        with pytest.raises(ConfigError, match="a struct or a computed list of a PostgreSQL type"):
            plan_query(database, sql)


def test_computed_varchar_compares_as_char(database):
    load_pairs(database, "char(3)", ["a ", "b"], "varchar")
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    choice = "CASE WHEN id > 0 THEN b END"
    for condition in [
        *("a = coalesce(b, b)", "a = coalesce(NULL, b)", "a = nullif(b, 'x')", f"a = {choice}"),
        "a = CASE WHEN a < 'z' THEN b ELSE 'x' END",
        "a = CASE WHEN id > 0 THEN b ELSE b || '' END",
        "a IN (SELECT b FROM pairs UNION SELECT b FROM pairs)",
        f"a IN (SELECT {choice} FROM pairs UNION SELECT b FROM pairs)",
        f"a IN (SELECT {choice} FROM pairs GROUP BY 1)",
        "a = (SELECT b FROM pairs WHERE id = p.id)",
        "a = (SELECT max(b) FROM pairs WHERE id = p.id)",
        f"a IN (SELECT c FROM pairs LEFT JOIN (SELECT id, {choice} AS c FROM pairs) q USING (id))",
    ]:
        sql = f"SELECT id FROM pairs p WHERE {condition}"
        rows = compute_rows(plan_query(database, sql), source_rows)
        assert Counter(rows) == Counter(database.execute(sql)), condition


@pytest.mark.parametrize("second_type", ["char(3)", "char(5)", "bpchar", "varchar", "text"])
def test_each_char_value_keeps_its_own_padding(database, second_type):
    load_pairs(database, "char(3)", ["abc", "c", "c "], second_type)
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    values = [
        *("coalesce(a, b)", "coalesce(b, a)", "coalesce(a, 'c')", "coalesce(a, 'c ')", "nullif(a, b)"),
        *("CASE WHEN id % 2 = 0 THEN a ELSE b END", "CASE WHEN id % 2 = 0 THEN b ELSE a END"),
        *("greatest(a, b)", "least(b, a)", "(ARRAY[a, b])[1 + id % 2]", "coalesce(coalesce(a, 'c'), b)"),
    ]
    relations = [f"SELECT id, {value} AS c FROM pairs" for value in values]
    for first, second, operator in [
        *(("a", "'c'", "UNION ALL"), ("a", "'c '", "UNION"), ("a", "b", "UNION ALL"), ("a", "b", "UNION")),
        *(("b", "a", "UNION"), ("coalesce(a, b)", "b", "UNION ALL"), ("b", "coalesce(a, b)", "UNION ALL")),
    ]:
        relations.append(f"SELECT id, {first} AS c FROM pairs {operator} SELECT id, {second} FROM pairs")
    for relation in relations:
        outputs = "c LIKE '%c', c LIKE 'c__', c ~ 'c $', c = 'c', c < 'c ', c || '|', length(c)"
        for sql in [
            # Which of several equal values a UNION keeps, and so its padding, is unspecified.
            f"SELECT id, {'length(c)' if 'UNION SELECT' in relation else outputs} FROM ({relation}) r",
            f"SELECT count(*) FROM ({relation}) r GROUP BY c",
            f"SELECT id, {'c::text' if 'UNION SELECT' in relation else 'c'} AS c FROM ({relation}) r",
        ]:
            plan = plan_query(database, sql)
            length = plan.columns[-1].source_type.length if plan.columns[-1].source_type else 0
            rows = compute_rows(plan, source_rows)
            if length:  # The gateway pads a column that has one length.
                rows = [(key, None if text is None else text.ljust(length)) for key, text in rows]
            assert Counter(rows) == Counter(database.execute(sql)), sql


def test_pattern_sees_the_trailing_spaces_of_a_bpchar_without_a_length(database):
    load_pairs(database, "char(3)", ["q", "q "], "bpchar")
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    sql = "SELECT id, b LIKE 'q_', coalesce(a, b) LIKE 'q_' FROM pairs"
    assert Counter(compute_rows(plan_query(database, sql), source_rows)) == Counter(database.execute(sql))


@pytest.mark.parametrize(
    "template",
    [
        "{literal} UNION ALL {literal} UNION ALL {column}",
        "{null} UNION ALL {literal} UNION ALL {column}",
        "{null} UNION ALL {null} UNION ALL {column}",
        "{literal} UNION {literal} UNION ALL {column}",
        "{literal} UNION ALL {column} UNION ALL {literal}",
        "{null} UNION ALL {column} UNION ALL {literal}",
        "{literal} UNION ALL ({literal} UNION ALL {column})",
        "{column} UNION ALL ({literal} UNION ALL {literal})",
    ],
)
@pytest.mark.parametrize("column_type", ["char(3)", "citext"])
def test_union_resolves_its_type_for_one_pair_of_branches_at_a_time(database, template, column_type):
    load_pairs(database, column_type, ["c", "C"])
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    values = {"literal": "'c '", "null": "NULL", "column": "a"}
    union = template.format_map({name: f"SELECT {value} AS c FROM pairs" for name, value in values.items()})
    sql = f"SELECT c || '|', c LIKE 'c' FROM ({union}) r"
    assert Counter(compute_rows(plan_query(database, sql), source_rows)) == Counter(database.execute(sql))
