"""Expressions of view SQL on PostgreSQL's columns, compared with PostgreSQL's own results."""

from contextlib import closing

import duckdb
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.exact.icu_versions import DUCKDB_COLLATION_VERSION
from crossfeed.model.private_database import open_private_database
from crossfeed.planner.binder import Binder
from crossfeed.planner.references import parse_views
from crossfeed.planner.sandbox import Sandbox
from tests.sources.checksum_checks import read_table

pytestmark = [pytest.mark.integration, pytest.mark.slow]

DEFINITIONS = """
CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE DOMAIN quantity AS numeric;
CREATE TYPE stage AS ENUM ('new', 'shipped', 'delivered'); ALTER TYPE stage ADD VALUE 'paid' AFTER 'new'
"""
TEXTS = ["SPRING", "spring", "spring ", "Été", "été", "ete", "a_b", "Ab", "", "ΟΔΟΣ", "οδος", "İ", "i"]
NUMBERS = ["10", "10.00", "-2.5", "0", "19.90", "0.33333333333333333333", "1e30", "-1e-30", "NaN", "Infinity"]
EQUALITIES = [
    *("a = b", "a <> b", "a IS DISTINCT FROM b", "a = {0}", "a IN ({0}, {1})", "a NOT IN (b, {0})"),
    *(
        "nullif(a, b)",
        "coalesce(a, {0}) = b",
        "CASE a WHEN {0} THEN 1 WHEN b THEN 2 END",
        "((a, 1) = (b, 1) AND a IS NOT NULL) IS TRUE",
    ),
    "CASE WHEN id % 2 = 0 THEN a ELSE b END = {1}",
]
ORDERINGS = ["a < b", "a >= {0}", "a BETWEEN {0} AND b", "greatest(a, b)", "least(a, b, {1})"]
CITEXT_EXPRESSIONS = [
    *(item.format("'Spring'", "'ÉTÉ'") for item in EQUALITIES),
    *("a::text = b::text", "a = b::text", "a || '' = b", "a LIKE 'sP%'", "a NOT LIKE b", "a ~ '^Sp'"),
    *(
        "strpos(a, 'RI')",
        "replace(a, 'R', '&.')",
        "split_part(a, 'r', 1)",
        "split_part(a, 'r', 2)",
        "translate(a, 'sP', 'xy')",
    ),
    ("a IN ['SPRING', 'AB']", "a IN ('SPRING', 'AB')"),
    ("list_contains(list, 'Spring')", "b = 'Spring'"),
    *("list[1] = a", "a NOT IN (b::text, 'Spring', 'AB')", "a BETWEEN b::text AND 'SPRING'"),
]


def load_pairs(database, column_type, values, second_type=None):
    """Create the table `pairs`, with every pair of `values` and NULL as `a` and `b`."""
    second_type = second_type or column_type
    list_type = (
        second_type.replace(" COLLATE", "[] COLLATE") if "COLLATE" in second_type else f"{second_type}[]"
    )
    database.execute(DEFINITIONS)
    database.execute(
        f"CREATE TABLE pairs (id serial PRIMARY KEY, a {column_type}, b {second_type}, list {list_type})"
    )
    with database.connection.cursor().copy("COPY pairs (a, b) FROM STDIN") as copy:
        for first in [*values, None]:
            for second in [*values, None]:
                copy.write_row([first, second])
    if values is not NUMBERS:
        database.execute("UPDATE pairs SET list = ARRAY[b] WHERE b IS NOT NULL")


def bind_expression(database, expression):
    with closing(Sandbox()) as sandbox:
        queries = parse_views("v", {"v": f"SELECT {expression} FROM (FROM erp.pairs)"}, sandbox)
        binder = Binder(queries, lambda _, name_parts: database.source.describe_table(name_parts), sandbox)
        return binder.bind_view("v").outputs[0][1]


def assert_same_results(database, expressions):
    """Each expression is SQL for both systems, or a pair of view SQL and PostgreSQL's."""
    differences = {}
    with open_private_database() as connection:
        connection.register("pairs", read_table(database.source, database.describe("pairs")))
        for expression in expressions:
            view_sql, postgres_sql = (expression, expression) if isinstance(expression, str) else expression
            sql = bind_expression(database, view_sql).format_sql(lambda v: f"CAST({v.name} AS {v.type})")
            actual = connection.execute(f"SELECT a, b, ({sql})::VARCHAR FROM pairs ORDER BY id").fetchall()
            expected = database.execute(f"SELECT ({postgres_sql})::text FROM pairs ORDER BY id").fetchall()
            if rows := [row + value for row, value in zip(actual, expected, strict=True) if row[2:] != value]:
                differences[view_sql] = rows[:2]
    assert not differences, str(differences)


