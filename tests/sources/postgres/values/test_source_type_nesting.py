"""Values of PostgreSQL's types that pass through structs, maps and lists of lists."""

from collections import Counter

import pytest

from crossfeed.model.errors import ConfigError
from tests.sources.checksum_checks import read_table
from tests.sources.postgres.values.test_source_type_operators import VALUES, compute_rows, plan_query
from tests.sources.postgres.values.test_source_types import load_pairs

pytestmark = [pytest.mark.integration, pytest.mark.slow]

# Each of these is `a`.
EXPRESSIONS = [
    *("list_zip([id], [a])[1][2]", "struct_values({y: 'y', x: a})[2]"),
    *("struct_insert({y: id}, x := a).x", "struct_update({X: id, y: id}, x := a).x"),
    *("struct_concat({y: id}, {X: a}).x", "struct_extract_at(struct_concat({y: id, z: 'z'}, {x: a}), 3)"),
    *("{X: a, y: 'y'}.x", "{x: a}['x']", "row(id, a)[2]", "struct_extract(struct_pack(a), 'a')"),
    *("{s: {l: [a]}}.s.l[1]", "[{x: b}, {x: a}][2].x", "struct_insert({y: b}, x := a).x"),
    *("(MAP {1: a})[1]", "map_values(MAP {'k': a})[1]", "map_entries(MAP {'k': a})[1].value"),
    *("map_from_entries([{value: 'k', key: a}])['k']", "map_from_entries([(1, a), (2, b)])[1]"),
    *("map_from_entries(list_zip(['k'], [a]))['k']", "map_from_entries(map_entries(MAP {'k': a}))['k']"),
    *("struct_concat({'É': a}, {'é': 'y'})['É']", "{'É': a, 'é': 'y'}.É"),
    *("[[b], [a]][2][1]", "(ARRAY[ARRAY[a]])[1][1]", "flatten([[a], list])[1]", "list_resize([a], 2)[1]"),
    *("list_reduce([b, a], lambda l, r: r)", "list_transform([1], lambda e: [a])[1][1]", "list_pack(a)[1]"),
    *("[s.x FOR s IN [{x: a}] IF id > 0][1]", "list_transform([a], lambda e: {x: e})[1].x"),
    *("coalesce(NULL, {x: a}).x", "(CASE WHEN id > 0 THEN {x: a, y: a} ELSE {x: b, y: 'y'} END).x"),
]
STRUCTS = "SELECT id, {x: a} AS s FROM pairs"
QUERIES = [
    *(f"SELECT id, {expression} AS x FROM pairs" for expression in EXPRESSIONS),
    f"SELECT id, s.x FROM ({STRUCTS} WHERE id < 9 UNION ALL {STRUCTS} WHERE id >= 9)",
    f"SELECT id, (any_value(s)).x AS x FROM ({STRUCTS}) GROUP BY id",
    "SELECT id, s.x FROM pairs, unnest([{x: a}]) t(s)",
    "SELECT id, x FROM (FROM pairs, unnest([[a]]) t(l)), unnest(l) u(x)",
    "SELECT id, (SELECT {x: q.a} FROM pairs q WHERE q.id = p.id).x AS x FROM pairs p",
]
TEXTS = ["{x: a, y: a::TEXT}.y", "{x: a}.x || ''", "list_mode([a])::TEXT", "trim(list_mode([a]))"]
UNKNOWN_VALUES = ["list_mode([a])", "coalesce({x: a}, {x: 'y'}).x"]
COMPARISONS = "SELECT id, x = 'paid', x > 'paid' FROM ({}) t"


def load_comparer(database, column_type):
    """Return a function that asserts that a view has the rows of a query in PostgreSQL."""
    load_pairs(database, column_type, VALUES.get(column_type, VALUES["bpchar"]))
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()

    def compare_rows(view_sql, source_sql):
        plan = plan_query(database, view_sql)
        assert "NestedType" not in repr(plan)
        assert Counter(compute_rows(plan, source_rows)) == Counter(database.execute(source_sql)), view_sql

    return compare_rows


@pytest.mark.parametrize("column_type", ["citext", "stage", "bpchar"])
def test_nested_value_keeps_its_source_type(database, column_type):
    compare_rows = load_comparer(database, column_type)
    for sql in QUERIES:
        compare_rows(COMPARISONS.format(sql), COMPARISONS.format("SELECT id, a AS x FROM pairs"))


