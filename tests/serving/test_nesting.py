"""Input that would overflow DuckDB's stack is refused. The depths here are below those that end a process."""

import psycopg
import pytest

from crossfeed.model.types import quote_identifier
from crossfeed.serving.sql.nesting import MAX_DEPTH


def build_array_sql(depth):
    return f"(repeat('[', {depth}) || '1' || repeat(']', {depth}))"


DEEP_ARRAY = build_array_sql(f"{MAX_DEPTH + 1} + order_id")
DEEP_PATH = f"'$' || repeat('[*]', {MAX_DEPTH + 1})"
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
        (f"'$' || repeat('[*]', 2000) AS path, json_extract({DEEP_ARRAY}, path)", "0A000"),
        (f"json_extract('1', '${'[*]' * (MAX_DEPTH + 1)}' || left(typeof(order_id), 0))", "54001"),
        (f"json_extract('1', concat('${'[*]' * (MAX_DEPTH + 1)}', tier || NULL))", "54001"),
        pytest.param(
            f"json_extract('1', {DEEP_PATH} || left(typeof(order_id), 0))",
            "0A000",
            marks=pytest.mark.xfail(
                strict=True, reason="the guard does not know which columns DuckDB folds away"
            ),
        ),
        (f"to_json(tier)['{DEEP_KEY}']", "54001"),
        (f"(to_json(tier)).{DEEP_NAME}", "54001"),
        (f"(SELECT doc.{DEEP_NAME} FROM (SELECT '1'::JSON AS doc))", "54001"),
        (f"to_json(tier) AS doc, doc.json_extract({DEEP_PATH})", "0A000"),
        (f"{DEEP_PATH} AS path, (SELECT json_extract('1', path))", "0A000"),
        (f"{DEEP_PATH} AS path, json_extract('1', alias.path)", "0A000"),
        (f"{{'path': {DEEP_PATH}}} AS item, json_extract('1', item.path)", "0A000"),
        (f"order_id AS path, {DEEP_PATH} AS path, json_extract('1', path)", "0A000"),
        (f"'{'[*]' * MAX_DEPTH}' AS half, json_extract('1', '$' || half || half)", "0A000"),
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
        pytest.param(
            "SELECT doc->>name, chr(98) AS name FROM {events}",
            marks=pytest.mark.xfail(
                strict=True,
                raises=psycopg.errors.FeatureNotSupported,
                reason="the guard knows no table's columns",
            ),
        ),
        "SELECT value, chr(98) AS name FROM (SELECT doc->>name AS value FROM {events})",
        "SELECT '7' FROM {events} WHERE e.doc.json_type() = 'OBJECT' AND e.doc.json_array_length('l') = 2",
        "SELECT main.json_keys(json_object('7', 1))[abs(-1)]",
        "SELECT '7' FROM {events} WHERE doc.json_contains('7') AND e.doc.json_contains('7')",
    ],
)
def test_json_key_that_is_no_constant_is_accepted(duckdb_connection, sql):
    events = """(VALUES ('{"a": 7, "l": [6, 7]}'::JSON, 'a')) AS e(doc, name)"""
    assert duckdb_connection.execute(sql.format(events=events)).fetchone()[0] == "7"
