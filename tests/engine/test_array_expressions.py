"""Random expressions over random and extreme values give the same bits in NumPy as in DuckDB."""

from datetime import UTC, date, datetime
from decimal import Decimal
from random import Random

import pyarrow as pa
import pytest

from crossfeed.columnar.arrays import compare_arrays
from crossfeed.engine.array_expressions import ArrayExpression, UnsupportedError
from crossfeed.model.private_database import open_private_database
from crossfeed.model.types import get_arrow_type
from tests.engine.operators.test_operators import SEED_COUNT

TIMES = [datetime(1969, 12, 31, 23, 59, 59, 999999), datetime(2024, 2, 29), datetime(2024, 12, 31, 23, 30)]
# By type: ordinary values, and extreme ones.
VALUES = {
    "TINYINT": ([0, 1, -7, 11], [127, -128]),
    "INTEGER": ([0, 1, -7, 1000], [2**31 - 1, -(2**31)]),
    "BIGINT": ([0, 2, -3, 10**6], [2**63 - 1, -(2**63), 2**53 + 1, 2**32]),
    "DECIMAL(4,1)": (["0", "0.1", "-2.5", "7"], ["999.9", "-999.9"]),
    "DECIMAL(12,2)": (["0", "1.15", "-0.07", "12345.67"], ["9999999999.99"]),
    "DECIMAL(38,3)": (
        ["0", "0.285", "-1", "98765432.101"],
        ["1e20", "-9223372036854775.808", "9007199254740.991"],
    ),
    "DOUBLE": (
        [0.0, -0.0, 0.1, -2.5, 1e-7, 0.49999999999999994, 1.005],
        [float("nan"), float("inf"), 1e308, 5e-324],
    ),
    "BOOLEAN": ([True, False], [True]),
    "VARCHAR": (["", "a", "A", "é", "ab"], ["a\0", "\U0001f600", "\n", "a\\b", "a\n"]),
    "DATE": ([item.date() for item in TIMES], [date(1, 1, 1), date(1582, 10, 10), 2**31 - 1]),
    "TIMESTAMP": (TIMES, [datetime(1, 1, 1, 1), 2**63 - 1]),
    "TIMESTAMP WITH TIME ZONE": ([item.replace(tzinfo=UTC) for item in TIMES], [2**63 - 1, -(2**63) + 1]),
}
LEAVES = {
    "number": [*(f"a{index}" for index in range(7))] * 2
    + ["0", "3", "-1", "1.5", "0.07", "NULL", "100000", "1e-1"],
    "condition": ["a7", "a7", "true", "NULL::BOOLEAN"],
    "text": ["a8", "a8", "'a'", "'é'", "''"],
    "time": ["a9", "a10", "a11", "DATE '2024-02-29'", "TIMESTAMPTZ '2024-12-31 23:00:00-01'"],
}
NUMBER_TYPES = ["TINYINT", "BIGINT", "HUGEINT", "DOUBLE", "DECIMAL(6,2)", "DECIMAL(38,4)", "DECIMAL(38,0)"]
TEMPLATES = {
    "number": [
        *(f"{{number}} {sign} {{number}}" for sign in "+-**/"),
        *(f"{{number}}::{t}" for t in NUMBER_TYPES),
        *("{number} % {number}", "{number} // {number}", "a1 % 7", "a2 // -3", "-{number}", "length({text})"),
        *(f"{name}({{number}})" for name in ("abs", "floor", "ceil", "round")),
        *("round({number}, 1)", "round({number}, 2)", "{condition}::INTEGER", "{time}::DATE - {time}::DATE"),
        *("greatest({number}, {number})", "least({number}, {number}, {number})"),
        *(f"{name}({{time}})" for name in ("year", "month", "day")),
    ],
    "condition": [
        *(f"{{{kind}}} {sign} {{{kind}}}" for kind in LEAVES for sign in ("=", "<>", "<", "<=", ">", ">=")),
        *(f"{{{kind}}} {test}" for kind in LEAVES for test in ("IS NULL", "IS NOT NULL")),
        *(f"{{{kind}}} {test} ({{{kind}}}, {{{kind}}})" for kind in LEAVES for test in ("IN", "NOT IN")),
        *(
            f"{{text}} {test} '{text}'"
            for test in ("LIKE", "NOT LIKE")
            for text in ("a%", "_", "%.%", "a\\%")
        ),
        *(f"{{{kind}}} IS {test}DISTINCT FROM {{{kind}}}" for kind in LEAVES for test in ("", "NOT ")),
        "signbit({number}::DOUBLE)",
        *["{condition} AND {condition}", "{condition} OR {condition}", "NOT {condition}"] * 5,
        *(
            "{number} BETWEEN {number} AND {number}",
            "{condition} IS NOT TRUE",
            "{number}::DOUBLE IN ('NaN', 'Infinity')",
            "a6 NOT IN ('NaN', '-Infinity')",
            "{text} COLLATE nocase = 'a'",
        ),
    ],
    "text": [
        "{number}::VARCHAR",
        "{number}::HUGEINT::VARCHAR",
        "{text} || {text}",
        "upper({text})",
        "lower({text})",
    ],
    "time": [
        *("{time}::DATE", "{time}::TIMESTAMP", "{time}::TIMESTAMPTZ", "greatest({time}, {time})"),
        *("{time}::DATE + a1", "{time}::DATE - 1"),
        *(f"date_trunc('{part}', {{time}})" for part in ("year", "month", "day", "hour", "minute", "week")),
    ],
}


