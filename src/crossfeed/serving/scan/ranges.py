"""Comparisons with constants, as ranges of words. DuckDB converts each constant, and says how it rounded."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from decimal import Context, Decimal
from typing import Literal, NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.serving.scan.evaluation import Evaluator, list_columns
from crossfeed.serving.scan.operands import get_exact_limits
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.store.segments import ColumnValues
from crossfeed.serving.store.words import MAX_WORD, encode_words

MIRRORED_OPERATORS = {"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_TIMESTAMP_TZ = "TIMESTAMP WITH TIME ZONE"
_WORD_TEMPLATES = {
    "DATE": "{} - DATE '1970-01-01'",
    "TIMESTAMP": "epoch_us({})",
    _TIMESTAMP_TZ: "epoch_us({})",
}
_TIME_UNITS: dict[str, Literal["D", "us"]] = {"DATE": "D", "TIMESTAMP": "us"}
_LITERAL_PATTERN = re.compile(
    r"(?P<integer>\d{1,18})|CAST\('(?:(?P<number>-?\d{1,38}(?:\.\d+)?)"
    r"|(?P<time>\d{4}-\d\d-\d\d(?: \d\d:\d\d:\d\d(?:\.\d{1,6})?)?))' AS (?P<type>\w+(?:\(\d+, ?\d+\))?)\)",
    re.ASCII,
)


class WordRange(NamedTuple):
    """`value` is between the words `low` and `high`."""

    value: Value
    low: int
    high: int


def split_comparison(condition: Value) -> tuple[Value, str, Value] | None:
    """Return a comparison with a constant as `value operator constant`."""
    if isinstance(condition, Call) and condition.operator in MIRRORED_OPERATORS:
        left, right = condition.arguments
        match bool(list_columns([left])), bool(list_columns([right])):
            case True, False:
                return left, condition.operator, right
            case False, True:
                return right, MIRRORED_OPERATORS[condition.operator], left
    return None


def find_word_range(condition: Value, evaluator: Evaluator) -> WordRange | None:
    """Return the range on which `condition` is true. It is false on all other words but NULL."""
    if not (comparison := split_comparison(condition)) or comparison[1] == "<>":
        return None
    assert isinstance(condition, Call)
    value, operator, constant = comparison
    try:
        equal = _find_equal_words(evaluator.get_type(value), constant, condition.time_zone, evaluator)
    except duckdb.Error:
        return None
    if equal is None or max(map(abs, equal)) >= MAX_WORD:
        return None
    low = {"=": equal[0], ">=": equal[0], ">": equal[1] + 1}.get(operator, -MAX_WORD)
    return WordRange(value, low, {"=": equal[1], "<=": equal[1], "<": equal[0] - 1}.get(operator, MAX_WORD))


def find_members(condition: Value, evaluator: Evaluator) -> tuple[Value, ColumnValues] | None:
    """Return a value, and the words or the strings that it is one of exactly where `condition` is true."""
    if not isinstance(condition, Call) or condition.operator not in ("OR", "=", "IN"):
        return None
    if condition.operator == "OR":
        left, right = (find_members(argument, evaluator) for argument in condition.arguments)
        if not (left and right and left[0] == right[0]):
            return None
        return left[0], (np.concatenate if isinstance(left[1], np.ndarray) else pa.concat_arrays)(
            [left[1], right[1]]
        )
    if found := find_word_range(condition, evaluator):
        return found.value, np.arange(found.low, found.high + 1)
    value, constant = condition.arguments
    if isinstance(constant, Call) and constant.texts and not constant.arguments:
        with suppress(duckdb.Error):
            if (members := _parse_members(constant.texts, evaluator.get_type(value))) is not None:
                return value, members
    if comparison := split_comparison(condition):
        value, constant = comparison[0], Call("[{0}]", comparison[2:], "", condition.time_zone)
    if not isinstance(constant, Call) or list_columns([constant]):
        return None
    with suppress(duckdb.Error):
        has_null = Call("list_count({0}) IS DISTINCT FROM len({0})", (constant,), "", constant.time_zone)
        if evaluator.fetch_constants(has_null)[0]:
            return None
        sql_type, list_type = evaluator.get_type(value), evaluator.get_type(constant)
        if (sql_type, list_type) == ("VARCHAR", "VARCHAR[]"):
            return value, evaluator.fetch_list(constant, sql_type)
        if list_type.endswith("[]") and get_exact_limits(sql_type) and get_exact_limits(list_type[:-2]):
            words = encode_words(evaluator.fetch_list(constant, sql_type))
            return None if words is None else (value, words)
    return None


def _parse_members(texts: tuple[str, ...], sql_type: str) -> ColumnValues | None:
    if sql_type == "VARCHAR":
        return pa.array(texts, pa.large_string())
    bounds = [pair for text in texts if (pair := parse_words(text, sql_type)) and abs(pair[0]) < MAX_WORD]
    return (
        np.array([low for low, high in bounds if low == high], np.int64)
        if len(bounds) == len(texts)
        else None
    )


def _find_equal_words(
    sql_type: str, constant: Value, time_zone: str, evaluator: Evaluator
) -> tuple[int, int] | None:
    """Return the least word that is not below `constant`, and the greatest that is not above it."""
    limits = get_exact_limits(sql_type)
    if not (limits or sql_type in _WORD_TEMPLATES or sql_type == "DOUBLE"):
        return None
    if isinstance(constant, Call) and constant.texts and (bounds := parse_words(constant.texts[0], sql_type)):
        return bounds
    if (word := _parse_literal(constant, sql_type, limits[0] if limits else None)) is not None:
        return word, word
    converted = f"CAST({{0}} AS {sql_type})"
    word_sql = _WORD_TEMPLATES.get(sql_type, "{}").format(converted)
    select_list = f"typeof({{0}}), {word_sql}, {converted} < {{0}}, {converted} > {{0}}"
    constant_type, word, is_below, is_above = evaluator.fetch_constants(
        Call(select_list, (constant,), time_zone=time_zone)
    )
    if word is None or not _preserves_order(sql_type, constant_type, time_zone):
        return None
    if limits:
        word = int(Decimal(word).scaleb(limits[0], Context(80)))
    elif sql_type == "DOUBLE":
        if (words := encode_words(pa.array([word] if word else [-0.0, 0.0]))) is None:
            return None
        return int(words[0]), int(words[-1])
    return word + is_below, word - is_above


def parse_words(text: str, sql_type: str) -> tuple[int, int] | None:
    """Like `_find_equal_words`, for PostgreSQL's `text` of a constant that is compared with `sql_type`.

    PostgreSQL has cast the constant, so it is an exact number if `sql_type` is one, and else of that type.
    """
    if limits := get_exact_limits(sql_type):
        whole, _, fraction = text.partition(".")
        word, remainder = divmod(int(whole + fraction) * 10 ** limits[0], 10 ** len(fraction))
        return word + bool(remainder), word
    if sql_type in _WORD_TEMPLATES:
        with suppress(ValueError):  # Such as infinity, or a year before 1 or after 9999.
            moment = datetime.fromisoformat(text)
            unit = timedelta(days=1) if sql_type == "DATE" else timedelta(microseconds=1)
            word = (moment - datetime(1970, 1, 1, tzinfo=moment.tzinfo and UTC)) // unit
            return word, word
    return None


def _parse_literal(constant: Value, sql_type: str, scale: int | None) -> int | None:
    """Return the word of a plain literal of `sql_type`. Asking DuckDB takes a millisecond."""
    match = _LITERAL_PATTERN.fullmatch(constant.template) if isinstance(constant, Call) else None
    if not match or (match["type"] and match["type"].replace(", ", ",") != sql_type):
        return None
    if scale is not None and (number := match["integer"] or match["number"]):
        whole, _, fraction = number.partition(".")
        return int(whole + fraction.ljust(scale, "0")) if len(fraction) <= scale else None
    if sql_type == "DOUBLE" and float(match["number"] or 0) > 0:
        return int(np.float64(match["number"]).view(np.int64))
    if match["time"] and sql_type in _TIME_UNITS:
        with suppress(ValueError):
            return int(np.datetime64(match["time"], _TIME_UNITS[sql_type]).astype(np.int64))
    return None


def _preserves_order(sql_type: str, constant_type: str, time_zone: str) -> bool:
    """Return whether the comparison converts distinct values of `sql_type` to distinct ones, in order."""
    if constant_type in (sql_type, "VARCHAR"):
        return True
    if sql_type in _WORD_TEMPLATES:
        return constant_type in _WORD_TEMPLATES and (constant_type != _TIMESTAMP_TZ or time_zone == "UTC")
    return get_exact_limits(constant_type) is not None
