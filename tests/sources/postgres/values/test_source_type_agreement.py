"""A view in each dialect, a query in each dialect and a row filter agree with PostgreSQL, or are refused.

Each seed draws other conditions and rows. An enum's views keep their plans through its DDL, as in a pipeline.
"""

from collections import Counter
from contextlib import suppress
from random import Random
from typing import NamedTuple

import psycopg
import pytest

from crossfeed.catalog.source_types import find_retyped_mirrors, update_source_types
from crossfeed.config.gateway import UserConfig
from crossfeed.model.changes import Changes
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import ConfigError
from crossfeed.planner.planner import plan_view
from crossfeed.storage.records import ViewDefinition
from tests.engine.local_cluster import LocalCluster
from tests.serving.gateway import DUCKDB_OPTIONS, Gateway, build_keys, build_status, replace_view
from tests.sources.checksum_checks import read_table

pytestmark = [pytest.mark.integration, pytest.mark.slow]

CONDITION_COUNT = 8
COMPARISONS = [
    *(
        "a = b",
        "a <> b",
        "a IS DISTINCT FROM b",
        "a = {0}",
        "a <> {0}",
        "a IN ({0}, {1})",
        "a NOT IN ({0}, {1})",
    ),
    *(
        "a < b",
        "a <= {0}",
        "{0} > a",
        "a BETWEEN {0} AND b",
        "a NOT BETWEEN {0} AND {1}",
        "greatest(a, b) = a",
    ),
    *("least(a, {0}) <> b", "nullif(a, {0}) IS NULL", "coalesce(a, {0}) <> {0}", "NOT (a >= b OR b = {1})"),
    *("CASE a WHEN {0} THEN false ELSE true END", "CASE WHEN id % 2 = 0 THEN a ELSE b END > {1}"),
]
TEXT_CONDITIONS = [
    *(
        "a LIKE 'a%'",
        "a NOT LIKE '%b'",
        "a ILIKE 'é%'",
        "a NOT ILIKE 'A%'",
        "lower(a) <> 'été'",
        "length(a) > 2",
    ),
    *("upper(a) = upper(b)", "a || '.' = 'ab.'", "a::text <> b::text", """lower(a COLLATE "C") <> 'été'"""),
    *("regexp_replace(a, 'b', 'x') = 'ax'", "substring(a, 1, 1) = 'a'"),
]
NUMBER_CONDITIONS = [
    *(
        "a + b > 20",
        "a * 2 = b",
        "a > 10",
        "round(a) = 10",
        "a::numeric <= 5",
        "a <= '5.00005'",
        "a <> '1.005'",
    ),
    *("a::float <> 16777216", "abs(a) < b"),
]
TEXTS = ["ab", "AB", "ab ", "Été", "été", "ÉTÉ", "Z", ""]


class TypeCase(NamedTuple):
    """`changes` are statements, each with a value that a row then gets."""

    sql_type: str
    values: list[str]
    conditions: list[str]
    other_type: str = ""
    changes: tuple[tuple[str, str], ...] = ()


CASES = {
    "numeric": TypeCase("numeric", ["9.5", "10.4", "100", "10", "10.00", "-2", "5.0001"], NUMBER_CONDITIONS),
    "decimal": TypeCase("numeric(14,4)", ["5.0001", "5", "1.005", "16777217", "10"], NUMBER_CONDITIONS),
    "citext": TypeCase("citext", TEXTS, TEXT_CONDITIONS),
    "char": TypeCase("char(4)", TEXTS, TEXT_CONDITIONS, "char(6)"),
    "bpchar": TypeCase("bpchar", TEXTS, TEXT_CONDITIONS),
    "ascii": TypeCase('text COLLATE "C"', TEXTS, TEXT_CONDITIONS, "text"),
    "collated": TypeCase(
        "text COLLATE ignore_case", TEXTS, [c for c in TEXT_CONDITIONS if "regexp" not in c]
    ),
    "enum": TypeCase(
        "level",
        ["public", "internal", "secret"],
        ["a::text < b::text"],
        changes=(
            ("ALTER TYPE level ADD VALUE 'team' BEFORE 'internal'", "team"),
            ("ALTER TYPE level RENAME VALUE 'secret' TO 'confidential'", "confidential"),
        ),
    ),
}
DEFINITIONS = """
CREATE EXTENSION citext; CREATE TYPE level AS ENUM ('public', 'internal', 'secret');
CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)
"""