class Operands(dict):
    """Gives each placeholder of a template its own random expression."""

    def __init__(self, random, depth):
        self._random, self._depth = random, depth

    def __missing__(self, kind):
        if self._depth == 0 or self._random.random() < 0.2:
            return f"({self._random.choice(LEAVES[kind])})"
        value = f"{{{kind}}}"
        choices = [
            f"coalesce({value}, {value})",
            f"CASE WHEN {{condition}} THEN {value} END",
            f"CASE WHEN {{condition}} THEN {value} WHEN {{condition}} THEN {value} ELSE {value} END",
        ]
        template = self._random.choice(TEMPLATES[kind] if self._random.random() < 0.75 else choices)
        return f"({template.format_map(Operands(self._random, self._depth - 1))})"


def create_column(random, sql_type):
    ordinary, extreme = VALUES[sql_type]
    choices = ordinary + [None] * random.randint(0, 1) + random.sample(extreme, random.random() < 0.15)
    values = [Decimal(v) if v and "DECIMAL" in sql_type else v for v in random.choices(choices, k=24)]
    return pa.array(values, get_arrow_type(sql_type)).slice(3)


@pytest.mark.parametrize("seed", range(4 * SEED_COUNT))
def test_result_equals_that_of_duckdb(seed):
    random, database, supported_count = Random(seed), open_private_database(arrow_large_buffer_size=True), 0
    for _ in range(300):
        sql = Operands(random, random.randint(1, 3))[random.choice([*LEAVES, "number", "condition"])]
        columns = [create_column(random, sql_type) for sql_type in VALUES]
        try:
            actual = ArrayExpression(sql, list(VALUES), database).evaluate(columns, len(columns[0]))
        except UnsupportedError:
            continue
        rows = database.from_arrow(pa.table(columns, [f"a{index}" for index in range(len(columns))]))
        expected = rows.project(sql).to_arrow_table()[0].combine_chunks()
        assert actual.type == expected.type and compare_arrays(actual, expected).all(), (
            sql,
            actual,
            expected,
        )
        supported_count += 1
    assert supported_count > 150


def test_text_is_parsed_to_the_double_of_duckdb():
    random, database = Random(0), open_private_database(arrow_large_buffer_size=True)
    expression = ArrayExpression("a0::DOUBLE", ["VARCHAR"], database)
    texts = [None, "-0", "007", "9007199254740993", "9007199254740993." + "0" * 250 + "1"]
    texts += [f"{random.randint(-(10**n), 10**n)}.{random.getrandbits(3 * n + 1)}" for n in range(140)]
    rows = pa.table({"a0": pa.array(texts, pa.large_string())})
    expected = database.from_arrow(rows).project("a0::DOUBLE").to_arrow_table()[0].combine_chunks()
    assert compare_arrays(expression.evaluate([rows[0].chunk(0)], len(texts)), expected).all()
    for text in ("", "1e5", "NaN", " 1", "1\n", "9" * 400):
        with pytest.raises(UnsupportedError):
            expression.evaluate([pa.array([text], pa.large_string())], 1)


@pytest.mark.parametrize(
    "sql",
    [
        "CASE WHEN (a1 % 10 = 1) IS NOT TRUE THEN false ELSE a8 LIKE 'a%' END",
        "round(a4 / 3, 2) + round(a4, 1) + a4::INTEGER",
        "year(a9 + 1) + (a9 - a9) + a7::INTEGER",
        "date_trunc('month', a9)",
    ],
)
def test_common_expression_needs_no_query(sql):
    columns = [
        pa.array([Decimal(v[0][1]) if "DECIMAL" in t else v[0][1]], get_arrow_type(t))
        for t, v in VALUES.items()
    ]
    assert len(ArrayExpression(sql, list(VALUES), open_private_database()).evaluate(columns, 1)) == 1


@pytest.mark.parametrize("digit_count", [0, 1, 2, 6])
def test_double_near_a_half_is_rounded_as_in_duckdb(digit_count):
    """2.675 is stored as less than that, but its product with 100 is exactly 267.5."""
    database, sql = open_private_database(arrow_large_buffer_size=True), f"round(a0, {digit_count})"
    values = pa.array([number / 10 ** (digit_count + 1) for number in range(-5005, 5005, 10)])
    expected = database.from_arrow(pa.table([values], ["a0"])).project(sql).to_arrow_table()[0]
    try:
        actual = ArrayExpression(sql, ["DOUBLE"], database).evaluate([values], len(values))
    except UnsupportedError:
        assert digit_count > 0
    else:
        assert actual.to_pylist() == expected.to_pylist()
