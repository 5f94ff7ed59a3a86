"""The mapping from PostgreSQL types to DuckDB types."""

from collections.abc import Iterator, Mapping

import msgspec

from crossfeed.model.types import SourceType, normalize_type

BYTEA_OID, TEXT_OID, VARCHAR_OID = 17, 25, 1043
FIRST_USER_OID = 16384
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
_BPCHAR_OID, _NUMERIC_OID = 1042, 1700


class CatalogType(msgspec.Struct, frozen=True):
    """A row of `pg_type`. `kind` is `typtype`, and `enum_labels` and `enum_xmins` are by `pg_enum.oid`.

    `enum_labels` is in sort order. `member_oids` has the types of a composite's fields, by their numbers.
    `subtype_oid` is the type of the bounds of a range or multirange, unless that is built in.
    """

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
    member_oids: dict[int, int] = {}
    has_binary_format: bool = True
    subtype_oid: int = 0


class ColumnType(msgspec.Struct, frozen=True):
    """A DuckDB type, and the binary wire format in which PostgreSQL sends its values.

    A type without a mapping has the format `opaque`, which only the server can convert to text, or `printed`
    if it has no binary format. Its `definition` changes whenever DDL may change the text of its values.
    `keeps_padding` is set for a `bpchar` without a length, whose trailing spaces its type cannot restore.
    """

    sql_type: str
    wire_format: str
    element: "ColumnType | None" = None
    oid: int = 0
    definition: str = ""
    keeps_padding: bool = False

    @property
    def is_unmapped(self) -> bool:
        return self.wire_format in ("opaque", "printed")

    def can_decode(self, oid: int, modifier: int, types: Mapping[int, CatalogType]) -> bool:
        """Return whether values of the type `oid` have this wire format."""
        if self.is_unmapped:
            return oid in types and find_base_type(oid, types).oid == self.oid
        other = resolve_type(oid, modifier, types)
        if self.element and other.element:
            return self.element.wire_format == other.element.wire_format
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
    1043: _TEXT,  # varchar
    1082: ColumnType("DATE", "date"),
    1083: ColumnType("TIME", "time"),
    1114: ColumnType("TIMESTAMP", "timestamp"),
    1184: ColumnType("TIMESTAMP WITH TIME ZONE", "timestamp"),
    1186: ColumnType("INTERVAL", "interval"),
    2950: ColumnType("UUID", "uuid"),
    3802: ColumnType("JSON", "jsonb"),
}


def resolve_type(oid: int, modifier: int, types: Mapping[int, CatalogType]) -> ColumnType:
    """Return how to read the type `oid` with the type modifier `modifier`."""
    if oid == _NUMERIC_OID:
        integer_digit_count, scale = _count_digits(modifier)
        precision = integer_digit_count + scale
        return ColumnType(
            f"DECIMAL({precision},{scale})" if precision <= _MAX_PRECISION else "VARCHAR", "numeric"
        )
    if oid == _BPCHAR_OID:
        return ColumnType("VARCHAR", "bpchar", keeps_padding=modifier < 0)
    if oid in _BUILT_IN_TYPES or oid not in types:
        return _BUILT_IN_TYPES.get(oid) or ColumnType("VARCHAR", "opaque", oid=oid)
    catalog_type = types[oid]
    if catalog_type.kind == "d":
        return resolve_type(catalog_type.base_oid, catalog_type.base_modifier, types)
    if catalog_type.kind == "e" or _is_citext(catalog_type):
        return _TEXT
    element = resolve_type(catalog_type.element_oid, modifier, types)
    if element.is_unmapped:
        return resolve_as_text(oid, types)
    if element.sql_type == "JSON":
        # The text form of DuckDB's JSON[] does not distinguish NULL from JSON's null.
        element = ColumnType("VARCHAR", element.wire_format)
    elif element == ColumnType("VARCHAR", "numeric"):
        integer_digit_count, scale = _count_digits(modifier)
        scale = min(scale, max(_DEFAULT_SCALE, _MAX_PRECISION - integer_digit_count))
        element = ColumnType(f"DECIMAL({_MAX_PRECISION},{scale})", "numeric")
    return ColumnType(normalize_type(f"{element.sql_type}[]"), "array", element)


def resolve_as_text(oid: int, types: Mapping[int, CatalogType]) -> ColumnType:
    """Return how to read the text of the type `oid`."""
    base_type = find_base_type(oid, types)
    members = [
        (item.oid, item.member_oids, item.enum_xmins) for item in iterate_members(base_type.oid, types)
    ]
    wire_format = "opaque" if base_type.has_binary_format else "printed"
    return ColumnType("VARCHAR", wire_format, oid=base_type.oid, definition=repr(members))


def discard_padding(column_type: ColumnType) -> ColumnType:
    """Return the type that reads the values or elements of `column_type` without their padding."""
    element = column_type.element and discard_padding(column_type.element)
    return msgspec.structs.replace(column_type, element=element, keeps_padding=False)


def resolve_source_type(
    oid: int, modifier: int, column_type: ColumnType, types: Mapping[int, CatalogType], citext: SourceType
) -> SourceType | None:
    """Return what `column_type` omits of the meaning of the type `oid`, or of its elements."""
    base_type = types[oid]
    if base_type.kind == "d":
        return resolve_source_type(base_type.base_oid, base_type.base_modifier, column_type, types, citext)
    if column_type.element:
        return resolve_source_type(base_type.element_oid, modifier, column_type.element, types, citext)
    if column_type.is_unmapped:
        return SourceType("other", base_type.name)
    if base_type.kind == "e":
        return SourceType("enum", base_type.name, tuple(base_type.enum_labels.values()))
    if column_type == ColumnType("VARCHAR", "numeric"):
        return SourceType("numeric")
    if column_type.wire_format == "bpchar":
        return SourceType("char", length=max(modifier - 4, 0), is_padded=column_type.keeps_padding)
    return citext if _is_citext(base_type) else None


def format_text(value: str, column_type: ColumnType) -> str:
    """Return the SQL for the text of `value`. A cast to `text` can differ from the type's output."""
    return (
        f"CASE WHEN num_nulls({value}) = 0 THEN concat({value}) END"
        if column_type.is_unmapped or column_type.keeps_padding
        else f"{value}::text"
    )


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


def _is_citext(catalog_type: CatalogType) -> bool:
    return (catalog_type.kind, catalog_type.name) == ("b", "citext")


def iterate_members(oid: int, types: Mapping[int, CatalogType]) -> Iterator[CatalogType]:
    """Yield the type `oid` and every type that it contains."""
    if found := types.get(oid):
        yield found
        for member_oid in (found.base_oid, found.element_oid, found.subtype_oid, *found.member_oids.values()):
            yield from iterate_members(member_oid, types)


def _count_digits(modifier: int) -> tuple[int, int]:
    """Return how many digits a numeric with the type `modifier` can have before and after the point."""
    if modifier < 0:
        return 131_072, 16_383
    precision = (modifier - 4) >> 16
    scale = (((modifier - 4) & 0x7FF) ^ 0x400) - 0x400  # 11 bits, signed.
    return max(precision - scale, 0), max(scale, 0)