@pytest.fixture
def database(create_database):
    database = create_database("LOCALE 'C.UTF-8' TEMPLATE template0")
    database.execute(DEFINITIONS)
    return database


class SourceTable:
    """The table `pairs`, as it was at the last `read_rows`."""

    def __init__(self, source):
        self._source = source

    def read_rows(self):
        self.description = self._source.describe_table(["pairs"])
        self.rows = read_table(self._source, self.description.schema)
        return self


class MaintainedView:
    """Keeps its plan for as long as the catalog would."""

    def __init__(self, table, sql):
        self._table, self._sql, self._definition = table, sql, None

    def compute_rows(self):
        """Return the view's columns and rows. Raises `ConfigError` if it is refused."""
        table = self._table.description
        definition, self._definition = self._definition, None
        if definition:
            schemas = {definition.plan.mirrors[0].name: table.schema}
            is_frozen = any(find_retyped_mirrors(definition.plan, schemas))
            definition = None if is_frozen else update_source_types(definition, schemas)
        if not definition or definition.is_outdated:
            definition = ViewDefinition("v", 1, "", (), plan_view("v", {"v": self._sql}, lambda *_: table))
        self._definition, cluster = definition, LocalCluster(definition.plan, 1)
        [mirror] = definition.plan.mirrors
        rows = self._table.rows.select(mirror.table.value_names)
        cluster.apply({(mirror.name, 0): Changes.from_rows(rows).conform_to(mirror.table)})
        assert cluster.errors.describe_blocking() is None
        return definition.plan.columns, cluster.read_view()


def read_ids(connection, condition="true"):
    """Return None if the condition is refused."""
    with suppress(psycopg.ProgrammingError, psycopg.DataError, psycopg.NotSupportedError):
        return sorted(row_id for (row_id,) in connection.execute(f"SELECT id FROM pairs WHERE {condition}"))
    return None


def read_view_ids(view):
    with suppress(ConfigError):
        return sorted(view.compute_rows()[1]["id"].to_pylist())
    return None


def serve_view(gateway, name, view, version=1):
    columns, rows = view.compute_rows()
    keyed = build_keys(range(rows.num_rows))
    for column in rows.columns:
        keyed = keyed.append_column(str(keyed.num_columns), column)
    replace_view(gateway.database, build_status(name, version), columns, 2, [keyed])


def insert_rows(database, values, random):
    pairs = [(first, second) for first in [*values, None] for second in [*values, None]]
    for pair in random.sample(pairs, min(len(pairs), 40)):
        database.execute("INSERT INTO pairs (a, b) VALUES (%s, %s)", pair)


