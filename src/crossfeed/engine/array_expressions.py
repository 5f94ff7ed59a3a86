"""Evaluates simple expressions with NumPy. A DuckDB query costs 1 to 2 ms even for one row.

The input is DuckDB's bound tree, so types and implicit casts are DuckDB's own. Integers, the digits of
decimals, dates and times are all int64. Every operand is evaluated for every row, and wherever DuckDB might
fail, round or treat a value specially, `UnsupportedError` leaves the whole expression to DuckDB. So a result
from here is always DuckDB's, and nothing fails here.
"""

import functools
import json
import operator
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import build_array, get_offsets_and_data, get_validity, get_values
from crossfeed.model.types import get_arrow_type

_Node = dict[str, Any]

_INTEGER_BIT_COUNTS = {"TINYINT": 8, "SMALLINT": 16, "INTEGER": 32, "BIGINT": 64, "HUGEINT": 64}
_MAX_INT64, _MAX_EXACT_DOUBLE = 2**63 - 1, 2**53
_MICROSECONDS_PER_UNIT = {"DATE": 86_400_000_000, "TIMESTAMP": 1, "TIMESTAMP WITH TIME ZONE": 1}
_MAX_MICROSECONDS = 10**16  # From 1653 to 2286, in which all calendars agree and no value is infinite.
_TRUNCATION_UNITS = {"year": "Y", "month": "M", "day": "D", "hour": "h", "minute": "m"}
_COMPARISONS = {
    "COMPARE_EQUAL": (operator.eq, pc.equal),
    "COMPARE_NOTEQUAL": (operator.ne, pc.not_equal),
    "COMPARE_LESSTHAN": (operator.lt, pc.less),
    "COMPARE_LESSTHANOREQUALTO": (operator.le, pc.less_equal),
    "COMPARE_GREATERTHAN": (operator.gt, pc.greater),
    "COMPARE_GREATERTHANOREQUALTO": (operator.ge, pc.greater_equal),
}
_ARITHMETIC = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv}
_NUMBER_FUNCTIONS = {
    "-": np.negative,
    "abs": np.abs,
    "floor": np.floor,
    "ceil": np.ceil,
    "signbit": np.signbit,
}
_MAX_LIST_LENGTH, _MAX_ROUNDED_DIGIT_COUNT = 16, 15
_MAX_SCALED_DOUBLE = 2**44
_MAX_DOUBLE_LENGTH = 300  # A shorter text can neither overflow nor underflow.
_LARGE_STRING = pa.large_string()
_NONFINITE_TEXTS = ("NaN", "Infinity", "-Infinity")


class UnsupportedError(Exception):
    """The expression, or one of its values, needs DuckDB."""


class _Type(NamedTuple):
    """An integer or a decimal has a `limit`: the largest magnitude that fits both it and an int64."""

    name: str
    scale: int = 0
    limit: int = 0


class _Value(NamedTuple):
    """Each field is an array or a scalar. `data` is in Arrow for text, and else in NumPy and finite."""

    type: _Type
    data: Any
    validity: Any = np.True_


_BOOLEAN, _DOUBLE, _TEXT = _Type("BOOLEAN"), _Type("DOUBLE"), _Type("VARCHAR")


def _require(condition: object) -> None:
    if not condition:
        raise UnsupportedError


def _get_type(node: _Node) -> _Type:
    description = node["value"]["type"] if "value" in node else node.get("return_type", {"id": "BOOLEAN"})
    name, details = description["id"], description.get("type_info")
    if name == "DECIMAL":
        width, scale = details["width"], details["scale"]
        return _Type(f"DECIMAL({width},{scale})", scale, min(10**width - 1, _MAX_INT64))
    _require(not details)  # A collation, or an alias such as JSON.
    if name in _INTEGER_BIT_COUNTS:
        return _Type(name, 0, 2 ** (_INTEGER_BIT_COUNTS[name] - 1) - 1)
    _require(name in ("BOOLEAN", "DOUBLE", "VARCHAR", "NULL", *_MICROSECONDS_PER_UNIT))
    return _Type(name)


