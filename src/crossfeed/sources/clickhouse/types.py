"""The mapping of ClickHouse types to DuckDB types."""

from dataclasses import dataclass

import pyarrow as pa
from clickhouse_connect.datatypes.registry import parse_name

from crossfeed.columnar.arrays import widen_decimals
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.error_cells import Cells, convert_cells
from crossfeed.sources.nested_values import format_cells

_TIMESTAMP_TYPE = "TIMESTAMP WITH TIME ZONE"
# ClickHouse type -> (DuckDB type, expression that converts the value in the server).
_SCALAR_TYPES = {
    "Bool": ("BOOLEAN", "{}"),
    "Int8": ("TINYINT", "{}"),
    "Int16": ("SMALLINT", "{}"),
    "Int32": ("INTEGER", "{}"),
    "Int64": ("BIGINT", "{}"),
    "Int128": ("HUGEINT", "toString({})"),
    "UInt8": ("UTINYINT", "{}"),
    "UInt16": ("USMALLINT", "{}"),
    "UInt32": ("UINTEGER", "{}"),
    "UInt64": ("UBIGINT", "{}"),
    "UInt128": ("UHUGEINT", "toString({})"),
    "BFloat16": ("FLOAT", "toFloat32({})"),
    "Float32": ("FLOAT", "{}"),
    "Float64": ("DOUBLE", "{}"),
    "String": ("VARCHAR", "{}"),
    "FixedString": ("VARCHAR", "toString({})"),
    "Enum8": ("VARCHAR", "toString({})"),
    "Enum16": ("VARCHAR", "toString({})"),
    "IPv4": ("VARCHAR", "toString({})"),
    "IPv6": ("VARCHAR", "toString({})"),
    "UUID": ("UUID", "toString({})"),
    "JSON": ("JSON", "toJSONString({})"),
    "Date": ("DATE", "toDate32({})"),
    "Date32": ("DATE", "{}"),
    "DateTime": (_TIMESTAMP_TYPE, "toDateTime64({}, 6, 'UTC')"),
    "DateTime64": (_TIMESTAMP_TYPE, "toDateTime64({}, 6, 'UTC')"),
}


@dataclass(frozen=True)
class TypeMapping:
    """How the values of one ClickHouse type are read.

    Attributes:
        template: An expression over `{}` whose Arrow form can be cast to `arrow_type`.
        failure_template: Holds for that expression if the value may not fit. None if all values fit.
        operand_template: Replaces `template` in comparisons.
        integer_type: `arrow_type` with integers for the timestamps that `template` gives as decimals.
    """

    sql_type: str
    template: str
    arrow_type: pa.DataType
    failure_template: str | None = "1"
    operand_template: str | None = None
    integer_type: pa.DataType | None = None

    @property
    def first_cast_type(self) -> pa.DataType:
        return self.integer_type or self.arrow_type

    def decode_cells(self, values: pa.ChunkedArray) -> Cells:
        """Return the carried form of `values`."""
        if values.type in (pa.binary(), pa.string()):  # Arrow validates UTF-8 only in a cast from binary.
            values = values.cast(pa.large_binary())
        cells = convert_cells(values.combine_chunks(), self._cast_values, self.arrow_type)
        return format_cells(cells, self.sql_type) if pa.types.is_nested(self.arrow_type) else cells

    def _cast_values(self, values: pa.Array) -> pa.Array:
        values = widen_decimals(values, self.first_cast_type).cast(self.first_cast_type).cast(self.arrow_type)
        values.validate(full=True)  # The server does not enforce a Decimal's precision.
        return values


def map_type(type_name: str) -> TypeMapping | None:
    """Return the mapping of a type from `system.columns`, or None if the type is not supported."""
    base_name, _, definition = parse_name(type_name)
    may_be_invalid = (
        base_name in ("String", "FixedString", "JSON") or "\N{REPLACEMENT CHARACTER}" in type_name
    )
    failure_template = "NOT isValidUTF8({})" if may_be_invalid else None
    match base_name, definition.values:
        case "SimpleAggregateFunction", (_, value_type):
            return map_type(value_type)
        case "Array", (element_type,) if element := map_type(element_type):
            template = f"arrayMap(element -> {element.template.format('element')}, {{}})"
            return TypeMapping(
                f"{element.sql_type}[]",
                template,
                pa.list_(element.arrow_type),
                integer_type=pa.list_(element.first_cast_type),
            )
        case "Map", (key_type, value_type) if (key := map_type(key_type)) and (value := map_type(value_type)):
            entry = f"({key.template.format('key')}, {value.template.format('value')})"
            return TypeMapping(
                f"MAP({key.sql_type}, {value.sql_type})",
                f"mapApply((key, value) -> {entry}, {{}})",
                pa.map_(key.arrow_type, value.arrow_type),
                integer_type=pa.map_(key.first_cast_type, value.first_cast_type),
            )
        case "Decimal", (precision, scale) if precision <= 38:
            sql_type, template = f"DECIMAL({precision},{scale})", "{}"
            limit = f"toDecimal256('1{'0' * (precision - scale)}', {scale})"
            failure_template = f"abs(toDecimal256({{}}, {scale})) >= {limit}"
        case "DateTime64", ((7 | 8) as precision, *_):
            # Arrow has only nanoseconds for these, whose range is smaller. So they come as microseconds.
            return TypeMapping(
                _TIMESTAMP_TYPE,
                f"toDecimal128(reinterpretAsInt64({{}}), 3) / {10 ** (precision - 6)}",
                get_arrow_type(_TIMESTAMP_TYPE),
                "{0} != floor({0})",
                _SCALAR_TYPES[base_name][1],
                pa.int64(),
            )
        case "DateTime64", (9, *_):
            # Keeps the nanoseconds, so that the cast to microseconds fails if there are any.
            sql_type, template = _TIMESTAMP_TYPE, "toDateTime64({}, 9, 'UTC')"
            failure_template = "toUnixTimestamp64Nano({}) % 1000 != 0"
        case _ if base_name in _SCALAR_TYPES:
            sql_type, template = _SCALAR_TYPES[base_name]
        case _:
            return None
    return TypeMapping(sql_type, template, get_arrow_type(sql_type), failure_template)