@pytest.mark.parametrize("seed", [0])
@pytest.mark.parametrize("name", CASES)
def test_condition_selects_the_rows_that_it_does_in_postgres(database, name, seed, tmp_path):
    case, random = CASES[name], Random(f"{name} {seed}")
    table = SourceTable(database.source)
    second_type = case.other_type or case.sql_type
    database.execute(f"CREATE TABLE pairs (id serial PRIMARY KEY, a {case.sql_type}, b {second_type})")
    insert_rows(database, case.values, random)
    templates = COMPARISONS + case.conditions
    conditions = [item.format(*(f"'{text}'" for text in random.sample(case.values, 2))) for item in templates]
    viewed = random.sample(conditions, CONDITION_COUNT)  # Planning takes most of the time.
    views = {
        (condition, dialect): MaintainedView(table, dialect(f"SELECT id FROM erp.pairs WHERE {condition}"))
        for condition in viewed
        for dialect in (str, PostgresSql)
    }
    served = MaintainedView(table, "SELECT id, a, b FROM erp.pairs")
    users = {
        f"user{index}": UserConfig(password="x", row_filters={"pairs": condition})
        for index, condition in enumerate(conditions)
    }
    differences, answer_counts = {}, Counter()
    with (
        Gateway(tmp_path, users=users | {"owner": UserConfig(password="x")}) as gateway,
        gateway.connect(user="owner", password="x") as postgres_session,
        gateway.connect(user="owner", password="x", options=DUCKDB_OPTIONS) as duckdb_session,
    ):
        for version, (statement, value) in enumerate([("", ""), *case.changes], 1):
            if statement:
                database.execute(statement)
                insert_rows(database, [value, case.values[0]], random)
            table.read_rows()
            serve_view(gateway, "pairs", served, version)
            for condition, user_name in zip(conditions, users, strict=True):
                expected = read_ids(database.connection, condition)
                with gateway.connect(user=user_name, password="x") as filtered:
                    answers = {
                        "filter": read_ids(filtered),
                        "duckdb query": read_ids(duckdb_session, condition),
                    }
                if name != "collated":  # PostgreSQL's dialect has no nondeterministic collation.
                    answers["postgres query"] = read_ids(postgres_session, condition)
                for dialect in (str, PostgresSql) if condition in viewed else ():
                    answers[f"{dialect.__name__} view"] = read_view_ids(views[condition, dialect])
                if expected is None and condition.startswith(("coalesce", "least")):
                    answers = {"filter": answers["filter"]}  # Elsewhere, such a choice is text.
                for kind, ids in answers.items():
                    answer_counts[kind] += ids is not None and version == 1
                    if ids not in (None, expected):
                        differences[version, kind, condition] = ids, expected
    assert not differences
    assert min(answer_counts["filter"], answer_counts["duckdb query"]) >= len(conditions) - 5
    assert answer_counts["str view"] >= CONDITION_COUNT - 3


