"""The operators that the kernel implements itself. Each raises UnsupportedError unless it equals DuckDB's."""

import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import pyarrow as pa

from crossfeed.model.exact.quotients import MAX_OPERAND, PART_DIGIT_COUNT, SCALE_PLACE
from crossfeed.serving.scan.kernel import HIGH_LIMB_EXPONENT, LOW_LIMB_EXPONENT, ROUNDING_MODES, Opcode
from crossfeed.serving.scan.operands import (
    Operand,
    UnsupportedError,
    build_constant,
    get_exact_limits,
    shift_operand,
)
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

_MAX_EXACT_DOUBLE = 2**53 - 1
_MAX_SUMMAND = 1e140
_MAX_QUOTIENT = 2**50
# PostgreSQL's quotient has 16 digits after its first. With a smaller dividend, that is nearer to the true
# quotient than the true quotient is to a boundary of the rounding, unless it is one.
_MAX_ROUNDED_DIVIDEND = 10**16 - 1
_MAX_FLOOR_COUNT = 2**16
_DOUBLE_OPERATIONS: dict[str, tuple[Opcode, Callable[[float, float], float]]] = {
    "+": (Opcode.ADD_DOUBLES, float.__add__),
    "-": (Opcode.ADD_DOUBLES, float.__sub__),
    "*": (Opcode.MULTIPLY_DOUBLES, float.__mul__),
    "/": (Opcode.DIVIDE_DOUBLES, float.__truediv__),
}
_INTEGER_TYPES = {"TINYINT", "SMALLINT", "INTEGER", "BIGINT"}
_INFINITY_WORDS = {
    "DOUBLE": int(np.float64("inf").view(np.int64)),
    "DATE": 2**31 - 1,
    "TIMESTAMP": MAX_WORD,
    "TIMESTAMP WITH TIME ZONE": MAX_WORD,
}


def build_limb(value: Value, exponent: int) -> Call:
    """Return `Opcode.LIMB` of the float `value`, for `HIGH_LIMB_EXPONENT` or `LOW_LIMB_EXPONENT`."""
    scaled = f"(CAST({{0}} AS DOUBLE) * pow(2, {HIGH_LIMB_EXPONENT}))"
    low = f"(({scaled} - trunc({scaled})) * pow(2, {LOW_LIMB_EXPONENT - HIGH_LIMB_EXPONENT}))"
    limb = f"trunc({scaled})" if exponent == HIGH_LIMB_EXPONENT else low
    template = (
        f"CASE WHEN abs({scaled}) < pow(2, 62) AND {low} = trunc({low}) THEN CAST({limb} AS BIGINT) END"
    )
    return Call(template, (value,), "LIMB", sql_type="BIGINT", texts=(str(exponent),))


