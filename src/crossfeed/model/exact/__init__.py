"""DuckDB functions with a source's exact results, for collations, and for `numeric` and `json` held as text.

All are deterministic, and NULL if an argument is NULL.
"""

from collections.abc import Callable
from importlib import import_module
from inspect import Parameter, Signature

import duckdb
import pyarrow as pa

_TEXT, _INTEGER = "VARCHAR", "BIGINT"
# SQL name -> the implementing module and function, the parameter types and the result type.
EXACT_FUNCTIONS = {
    "numeric_input": ("numerics", "parse_numerics", [_TEXT], _TEXT),
    "numeric_add": ("numerics", "add_numerics", [_TEXT, _TEXT], _TEXT),
    "numeric_subtract": ("numerics", "subtract_numerics", [_TEXT, _TEXT], _TEXT),
    "numeric_multiply": ("numerics", "multiply_numerics", [_TEXT, _TEXT], _TEXT),
    "numeric_divide": ("numerics", "divide_numerics", [_TEXT, _TEXT], _TEXT),
    "numeric_modulo": ("numerics", "compute_remainders", [_TEXT, _TEXT], _TEXT),
    "numeric_compare": ("numerics", "compare_numerics", [_TEXT, _TEXT], "INTEGER"),
    "numeric_round": ("numerics", "round_numerics", [_TEXT, _INTEGER], _TEXT),
    "numeric_trunc": ("numerics", "truncate_numerics", [_TEXT, _INTEGER], _TEXT),
    "numeric_floor": ("numerics", "compute_floors", [_TEXT], _TEXT),
    "numeric_ceil": ("numerics", "compute_ceilings", [_TEXT], _TEXT),
    "numeric_sqrt": ("numerics", "compute_square_roots", [_TEXT], _TEXT),
    "numeric_sort_key": ("numerics", "build_sort_keys", [_TEXT], _TEXT),
    "unicode_lower": ("strings", "convert_to_lower_case", [_TEXT], _TEXT),
    "utf8mb4_0900_ai_ci_sort_key": ("collations", "build_0900_ai_keys", [_TEXT], _TEXT),
    "utf8mb4_0900_as_ci_sort_key": ("collations", "build_0900_as_keys", [_TEXT], _TEXT),
    "utf8mb4_uca1400_nopad_ai_ci_sort_key": ("collations", "build_uca1400_ai_keys", [_TEXT], _TEXT),
    "utf8mb4_uca1400_nopad_as_ci_sort_key": ("collations", "build_uca1400_as_keys", [_TEXT], _TEXT),
    "find_icu_difference": ("icu_versions", "find_icu_differences", [_TEXT, _TEXT], _TEXT),
    "json_member": ("json_values", "extract_members", [_TEXT, _TEXT], _TEXT),
    "json_element": ("json_values", "extract_elements", [_TEXT, _INTEGER], _TEXT),
}


def register_exact_functions(connection: duckdb.DuckDBPyConnection) -> None:
    """Add `EXACT_FUNCTIONS` to the database of `connection`, which must outlive their callers."""
    for name, (_, _, parameter_types, result_type) in EXACT_FUNCTIONS.items():
        function = _wrap_function(name, len(parameter_types))
        connection.create_function(  # type: ignore[call-overload]
            name, function, parameter_types, result_type, type="arrow", null_handling="special"
        )


def load_function(name: str) -> Callable[..., pa.Array]:
    """Import one of `EXACT_FUNCTIONS`. Most databases never call one, and importing Numba takes 0.3 s."""
    module_name, function_name, _, _ = EXACT_FUNCTIONS[name]
    return getattr(import_module(f"{__name__}.{module_name}"), function_name)


def _wrap_function(name: str, parameter_count: int) -> Callable[..., pa.Array]:
    def call_function(*columns: pa.ChunkedArray) -> pa.Array:
        return load_function(name)(*(column.combine_chunks() for column in columns))

    parameters = [
        Parameter(f"column{index}", Parameter.POSITIONAL_OR_KEYWORD) for index in range(parameter_count)
    ]
    call_function.__signature__ = Signature(parameters)  # type: ignore[attr-defined]
    return call_function