COUNTS_BY_LEVEL = "SELECT level, count(*) FROM pairs GROUP BY 1 ORDER BY 1"
QUERIES = [
    "SELECT max(amount), min(amount), sum(amount), avg(amount), count(DISTINCT amount) FROM pairs",
    "SELECT max(level), min(level), count(DISTINCT name), lower(max(name)), count(level) FROM pairs",
    "SELECT id FROM pairs ORDER BY amount NULLS LAST, id",
    "SELECT id, level AS l FROM pairs ORDER BY l DESC NULLS LAST, 1 LIMIT 4",
    "SELECT * FROM pairs ORDER BY 2 NULLS LAST, 1",
    "SELECT * FROM (SELECT * FROM pairs ORDER BY amount NULLS LAST, id LIMIT 3) p ORDER BY id",
    "SELECT lower(name), count(*), sum(amount) FROM pairs GROUP BY name ORDER BY name NULLS LAST",
    "SELECT round(amount, 1), count(*) FROM pairs GROUP BY amount HAVING amount > 9.7 ORDER BY amount",
    "SELECT level, max(amount) AS amount FROM pairs GROUP BY 1 HAVING max(amount) > 20 ORDER BY level",
    "SELECT level, count(*) FROM pairs GROUP BY ROLLUP (level) ORDER BY grouping(level), level",
    "SELECT count(*) FROM (SELECT DISTINCT name FROM pairs) p",
    "SELECT count(*) FROM (SELECT amount FROM pairs UNION SELECT id FROM pairs) p",
    "SELECT DISTINCT level FROM pairs ORDER BY level",
    "SELECT DISTINCT ON (name) id FROM pairs ORDER BY name, amount DESC NULLS LAST, id",
    "SELECT level FROM pairs UNION ALL SELECT 'internal' ORDER BY 1",
    "SELECT level FROM pairs EXCEPT SELECT level FROM pairs WHERE amount = 100 ORDER BY 1",
    "SELECT id, rank() OVER (PARTITION BY name ORDER BY level), "
    "max(amount) OVER (ORDER BY id) FROM pairs ORDER BY 1",
    "SELECT id, sum(amount) OVER w, lag(amount, 1, 0) OVER w < 20 "
    "FROM pairs WINDOW w AS (ORDER BY id) ORDER BY 1",
    "SELECT a.id, b.id FROM pairs a JOIN pairs b ON a.name = b.name AND a.amount < b.amount ORDER BY 1, 2",
    "SELECT count(*) FROM pairs a JOIN pairs b USING (level) WHERE level > 'public'",
    "SELECT id FROM pairs WHERE name IN (SELECT name FROM pairs WHERE id = 1) ORDER BY 1",
    "SELECT id FROM pairs WHERE amount > ALL (SELECT amount FROM pairs WHERE id < 3) ORDER BY 1",
    "SELECT id FROM pairs p "
    "WHERE amount = (SELECT max(amount) FROM pairs q WHERE q.name = p.name) ORDER BY 1",
    "SELECT id FROM pairs p WHERE NOT EXISTS (SELECT 1 FROM pairs q WHERE q.level > p.level) ORDER BY 1",
    "WITH t (x, y) AS (SELECT amount + 1, level FROM pairs) SELECT max(x), max(y) FROM t",
    "WITH RECURSIVE t AS (SELECT amount FROM pairs WHERE id = 1 UNION ALL "
    "SELECT amount * 2 FROM t WHERE amount < 100) SELECT max(amount) FROM t",
    "SELECT id, x FROM pairs, LATERAL (SELECT amount * 2 AS x) l "
    "WHERE x > 20 AND current_date > '2000-01-01' ORDER BY 1",
    "SELECT id FROM pairs, generate_series(10, 11) s(n) WHERE amount = n ORDER BY 1",
    "SELECT id FROM pairs JOIN (VALUES (10), (100)) v(n) ON amount = n ORDER BY 1",
    "SELECT max(x) FROM (VALUES ('9.5'::numeric), ('10.00000000001'::numeric)) v(x)",
    "SELECT string_agg(id::text, ',' ORDER BY amount, id), array_agg(id ORDER BY level, id) FROM pairs",
    "SELECT count(*) FILTER (WHERE amount = 10), max(amount) FILTER (WHERE level < 'secret') FROM pairs",
    "SELECT mode() WITHIN GROUP (ORDER BY id) FILTER (WHERE name = 'B') FROM pairs",
    "SELECT id FROM pairs WHERE price = '1.005' OR price::text::numeric = 2.5",
    "SELECT max(x) FROM (SELECT unnest(array_agg(level)) AS x FROM pairs) t",
    """SELECT lower(('É' || id) COLLATE "C") FROM pairs WHERE id = 1""",
    ("SELECT id FROM pairs WHERE price = quote", "SELECT id FROM pairs WHERE price = quote::numeric"),
    f"SELECT id FROM pairs WHERE amount > 20 AND id IN {tuple(range(20_000))}",
    ("SELECT max(amount) AS id FROM pairs HAVING id > 20", "SELECT 100"),
    ("SELECT id FROM pairs WHERE id = '1.4'", "SELECT id FROM pairs WHERE id = 1.4"),
    ("SELECT amount, id FROM pairs ORDER BY ALL", "SELECT amount, id FROM pairs ORDER BY 1, 2"),
    ("SELECT count(*) FROM (SELECT name, count(*) FROM pairs GROUP BY ALL)", "SELECT 3"),
    ("SELECT amount * 2 AS x FROM pairs WHERE x > 100", "SELECT amount * 2 FROM pairs WHERE amount > 50"),
    ("SELECT id FROM pairs QUALIFY row_number() OVER (ORDER BY amount DESC) = 1", "SELECT 3"),
    ("SELECT arg_max(id, amount), arg_min(level, amount), max(#2) FROM pairs", "SELECT 3, 'secret', 100"),
    ("SELECT max(amount_1) FROM (SELECT a.amount, b.amount FROM pairs a, pairs b)", "SELECT 100"),
    (
        "SELECT max(x) FROM (SELECT * REPLACE (-amount AS amount) RENAME (level AS x) FROM pairs)",
        "SELECT 'secret'",
    ),
    ("FROM (PIVOT (SELECT id, price FROM pairs) ON id IN (1) USING sum(price))", "SELECT 1.01"),
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id::numeric) FROM pairs",
    ("SELECT median(x), mad(x) FROM (SELECT id::numeric AS x FROM pairs)", "SELECT 3.5, 1.5"),
    ("WITH t(x) AS (SELECT 3 * id::numeric FROM pairs) SELECT median(x) FROM t", "SELECT 10.5"),
    "SELECT lag(price::numeric, 1, 0.125) OVER (ORDER BY id) FROM pairs ORDER BY id",
    "WITH RECURSIVE t(n, x) AS (SELECT 0, 0::numeric UNION ALL "
    "SELECT id, x + price FROM t JOIN pairs ON id = n + 1) SELECT max(x) FROM t",
    "SELECT x FROM (VALUES (1::numeric), ('2.5')) v(x) ORDER BY x",
    *(
        (f"SELECT level, count(*) FROM pairs GROUP BY ALL ORDER BY {key}", COUNTS_BY_LEVEL)
        for key in ("1", "level", "ALL")
    ),
    (
        "SELECT amount, count(*) AS n, n + 1 FROM pairs WHERE id > 3 GROUP BY ALL ORDER BY 1",
        "VALUES (10, 2, 3), (NULL, 1, 2)",
    ),
    *(
        (
            f"SELECT level, -id FROM pairs UNION ALL SELECT level, id AS n FROM pairs ORDER BY {keys}",
            "SELECT level, -id FROM pairs UNION ALL SELECT level, id FROM pairs ORDER BY 1, 2",
        )
        for keys in ("pairs.level, n", "level, -id")
    ),
    (
        "SELECT a.id, b.id, a.level FROM pairs a, pairs b WHERE a.id + b.id = 3 "
        "UNION ALL SELECT 9, 0, NULL ORDER BY b.id",
        "VALUES (9, 0, NULL), (2, 1, 'public'), (1, 2, 'secret')",
    ),
    ("SELECT max(COLUMNS('id|price')) FROM (SELECT id, price FROM pairs)", "SELECT 6, 2.5"),
    ("SELECT count(struct_pack(*COLUMNS(*))), count(p) FROM (SELECT id FROM pairs) p", "SELECT 6, 6"),
]
REFUSED_QUERIES = [
    "SELECT max(COLUMNS('amo.*')) FROM pairs",
    "SELECT max(p).amount FROM pairs p",
    "SELECT max(p) FROM (SELECT amount FROM pairs) p",
    "SELECT count(*) FROM pairs a JOIN pairs b USING (name)",
    "SELECT id FROM pairs JOIN (SELECT quote AS price FROM pairs) q USING (price)",
    "SELECT amount FROM pairs INTERSECT SELECT 10",
    "PIVOT pairs ON id IN (1) USING max(amount)",
    "SELECT approx_top_k(amount, 1) FROM pairs",
    "SELECT name FROM pairs GROUP BY ROLLUP (name)",
    "SELECT struct_pack(*COLUMNS(*)) FROM pairs",
]


