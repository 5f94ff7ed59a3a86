"""The mapping from PostgreSQL types to DuckDB types."""

from collections.abc import Mapping

import msgspec

from crossfeed.model.types import normalize_type

BYTEA_OID, TEXT_OID = 17, 25
# DuckDB type -> the PostgreSQL type to which it is cast, and that type's OID.
FIXED_WIDTH_TYPES = {
    "BOOLEAN": ("bool", 16),
    "SMALLINT": ("int2", 21),
    "INTEGER": ("int4", 23),
    "BIGINT": ("int8", 20),
    "UINTEGER": ("oid", 26),
    "FLOAT": ("float4", 700),
    "DOUBLE": ("float8", 701),
    "DATE": ("date", 1082),
    "TIME": ("time", 1083),
    "TIMESTAMP": ("timestamp", 1114),
    "TIMESTAMP WITH TIME ZONE": ("timestamptz", 1184),
}
INTEGER_FORMATS = ("int2", "int4", "int8", "oid")
_MAX_PRECISION = 38
_DEFAULT_SCALE = 18
_NUMERIC_OID = 1700


class CatalogType(msgspec.Struct, frozen=True):
    """A row of `pg_type`. `kind` is `typtype`, and `enum_labels` and `enum_xmins` are by `pg_enum.oid`."""

    oid: int
    name: str
    qualified_name: str
    kind: str
    base_oid: int
    base_modifier: int
    element_oid: int
    enum_labels: dict[int, str]
    enum_xmaxes: tuple[int, ...]
    enum_xmins: dict[int, int] = {}


class ColumnType(msgspec.Struct, frozen=True):
    """A DuckDB type, and the binary wire format in which PostgreSQL sends its values."""

    sql_type: str
    wire_format: str
    element: "ColumnType | None" = None

    def has_same_wire_format(self, other: "ColumnType") -> bool:
        if self.element and other.element:
            return self.element.has_same_wire_format(other.element)
        return self.wire_format == other.wire_format


_TEXT = ColumnType("VARCHAR", "text")
_BUILT_IN_TYPES = {
    16: ColumnType("BOOLEAN", "bool"),
    17: ColumnType("BLOB", "bytea"),
    19: _TEXT,  # name
    20: ColumnType("BIGINT", "int8"),
    21: ColumnType("SMALLINT", "int2"),
    23: ColumnType("INTEGER", "int4"),
    25: _TEXT,
    26: ColumnType("UINTEGER", "oid"),
    114: ColumnType("JSON", "text"),
    700: ColumnType("FLOAT", "float4"),
    701: ColumnType("DOUBLE", "float8"),
    1042: ColumnType("VARCHAR", "bpchar"),
    1043: _TEXT,  # varchar
    1082: ColumnType("DATE", "date"),
    1083: ColumnType("TIME", "time"),
    1114: ColumnType("TIMESTAMP", "timestamp"),
    1184: ColumnType("TIMESTAMP WITH TIME ZONE", "timestamp"),
    1186: ColumnType("INTERVAL", "interval"),
    2950: ColumnType("UUID", "uuid"),
    3802: ColumnType("JSON", "jsonb"),
}


def resolve_type(oid: int, modifier: int, types: Mapping[int, CatalogType]) -> ColumnType | None:
    """Return how to read the type `oid` with the type modifier `modifier`, or None if it is unsupported."""
    if oid == _NUMERIC_OID:
        return ColumnType(_get_decimal_type(modifier), "numeric")
    if oid in _BUILT_IN_TYPES or oid not in types:
        return _BUILT_IN_TYPES.get(oid)
    catalog_type = types[oid]
    if catalog_type.kind == "d":
        return resolve_type(catalog_type.base_oid, catalog_type.base_modifier, types)
    if catalog_type.kind == "e" or (catalog_type.kind, catalog_type.name) == ("b", "citext"):
        return _TEXT
    element = resolve_type(catalog_type.element_oid, modifier, types)
    if element is None:
        return None
    if element.sql_type == "JSON":
        # The text form of DuckDB's JSON[] does not distinguish NULL from JSON's null.
        element = ColumnType("VARCHAR", element.wire_format)
    return ColumnType(normalize_type(f"{element.sql_type}[]"), "array", element)


def is_decimal_type(sql_type: str) -> bool:
    return sql_type.startswith("DECIMAL(") and sql_type.endswith(")")


def find_base_type(oid: int, types: Mapping[int, CatalogType]) -> CatalogType:
    """Return the type `oid`, or the type on which that domain is based."""
    return find_base_type(types[oid].base_oid, types) if types[oid].kind == "d" else types[oid]


def find_enum_type(oid: int, types: Mapping[int, CatalogType]) -> CatalogType | None:
    """Return the enum type that the type `oid` is, or is a domain or an array of."""
    found = types.get(oid)
    if found is None or found.kind == "e":
        return found
    return find_enum_type(found.base_oid or found.element_oid, types)


def _get_decimal_type(modifier: int) -> str:
    if modifier < 0:
        return f"DECIMAL({_MAX_PRECISION},{_DEFAULT_SCALE})"
    precision = (modifier - 4) >> 16
    scale = (((modifier - 4) & 0x7FF) ^ 0x400) - 0x400  # 11 bits, signed.
    integer_digit_count, scale = max(precision - scale, 0), max(scale, 0)
    if integer_digit_count + scale <= _MAX_PRECISION:
        return f"DECIMAL({integer_digit_count + scale},{scale})"
    scale = min(scale, max(_DEFAULT_SCALE, _MAX_PRECISION - integer_digit_count))
    return f"DECIMAL({_MAX_PRECISION},{scale})"
