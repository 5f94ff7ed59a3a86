"""Input that would overflow DuckDB's stack is refused. The depths here are below those that end a process."""

import duckdb
import psycopg
import pytest

from crossfeed.model.json_depth import MAX_DEPTH
from crossfeed.model.types import quote_identifier

pytestmark = pytest.mark.integration


def build_array_sql(depth):
    return f"(repeat('[', {depth}) || '1' || repeat(']', {depth}))"


DEEP_ARRAY = build_array_sql(f"{MAX_DEPTH + 1} + order_id")
DEEP_PATH = f"'$' || repeat('[*]', {MAX_DEPTH + 1})"
ESCAPED_PATH = '"$' + r"[\u002a]" * (MAX_DEPTH + 1) + '"'
DEEP_KEY = 'a"' + ".*" * (MAX_DEPTH + 1) + '."a'
DEEP_NAME = quote_identifier(DEEP_KEY)


@pytest.mark.parametrize(
    ("outputs", "sqlstate"),
    [
        (f"json_contains({DEEP_ARRAY}, '1')", "54001"),
        (f"json_contains('1', {DEEP_ARRAY})", "54001"),
        (f"system.main.json_contains({DEEP_ARRAY}, '1')", "42501"),
        (f"{DEEP_ARRAY}::JSON::VARIANT", "0A000"),
        (f"coalesce(from_json('1', '\"variant\"'), {DEEP_ARRAY}::JSON)", "0A000"),
        (f"from_json('1', {build_array_sql(MAX_DEPTH + 1)})", "0A000"),
        (f"""from_json('1', '{"[" * (MAX_DEPTH + 1)}"INT"{"]" * (MAX_DEPTH + 1)}')""", "54001"),
        (f"{DEEP_ARRAY} -> '${'[*]' * (MAX_DEPTH + 1)}'", "54001"),
        (f"'$' || repeat('[*]', 2000) AS path, json_extract({DEEP_ARRAY}, path)", "54001"),
        (f"json_extract('1', '${'[*]' * (MAX_DEPTH + 1)}' || left(typeof(order_id), 0))", "54001"),
        (f"json_extract('1', concat('${'[*]' * (MAX_DEPTH + 1)}', tier || NULL))", "54001"),
        (f"json_extract('1', {DEEP_PATH} || left(typeof(order_id), 0))", "54001"),
        (f"json_extract('1', [{DEEP_PATH}])", "54001"),
        (f"json_extract(path := {DEEP_PATH}, json := '1')", "54001"),
        ("json_extract(*COLUMNS(['tier', 'day']))", "0A000"),
        (f"to_json(tier)[{DEEP_PATH}]", "54001"),
        (f"to_json(tier) -> (SELECT {DEEP_PATH})", "54001"),
        (
            f"(SELECT max(to_json(tier) ->> path) FROM (SELECT tier, {DEEP_PATH} AS path FROM freight))",
            "54001",
        ),
        (f"json_extract('1', '{ESCAPED_PATH}' ->> '$')", "54001"),
        (f"to_json(tier)['{DEEP_KEY}']", "54001"),
        (f"(to_json(tier)).{DEEP_NAME}", "54001"),
        (f"(SELECT doc.{DEEP_NAME} FROM (SELECT '1'::JSON AS doc))", "54001"),
        (f"to_json(tier) AS doc, doc.json_extract({DEEP_PATH})", "54001"),
        (f"{DEEP_PATH} AS path, (SELECT json_extract('1', path))", "54001"),
        (f"{DEEP_PATH} AS path, json_extract('1', alias.path)", "54001"),
        (f"{{'path': {DEEP_PATH}}} AS item, json_extract('1', item.path)", "42P01"),
        (f"(SELECT json_extract('1', item.path) FROM (SELECT {{'path': {DEEP_PATH}}} AS item))", "54001"),
        (f"order_id AS path, {DEEP_PATH} AS path, json_extract('1', path)", "54001"),
        (f"'{'[*]' * MAX_DEPTH}' AS half, json_extract('1', '$' || half || half)", "54001"),
        (f"{DEEP_ARRAY} AS document, document.json_contains('1')", "54001"),
        (f"({DEEP_ARRAY}).json_contains('1')", "54001"),
        (f"main.json_contains({DEEP_ARRAY}, '1')", "42501"),
        (f"System.json_contains({DEEP_ARRAY}, '1')", "42501"),
    ],
    ids=lambda value: value[:20],
)
def test_deep_nesting_is_refused(duckdb_connection, outputs, sqlstate):
    with pytest.raises(psycopg.Error) as raised:
        duckdb_connection.execute(f"SELECT {outputs} FROM freight WHERE order_id < 2")
    assert raised.value.sqlstate == sqlstate


