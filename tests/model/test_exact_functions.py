"""The exact functions give PostgreSQL's text."""

import itertools
import random

import duckdb
import psycopg
import pyarrow as pa
import pytest

from crossfeed.model.exact import register_exact_functions
from crossfeed.testbed.servers import PostgresServer

pytestmark = pytest.mark.integration

EDGE_NUMBERS = [
    "NaN",
    "Infinity",
    "-Infinity",
    "0",
    "0.000",
    "1",
    "-1",
    "0.5",
    "-0.05",
    "9999",
    "10000",
    None,
]
EDGE_NUMBERS += ["999999999.999999999", "1000000000000000000", "0." + "0" * 1200 + "7", "9" * 300]
DOCUMENTS = [
    *(
        '{"a": 19.90, "b": {"c":  [1, "]"]}, "a" : 1e3 }',
        ' {"a":"x\\"}\\\\","":null}',
        "{}",
        "[]",
        "7",
        '"a"',
    ),
    *(
        '{"\\u0061": 12345678901234567890, "\\u00e9\\n": [ ]}',
        '[ 1.0 , {"a": [2]},"x,y",null]',
        '["a", 1]',
        None,
    ),
]


@pytest.fixture(scope="module")
def postgres(tmp_path_factory):
    with PostgresServer(tmp_path_factory.mktemp("postgres")) as server:
        with psycopg.connect(server.url, autocommit=True) as connection:
            yield connection
        server.discard()


@pytest.fixture(scope="module")
def database():
    with duckdb.connect() as connection:
        register_exact_functions(connection)
        yield connection


def generate_numbers(count, seed):
    """Runs of 0 and 9 cause the carries, and the corrections of long division."""
    generator = random.Random(seed)
    for _ in range(count):
        alphabet = generator.choice(["0123456789", "09", "0005", "99994"])
        integer, fraction = (
            "".join(generator.choices(alphabet, k=generator.choice([0, 1, 2, 5, 9, 18, 31]))) for _ in "if"
        )
        text = f"{int(integer or 0)}.{fraction}".rstrip(".")
        yield generator.choice(["", "-"]) + text if float(text) else text


def check_function(postgres, database, name, expression, rows):
    columns = [list(column) for column in zip(*rows, strict=True)]
    names = "ab"[: len(columns)]
    arrays = ", ".join(["%s::text[]"] * len(columns))
    expected = postgres.execute(
        f"SELECT ({expression})::text FROM unnest({arrays}) t({','.join(names)})", columns
    )
    table = database.from_arrow(pa.table(columns, list(names)))
    actual = table.select(f"{name}({','.join(names)})::VARCHAR").fetchall()
    assert [item for item in zip(rows, expected, actual, strict=True) if item[1] != item[2]][:3] == []


@pytest.mark.parametrize(
    ("name", "postgres_name"),
    [
        ("add", "add"),
        ("subtract", "sub"),
        ("multiply", "mul"),
        ("divide", "div"),
        ("modulo", "mod"),
        ("compare", "cmp"),
    ],
)
def test_arithmetic_has_the_digits_and_scale_of_postgres(postgres, database, name, postgres_name):
    rows = [*itertools.product(EDGE_NUMBERS, repeat=2)]
    rows += zip(generate_numbers(50_000, 1), generate_numbers(50_000, 2), strict=True)
    if name in ("divide", "modulo"):
        rows = [(a, b) for a, b in rows if a in ("NaN", None) or b is None or b.strip("0.")]
    check_function(
        postgres, database, f"numeric_{name}", f"numeric_{postgres_name}(a::numeric, b::numeric)", rows
    )


@pytest.mark.parametrize("name", ["round", "trunc"])
def test_rounding_to_a_scale(postgres, database, name):
    rows = list(
        itertools.product([*EDGE_NUMBERS, *generate_numbers(3000, 3)], [-(2**31), -10, -1, 0, 2, 8, 99, None])
    )
    check_function(postgres, database, f"numeric_{name}", f"{name}(a::numeric, b::int)", rows)


@pytest.mark.parametrize("name", ["floor", "ceil"])
def test_rounding_to_an_integer(postgres, database, name):
    rows = [(number,) for number in [*EDGE_NUMBERS, *generate_numbers(3000, 4)]]
    check_function(postgres, database, f"numeric_{name}", f"{name}(a::numeric)", rows)


def test_sort_keys_have_the_order_and_equality_of_the_numbers(postgres, database):
    numbers = [*EDGE_NUMBERS, *generate_numbers(20_000, 5)]
    expected = postgres.execute(
        "SELECT a, rank() OVER (ORDER BY a::numeric) FROM unnest(%s::text[]) a", [numbers]
    )
    actual = database.from_arrow(pa.table({"a": numbers})).select(
        "a, rank() OVER (ORDER BY numeric_sort_key(a))"
    )
    assert dict(actual.fetchall()) == dict(expected.fetchall())


def test_input_is_normalized(postgres, database):
    texts = [
        *EDGE_NUMBERS,
        " +1.50\n",
        "-0.00",
        "007",
        ".5",
        "5.",
        "1e3",
        "1.25E-5",
        "0e5",
        "1_000",
        "-inf",
        "nan",
    ]
    check_function(postgres, database, "numeric_input", "a::numeric", [(text,) for text in texts])


@pytest.mark.parametrize(
    ("call", "message"),
    [
        ("numeric_divide('1', '0.0')", "division by zero"),
        ("numeric_modulo('Infinity', '0')", "division by zero"),
        ("numeric_add('1', '1.2.3')", "invalid input syntax"),
        ("numeric_input('12 kg')", 'invalid input syntax for type numeric: "12 kg"'),
        ("numeric_multiply(repeat('9', 9000), '2')", "8000 digits"),
        ("numeric_round('1', 2000000000)", "8000 digits"),
    ],
)
def test_error_names_its_cause(database, call, message):
    with pytest.raises(duckdb.Error, match=message):
        database.execute(f"SELECT {call}").fetchall()


def test_json_values_keep_their_text(postgres, database):
    rows = list(itertools.product(DOCUMENTS, ["a", "b", "c", "", "é\n", "\\u0061", None]))
    check_function(postgres, database, "json_member", "a::json -> b", rows)
    rows = list(itertools.product(DOCUMENTS, [*range(-5, 5), None]))
    check_function(postgres, database, "json_element", "a::json -> b::int", rows)