def apply_operator(
    operator: str, operands: list[Operand], sql_type: str, texts: tuple[str, ...] = ()
) -> Operand:
    """`operands` have no dictionaries. `sql_type` is the type that DuckDB gives the result. See `Call`."""
    match operator, operands:
        case "CAST", [value]:
            return _convert_operand(value, sql_type)
        case "IS NULL", [value]:
            return Operand(Opcode.IS_NULL, (value,), is_nullable=False)
        case "isinf" | "isfinite", [value] if _is_finite(value):
            return Operand(
                Opcode.IN_RANGE, (value,), (1, 0) if operator == "isinf" else (-MAX_WORD, MAX_WORD)
            )
        case "signbit", [value] if value.sql_type in ("DOUBLE", "FLOAT"):
            bounds = (0, int(value.minimum < 0))
            return Operand(Opcode.IN_RANGE, (value,), (-MAX_WORD, -1), "BOOLEAN", *bounds, value.is_nullable)
        case "epoch_us", [value] if value.sql_type.startswith("TIMESTAMP") and _is_finite(value):
            return replace(value, sql_type=sql_type)
        case "SUMMAND", [value] if sql_type == "DOUBLE" and _get_magnitude(value) <= _MAX_SUMMAND:
            return value
        case "QUOTIENT", [dividend, divisor, place] if place.opcode == Opcode.CONSTANT:
            return _compute_quotient_part(dividend, divisor, place)
        case "//" | "%", [value, divisor] if sql_type == "BIGINT" and _is_below_divisor(value, divisor):
            return apply_operator("*", [value, build_constant(int(operator == "%"))], sql_type)
        case "//" | "%", [value, divisor] if {sql_type, value.sql_type, divisor.sql_type} <= _INTEGER_TYPES:
            quotient = _check_bounds(_divide_words(value, divisor, "trunc", sql_type))
            if operator == "//":
                return quotient
            product = Operand(Opcode.MULTIPLY, (quotient, divisor))
            low, high = max(value.minimum, 1 - divisor.maximum), min(value.maximum, divisor.maximum - 1)
            bounds = min(low, 0), max(high, 0)
            return Operand(Opcode.ADD, (value, product), (1, -1), sql_type, *bounds, quotient.is_nullable)
        case "ROUNDED_QUOTIENT", [dividend, divisor]:
            return _round_quotient(dividend, divisor, texts[0], sql_type)
        case "floor", [value] if sql_type == value.sql_type == "DOUBLE":
            return _round_double_down(value)
        case "LIMB", [value]:
            magnitude = 2**62
            if int(texts[0]) == HIGH_LIMB_EXPONENT and _get_magnitude(value) < 2 ** (62 - HIGH_LIMB_EXPONENT):
                magnitude = int(_get_magnitude(value) * 2**HIGH_LIMB_EXPONENT)
            return Operand(Opcode.LIMB, (value,), (int(texts[0]), 0), sql_type, -magnitude, magnitude)
        case "SHIFT", [value]:
            return shift_operand(value, int(texts[0]))
        case "NOT", [value]:
            return Operand(Opcode.IN_RANGE, (_convert_operand(value, "BOOLEAN"),), (0, 0))
        case "AND" | "OR", _:
            inputs = tuple(_convert_operand(operand, "BOOLEAN") for operand in operands)
            return Operand(Opcode.LOGICAL, inputs, (int(operator == "OR"), 0))
        case "IF", [condition, *branches]:
            return _choose_branch(_convert_operand(condition, "BOOLEAN"), branches, sql_type)
        case "COALESCE", [first, second]:
            chosen = _choose_branch(Operand(Opcode.IS_NULL, (first,)), [second, first], sql_type)
            return replace(chosen, is_nullable=first.is_nullable and second.is_nullable)
        case "+" | "-" | "*" | "/", [left, right] if operator != "/" or sql_type == "DOUBLE":
            result = _compute_arithmetic(operator, left, right, sql_type)
            return replace(result, is_nullable=left.is_nullable or right.is_nullable)
        case "=" | "<" | ">", [left, right]:
            inputs = _align_operands(*((right, left) if operator == ">" else (left, right)))
            return Operand(Opcode.EQUAL if operator == "=" else Opcode.LESS, inputs)
        case "<>" | "<=" | ">=", _:
            negated = apply_operator({"<>": "=", "<=": ">", ">=": "<"}[operator], operands, sql_type)
            return apply_operator("NOT", [negated], sql_type)
    raise UnsupportedError


def _is_finite(operand: Operand) -> bool:
    return max(-operand.minimum, operand.maximum) < _INFINITY_WORDS.get(operand.sql_type, 0)


def _is_below_divisor(value: Operand, divisor: Operand) -> bool:
    """Return whether the integer quotient is 0 and the remainder is `value`, wherever `value` is not NULL."""
    return not divisor.is_nullable and max(-value.minimum, value.maximum) < divisor.minimum


def _get_magnitude(operand: Operand) -> float:
    """Return a bound on the absolute value of a `DOUBLE`, which is NaN if the value can be."""
    return float(np.int64(max(~operand.minimum, operand.maximum)).view(np.float64))


def _get_scale(sql_type: str) -> int:
    if (limits := get_exact_limits(sql_type)) is None:
        raise UnsupportedError
    return limits[0]


def _check_bounds(operand: Operand) -> Operand:
    limits = get_exact_limits(operand.sql_type)
    if not limits or operand.minimum < limits[1] or operand.maximum > limits[2]:
        raise UnsupportedError
    return operand