@pytest.mark.parametrize("column_type", ["citext", "email"])
def test_citext_ignores_letter_case(database, column_type):
    load_pairs(database, column_type, TEXTS)
    assert_same_results(database, CITEXT_EXPRESSIONS + [item.format("'B'", "'q'") for item in ORDERINGS])


@pytest.mark.parametrize(
    "locale",
    ["LOCALE 'C.UTF-8'", "LOCALE_PROVIDER icu ICU_LOCALE 'en'", "LOCALE_PROVIDER icu ICU_LOCALE 'tr'"],
)
def test_citext_follows_the_locale_of_the_database(database, create_database, locale):
    database.require_version(15 if "icu" in locale else 14)
    database = create_database(f"{locale} TEMPLATE template0")
    load_pairs(database, "citext", TEXTS)
    assert_same_results(database, ["a = b", "a = 'ÉTÉ'"])


def test_enum_sorts_by_its_declared_order(database):
    load_pairs(database, "stage", ["new", "paid", "shipped", "delivered"])
    expressions = [item.format("'paid'", "'shipped'") for item in EQUALITIES + ORDERINGS]
    assert_same_results(database, [*expressions, "a::text < b::text", "list[1] <= a"])


@pytest.mark.parametrize("second_type", ["char(12)", "varchar", "text"])
def test_char_ignores_trailing_spaces(database, second_type):
    load_pairs(database, "char(8)", TEXTS, second_type)
    expressions = [
        "a = b",
        "a < b",
        "a = 'spring  '",
        "a IN ('Ab ', ' ')",
        "a >= 'spring '",
        "a || '.'",
        "length(a)",
    ]
    assert_same_results(database, [*expressions, "a LIKE '%g'", "a LIKE 'spring_%'", "a ~ 'g$'"])


@pytest.mark.parametrize("locale", ["und-u-ks-level1", "en-US-u-ks-level2", "@colStrength=secondary"])
def test_nondeterministic_collation_decides_equality_and_order(database, locale):
    database.execute(f"CREATE COLLATION loose (provider = icu, locale = '{locale}', deterministic = false)")
    load_pairs(database, "text COLLATE loose", [*TEXTS, "straße", "STRASSE", "e\u0301te\u0301"])
    expressions = [item.format("'Spring'", "'ÉTÉ'") for item in EQUALITIES + ORDERINGS]
    assert_same_results(database, [*expressions, "trim(a) = 'Spring'", "a::text = b", 'a COLLATE "C" = b'])


def test_collate_c_on_an_operand_without_a_collation_decides_the_comparison(database):
    database.execute(
        "CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1', deterministic = false)"
    )
    load_pairs(database, "text COLLATE loose", TEXTS)
    templates = [
        *("a = {}", "{} <> a", "a < {}", "a IN ({})", "nullif(a, {})", "a LIKE {}"),
        "a IS NOT NULL AND (a, 1) = ({}, 1)",
        *("b = a || {}", "a = trim({})", "a = coalesce({}, '')", "a = CASE WHEN 'b' > {} THEN 'Spring' END"),
        *("a IN ('ETE', {})", "a NOT IN ({}, upper('ete'), b)", "a = (ARRAY[{}])[1]"),
        *("a = nullif({}, '')", "a = greatest({}, '')", "a = array_to_string(ARRAY[{}], '')"),
    ]
    operands = ["""'Spring' COLLATE "C" """, """coalesce(b, '') COLLATE "C" """]
    assert_same_results(database, [item.format(operand) for item in templates for operand in operands])


@pytest.mark.parametrize("column_type", ["char(8)", "bpchar"])
def test_collate_c_keeps_the_padding_of_a_char(database, column_type):
    database.execute(
        "CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1', deterministic = false)"
    )
    load_pairs(database, column_type, ["a", "A", "a "], "text COLLATE loose")
    templates = [
        "concat({}, '.')",
        "{} = 'a '",
        "{} LIKE 'a'",
        "b = {}",
        "b = coalesce({}, '')",
        "b = trim({})",
    ]
    templates.append("concat(b, {}) IN ('aa', 'aa       ')")
    assert_same_results(database, [item.format('a COLLATE "C"') for item in templates])