def _get_magnitude(value: _Value) -> int:
    if (data := value.data).ndim == 0:
        return abs(int(data))
    return max(-data.item(data.argmin()), data.item(data.argmax()))  # A third of the fixed cost of `min`.


@functools.cache
def _create_null(sql_type: _Type) -> _Value:
    zeros = {_TEXT: pa.scalar("", pa.large_string()), _BOOLEAN: np.False_, _DOUBLE: np.float64(0)}
    return _Value(sql_type, zeros.get(sql_type, np.int64(0)), np.False_)


def _read_array(array: pa.Array, sql_type: _Type) -> _Value:
    validity = get_validity(array) if array.null_count else np.True_
    if sql_type == _TEXT:
        return _Value(sql_type, array if array.type == _LARGE_STRING else array.cast(_LARGE_STRING), validity)
    data = get_values(array)
    if data.itemsize == 16:
        data, high = data.view(np.int64).reshape(-1, 2).T
        _require(((high == data >> 63) | ~validity).all())
    elif sql_type != _BOOLEAN:
        data = (
            data.view("f8")
            if sql_type == _DOUBLE
            else data.view(f"i{data.itemsize}").astype(np.int64, copy=False)
        )
    data = np.where(validity, data, _create_null(sql_type).data) if array.null_count else data
    _require(sql_type != _DOUBLE or np.isfinite(data).all())
    return _Value(sql_type, data, validity)


def _repeat_scalar(data: Any, row_count: int) -> Any:
    return data if data.ndim else np.full(row_count, data)


def _build_array(value: _Value, row_count: int) -> pa.Array:
    validity = None if value.validity.all() else _repeat_scalar(value.validity, row_count)
    if value.type == _TEXT:
        texts = pa.repeat(value.data, row_count) if isinstance(value.data, pa.Scalar) else value.data
        return texts if validity is None else pc.if_else(np.ascontiguousarray(validity), texts, None)
    _require(value.type.name not in ("HUGEINT", "NULL"))
    arrow_type, data = get_arrow_type(value.type.name), _repeat_scalar(value.data, row_count)
    if pa.types.is_decimal(arrow_type):
        data = np.column_stack([data, data >> 63])
    elif value.type not in (_BOOLEAN, _DOUBLE):
        data = data.astype(f"i{arrow_type.bit_width // 8}", copy=False)
    return build_array(arrow_type, [np.ascontiguousarray(data)], validity)


def _parse_doubles(value: _Value) -> Any:
    """Both Arrow and DuckDB round a plain decimal number correctly."""
    _require(isinstance(value.data, pa.Array))
    texts = _build_array(value, len(value.data))
    _require(pc.all(pc.match_substring_regex(texts, r"^-?[0-9]+(\.[0-9]+)?$")).as_py())
    _require(np.diff(get_offsets_and_data(texts)[0]).max() <= _MAX_DOUBLE_LENGTH)
    return _read_array(texts.cast(pa.float64()), _DOUBLE).data


