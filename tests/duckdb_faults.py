"""Inputs for which DuckDB 2.0.1 returns wrong results under its default settings."""

from typing import NamedTuple

_MAX_UHUGEINT = 2**128 - 1


class FaultyCondition(NamedTuple):
    """A condition on the column `x`. `expected_ids` are the indexes of the `values` that satisfy it."""

    type: str
    values: list[str]
    sql: str
    expected_ids: list[int]

    def format_rows(self):
        return ", ".join(f"({index}, '{value}'::{self.type})" for index, value in enumerate(self.values))


FAULTY_CONDITIONS = {
    "date truncated to an hour": FaultyCondition(
        "DATE", ["2024-01-02", "2024-01-03"], "date_trunc('hour', x) = TIMESTAMP '2024-01-02'", [0]
    ),
    "negative zero": FaultyCondition(
        "DOUBLE", ["1"], "signbit(x * '-0.0'::DOUBLE) <> signbit(x * '0.0'::DOUBLE)", [0]
    ),
    "failed TRY_CAST in a comparison": FaultyCondition(
        "DATE", ["5874897-12-31", "2024-01-31"], "TRY_CAST(x AS TIMESTAMP) > TIMESTAMP '2024-01-30'", [1]
    ),
    "empty regular expression group": FaultyCondition(
        "VARCHAR", ["a", ""], "regexp_matches(x, '^(?:)')", [0, 1]
    ),
    "UHUGEINT constant": FaultyCondition(
        "INTEGER", ["1", "5"], f"'6'::UHUGEINT - x::UHUGEINT < '{_MAX_UHUGEINT}'::UHUGEINT", [0, 1]
    ),
    "date_sub at the end of a month": FaultyCondition(
        "TIMESTAMP",
        ["2024-01-29 13:00", "2024-01-30 01:00", "2024-01-31 22:00"],
        "date_sub('month', x, TIMESTAMP '2024-02-29 12:00') = 1",
        [1],
    ),
}
