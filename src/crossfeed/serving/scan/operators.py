"""The operators that the kernel implements itself. Each raises UnsupportedError unless it equals DuckDB's."""

import itertools
import math
from dataclasses import replace

import numpy as np

from crossfeed.model.exact.quotients import MAX_OPERAND, PART_DIGIT_COUNT, SCALE_PLACE
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.operands import Operand, UnsupportedError, build_constant, get_exact_limits
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

_MAX_EXACT_DOUBLE = 2**53 - 1
_MAX_SUMMAND = 1e140
_INFINITY_WORDS = {
    "DOUBLE": int(np.float64("inf").view(np.int64)),
    "DATE": 2**31 - 1,
    "TIMESTAMP": MAX_WORD,
    "TIMESTAMP WITH TIME ZONE": MAX_WORD,
}


def apply_operator(operator: str, operands: list[Operand], sql_type: str) -> Operand:
    """`operands` have no dictionaries, and `sql_type` is the type that DuckDB gives the result."""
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
            return Operand(Opcode.IN_RANGE, (value,), (-MAX_WORD, -1))
        case "epoch_us", [value] if value.sql_type.startswith("TIMESTAMP") and _is_finite(value):
            return replace(value, sql_type=sql_type)
        case "SUMMAND", [value] if sql_type == "DOUBLE" and _get_magnitude(value) <= _MAX_SUMMAND:
            return value
        case "QUOTIENT", [dividend, divisor, place] if place.opcode == Opcode.CONSTANT:
            return _compute_quotient_part(dividend, divisor, place)
        case "//" | "%", [value, divisor] if sql_type == "BIGINT" and _is_below_divisor(value, divisor):
            return apply_operator("*", [value, build_constant(int(operator == "%"))], sql_type)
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
        case "+" | "-" | "*", [left, right]:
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


def _bound_doubles(magnitude: float) -> tuple[int, int]:
    """Return the words of `-magnitude` and `magnitude`. Arithmetic that could give a NaN is DuckDB's."""
    if not math.isfinite(magnitude):
        raise UnsupportedError
    word = int(np.float64(magnitude).view(np.int64))
    return ~word, word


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
        bounds = _bound_doubles(_MAX_EXACT_DOUBLE)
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
        opcode = Opcode.MULTIPLY_DOUBLES if operator == "*" else Opcode.ADD_DOUBLES
        inputs = _convert_operand(left, sql_type), _convert_operand(right, sql_type)
        x, y = map(_get_magnitude, inputs)
        return Operand(
            opcode, inputs, (1, sign), sql_type, *_bound_doubles(x * y if operator == "*" else x + y)
        )
    if operator != "*":
        return _add_scaled(left, right, sign * _get_factor(right, sql_type), sql_type)
    if _get_scale(sql_type) != _get_scale(left.sql_type) + _get_scale(right.sql_type):
        raise UnsupportedError
    corners = itertools.product((left.minimum, left.maximum), (right.minimum, right.maximum))
    products = [x * y for x, y in corners]
    return _check_bounds(
        Operand(Opcode.MULTIPLY, (left, right), (0, 0), sql_type, min(products), max(products))
    )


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
