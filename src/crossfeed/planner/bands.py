"""Recognizes conditions that limit how far one value exceeds another, such as `a.t <= b.t + 5`."""

import math
import re
from collections.abc import Callable

from crossfeed.planner.logical import Band
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, compose_scalar
from crossfeed.planner.syntax import Node

TIME_TYPES = ("DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE")
MAX_INTERVAL_SECONDS = (
    "CASE WHEN NOT contains(CAST($1 AS VARCHAR), '-') "
    "THEN epoch($1) + (12 * year($1) + month($1)) * 86400 END"
)
"""The most that the interval `$1` moves a time, with 31 days for a month. NULL if a part is negative."""

MAX_INTEGER = 2**61

_MAX_ROUNDED_INTEGER = 2**49
_NUMBER_PATTERN = re.compile(r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\(\d+,\d+\)")


def find_bands(condition: Node, bind_node: Callable[[Node], Scalar], sandbox: Sandbox) -> tuple[Band, ...]:
    if condition["type"] == "COMPARE_BETWEEN":
        pairs = [(condition["lower"], condition["input"]), (condition["input"], condition["upper"])]
    elif condition["type"].startswith("COMPARE_LESSTHAN"):
        pairs = [(condition["left"], condition["right"])]
    elif condition["type"].startswith("COMPARE_GREATERTHAN"):
        pairs = [(condition["right"], condition["left"])]
    else:
        return ()
    bands = []
    for pair in pairs:
        (lesser, first), (greater, second) = (_split_offset(node, bind_node, sandbox) for node in pair)
        types = lesser.type, greater.type
        is_measurable = set(types) <= {*TIME_TYPES} or all(map(_NUMBER_PATTERN.fullmatch, types))
        if is_measurable and all(value.variables and not value.is_fallible for value in (lesser, greater)):
            bands.append(Band(lesser, greater, first + second))
    return tuple(bands)


def convert_to_integer(value: Scalar, scale: int = 0) -> Scalar:
    """Return `value` in seconds, or in units of its decimal place `scale`, with an error of less than 1.

    Values are clamped, which keeps their order and increases no distance.
    """
    limit = MAX_INTEGER
    if value.type in TIME_TYPES:
        infinity = compose_scalar("DOUBLE", "CASE WHEN ", value, " > 'epoch' THEN 1e30 ELSE -1e30 END")
        number = compose_scalar("DOUBLE", "coalesce(epoch(", value, "), ", infinity, ")")
    elif scale:
        number, limit = (
            compose_scalar("DOUBLE", "CAST(", value, f" AS DOUBLE) * 1e{scale}"),
            _MAX_ROUNDED_INTEGER,
        )
    else:
        number = compose_scalar("HUGEINT", "CAST(", value, " AS HUGEINT)")
    clamped = compose_scalar("BIGINT", "CAST(least(greatest(", number, f", {-limit}), {limit}) AS BIGINT)")
    return compose_scalar("BIGINT", "CASE WHEN ", value, " IS NOT NULL THEN ", clamped, " END")


def _split_offset(node: Node, bind_node: Callable[[Node], Scalar], sandbox: Sandbox) -> tuple[Scalar, int]:
    """Return `node` without a constant term, and an upper bound on that term's magnitude."""
    if node.get("function_name") in ("+", "-") and len(node["arguments"]) == 2:
        value, offset = (bind_node(argument["expression"]) for argument in node["arguments"])
        template = None
        if offset.type == "INTERVAL" and value.type in TIME_TYPES:
            template = MAX_INTERVAL_SECONDS
        elif _NUMBER_PATTERN.fullmatch(offset.type):
            template = "abs($1) * 86400.0" if value.type == "DATE" else "abs($1)"
        if template and not offset.variables:
            [(distance,)] = sandbox.fetch_rows(
                f"SELECT TRY({template.replace('$1', offset.format_sql(str))})"
            )
            if distance is not None:
                return value, math.ceil(distance)
    return bind_node(node), 0
