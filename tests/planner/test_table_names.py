import pytest

from crossfeed.planner.postgres_tables import find_table_names, list_tokens
from crossfeed.planner.table_names import list_table_names
from crossfeed.serving.sql.lexer import tokenize_sql


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT a, b FROM c, d e JOIN f ON g = h, i WHERE j IN (k, l) ORDER BY m, n", "c d* f i"),
        ('SELECT 1 FROM crossfeed.public."A" AS a, erp.b, (c CROSS JOIN (TABLE d) e)', "public.A* erp.b c d"),
        (
            "SELECT extract(year FROM a), b IS NOT DISTINCT FROM c, trim(FROM d), t.from, 1 AS from FROM e",
            "e",
        ),
        ("SELECT substring(a FROM b FOR c), (SELECT d FROM e) FROM ONLY f", "e f"),
        (
            "WITH a AS (SELECT * FROM a), b (x) AS NOT MATERIALIZED (TABLE a) SELECT c FROM b, public.a",
            "a public.a",
        ),
        ("WITH RECURSIVE a AS (TABLE b), b AS (SELECT 1 FROM b, c) TABLE a", "c"),
        ("SELECT * FROM (WITH a AS (SELECT 1) TABLE a) b, a", "a"),
        ("SELECT * FROM unnest(a, b) WITH ORDINALITY c, LATERAL f(d), ROWS FROM (g(e)), h", "h"),
        ("SELECT * FROM a JOIN b USING (c, d), (VALUES (e), (f)) g, rows", "a b rows"),
        ("FROM a SELECT b, c", "a"),
        ("SELECT 1 FROM a UNION ALL SELECT b, c FROM d WINDOW e AS (), f AS ()", "a d"),
    ],
)
@pytest.mark.parametrize("tokenize", [tokenize_sql, list_tokens])
def test_tables_are_found(tokenize, sql, expected):
    """A star marks a table with an alias."""
    tables = list_table_names([token.text for token in tokenize(sql)], is_duckdb=False)
    assert " ".join(".".join(table.path) + "*" * table.has_alias for table in tables) == expected


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) AS rows FROM a, b",
        "SELECT a.rows FROM a, ROWS FROM (unnest(a.x)), b",
        "SELECT 1 FROM a qualify, b",
        "WITH qualify AS (TABLE a) SELECT 1 FROM qualify, b",
    ],
)
def test_unreserved_keyword_of_postgres_hides_no_table(sql):
    assert [table.path for table in find_table_names(sql)] == [("a",), ("b",)]