@pytest.mark.parametrize("column_type", ["numeric", "quantity"])
def test_plain_numeric_keeps_every_digit(database, column_type):
    load_pairs(database, column_type, NUMBERS)
    assert_same_results(
        database,
        [
            *(item.format("10.0", "'19.9'") for item in EQUALITIES + ORDERINGS),
            *(
                "a",
                "a + b",
                "a - b",
                "a * b",
                "a / nullif(b, 0)",
                "a % nullif(b, 0)",
                "a * b * a * b",
                "-a",
                "+a",
            ),
            *("a / 3", "a * 0.10 + id", "a * 1e3", "a * id::decimal(9,2)", "abs(a)", "sign(a)", "floor(a)"),
            *("ceil(a)", "round(a)", "round(a / 7, 25)", "round(a, -1)", "trunc(a, 1)", "a || '!'"),
            *(
                "coalesce(a, 0)",
                "CASE WHEN a > b THEN a ELSE 0.5 END",
                "a IS NULL",
                "a::numeric",
                "a::text < b::text",
            ),
            *(
                "a < 0.5::float8",
                "CASE WHEN abs(a) < 99 THEN a::int END",
                "CASE WHEN abs(a) < 99 THEN a::decimal(9,1) END",
            ),
            "CASE WHEN a BETWEEN 0 AND 1e31 THEN sqrt(a) > 4 END",
            "CASE WHEN abs(a) < 1e31 THEN to_json(a) END",
        ],
    )


@pytest.mark.parametrize("column_type", ["json", "jsonb"])
def test_json_numbers_keep_their_digits(database, column_type):
    members = ["19.90", "1234567890123456789.10", "-1E+2", "7", '"1.50 \\"2.0\\" \\\\"']
    load_pairs(
        database, column_type, [f'{{"n": {item}, "1.0": {{"list": [0.10, {item}]}}}}' for item in members]
    )
    assert_same_results(
        database,
        [
            *("a->>'n'", "a->'n'", "a->'1.0'->'list'->>1", "coalesce(a, b)->>'n'", "a->>'absent'"),
            ("a.n", "a->'n'"),
            ("a['n']", "a->'n'"),
            ("json_extract_string(a, '/1.0/list/0')", "a #>> '{1.0,list,0}'"),
            ("(a->>['n', 'absent'])[1]", "a->>'n'"),
            ("list_transform(json_extract(a, '$.\"1.0\".list[*]'), lambda x: (x->>'$'))[2]", "a->>'n'"),
            ("json_merge_patch(a, '{\"m\": 1}')->>'n'", "a->>'n'"),
            (
                "TRY_CAST(a->'n' AS DECIMAL(30,2))",
                "CASE WHEN a->>'n' ~ '^[-0-9.E+]+$' THEN (a->>'n')::decimal(30,2) END",
            ),
        ],
    )


@pytest.mark.parametrize(
    ("column_type", "expression", "message"),
    [
        ("stage", "a < 'lost'", "'lost' is not a value of the enum stage"),
        ("stage", "a < b::text", "the order of the enum stage and another type"),
        ("inet", "a < b", "the order of the PostgreSQL type inet"),
        ("text COLLATE numbers", "a = b", "nondeterministic collation 'und-u-kn"),
        ("text COLLATE numbers", "a LIKE 'x%'", "a search for a substring"),
        ("numeric", "greatest(" * 14 + "a" + ", b)" * 14, "operators and operands"),
    ],
)
def test_comparison_that_would_differ_is_refused(database, column_type, expression, message):
    database.execute("CREATE COLLATION numbers (provider = icu, locale = 'und-u-kn', deterministic = false)")
    load_pairs(database, column_type, [])
    with pytest.raises(ConfigError, match=message):
        bind_expression(database, expression)