@pytest.mark.parametrize(
    "condition",
    [
        f"json_contains({build_array_sql(MAX_DEPTH)}, '1')",
        f"json_contains(json_array(repeat('[', {2 * MAX_DEPTH}), order_id), order_id)",
        "json_contains(NULL, '1') IS NULL",
        "(json_object('gold', 1) ->> lower(tier)) = '1'",
        "json_array_length(json_array(1)) = 1",
        """from_json('{"variant": 1}', '{"variant": "INT"}').variant = 1""",
        "('[[1]]' -> '$' || '[*][*]')[1] = '1'",
    ],
    ids=lambda value: value[:20],
)
def test_ordinary_json_is_accepted(duckdb_connection, condition):
    sql = f"SELECT {condition} FROM freight WHERE order_id = 3"
    assert duckdb_connection.execute(sql).fetchone() == (True,)


@pytest.mark.parametrize(
    "sql",
    [
        "WITH keys AS (SELECT unnest(['a']) AS key) SELECT doc->>key FROM {events}, keys",
        "SELECT doc->>key FROM {events}, (SELECT chr(97) AS key)",
        "SELECT doc->'l'->>n FROM (SELECT doc, row_number() OVER () AS n FROM {events})",
        "SELECT doc->'l'->>(row_number() OVER ()) FROM {events}",
        "SELECT doc->'l'->>count(*) FROM {events} GROUP BY doc",
        "SELECT doc->>unnest(['a']) FROM {events}",
        "SELECT doc->>e.name, chr(98) AS name FROM {events}",
        "SELECT doc->>name, lower('B') AS name FROM {events}",
        "SELECT doc->>name, chr(98) AS name FROM {events}",
        "SELECT doc->>lower(name) FROM {events} GROUP BY doc->>lower(name)",
        "SELECT (doc->>('$.l' || repeat('[*]', 1)))[2] FROM {events}",
        "SELECT [['6', '7'][i] FOR i IN [2]][[1][1]]",
        "SELECT struct_pack(a := '7')[lower('A')]",
        "SELECT map(['7'], ['7'])[doc->'a'] FROM {events}",
        "SELECT doc->>name FROM {events} UNION SELECT '8' ORDER BY doc->>name",
        "(SELECT doc->>name FROM {events}, range(2) LIMIT 2) OFFSET 1",
        "SELECT value, chr(98) AS name FROM (SELECT doc->>name AS value FROM {events})",
        "SELECT '7' FROM {events} WHERE e.doc.json_type() = 'OBJECT' AND e.doc.json_array_length('l') = 2",
        "SELECT main.json_keys(json_object('7', 1))[abs(-1)]",
        "SELECT '7' FROM {events} WHERE doc.json_contains('7') AND e.doc.json_contains('7')",
    ],
)
def test_json_key_that_is_no_constant_is_accepted(duckdb_connection, sql):
    events = """(VALUES ('{"a": 7, "l": [6, 7]}'::JSON, 'a')) AS e(doc, name)"""
    assert duckdb_connection.execute(sql.format(events=events)).fetchone()[0] == "7"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT *, [7][i], unnest([[7]][i]), unnest([{'a': 7}][i]), [7][COLUMNS(*)], -i FROM (SELECT 1 AS i)",
        "PIVOT (SELECT 1 AS i, 'a' AS key) ON key IN ('a') USING sum([7][i]), count(*)",
    ],
)
def test_guard_of_a_path_keeps_the_names_of_columns(duckdb_connection, sql):
    for query in (sql, f"FROM ({sql})"):
        names = [column.name for column in duckdb_connection.execute(query).description]
        assert names == duckdb.sql(query).columns