def _cast_value(value: _Value, target: _Type) -> _Value:
    source, data = value.type, value.data
    if source.name == "NULL":
        return _create_null(target)
    if source == target:
        return value
    if source.limit and target.limit and target.scale >= source.scale:
        factor = 10 ** (target.scale - source.scale)
        _require(max(_get_magnitude(value), 1) * factor <= target.limit)
        data = data * factor if factor > 1 else data
    elif source.limit and target.limit:  # A half is rounded away from zero.
        factor = 10 ** (source.scale - target.scale)
        _require(_get_magnitude(value) + factor <= _MAX_INT64)
        data = np.sign(data) * ((np.abs(data) + factor // 2) // factor)
        _require(_get_magnitude(_Value(target, data)) <= target.limit)
    elif source == _BOOLEAN and target.name in _INTEGER_BIT_COUNTS:
        data = data.astype(np.int64)
    elif source.limit and target == _DOUBLE:
        _require(_get_magnitude(value) < _MAX_EXACT_DOUBLE and 10**source.scale < _MAX_EXACT_DOUBLE)
        data = data / 10.0**source.scale
    elif source == _TEXT and target == _DOUBLE:
        data = _parse_doubles(value)
    elif source.name in _INTEGER_BIT_COUNTS and target == _TEXT:
        data = (pa.array(data) if np.ndim(data) else pa.scalar(data)).cast(pa.large_string())
    else:
        _require({source.name, target.name} <= _MICROSECONDS_PER_UNIT.keys())
        _require(_get_magnitude(value) * _MICROSECONDS_PER_UNIT[source.name] < _MAX_MICROSECONDS)
        data = data * _MICROSECONDS_PER_UNIT[source.name] // _MICROSECONDS_PER_UNIT[target.name]
    return _Value(target, data, value.validity)


def _compare_values(kind: str, left: _Value, right: _Value) -> _Value:
    _require(left.type == right.type)
    if left.type != _TEXT:
        data = _COMPARISONS[kind][0](left.data, right.data)
    elif isinstance(result := _COMPARISONS[kind][1](left.data, right.data), pa.Scalar):
        data = np.bool_(result.as_py())
    else:
        data = get_values(result)
    return _Value(_BOOLEAN, data, left.validity & right.validity)


def _test_distinctness(left: _Value, right: _Value, expected: bool) -> _Value:
    equality = _compare_values("COMPARE_EQUAL", left, right)
    is_same = (equality.data & equality.validity) | ~(left.validity | right.validity)
    return _Value(_BOOLEAN, ~is_same if expected else is_same)


def _test_validity(value: _Value, expected: bool) -> _Value:
    return _Value(_BOOLEAN, value.validity == expected)


def _negate_condition(value: _Value) -> _Value:
    return value._replace(data=~value.data)


def _disjoin_conditions(values: Sequence[_Value]) -> _Value:
    is_true = functools.reduce(operator.or_, (item.data & item.validity for item in values))
    return _Value(
        _BOOLEAN, is_true, is_true | functools.reduce(operator.and_, (item.validity for item in values))
    )


def _choose_values(is_first: Any, first: _Value, second: _Value) -> _Value:
    _require(first.type == second.type)
    if (count := np.count_nonzero(is_first)) in (0, is_first.size):
        return first if count else second
    if first.type == _BOOLEAN and first.validity is second.validity is np.True_:
        return _Value(_BOOLEAN, np.where(is_first, first.data, second.data))
    data = (pc.if_else if first.type == _TEXT else np.where)(is_first, first.data, second.data)
    return _Value(first.type, data, (is_first & first.validity) | (~is_first & second.validity))


def _compute_arithmetic(name: str, result_type: _Type, left: _Value, right: _Value) -> _Value:
    validity = left.validity & right.validity
    if result_type == left.type == right.type == _DOUBLE:
        with np.errstate(all="ignore"):
            data = np.where(validity, _ARITHMETIC[name](left.data, right.data), 0.0)
        _require(np.isfinite(data).all())
        return _Value(result_type, data, validity)
    if left.type.name == "DATE" and name in "+-":
        _require((right.type.name, result_type.name) in (("INTEGER", "DATE"), ("DATE", "BIGINT")))
        _require(max(map(_get_magnitude, (left, right))) * _MICROSECONDS_PER_UNIT["DATE"] < _MAX_MICROSECONDS)
        return _Value(result_type, _ARITHMETIC[name](left.data, right.data), validity)
    _require(result_type.limit and left.type.limit and right.type.limit and name != "/")
    magnitudes, scales = (_get_magnitude(left), _get_magnitude(right)), (left.type.scale, right.type.scale)
    if name == "*":
        _require(sum(scales) == result_type.scale and magnitudes[0] * magnitudes[1] <= result_type.limit)
    else:
        _require({*scales} == {result_type.scale} and sum(magnitudes) <= result_type.limit)
    return _Value(result_type, _ARITHMETIC[name](left.data, right.data), validity)


def _truncate_times(name: str, result_type: _Type, part: _Value, times: _Value) -> _Value:
    _require(isinstance(part.data, pa.Scalar) and part.data.as_py() in _TRUNCATION_UNITS)
    _require(_MICROSECONDS_PER_UNIT.get(result_type.name) == 1 and times.type.name in _MICROSECONDS_PER_UNIT)
    times = _cast_value(times, result_type)
    _require(_get_magnitude(times) < _MAX_MICROSECONDS)
    truncated = np.asarray(times.data).view("M8[us]").astype(f"M8[{_TRUNCATION_UNITS[part.data.as_py()]}]")
    return times._replace(data=truncated.astype("M8[us]").view(np.int64))


def _divide_numbers(name: str, result_type: _Type, left: _Value, right: _Value) -> _Value:
    """Both `//` and `%` round the quotient toward zero."""
    _require(result_type.limit and result_type == left.type == right.type)
    _require(name == "%" or result_type.name in _INTEGER_BIT_COUNTS)
    divisors = np.where(right.validity, right.data, 1)[()]
    _require(divisors.all() and _get_magnitude(left) <= result_type.limit)
    remainders = np.fmod(left.data, divisors)
    data = remainders if name == "%" else (left.data - remainders) // divisors
    return _Value(result_type, data, left.validity & right.validity)


def _transform_number(name: str, result_type: _Type, value: _Value) -> _Value:
    if value.type == _DOUBLE:
        _require(result_type == (_BOOLEAN if name == "signbit" else _DOUBLE))
    else:
        _require(
            name in ("-", "abs")
            and result_type == value.type
            and 0 < value.type.limit >= _get_magnitude(value)
        )
    return _Value(result_type, _NUMBER_FUNCTIONS[name](value.data), value.validity)


def _round_number(name: str, result_type: _Type, value: _Value, digits: _Value | None = None) -> _Value:
    _require(
        digits is None or (digits.type.name == "INTEGER" and digits.data.ndim == 0 and digits.validity.all())
    )
    _require(0 <= (digit_count := int(digits.data) if digits else 0) <= _MAX_ROUNDED_DIGIT_COUNT)
    if value.type.name.startswith("DECIMAL"):
        _require(result_type.limit and result_type.scale == min(digit_count, value.type.scale))
        return _cast_value(value, result_type)
    _require(result_type == value.type == _DOUBLE)
    _require(np.abs(value.data).max() < _MAX_SCALED_DOUBLE / 10**digit_count)
    fractions, integers = np.modf(scaled := np.abs(value.data * 10.0**digit_count))
    # The product is inexact: 2.675 * 100 gives 267.5, but DuckDB rounds 2.675 to 2.67.
    _require(digit_count == 0 or (np.abs(fractions - 0.5) > 8 * np.spacing(scaled)).all())
    data = np.copysign(integers + (fractions >= 0.5), value.data) / 10.0**digit_count
    return _Value(_DOUBLE, data, value.validity)


def _choose_extreme(name: str, result_type: _Type, *values: _Value) -> _Value:
    """NULL is ignored. Equal doubles can differ in their sign, so those are left to DuckDB."""
    _require(result_type.limit or result_type.name in _MICROSECONDS_PER_UNIT)
    _require(all(value.type == result_type for value in values))
    result, is_better = values[0], operator.gt if name == "greatest" else operator.lt
    for value in values[1:]:
        result = _choose_values(
            value.validity & (is_better(value.data, result.data) | ~result.validity), value, result
        )
    return result


def _extract_date_part(name: str, result_type: _Type, times: _Value) -> _Value:
    _require(times.type.name in _MICROSECONDS_PER_UNIT and result_type.name == "BIGINT")
    days = _cast_value(times, _Type("DATE")).data
    _require(_get_magnitude(_Value(times.type, days)) * _MICROSECONDS_PER_UNIT["DATE"] < _MAX_MICROSECONDS)
    months = np.asarray(days).view("M8[D]").astype("M8[M]")
    if name == "day":
        return _Value(result_type, days - months.astype("M8[D]").view(np.int64) + 1, times.validity)
    years, indexes = np.divmod(months.view(np.int64), 12)
    return _Value(result_type, 1970 + years if name == "year" else indexes + 1, times.validity)


def _transform_text(name: str, result_type: _Type, text: _Value, *others: _Value) -> _Value:
    _require(isinstance(text.data, pa.Array) or name == "||")
    _require(all(value.type == _TEXT for value in (text, *others)))
    if name == "||":
        data = pc.binary_join_element_wise(text.data, others[0].data, _create_null(_TEXT).data)
    elif name in ("~~", "!~~"):  # In Arrow's patterns, a backslash is an escape character.
        _require(isinstance(others[0].data, pa.Scalar))
        _require("\\" not in (pattern := others[0].data.as_py() or ""))
        data = get_values(pc.match_like(text.data, pattern)) == (name == "~~")
    elif name == "length":
        data = get_values(pc.utf8_length(text.data)).view(np.int64)
    else:  # The two libraries may have different versions of Unicode.
        _require(pc.all(pc.string_is_ascii(text.data)).as_py())
        data = (pc.ascii_upper if name == "upper" else pc.ascii_lower)(text.data)
    return _Value(result_type, data, text.validity & others[0].validity if others else text.validity)


_FUNCTIONS: dict[tuple[str, int], Callable[..., _Value]] = {
    **{(name, 2): _compute_arithmetic for name in _ARITHMETIC},
    **{(name, 2): _divide_numbers for name in ("//", "%")},
    **{(name, 1): _transform_number for name in _NUMBER_FUNCTIONS},
    **{(name, count): _choose_extreme for name in ("greatest", "least") for count in (2, 3, 4)},
    **{(name, 1): _extract_date_part for name in ("year", "month", "day")},
    **{(name, 1): _transform_text for name in ("length", "upper", "lower")},
    **{(name, 2): _transform_text for name in ("||", "~~", "!~~")},
    **{("round", count): _round_number for count in (1, 2)},
    ("date_trunc", 2): _truncate_times,
}
"""By name and argument count. Each takes that name and the result's type before the arguments."""


def _select_function(node: _Node, result_type: _Type) -> Callable[..., _Value]:
    """Return the function that maps the values of the children of `node` to its own."""
    kind, path, child_count = (
        node["type"],
        node.get("qname", {}).get("path", [""]),
        len(node.get("children", ())),
    )
    if kind in _COMPARISONS:
        return functools.partial(_compare_values, kind)
    if path[:-1] == ["system", "main"] and (function := _FUNCTIONS.get((path[-1], child_count))):
        return functools.partial(function, path[-1], result_type)

    def find_in_list(value: _Value, *items: _Value) -> _Value:
        return _disjoin_conditions([_compare_values("COMPARE_EQUAL", value, item) for item in items])

    functions: dict[str, Callable[..., _Value]] = {
        "OPERATOR_CAST": functools.partial(_cast_value, target=result_type),
        "COMPARE_DISTINCT_FROM": functools.partial(_test_distinctness, expected=True),
        "COMPARE_NOT_DISTINCT_FROM": functools.partial(_test_distinctness, expected=False),
        "OPERATOR_NOT": _negate_condition,
        "OPERATOR_IS_NULL": functools.partial(_test_validity, expected=False),
        "OPERATOR_IS_NOT_NULL": functools.partial(_test_validity, expected=True),
        "OPERATOR_COALESCE": lambda *values: functools.reduce(
            lambda a, b: _choose_values(a.validity, a, b), values
        ),
        "CONJUNCTION_OR": lambda *values: _disjoin_conditions(values),
        "CONJUNCTION_AND": lambda *values: _negate_condition(
            _disjoin_conditions([*map(_negate_condition, values)])
        ),
        "COMPARE_IN": find_in_list,
        "COMPARE_NOT_IN": lambda *values: _negate_condition(find_in_list(*values)),
    }
    _require(kind in functions and child_count <= _MAX_LIST_LENGTH)
    return functions[kind]


def _is_nonfinite_constant(node: _Node) -> bool:
    """Such a constant equals no `_Value`."""
    is_cast = node["type"] == "OPERATOR_CAST" and _get_type(node) == _DOUBLE
    return is_cast and node["children"][0].get("value", {}).get("value") in _NONFINITE_TEXTS


class ArrayExpression:
    """`sql` over arguments `a{i}` of the SQL `types`. The constructor raises `UnsupportedError` too."""

    def __init__(self, sql: str, types: Sequence[str], connection: duckdb.DuckDBPyConnection) -> None:
        self._connection = connection
        self._argument_types: dict[int, _Type] = {}
        arguments = ", ".join(f"CAST(NULL AS {name}) AS a{index}" for index, name in enumerate(types))
        query = f"SELECT ({sql}) FROM (SELECT {arguments})"
        try:
            [(text,)] = connection.execute(
                "SELECT json_serialize_plan(?, optimize := false)", [query]
            ).fetchall()
            [plan] = json.loads(text)["plans"]
            # Any other shape of plan could number the arguments differently.
            [[source]] = (child["children"] for child in plan["children"])
            _require(source["type"] == "LOGICAL_DUMMY_SCAN")
            self._evaluate = self._compile_node(plan["expressions"][0])
        except (duckdb.Error, KeyError, ValueError, RecursionError):
            raise UnsupportedError from None

    def evaluate(self, arguments: Sequence[pa.Array], row_count: int) -> pa.Array:
        _require(row_count)
        values = {index: _read_array(arguments[index], item) for index, item in self._argument_types.items()}
        return _build_array(self._evaluate(values), row_count)

    def _compile_node(self, node: _Node) -> Callable[[dict[int, _Value]], _Value]:
        result_type = _get_type(node)
        if node["type"] == "BOUND_REF":
            self._argument_types[node["index"]] = result_type
            return operator.itemgetter(node["index"])
        if constant := self._read_constant(node, result_type):
            return lambda _: constant
        if node["type"] == "CASE_EXPR":
            checks = [
                [self._compile_node(c[n]) for n in ("when_expr", "then_expr")] for c in node["case_checks"]
            ]
            default = self._compile_node(node["else_expr"])

            def evaluate_case(arguments: dict[int, _Value]) -> _Value:
                result = default(arguments)
                for condition, value in (
                    (when(arguments), then(arguments)) for when, then in reversed(checks)
                ):
                    result = _choose_values(condition.data & condition.validity, value, result)
                return result

            return evaluate_case
        function, nodes = _select_function(node, result_type), node["children"]
        if node["type"] in ("COMPARE_IN", "COMPARE_NOT_IN") and all(map(_is_nonfinite_constant, nodes[1:])):
            children = [self._compile_node(nodes[0]), lambda _: _Value(_DOUBLE, np.float64("inf"))]
        else:
            children = list(map(self._compile_node, nodes))
        return lambda arguments: function(*(child(arguments) for child in children))

    def _read_constant(self, node: _Node, sql_type: _Type) -> _Value | None:
        if node["type"] == "OPERATOR_CAST" and sql_type.name in _MICROSECONDS_PER_UNIT:
            if not isinstance(text := node["children"][0].get("value", {}).get("value"), str):
                return None
            table = self._connection.sql(f"SELECT CAST(? AS {sql_type.name})", params=[text]).to_arrow_table()
            return _Value(sql_type, _read_array(table[0].chunk(0), sql_type).data[0])
        if node["type"] != "VALUE_CONSTANT":
            return None
        if node["value"]["is_null"]:
            return _create_null(sql_type)
        value = node["value"]["value"]
        if sql_type == _TEXT:
            _require(isinstance(value, str))
            return _Value(sql_type, pa.scalar(value, pa.large_string()))
        if sql_type == _BOOLEAN:
            return _Value(sql_type, np.bool_(value))
        if sql_type == _DOUBLE:
            _require(isinstance(value, float) and np.isfinite(value))
            return _Value(sql_type, np.float64(value))
        _require(sql_type.limit and isinstance(value, int))
        return _Value(sql_type, np.int64(value))
