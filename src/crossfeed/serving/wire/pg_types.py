"""PostgreSQL's types, and the one that each DuckDB type is sent as."""

from dataclasses import dataclass
from typing import NamedTuple, cast

from duckdb.sqltypes import DuckDBPyType


@dataclass(frozen=True)
class PgType:
    """A row of `pg_type`. `duckdb_type` is what a parameter of this type is cast to."""

    oid: int
    name: str
    sql_name: str
    length: int
    category: str
    duckdb_type: str
    element: "PgType | None" = None


TYPES_BY_OID: dict[int, PgType] = {}
ARRAY_TYPES: dict[PgType, PgType] = {}


def _define_type(
    oid: int, array_oid: int, name: str, sql_name: str, length: int, category: str, duckdb_type: str
) -> PgType:
    scalar = PgType(oid, name, sql_name, length, category, duckdb_type)
    array = PgType(array_oid, f"_{name}", f"{sql_name}[]", -1, "A", f"{duckdb_type}[]", scalar)
    TYPES_BY_OID.update({oid: scalar, array_oid: array})
    ARRAY_TYPES[scalar] = array
    return scalar


BOOL = _define_type(16, 1000, "bool", "boolean", 1, "B", "BOOLEAN")
BYTEA = _define_type(17, 1001, "bytea", "bytea", -1, "U", "BLOB")
CHAR = _define_type(18, 1002, "char", '"char"', 1, "Z", "VARCHAR")
NAME = _define_type(19, 1003, "name", "name", 64, "S", "VARCHAR")
INT8 = _define_type(20, 1016, "int8", "bigint", 8, "N", "BIGINT")
INT2 = _define_type(21, 1005, "int2", "smallint", 2, "N", "SMALLINT")
INT4 = _define_type(23, 1007, "int4", "integer", 4, "N", "INTEGER")
TEXT = _define_type(25, 1009, "text", "text", -1, "S", "VARCHAR")
OID = _define_type(26, 1028, "oid", "oid", 4, "N", "BIGINT")
JSON = _define_type(114, 199, "json", "json", -1, "U", "JSON")
FLOAT4 = _define_type(700, 1021, "float4", "real", 4, "N", "REAL")
FLOAT8 = _define_type(701, 1022, "float8", "double precision", 8, "N", "DOUBLE")
BPCHAR = _define_type(1042, 1014, "bpchar", "character", -1, "S", "VARCHAR")
VARCHAR = _define_type(1043, 1015, "varchar", "character varying", -1, "S", "VARCHAR")
DATE = _define_type(1082, 1182, "date", "date", 4, "D", "DATE")
TIME = _define_type(1083, 1183, "time", "time without time zone", 8, "D", "TIME")
TIMESTAMP = _define_type(1114, 1115, "timestamp", "timestamp without time zone", 8, "D", "TIMESTAMP")
TIMESTAMPTZ = _define_type(1184, 1185, "timestamptz", "timestamp with time zone", 8, "D", "TIMESTAMPTZ")
INTERVAL = _define_type(1186, 1187, "interval", "interval", 16, "T", "INTERVAL")
NUMERIC = _define_type(1700, 1231, "numeric", "numeric", -1, "N", "DECIMAL(38,10)")
UUID = _define_type(2950, 2951, "uuid", "uuid", 16, "U", "UUID")
JSONB = _define_type(3802, 3807, "jsonb", "jsonb", -1, "U", "JSON")

_TYPES_BY_DUCKDB_ID = {
    "boolean": BOOL,
    "blob": BYTEA,
    **dict.fromkeys(["tinyint", "utinyint", "smallint"], INT2),
    **dict.fromkeys(["usmallint", "integer"], INT4),
    **dict.fromkeys(["uinteger", "bigint"], INT8),
    **dict.fromkeys(["ubigint", "hugeint", "uhugeint", "bignum", "decimal"], NUMERIC),
    "float": FLOAT4,
    "double": FLOAT8,
    "date": DATE,
    "time": TIME,
    **dict.fromkeys(["timestamp", "timestamp_s", "timestamp_ms"], TIMESTAMP),
    "timestamp with time zone": TIMESTAMPTZ,
    "interval": INTERVAL,
    "uuid": UUID,
    **dict.fromkeys(["struct", "map", "list", "array", "tuple"], JSON),
}


class ResultColumn(NamedTuple):
    name: str
    type: PgType
    type_modifier: int = -1


def get_scalar_type(duckdb_type_id: str) -> PgType:
    """Return the type for a DuckDB type id. A type that PostgreSQL cannot hold exactly is text."""
    return _TYPES_BY_DUCKDB_ID.get(duckdb_type_id.lower(), TEXT)


def describe_column(name: str, duckdb_type: DuckDBPyType) -> ResultColumn:
    """A list of scalars is an array. Other nested types are JSON, since arrays must be rectangular."""
    if duckdb_type.id in ("list", "array"):
        child_type = cast(DuckDBPyType, duckdb_type.children[0][1])
        element = describe_column(name, child_type)
        if get_scalar_type(child_type.id) is not JSON:
            return element._replace(type=ARRAY_TYPES[element.type])
    if duckdb_type.id == "decimal":
        precision, scale = (cast(int, value) for _, value in duckdb_type.children)
        return ResultColumn(name, NUMERIC, (precision << 16 | scale) + 4)
    return ResultColumn(name, JSON if str(duckdb_type) == "JSON" else get_scalar_type(duckdb_type.id))
