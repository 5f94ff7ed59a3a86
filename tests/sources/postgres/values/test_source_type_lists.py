"""List functions on arrays of PostgreSQL's types, compared with PostgreSQL's own results."""

from collections import Counter

import pytest

from tests.sources.checksum_checks import read_table
from tests.sources.postgres.values.test_source_type_operators import VALUES, compute_rows, plan_query
from tests.sources.postgres.values.test_source_types import load_pairs

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ELEMENTS = "FROM unnest(list) e"
SHARED_LISTS = [
    *("list || list", "array_cat(ARRAY[b], list)", "array_append(list, b)", "array_prepend(b, list)"),
    *("array_prepend('paid', list)", "ARRAY[b] || ARRAY[a]"),
]
# Each expression in a view, with its equivalent in PostgreSQL.
LISTS = {sql: sql for sql in SHARED_LISTS} | {
    "list_reverse([a, b])": "ARRAY[b, a]",
    "array_slice(list, 2, 2)": "list[2:2]",
    "list_transform([1], lambda e: b)": "ARRAY[b]",
    "[e FOR e IN list IF e <> 'paid']": f"ARRAY(SELECT e {ELEMENTS} WHERE e <> 'paid')",
    "list_sort(list)": f"ARRAY(SELECT e {ELEMENTS} ORDER BY e)",
    "array_sort(list, 'DESC', 'NULLS FIRST')": f"ARRAY(SELECT e {ELEMENTS} ORDER BY e DESC)",
    "list_reverse_sort(list)": f"ARRAY(SELECT e {ELEMENTS} ORDER BY e DESC NULLS LAST)",
    "list_sort(list_distinct(list))": f"ARRAY(SELECT DISTINCT e {ELEMENTS} WHERE e = e ORDER BY e)",
    "list_distinct(list_intersect(list, [b]))": f"ARRAY(SELECT DISTINCT e {ELEMENTS} WHERE e = b)",
    "[list_max(list), list_aggregate(list, 'min')]": f"(SELECT ARRAY[max(e), min(e)] {ELEMENTS})",
    "[list_last([a, b])]": "ARRAY[b]",
}
TEMPLATES = [
    "SELECT id, ({0})[1] = 'paid', ({0})[1] > 'paid' FROM pairs",
    "SELECT id, x = 'paid', x < 'paid' FROM pairs, unnest({0}) t(x)",
]


@pytest.mark.parametrize("column_type", ["citext", "stage", "char(5)", "bpchar"])
def test_elements_of_a_computed_list_keep_the_source_type(database, column_type):
    load_pairs(database, column_type, VALUES.get(column_type, VALUES["bpchar"]))
    database.execute("UPDATE pairs SET list = ARRAY[a, b, a] WHERE b IS NOT NULL")
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    for view_sql, source_sql in LISTS.items():
        for template in TEMPLATES:
            actual = compute_rows(plan_query(database, template.format(view_sql)), source_rows)
            assert Counter(actual) == Counter(database.execute(template.format(source_sql))), view_sql


def test_concatenation_of_citext_and_text_is_text(database):
    load_pairs(database, "citext", VALUES["citext"], "text")
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    for value in ["array_append(ARRAY[a], b)", "ARRAY[a] || ARRAY['x']"]:
        sql = f"SELECT id, ({value})[1] = 'paid' FROM pairs"
        assert Counter(compute_rows(plan_query(database, sql), source_rows)) == Counter(database.execute(sql))


def test_field_of_a_struct_keeps_the_source_type(database):
    load_pairs(database, "citext", VALUES["citext"])
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    plan = plan_query(database, "SELECT id FROM (SELECT id, {x: a} AS s FROM pairs) WHERE s.x = 'paid'")
    expected = database.execute("SELECT id FROM pairs WHERE a = 'paid'")
    assert Counter(compute_rows(plan, source_rows)) == Counter(expected)


def test_list_with_a_literal_that_is_no_label_is_text(database):
    load_pairs(database, "stage", VALUES["stage"])
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    for value in ["list || ['unknown']", "coalesce(list, ['unknown'])", "array_append(list, 'unknown')"]:
        plan = plan_query(database, f"SELECT max(x) FROM pairs, unnest({value}) t(x)")
        assert compute_rows(plan, source_rows) == [("unknown",)], value


def test_lambda_may_return_a_plain_numeric_column(database):
    load_pairs(database, "numeric", ["1.5"])
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    plan = plan_query(database, "SELECT list_transform([1], lambda e: a) AS x FROM pairs")
    assert set(compute_rows(plan, source_rows)) - {("[NULL]",)} == {("[1.500000000000000000]",)}
