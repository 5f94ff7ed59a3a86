"""Checks the size of a function's results before DuckDB computes them.

DuckDB evaluates a call for a vector of 2,048 rows at once, and neither counts that memory nor checks for
interrupts. Only large values reach `SIZE_CHECK_FUNCTION`, which limits their sum over the vector.
"""

import re
from collections.abc import Sequence

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.serving.errors import SqlState, encode_error

_MAX_UNCHECKED_BYTES = 10_000
SIZE_CHECK_FUNCTION = "crossfeed_check_size"
_REPLACED_COUNT = "(strlen({0}) - strlen(replace({0}, {1}, ''))) / greatest(strlen({1}), 1)"
_MATCH_COUNT = "(strlen(regexp_replace({0}, {1}, 'x', {3})) - strlen(regexp_replace({0}, {1}, '', {3})))"
_FIRST, _SECOND, _THIRD = (f"TRY_CAST({{{index}}} AS DOUBLE)" for index in range(3))
# An escape, or a field whose group has its width and precision.
_FORMAT_FIELDS = {
    "printf": re.compile(r"%%|%([-+ #.*$\d]*)"),
    "format": re.compile(r"\{\{|\{((?:[^{}]|\{\})*)"),
}
# By name and argument count: estimates of the bytes that a call adds, with the cheapest first.
_SIZES = {
    (name, argument_count): sizes
    for names, argument_count, *sizes in [
        ("repeat", 2, f"strlen(CAST({{0}} AS VARCHAR)) * {_SECOND}"),
        ("lpad rpad", 3, _SECOND),
        ("bitstring", 2, f"{_SECOND} / 8"),
        ("replace", 3, "strlen({0}) * strlen({2})", f"{_REPLACED_COUNT} * strlen({{2}})"),
        (
            "regexp_replace",
            4,
            "strlen({0}) * strlen({2})",
            rf"{_MATCH_COUNT} * strlen({{2}}) + strlen({{0}}) * (len(string_split({{2}}, '\')) - 1)",
        ),
        ("list_resize array_resize", 2, f"8 * {_SECOND}"),
        ("list_resize array_resize", 3, f"8 * {_SECOND}"),
        ("range generate_series", 1, f"8 * {_FIRST}"),
        ("range generate_series", 2, f"8 * ({_SECOND} - {_FIRST})"),
        ("range generate_series", 3, f"8 * ({_SECOND} - {_FIRST}) / nullif({_THIRD}, 0)"),
    ]
    for name in str(names).split()
}


def register_size_check(connection: duckdb.DuckDBPyConnection, max_bytes: int) -> None:
    def check_sizes(names: pa.ChunkedArray, sizes: pa.ChunkedArray) -> pa.ChunkedArray:
        if pc.sum(sizes, min_count=0).as_py() > max_bytes:
            message = f"the results of {names[0]} are limited to {max_bytes >> 20} MiB for 2,048 rows"
            hint = "build shorter values, or raise gateway.memory_limit"
            raise ValueError(encode_error(SqlState.PROGRAM_LIMIT_EXCEEDED, message, hint))
        return pc.is_valid(sizes)

    connection.create_function(  # type: ignore[call-overload]
        SIZE_CHECK_FUNCTION, check_sizes, ["VARCHAR", "DOUBLE"], "BOOLEAN", type="arrow"
    )


def build_checked_pattern(name: str, constants: Sequence[str | None]) -> str | None:
    """Return the pattern of a checked call, or None if it needs no check.

    `constants` has the text of each argument that is a constant, and None for the others.
    """
    sizes = _SIZES.get((name, len(constants))) or _estimate_field_sizes(name, constants)
    if not sizes or _needs_no_check(name, constants):
        return None
    # With constant arguments alone, the check would get one row for the whole vector.
    check = f"{SIZE_CHECK_FUNCTION}('{name}', coalesce(if({{0}} IS NULL, 0, {sizes[-1]}), 0))"
    is_allowed = f"CASE WHEN {sizes[0]} > {_MAX_UNCHECKED_BYTES} THEN {check} ELSE true END"
    arguments = ", ".join(f"{{{index}}}" for index in range(len(constants)))
    return f"CASE WHEN {is_allowed} THEN {name}({arguments}) END"


def _estimate_field_sizes(name: str, constants: Sequence[str | None]) -> list[str]:
    """Return the sum of the widths and precisions in a literal format, if it may be large."""
    if name not in _FORMAT_FIELDS or len(constants) < 2 or constants[0] is None:
        return []
    arguments = [f"{{{index}}}" for index in range(1, len(constants))]
    index, literal_size, widths = 0, 0, []
    for field in _FORMAT_FIELDS[name].finditer(constants[0]):
        if field[1] is not None:
            literal_size += sum(map(int, re.findall(r"[1-9][0-9]{0,9}", field[1])))
            width_count = field[1].count("*" if name == "printf" else "{}")
            start = index if name == "printf" else index + 1  # `format` reads the field's value first.
            widths += arguments[start : start + width_count]
            index += width_count + 1
    if not widths and literal_size <= _MAX_UNCHECKED_BYTES:
        return []
    terms = [str(literal_size), *(f"abs(TRY_CAST({width} AS DOUBLE))" for width in widths)]
    has_null = " OR ".join(f"{argument} IS NULL" for argument in arguments)
    return [f"if({has_null}, 0, {' + '.join(terms)})"]


def _needs_no_check(name: str, constants: Sequence[str | None]) -> bool:
    match name, *constants:
        case "replace", _, old, str(new):
            return len(new.encode()) <= len((old or " ").encode())
        case "regexp_replace", _, pattern, new, flags:  # In a lambda, computed flags would not bind.
            return pattern is None or "g" not in (flags or "") or (new is not None and len(new) <= 1)
        case "lpad" | "rpad", _, str(length), _:
            return length.isdecimal() and float(length) <= _MAX_UNCHECKED_BYTES
    return False