@pytest.mark.parametrize("column_type", ["citext", "stage"])
def test_only_a_comparison_that_needs_the_lost_type_is_refused(database, column_type):
    compare_rows = load_comparer(database, column_type)
    for value in TEXTS:
        compare_rows(
            f"SELECT id, ({value}) > 'paid' FROM pairs",
            """SELECT id, a::TEXT > 'paid' COLLATE "C" FROM pairs""",
        )
    for value in UNKNOWN_VALUES:
        compare_rows(f"SELECT id, {value} FROM pairs", "SELECT id, a FROM pairs")
        if column_type == "stage":
            template = "SELECT {0}, count(*) FROM pairs WHERE {0} <> 'paid' GROUP BY 1"
            compare_rows(template.format(value), template.format("a"))
    refused = [template.format(value) for value in UNKNOWN_VALUES for template in ("{} > 'paid'", "max({})")]
    refused += ["{x: a} < {x: b}", "list_sort([[a], [b]])", "(id, {x: a}) < (id, {x: b})"]
    refused += ["{x: a} = {x: b}", f"{UNKNOWN_VALUES[0]} LIKE 'p%'"] if column_type == "citext" else []
    for value in refused:
        with pytest.raises(ConfigError, match="in or from a nested value"):
            plan_query(database, f"SELECT {value} FROM pairs")


@pytest.mark.parametrize("column_type", ["citext", "stage"])
def test_plain_text_beside_a_nested_source_type_is_compared(database, column_type):
    compare_rows = load_comparer(database, column_type)
    ordering = """a::TEXT > 'paid' COLLATE "C" """
    for condition, expected in {
        "struct_insert({Y: a::TEXT}, x := b).y > 'paid'": ordering,
        "struct_update({x: id, y: a::TEXT}, x := b).y > 'paid'": ordering,
        "struct_concat({'y, z': a::TEXT}, {x: b})['y, z'] > 'paid'": ordering,
        "struct_values({x: b, y: a::TEXT})[2] > 'paid'": ordering,
        "list_aggregate([a], 'listagg') > 'paid'": ordering,
        "contains(MAP {coalesce(a::TEXT, ''): b}, 'paid')": "coalesce(a::TEXT, '') = 'paid'",
        "struct_keys({x: a})[1] > 'X'": "true",
        "{x: a} IS DISTINCT FROM NULL": "true",
    }.items():
        compare_rows(f"SELECT id, {condition} FROM pairs", f"SELECT id, {expected} FROM pairs")


def test_search_of_nested_citext_and_comparison_of_concatenated_rows_are_refused(database):
    load_pairs(database, "citext", VALUES["citext"])
    for condition in [
        "MAP {{x: a}: id}[{x: 'paid'}]",
        "struct_contains(row(a), 'paid')",
        "struct_position(row('paid'), a)",
        "contains([MAP {'k': a}], MAP {'k': 'paid'})",
        "struct_concat(row(a), row('y'))[1] = 'paid'",
    ]:
        with pytest.raises(ConfigError, match="in or from a nested value"):
            plan_query(database, f"SELECT {condition} FROM pairs")


def test_plain_value_of_a_map_from_entries_is_compared(database):
    load_comparer(database, "stage")(
        "SELECT id, map_from_entries([{k: a, v: 'y'}])[a] > 'x' FROM pairs WHERE a IS NOT NULL",
        "SELECT id, true FROM pairs WHERE a IS NOT NULL",
    )


# Each of these is `a = 'Paid '`.
MAP_SEARCHES = [
    *("MAP {'x': 1, 'Paid ': 2}[a] IS NOT NULL", "switch(a, MAP {'Paid ': true}, false)"),
    *("map_extract_value(MAP {a: 1}, 'Paid ') IS NOT NULL", "len(element_at(map([a], [b]), 'Paid ')) = 1"),
    *("map_extract(MAP {'Paid ': 1}, a) = [1]", "map_contains(MAP {a: 1}, 'Paid ')", "a IN MAP {'Paid ': b}"),
    *("contains(MAP {a: id}, 'Paid ')", "map_contains_value(MAP {1: a}, 'Paid ')"),
    *("map_contains_value(MAP {1: 'Paid '}, a)", "map_contains_entry(MAP {a: a}, 'Paid ', 'Paid ')"),
    *("map_contains_entry(MAP {1: 'Paid '}, 1, a)", "map_from_entries([(a, 1)])['Paid '] IS NOT NULL"),
]


@pytest.mark.parametrize("column_type", ["citext", "char(6)", "bpchar"])
def test_map_is_searched_in_the_source_type(database, column_type):
    load_pairs(database, column_type, ["Paid ", "PAID ", "Paid", "Paid  ", "new"])
    database.execute("DELETE FROM pairs WHERE a IS NULL OR b IS NULL")
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    searches = dict.fromkeys(MAP_SEARCHES, "a = 'Paid '")
    searches |= {"map_contains(MAP {a: 1}, b)": "a = b", "map_contains(MAP {b::TEXT: 1}, a)": "a = b::TEXT"}
    for search, condition in searches.items():
        actual = compute_rows(plan_query(database, f"SELECT id, {search} AS x FROM pairs"), source_rows)
        assert Counter(actual) == Counter(database.execute(f"SELECT id, {condition} FROM pairs")), search