def _get_interval(operand: Operand) -> list[float]:
    """Return the bounds of a `DOUBLE` as values."""
    words = np.array([operand.minimum, operand.maximum])
    return (words ^ ((words >> 63) & MAX_WORD)).view(np.float64).tolist()


def _bound_doubles(values: list[float]) -> tuple[int, int]:
    """Return the least and the greatest word of `values`. Arithmetic that could give a NaN is DuckDB's."""
    if not all(map(math.isfinite, values)):
        raise UnsupportedError
    bits = np.array(values, np.float64).view(np.int64)
    words = (bits ^ ((bits >> 63) & MAX_WORD)).tolist()
    return min(words), max(words)


def _get_factor(operand: Operand, sql_type: str) -> int:
    if not 0 <= (exponent := _get_scale(sql_type) - _get_scale(operand.sql_type)) <= 18:
        raise UnsupportedError
    return 10**exponent


def _add_scaled(left: Operand, right: Operand, right_factor: int, sql_type: str) -> Operand:
    factor = _get_factor(left, sql_type)
    terms = [(x.minimum * f, x.maximum * f) for x, f in ((left, factor), (right, right_factor))]
    result = Operand(Opcode.ADD, (left, right), (factor, right_factor), sql_type)
    for bounds in terms:
        _check_bounds(replace(result, minimum=min(bounds), maximum=max(bounds)))
    return _check_bounds(replace(result, minimum=sum(map(min, terms)), maximum=sum(map(max, terms))))


def _convert_operand(operand: Operand, sql_type: str) -> Operand:
    if operand.sql_type == sql_type:
        return operand
    if operand.opcode == Opcode.CONSTANT and operand.parameters[0] == NULL_WORD:
        return replace(operand, sql_type=sql_type)
    if sql_type == "DOUBLE":
        scale = _get_scale(operand.sql_type)
        if max(-operand.minimum, operand.maximum) > _MAX_EXACT_DOUBLE or scale > 18:
            raise UnsupportedError
        bounds = _bound_doubles([operand.minimum / 10**scale, operand.maximum / 10**scale])
        converted = Operand(Opcode.TO_DOUBLE, (operand,), (10**scale, 0), sql_type, *bounds)
    elif operand.sql_type == "BOOLEAN":
        converted = _convert_operand(replace(operand, sql_type="TINYINT"), sql_type)
    elif _get_factor(operand, sql_type) == 1:
        converted = _check_bounds(replace(operand, sql_type=sql_type))
    else:
        converted = _add_scaled(operand, operand, 0, sql_type)
    return replace(converted, is_nullable=operand.is_nullable)


def _choose_branch(condition: Operand, branches: list[Operand], sql_type: str) -> Operand:
    first, second = (_convert_operand(branch, sql_type) for branch in branches)
    bounds = min(first.minimum, second.minimum), max(first.maximum, second.maximum)
    is_nullable = first.is_nullable or second.is_nullable
    return Operand(Opcode.IF, (condition, first, second), (0, 0), sql_type, *bounds, is_nullable)


def _compute_arithmetic(operator: str, left: Operand, right: Operand, sql_type: str) -> Operand:
    sign = -1 if operator == "-" else 1
    if sql_type == "DOUBLE":
        opcode, compute_result = _DOUBLE_OPERATIONS[operator]
        inputs = _convert_operand(left, sql_type), _convert_operand(right, sql_type)
        left_bounds, right_bounds = map(_get_interval, inputs)
        if operator == "/" and not right_bounds[0] * right_bounds[1] > 0:
            raise UnsupportedError
        _bound_doubles(left_bounds + right_bounds)
        results = list(itertools.starmap(compute_result, itertools.product(left_bounds, right_bounds)))
        return Operand(opcode, inputs, (1, sign), sql_type, *_bound_doubles(results))
    if operator != "*":
        return _add_scaled(left, right, sign * _get_factor(right, sql_type), sql_type)
    if _get_scale(sql_type) != _get_scale(left.sql_type) + _get_scale(right.sql_type):
        raise UnsupportedError
    corners = itertools.product((left.minimum, left.maximum), (right.minimum, right.maximum))
    products = [x * y for x, y in corners]
    return _check_bounds(
        Operand(Opcode.MULTIPLY, (left, right), (0, 0), sql_type, min(products), max(products))
    )


