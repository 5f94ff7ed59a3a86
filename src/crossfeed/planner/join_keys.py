"""Converts an SQL equality to a pair of keys that the engine can compare by their carried values."""

import re
from dataclasses import replace

from crossfeed.model.sql_functions import has_uncaught_failure
from crossfeed.model.types import get_carried_type
from crossfeed.planner.expressions import is_total_conversion
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, cast_scalar, compose_scalar

_SIGNED_INTEGERS = {"TINYINT", "SMALLINT", "INTEGER", "BIGINT"}
_TEXT_PATTERN = re.compile(r"VARCHAR|JSON|BLOB")
_PARSER_PATTERN = re.compile(r"json|->|strptime|decode|unhex|from_", re.IGNORECASE)
# Two values of one of these types are equal exactly if their text forms are.
_CANONICAL_TEXT_PATTERN = re.compile(
    r"VARCHAR|JSON|UUID|U?HUGEINT|BIGNUM|BIT|TIME(STAMP)?_(S|MS|NS)|ENUM\(.*\)"
)


def build_keys(left: Scalar, right: Scalar, sandbox: Sandbox) -> tuple[Scalar, Scalar] | None:
    """Return `Predicate.keys` for `left = right`, or None if the equality cannot be a join key."""
    if not left.variables or not right.variables or left.is_collated or right.is_collated:
        return None
    if {left.type, right.type} <= _SIGNED_INTEGERS:
        return _classify_key(left), _classify_key(right)
    key_type = sandbox.find_comparison_type(left.type, right.type)
    if key_type is None:
        return None
    is_carried_natively = get_carried_type(key_type) != "VARCHAR"
    if not (is_carried_natively or key_type == "INTERVAL" or _CANONICAL_TEXT_PATTERN.fullmatch(key_type)):
        return None
    left, right = (_classify_key(_convert_key(key, key_type)) for key in (left, right))
    return left, right


def build_ordered_keys(left: Scalar, right: Scalar, sandbox: Sandbox) -> tuple[Scalar, Scalar] | None:
    """Return the operands of `left < right` in the type in which they compare, if that has a fixed width."""
    return convert_to_ordered_type(left, right, sandbox) if left.variables and right.variables else None


def convert_to_ordered_type(left: Scalar, right: Scalar, sandbox: Sandbox) -> tuple[Scalar, Scalar] | None:
    """Like `build_ordered_keys`, also for an operand without variables that is not a literal."""
    key_type = sandbox.find_comparison_type(left.type, right.type)
    if key_type is None or get_carried_type(key_type) in ("VARCHAR", "BLOB"):
        return None
    left, right = (_classify_key(_convert_key(key, key_type)) for key in (left, right))
    return left, right


def may_parse_text(scalar: Scalar) -> bool:
    """Return whether `scalar` may fail on ordinary values, and not only by an overflow.

    This only chooses when it is evaluated. A failure is an error in either case.
    """
    reads_text = any(_TEXT_PATTERN.search(variable.type) for variable in scalar.variables)
    sql = scalar.format_sql(lambda variable: "")
    has_plain_text = any(variable.type != "JSON" for variable in scalar.variables)
    has_parser = "CAST(" in sql or (has_plain_text and bool(_PARSER_PATTERN.search(sql)))
    return scalar.is_fallible and reads_text and (has_parser or scalar.type not in ("VARCHAR", "BLOB"))


def can_precompute(scalar: Scalar) -> bool:
    """Return whether `scalar` is cheap to store for rows that may not need it, because few of them fail."""
    return not (may_fail_despite_try(scalar) or may_parse_text(scalar))


def may_fail_despite_try(scalar: Scalar) -> bool:
    return has_uncaught_failure(scalar.format_sql(lambda variable: ""))


def _classify_key(key: Scalar) -> Scalar:
    return replace(key, fails_rarely=can_precompute(key))


def _convert_key(key: Scalar, key_type: str) -> Scalar:
    if key.type != key_type:
        key = cast_scalar(key, key_type, is_fallible=not is_total_conversion(key.type, key_type))
    if key_type == "INTERVAL":
        return compose_scalar(key_type, "normalized_interval(", key, ")")
    return key