def test_query_in_duckdbs_dialect_has_the_answer_of_postgres(database, tmp_path):
    def fetch_answer(connection, sql):
        try:
            return connection.execute(sql).fetchall()
        except psycopg.Error as error:
            return error.sqlstate, str(error)

    database.execute("""
        CREATE TABLE pairs (
            id int PRIMARY KEY, amount numeric, level level, name citext, price numeric(5,2), quote text);
        INSERT INTO pairs VALUES
            (1, 9.5, 'secret', 'a', 1.01, '1.005'), (2, 10.4, 'public', 'B', 2.5, '2.500'),
            (3, 100, 'internal', 'A', 0, '1e9'), (4, 10, 'public', 'b', NULL, NULL),
            (5, 10.00, 'secret', 'C', NULL, NULL), (6, NULL, 'secret', 'c', NULL, NULL)""")
    with Gateway(tmp_path) as gateway, gateway.connect(options=DUCKDB_OPTIONS) as connection:
        serve_view(
            gateway, "pairs", MaintainedView(SourceTable(database.source).read_rows(), "FROM erp.pairs")
        )
        pairs = [(item, item) if isinstance(item, str) else item for item in QUERIES]
        actual = {sql: fetch_answer(connection, sql) for sql, _ in pairs}
        expected = {sql: database.execute(postgres_sql).fetchall() for sql, postgres_sql in pairs}
        assert not {sql: (actual[sql], rows) for sql, rows in expected.items() if actual[sql] != rows}
        states = {sql: fetch_answer(connection, sql)[0] for sql in REFUSED_QUERIES}
        assert states == dict.fromkeys(REFUSED_QUERIES, "0A000")
        assert fetch_answer(connection, "SELECT max(amount), missing FROM pairs")[0] == "42703"
        assert fetch_answer(connection, "FROM pairs WHERE level <> 'Secret'")[0] == "22P02"
        sql, parameters = "SELECT id FROM pairs WHERE name = %s AND level >= %s ORDER BY 1", ["A", "internal"]
        assert connection.execute(sql, parameters).fetchall() == [(1,), (3,)]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="citext"):
            connection.execute("SELECT id FROM pairs WHERE name = ANY(%s)", [["A"]])
        cursor = connection.execute(
            "SELECT max(amount), amount + 1 FROM pairs WHERE amount > %s GROUP BY 2", [50]
        )
        assert ([column.name for column in cursor.description], cursor.fetchall()) == (
            ["max", "?column?"],
            [(100, 101)],
        )