def _divide_words(dividend: Operand, divisor: Operand, mode: str, sql_type: str) -> Operand:
    magnitude = max(-dividend.minimum, dividend.maximum)
    if (
        divisor.minimum < 1
        or max(magnitude, divisor.maximum) >= 2**61
        or magnitude // divisor.minimum >= _MAX_QUOTIENT
    ):
        raise UnsupportedError
    corners = list(
        itertools.product((dividend.minimum, dividend.maximum), (divisor.minimum, divisor.maximum))
    )
    bounds = min(x // y for x, y in corners), max(-(-x // y) for x, y in corners)
    parameters, is_nullable = (ROUNDING_MODES.index(mode), 0), dividend.is_nullable or divisor.is_nullable
    return Operand(Opcode.DIVIDE, (dividend, divisor), parameters, sql_type, *bounds, is_nullable)


def _round_quotient(dividend: Operand, divisor: Operand, mode: str, sql_type: str) -> Operand:
    exponent = _get_scale(sql_type) + _get_scale(divisor.sql_type) - _get_scale(dividend.sql_type)
    dividend, divisor = (
        _convert_operand(replace(item, sql_type="BIGINT"), f"DECIMAL(38,{max(scale, 0)})")
        for item, scale in ((dividend, exponent), (divisor, -exponent))
    )
    if max(-dividend.minimum, dividend.maximum) > _MAX_ROUNDED_DIVIDEND:
        raise UnsupportedError
    return _check_bounds(_divide_words(dividend, divisor, mode, sql_type))


def _round_double_down(value: Operand) -> Operand:
    """Return dictionary codes, so that the result can be a group's key or a table's index."""
    low, high = _get_interval(value)
    if value.minimum < 0 or not high < _MAX_EXACT_DOUBLE or high - low > _MAX_FLOOR_COUNT:
        raise UnsupportedError
    dictionary = _list_whole_doubles(int(low), int(high))
    return Operand(
        Opcode.FLOOR, (value,), (int(low), 0), "DOUBLE", 0, len(dictionary) - 1, value.is_nullable, dictionary
    )


@functools.lru_cache(64)
def _list_whole_doubles(first: int, last: int) -> pa.Array:
    """Tables over a dictionary are cached by its identity."""
    return pa.array(np.arange(first, last + 1).astype(np.float64))


def _compute_quotient_part(dividend: Operand, divisor: Operand, place: Operand) -> Operand:
    inputs, number = (dividend, divisor), place.parameters[0]
    is_small = all(max(-item.minimum, item.maximum) <= MAX_OPERAND for item in inputs)
    if not is_small or place.sql_type != "INTEGER" or abs(number) > SCALE_PLACE:
        raise UnsupportedError
    scales = _get_scale(dividend.sql_type) << 8 | _get_scale(divisor.sql_type)
    bounds = (0, SCALE_PLACE) if number == SCALE_PLACE else (-(10**PART_DIGIT_COUNT), 10**PART_DIGIT_COUNT)
    return Operand(Opcode.QUOTIENT, inputs, (scales, number), "BIGINT", *bounds)


def _align_operands(left: Operand, right: Operand) -> tuple[Operand, ...]:
    """Return operands whose words compare as the values do."""
    if "DOUBLE" in (left.sql_type, right.sql_type):  # Adding zero turns -0.0 into 0.0.
        doubles = (_convert_operand(operand, "DOUBLE") for operand in (left, right))
        return tuple(Operand(Opcode.ADD_DOUBLES, (item, build_constant(0)), (1, 1)) for item in doubles)
    if left.sql_type == right.sql_type != "FLOAT":
        return left, right
    sql_type = f"DECIMAL(38,{max(_get_scale(left.sql_type), _get_scale(right.sql_type))})"
    return _convert_operand(left, sql_type), _convert_operand(right, sql_type)
