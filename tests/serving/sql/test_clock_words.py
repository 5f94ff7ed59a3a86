"""A word such as `now` in a document, a row or an unusual spelling has the transaction's time, or fails."""

import psycopg
import pytest

from crossfeed.serving.sql.postgres.front_end import FrontEnd

pytestmark = pytest.mark.integration

# TEXT is an expression, so no literal of a query has the word.
DOCUMENT = "json_build_object('day', TEXT)"
RECORD_QUERIES = [
    "SELECT day FROM json_to_record(DOCUMENT) r(tier text, day date)",
    'SELECT day FROM pg_catalog."jsonb_to_recordset"(jsonb_build_array(DOCUMENT)) r(tier text, day date)',
    "SELECT day FROM json_populate_record(NULL::freight, DOCUMENT)",
    "SELECT day FROM json_populate_record(from_json => DOCUMENT, base := NULL::freight)",
    "SELECT day FROM json_populate_record(NULL::record, DOCUMENT) r(tier text, day date)",
    "SELECT (json_populate_record(NULL::freight, d)).day FROM DOCUMENT d "
    "GROUP BY json_populate_record(NULL::freight, d)",
]
OTHER_QUERIES = [
    "SELECT (f).day FROM json_to_record(json_build_object('f', DOCUMENT)) r(f freight)",
    "SELECT d[1] FROM json_to_record(json_build_object('d', ARRAY[chr(9) || TEXT])) r(d date[])",
    "SELECT json_value(DOCUMENT, '$.day' RETURNING date)",
    "SELECT json_value(DOCUMENT::text FORMAT JSON, '$.day' RETURNING date NULL ON ERROR)",
    "SELECT json_value('1', '$d' PASSING 1 AS n, TEXT AS d RETURNING date)",
    "SELECT json_query('1', to_json(TEXT)::text RETURNING date OMIT QUOTES)",
    "SELECT day FROM DOCUMENT columns, json_table(columns, '$' AS root COLUMNS (day date))",
    "SELECT day FROM xmltable('/a' PASSING BY REF xmlelement(NAME a, TEXT) BY REF COLUMNS day date PATH '.')",
    "SELECT (('(1,2,unknown,' || TEXT || ')')::freight).day",
]


def build_query(template, text, document=DOCUMENT):
    return template.replace("DOCUMENT", document).replace("TEXT", f"reverse('{text[::-1]}')")


def fetch_text(connection, sql, parameters=None):
    return str(connection.execute(sql, parameters).fetchone()[0])


@pytest.mark.parametrize(
    "template",
    [
        *RECORD_QUERIES,
        *OTHER_QUERIES,
        "SELECT json_populate_record(NULL::freight, DOCUMENT)::text FROM freight",
        "SELECT json_populate_record(NULL::pg_prepared_xacts, "
        "json_build_object('gid', tier, 'prepared', TEXT))::text FROM freight",
        "SELECT ('(1,2,unknown,' || TEXT || ')')::freight::text FROM freight",
        "SELECT ('(' || order_id || ',unknown,' || TEXT || ',,)')::pg_prepared_xacts::text FROM freight",
    ],
)
def test_word_computed_in_a_time_field_is_refused(connection, template):
    assert "2024-01-31" in fetch_text(connection, build_query(template, "2024-01-31"))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="'today'"):
        connection.execute(build_query(template, "Now"))


@pytest.mark.parametrize(
    "template", [*RECORD_QUERIES, "SELECT json_populate_record(NULL::freight, DOCUMENT)::text FROM freight"]
)
def test_word_in_a_text_field_is_accepted(connection, template):
    sql = build_query(template, "2024-01-31", "json_build_object('day', TEXT, 'tier', 'now')")
    assert "2024-01-31" in fetch_text(connection, sql)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (r"SELECT E'due\ntoday', x::date FROM (VALUES ('2024-01-01')) v(x)", "due\ntoday"),
        (
            "SELECT r.proname FROM pg_proc p, jsonb_populate_record(NULL::pg_proc, "
            "jsonb_build_object('proname', p.proname)) r WHERE p.proname = 'now'",
            "now",
        ),
        (
            "SELECT name FROM pg_proc, json_to_record(json_build_object('name', proname, 'at', now())) "
            "r(name text, at timestamptz) WHERE name = 'now'",
            "now",
        ),
    ],
)
def test_word_that_is_never_read_as_a_time_is_accepted(connection, sql, expected):
    assert fetch_text(connection, sql) == expected


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ("SELECT day FROM json_to_record(%s) r(day date)", '{"day": "TEXT"}'),
        ("SELECT json_value(%s, '$.day' RETURNING date)", '{"day": "TEXT"}'),
        ("SELECT (%s::freight).day", "(1,2,a,TEXT)"),
    ],
)
def test_word_in_a_time_field_of_a_parameter_is_refused(connection, sql, value):
    assert fetch_text(connection, sql, [value.replace("TEXT", "2024-01-31")]) == "2024-01-31"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="'today'"):
        connection.execute(sql, [value.replace("TEXT", "now")])


@pytest.mark.parametrize("source", ["", "FROM freight"])
@pytest.mark.parametrize(
    "output",
    [
        "'(1,2,a,today)'::freight::text",
        r"'{n\ow}'::date[]",
        r"lower('{n\ow}')::date[]",
        "'today10:00'::timestamp",
        "lower('today10:00')::timestamp",
    ],
)
def test_word_that_cannot_be_replaced_is_refused(connection, output, source):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="'today'"):
        connection.execute(f"SELECT {output} {source}")


def test_xpath_that_computes_a_time_is_refused(connection):
    sql = """SELECT * FROM xmltable('/a' PASSING '<a/>' COLUMNS day date PATH 'concat("no", "w")')"""
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'now()'::date",
        "SELECT 'now()'::date FROM freight",
        "SELECT word::date FROM (VALUES ('today')) words(word)",
        "SELECT lower('TODAY')::date",
    ],
)
def test_word_has_the_date_of_the_transaction(request, monkeypatch, sql):
    monkeypatch.setattr(FrontEnd, "begin_transaction", lambda _: "2024-02-29 12:00:00+00")
    assert fetch_text(request.getfixturevalue("connection"), sql) == "2024-02-29"
