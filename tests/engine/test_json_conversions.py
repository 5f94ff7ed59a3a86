"""Conversions from and to JSON give DuckDB's result, except that numbers keep their digits."""

import json

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows

pytestmark = pytest.mark.slow

# DuckDB prints each of these numbers as it is written.
VALUES = ["2.0", "2.5", "7", '"2.0"', '"8"', '"a\\"1"', "true", "null", '{"n":[1,2.5]}', '"2026-01-02"']
LEAF_TYPES = ["BIGINT", "INTEGER", "DECIMAL(9,2)", "DOUBLE", "BOOLEAN", "INTERVAL", "DATE", "VARCHAR", "JSON"]
AMOUNT = "1234.123456789012345678"


def build_tables(*documents):
    rows = ", ".join(f"({index}, '{document}')" for index, document in enumerate(documents))
    return LiteralTables(documents=("id BIGINT; j JSON", 10, f"VALUES {rows}"))


@pytest.mark.parametrize("leaf_type", LEAF_TYPES)
def test_conversion_agrees_with_duckdb(leaf_type):
    documents = [f'{{"a":{value},"b c":[{value}],"m":{{"k":{value}}}}}' for value in VALUES]
    tables = build_tables(*documents, '{"a":1}', "[1]", "null", '{"a":1,"b c":3,"m":null}')
    sql_type = f'STRUCT(a {leaf_type}, "b c" VARCHAR[], m MAP(VARCHAR, {leaf_type}))'
    structure = json.dumps({"a": leaf_type, "b c": ["VARCHAR"]})
    expressions = [
        f"TRY(CAST(j AS {sql_type}))",
        f"TRY_CAST(j AS {sql_type})",
        f"TRY(CAST(j->'a' AS {leaf_type}))",
        f"TRY_CAST(j->'b c' AS {leaf_type}[1])",
        f"from_json(j, '{structure}')",
        f"TRY(from_json_strict(j, '{structure}'))",
        f"from_json(j->'a', '\"{leaf_type}\"')",
    ]
    for expression in expressions:
        sql = f"SELECT id, ({expression})::VARCHAR AS value FROM db.documents"
        assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql), expression


@pytest.mark.parametrize(
    ("value", "clause", "expected"),
    [
        ("item->>'p'", ", unnest(j::JSON[]) t(item)", "19.90"),
        ("(item->>'a')::DECIMAL(38,18)", ", unnest(j::JSON[]) t(item)", AMOUNT),
        ("item.p", """, unnest(from_json(j, '[{"p": "JSON", "f": "BOOLEAN"}]')) t(item)""", "19.90"),
        ("item.o.n", """, unnest(from_json(j, '[{"o": "JSON"}]')) t(item)""", "0.10"),
        ("""from_json(j, '[{"a": "DECIMAL(38,18)", "f": "BOOLEAN"}]')[1].a""", "", AMOUNT),
        ("""from_json(j, '[{"a": "DECIMAL(38,18)", "p": "VARCHAR"}]')[1].a""", "", AMOUNT),
        ("""from_json(j, '[{"o": "VARCHAR"}]')[1].o""", "", '{"n":0.10}'),
        ("""from_json(j->0->'p', '"VARCHAR"')""", "", "19.90"),
        ("j->'$[*].p'", "", "[19.90]"),
        ("to_json(j->['$[0].p'])", "", "[19.90]"),
        ("price", ", unnest(j->'$[*].p') t(price)", "19.90"),
        ("(j->0->'i')::BIGINT", "", "9007199254740993"),
        ("((j->0)::MAP(VARCHAR, JSON))['p']", "", "19.90"),
        ("to_json({'k': j->0->'p'})", "", '{"k":19.90}'),
        ("{'k': [j->0->'p']}::JSON", "", '{"k":[19.90]}'),
    ],
)
def test_number_keeps_its_digits(value, clause, expected):
    tables = build_tables(f'[{{"p":19.90,"a":{AMOUNT},"i":9007199254740993.0,"o":{{"n":0.10}},"f":true}}]')
    cluster = tables.load_view(f"SELECT ({value})::VARCHAR AS value FROM db.documents{clause}")
    assert count_view_rows(cluster) == {(expected,): 1}