def test_union_of_char_and_literals_has_the_padding_of_postgres(database, tmp_path):
    database.execute("CREATE TABLE pairs (id int PRIMARY KEY, code char(3))")
    database.execute("INSERT INTO pairs VALUES (1, 'a'), (2, 'b')")
    sql = """
        SELECT code, length(code), code LIKE 'b', code = 'b'
        FROM (SELECT code FROM pairs UNION SELECT 'total' UNION SELECT 'a  ') t ORDER BY 1"""
    with Gateway(tmp_path) as gateway, gateway.connect(options=DUCKDB_OPTIONS) as connection:
        view = MaintainedView(SourceTable(database.source).read_rows(), "FROM erp.pairs")
        serve_view(gateway, "pairs", view)
        assert connection.execute(sql).fetchall() == database.execute(sql).fetchall()


def expect_failure(sql, postgres_sql, cause):
    mark = pytest.mark.xfail(strict=True, raises=(AssertionError, psycopg.NotSupportedError), reason=cause)
    return pytest.param("duckdb", sql, postgres_sql, marks=mark)


@pytest.mark.parametrize(
    ("user_name", "sql", "postgres_sql"),
    [
        ("filtered", "SELECT id FROM pairs", "SELECT 2"),
        expect_failure("SELECT id FROM pairs WHERE id = quote", "SELECT 2", "DuckDB's cast rounds the text"),
        expect_failure(
            "SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY id::numeric DESC) FROM pairs",
            "SELECT 1.75",
            "a plain numeric has no descending percentile",
        ),
        expect_failure(
            "WITH RECURSIVE t(x) AS (SELECT 1::numeric UNION SELECT x / 2 FROM t WHERE x = 1) "
            "SELECT min(x) FROM t",
            "SELECT 0.5",
            "a recursion cannot compare a plain numeric",
        ),
        expect_failure(
            "SET crossfeed.dialect = 'postgres'; SELECT id FROM pairs WHERE city ILIKE ANY (ARRAY['o%'])",
            "SELECT 2",
            "the patterns of an array are not converted under the collation C",
        ),
    ],
)
def test_query_is_neither_rounded_nor_refused(database, tmp_path, user_name, sql, postgres_sql):
    database.execute('CREATE TABLE pairs (id int PRIMARY KEY, quote text, city text COLLATE "C")')
    database.execute("INSERT INTO pairs VALUES (1, '1.4', 'Évora'), (2, '2.0', 'Oslo')")
    users = {
        "filtered": UserConfig(password="x", row_filters={"pairs": "id = quote"}),
        "duckdb": UserConfig(password="x", dialect="duckdb"),
    }
    with Gateway(tmp_path, users=users) as gateway, gateway.connect(user=user_name, password="x") as session:
        view = MaintainedView(SourceTable(database.source).read_rows(), "FROM erp.pairs")
        serve_view(gateway, "pairs", view)
        *_, cursor = map(session.execute, sql.split("; "))
        assert cursor.fetchall() == database.execute(postgres_sql).fetchall()
