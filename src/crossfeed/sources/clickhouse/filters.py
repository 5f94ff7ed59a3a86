"""A predicate as a ClickHouse condition that keeps every row which passes it in DuckDB.

The server prunes partitions and granules by a condition before FINAL merges a row's versions, so it can skip
the newest one. It can also take a conversion to text for monotonic, although an enum's labels have another
order than its values. `identity` hides such a clause from that analysis.
"""

from collections.abc import Callable

import pyarrow as pa

from crossfeed.model.predicates import Comparison
from crossfeed.model.schema import TableSchema
from crossfeed.sources.predicates import parse_constants


def build_condition(
    table: TableSchema,
    build_value: Callable[[str], str],
    build_failure_condition: Callable[[str], str],
    allows_pruning: Callable[[str], bool],
) -> str:
    """`build_value` returns the expression that is compared for a column. A failing value passes."""
    types = {column.name: column.type for column in table.columns}
    clauses = []
    for clause in table.predicate:
        if clause and all(item.column in types for item in clause):
            text = " OR ".join(
                _build_comparison(item, types[item.column], build_value(item.column))
                + f" OR {build_failure_condition(item.column)}"
                for item in clause
            )
            is_prunable = all(allows_pruning(item.column) for item in clause)
            clauses.append(f"({text})" if is_prunable else f"identity({text})")
    return " AND ".join(clauses) or "1"


def _build_comparison(comparison: Comparison, sql_type: str, operand: str) -> str:
    if not comparison.values:
        return f"{operand} {comparison.operator}"
    values = parse_constants(comparison, sql_type)
    if sql_type in ("VARCHAR", "UUID"):
        constants = [f"unhex('{text.encode().hex()}')" for text in values.to_pylist()]
    elif pa.types.is_decimal(values.type):
        operand = f"toDecimal256({operand}, {values.type.scale})"
        constants = [f"toDecimal256('{value:f}', {values.type.scale})" for value in values.to_pylist()]
    elif pa.types.is_integer(values.type) or pa.types.is_temporal(values.type) or sql_type == "BOOLEAN":
        if pa.types.is_timestamp(values.type):
            operand, values = f"toUnixTimestamp64Micro({operand})", values.view(pa.int64())
        elif sql_type == "DATE":
            operand, values = f"toInt32({operand})", values.view(pa.int32())
        elif comparison.modulus:
            operand = f"toInt128({operand}) % toInt128({comparison.modulus})"
        constants = [str(int(value)) for value in values.to_pylist()]
    else:  # Floats differ in how NaN compares, and the other types are carried as text.
        return f"{operand} IS NOT NULL"
    return f"{operand} {comparison.operator} ({', '.join(constants)})"
