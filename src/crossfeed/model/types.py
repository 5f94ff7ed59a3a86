"""Column types. A type is the text of a DuckDB type, such as `BIGINT` or `DECIMAL(12,2)`.

Segments, mirrors and stored views hold only flat Arrow columns. A type that has no flat Arrow form
(`UUID`, `JSON`, `INTERVAL`, `HUGEINT`, lists, structs) is *carried* as its DuckDB text form, and SQL
casts it back wherever the value is used.
"""

import re
from functools import cache
from typing import Literal

import duckdb
import msgspec
import pyarrow as pa

from crossfeed.model.private_database import open_private_database

_FLAT_TYPES = {
    "BOOLEAN": pa.bool_(),
    "TINYINT": pa.int8(),
    "SMALLINT": pa.int16(),
    "INTEGER": pa.int32(),
    "BIGINT": pa.int64(),
    "UTINYINT": pa.uint8(),
    "USMALLINT": pa.uint16(),
    "UINTEGER": pa.uint32(),
    "UBIGINT": pa.uint64(),
    "FLOAT": pa.float32(),
    "DOUBLE": pa.float64(),
    "DATE": pa.date32(),
    "TIME": pa.time64("us"),
    "TIMESTAMP": pa.timestamp("us"),
    "TIMESTAMP WITH TIME ZONE": pa.timestamp("us", tz="UTC"),
    "VARCHAR": pa.large_string(),
    "BLOB": pa.large_binary(),
}
_DECIMAL_PATTERN = re.compile(r"DECIMAL\((\d+),(\d+)\)")

CaseMapping = Literal["ascii", "simple", "full"]


class SourceType(msgspec.Struct, frozen=True, omit_defaults=True):
    """The PostgreSQL type of a column whose DuckDB type alone would lose its equality, order or digits.

    | `kind` | DuckDB type | Meaning |
    |---|---|---|
    | `citext` | `VARCHAR` | Values keep their letter case, and compare as `lower(value)` |
    | `enum` | `VARCHAR` | Values are labels, and sort by their index in `labels` |
    | `char` | `VARCHAR` | `char(n)` without its padding. Comparisons ignore trailing spaces |
    | `numeric` | `VARCHAR` | A number with no fixed scale, as PostgreSQL prints it, such as `19.90` |
    | `collated` | `VARCHAR` | Text in the nondeterministic collation `name` |
    | `other` | `VARCHAR` | The text of a value of the type `name`, such as `inet` |

    Attributes:
        name: The name in the source, for messages. Types of different sources may have the same one.
        labels: In sort order. They gain entries, at any index, when the source's enum does.
        case_mapping: How the source's `lower` treats a `citext`: only `ascii` letters, each character by
            itself (`simple`), or with Unicode's rules for context (`full`).
        is_turkic: Whether that `lower` maps `I` to a dotless `i`.
        length: The `n` of a `char(n)`.
        is_padded: Whether each value of a `char` has its own padding, as in a `UNION` of several lengths
            or a `bpchar` without a length.
        icu_version: The actual version of a PostgreSQL collation, such as `153.120`.
    """

    kind: Literal["citext", "enum", "char", "numeric", "collated", "other"]
    name: str = ""
    labels: tuple[str, ...] = ()
    case_mapping: CaseMapping = "simple"
    is_turkic: bool = False
    length: int = 0
    is_padded: bool = False
    icu_version: str = ""


def covers_source_type(planned: SourceType | None, actual: SourceType | None) -> bool:
    """Return whether a plan for the type `planned` is right for all values of the type `actual`."""
    if planned and actual and planned.kind == actual.kind == "enum":
        return tuple(label for label in planned.labels if label in actual.labels) == actual.labels
    return planned == actual


@cache
def _open_database() -> duckdb.DuckDBPyConnection:
    return open_private_database()


def parse_type(type_text: str) -> duckdb.sqltypes.DuckDBPyType:
    """Raises `duckdb.Error` for an unknown type."""
    with _open_database().cursor() as connection:
        return connection.sqltype(type_text)


@cache
def normalize_type(type_text: str) -> str:
    """Return DuckDB's canonical spelling of `type_text`. Raises `duckdb.Error` for an unknown type."""
    return str(parse_type(type_text))


def get_carried_type(sql_type: str) -> str:
    """Return the type in which values of the canonical `sql_type` are stored and exchanged."""
    return sql_type if sql_type in _FLAT_TYPES or _DECIMAL_PATTERN.fullmatch(sql_type) else "VARCHAR"


@cache
def get_arrow_type(sql_type: str) -> pa.DataType:
    """Return the Arrow type that carries the canonical `sql_type`."""
    if match := _DECIMAL_PATTERN.fullmatch(sql_type):
        return pa.decimal128(int(match[1]), int(match[2]))
    return _FLAT_TYPES[get_carried_type(sql_type)]


def quote_literal(text: str) -> str:
    """Return `text` as a DuckDB string constant."""
    return "'" + text.replace("'", "''") + "'"


def quote_identifier(name: str) -> str:
    """Quote `name` for DuckDB or PostgreSQL."""
    return '"' + name.replace('"', '""') + '"'