def evaluate_with_icu_version(database, level, version, expression, first, second):
    """Return the view's value of `expression` if the server reported `version`, and the server's value."""
    locale = f"und-u-ks-level{level}"
    database.execute(f"CREATE COLLATION loose (provider = icu, locale = '{locale}', deterministic = false)")
    database.execute("CREATE TABLE pairs (id int PRIMARY KEY, a text COLLATE loose, b text COLLATE loose)")
    database.connection.execute("INSERT INTO pairs VALUES (1, %s, %s)", [first, second])
    description = database.source.describe_table(["pairs"])
    columns = tuple(
        replace(item, source_type=replace(item.source_type, icu_version=version))
        if item.source_type and version
        else item
        for item in description.schema.columns
    )
    description = replace(description, schema=replace(description.schema, columns=columns))
    with closing(Sandbox()) as sandbox, open_private_database() as connection:
        queries = parse_views("v", {"v": f"SELECT {expression} FROM erp.pairs"}, sandbox)
        value = Binder(queries, lambda *_: description, sandbox).bind_view("v").outputs[0][1]
        sql = value.format_sql(lambda variable: variable.name)
        actual = connection.execute(f"SELECT {sql} FROM (VALUES (?, ?)) t(a, b)", [first, second]).fetchall()
    return actual, database.execute(f"SELECT {expression} FROM pairs").fetchall()


@pytest.mark.parametrize(
    ("level", "version", "expression", "first", "second"),
    [
        (1, "153.120", "a = b", "O'Brien", "O\u2019Brien"),
        (1, "153.14", "a IN (b, 'x')", "O'Brien", "O\u2019Brien"),
        (2, "153.121", "a = b", "\ua7d2", "\ua7d3"),
        (2, "153.128", "a = b", "\ua7d2", "\ua7d3"),
        (2, "153.120", "a < b", "\u957f", "\u9577\u5927"),
        (2, "153.144", "a = b", "\u957f", "x"),
    ],
)
def test_text_that_another_icu_collates_differently_fails(
    database, level, version, expression, first, second
):
    with pytest.raises(duckdb.ConversionException, match=f"collation version {version}"):
        evaluate_with_icu_version(database, level, version, expression, first, second)


@pytest.mark.parametrize(
    ("level", "version", "expression", "first", "second"),
    [
        (1, None, "a = b", "Été", "ete"),
        (1, DUCKDB_COLLATION_VERSION, "a < b", "\u957f", "\ua7d3"),
        (2, "153.120", "a = b", "O'Brien", "O\u2019Brien"),
        (2, "153.120", "a = b", "\u957f \U0001fae9 A", "\u957f \U0001fae9 a"),
        (2, "153.72", "a < b", "Straße 12 (Ж)", "strasse 3, ж"),
        (2, "153.144", "a = b", "ÉTÉ", "été"),
        (2, "153.120", "a = b", "x", None),
    ],
)
def test_text_that_another_icu_collates_alike_is_compared(
    database, level, version, expression, first, second
):
    actual, expected = evaluate_with_icu_version(database, level, version, expression, first, second)
    assert actual == expected


@pytest.mark.parametrize("level", [1, 2])
def test_accepted_characters_have_the_order_of_the_server(database, level):
    """With the default server, this shows that DuckDB still has `DUCKDB_COLLATION_VERSION`."""
    locale = f"und-u-ks-level{level}"
    database.execute(f"CREATE COLLATION loose (provider = icu, locale = '{locale}', deterministic = false)")
    database.execute("CREATE TABLE texts (id int PRIMARY KEY, a text COLLATE loose)")
    version = next(c.source_type.icu_version for c in database.describe("texts").columns if c.name == "a")
    rows = database.execute(
        "SELECT a, dense_rank() OVER (ORDER BY a COLLATE loose) FROM generate_series(1, 131071) i, "
        "concat('a', chr(i), 'b') a WHERE i NOT BETWEEN 55296 AND 57343"
    ).fetchall()
    with open_private_database() as connection:
        connection.register("texts", pa.table(list(zip(*rows, strict=True)), ["a", "rank"]))
        [(row_count, difference_count)] = connection.sql(
            f"""
            SELECT count(*), countif(actual <> expected) FROM (
                SELECT dense_rank() OVER (ORDER BY icu_sort_key(a, '{locale}')) AS actual,
                    dense_rank() OVER (ORDER BY rank) AS expected
                FROM texts WHERE '{version}' = '{DUCKDB_COLLATION_VERSION}'
                    OR find_icu_difference(a, '{version} {level} order') IS NULL)
            """
        ).fetchall()
    assert row_count > 100_000 and difference_count == 0
