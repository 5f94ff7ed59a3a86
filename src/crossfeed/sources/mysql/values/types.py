"""The mapping from MySQL's column types to DuckDB's."""

import re
from enum import IntEnum
from typing import Literal

import msgspec

from crossfeed.model.types import SourceType

Kind = Literal[
    "integer", "year", "bit", "float", "decimal", "date", "datetime", "timestamp", "time",
    "text", "binary", "enum", "set", "json", "uuid",
]  # fmt: skip


class FieldType(IntEnum):
    """A column's type in a table map event."""

    TINY = 1
    SHORT = 2
    LONG = 3
    FLOAT = 4
    DOUBLE = 5
    LONGLONG = 8
    INT24 = 9
    DATE = 10
    YEAR = 13
    VARCHAR = 15
    BIT = 16
    TIMESTAMP2 = 17
    DATETIME2 = 18
    TIME2 = 19
    BLOB_COMPRESSED = 140
    VARCHAR_COMPRESSED = 141
    VECTOR = 242
    JSON = 245
    DECIMAL = 246
    ENUM = 247
    SET = 248
    BLOB = 252
    STRING = 254
    GEOMETRY = 255


class ColumnType(msgspec.Struct, frozen=True, omit_defaults=True, array_like=True):
    """How to read a column. It is part of the resume token.

    Attributes:
        precision: The digits of a decimal, or the bytes to which a `binary(n)` is padded.
        scale: The digits after the point of a decimal or a time.
        labels: The members of an enum or a set.
    """

    kind: Kind
    sql_type: str
    field_type: FieldType
    precision: int = 0
    scale: int = 0
    collation: str = ""
    labels: tuple[str, ...] = ()

    @property
    def charset(self) -> str:
        return self.collation.partition("_")[0]

    @property
    def is_fallible(self) -> bool:
        is_unicode = self.kind == "text" and self.charset != "latin1"  # MySQL stores lone surrogates.
        return is_unicode or self.kind in ("date", "datetime", "timestamp", "time", "json")

    def get_source_type(self, compares_bytes: bool) -> SourceType | None:
        if self.kind == "decimal" and self.sql_type == "VARCHAR":
            return SourceType("numeric")
        if compares_bytes or not self.collation:
            return None
        # As in MySQL, a binary collation decides a comparison with any other.
        return SourceType("collated", "C" if self.collation in _BYTE_COLLATIONS else self.collation)


class UnsupportedTypeError(Exception):
    """The message completes "the column cannot be read:"."""


_MAX_PRECISION = 38
_CHARSETS = ("utf8mb4", "utf8mb3", "utf8", "ascii", "latin1")
_BYTE_COLLATIONS = ("utf8mb4_0900_bin", "utf8mb4_nopad_bin", "utf8mb3_nopad_bin", "ascii_nopad_bin")
_INTEGER_TYPES = {
    "tinyint": ("TINYINT", FieldType.TINY),
    "smallint": ("SMALLINT", FieldType.SHORT),
    "mediumint": ("INTEGER", FieldType.INT24),
    "int": ("INTEGER", FieldType.LONG),
    "bigint": ("BIGINT", FieldType.LONGLONG),
}
_PLAIN_TYPES = {
    "year": ColumnType("year", "SMALLINT", FieldType.YEAR),
    "bit": ColumnType("bit", "UBIGINT", FieldType.BIT),
    "float": ColumnType("float", "FLOAT", FieldType.FLOAT),
    "double": ColumnType("float", "DOUBLE", FieldType.DOUBLE),
    "date": ColumnType("date", "DATE", FieldType.DATE),
    "json": ColumnType("json", "JSON", FieldType.JSON),
    "uuid": ColumnType("uuid", "UUID", FieldType.STRING, 16),
    "varbinary": ColumnType("binary", "BLOB", FieldType.VARCHAR),
    **{
        f"{size}blob": ColumnType("binary", "BLOB", FieldType.BLOB) for size in ("tiny", "", "medium", "long")
    },
}
_TIME_TYPES = {
    "datetime": ColumnType("datetime", "TIMESTAMP", FieldType.DATETIME2),
    "timestamp": ColumnType("timestamp", "TIMESTAMP WITH TIME ZONE", FieldType.TIMESTAMP2),
    "time": ColumnType("time", "TIME", FieldType.TIME2),
}
_TEXT_FIELD_TYPES = {
    "char": FieldType.STRING,
    "varchar": FieldType.VARCHAR,
    **dict.fromkeys(("tinytext", "text", "mediumtext", "longtext"), FieldType.BLOB),
}
_LABEL_ESCAPES = {"''": "'", "\\\\": "\\", "\\n": "\n", "\\r": "\r", "\\0": "\0"}


def resolve_type(definition: str, collation: str | None) -> ColumnType:
    """Return how to read a column with the `COLUMN_TYPE` `definition`. Raises `UnsupportedTypeError`."""
    name = re.split(r"\W", definition)[0]
    if name in ("enum", "set", *_TEXT_FIELD_TYPES) and (collation or "").partition("_")[0] not in _CHARSETS:
        raise UnsupportedTypeError(
            f"its collation {collation} is not one of utf8mb4, utf8mb3, ascii or latin1"
        )
    if name in ("enum", "set"):
        labels = _parse_labels(definition, collation or "")
        if name == "enum":
            return ColumnType("enum", "VARCHAR", FieldType.ENUM, collation=collation or "", labels=labels)
        return ColumnType("set", "VARCHAR", FieldType.SET, collation=collation or "", labels=labels)
    if "/*" in definition:  # MariaDB's compressed columns, and times in the format of its version 5.3.
        raise UnsupportedTypeError(f"its storage format, {definition}, is not supported")
    numbers = [*map(int, re.findall(r"\d+", definition)), 0]
    if name in _INTEGER_TYPES:
        sql_type, field_type = _INTEGER_TYPES[name]
        return ColumnType("integer", "U" * ("unsigned" in definition) + sql_type, field_type)
    if name == "decimal":
        precision, scale = numbers[:2]
        sql_type = f"DECIMAL({precision},{scale})" if precision <= _MAX_PRECISION else "VARCHAR"
        return ColumnType("decimal", sql_type, FieldType.DECIMAL, precision, scale)
    if name in _TIME_TYPES:
        return msgspec.structs.replace(_TIME_TYPES[name], scale=numbers[0])
    if name in _TEXT_FIELD_TYPES:
        return ColumnType("text", "VARCHAR", _TEXT_FIELD_TYPES[name], collation=collation or "")
    if name == "binary":
        return ColumnType("binary", "BLOB", FieldType.STRING, numbers[0])
    if name in _PLAIN_TYPES and definition != "year(2)":
        return _PLAIN_TYPES[name]
    raise UnsupportedTypeError(f"its type {definition} is not supported")


def _parse_labels(definition: str, collation: str) -> tuple[str, ...]:
    quoted = re.findall(r"'((?:[^']|'')*)'", definition, re.DOTALL)
    labels = tuple(re.sub(r"''|\\.", lambda m: _LABEL_ESCAPES.get(m[0], m[0]), label) for label in quoted)
    if collation.startswith("utf8mb4") and any("?" in label for label in labels):
        raise UnsupportedTypeError("a member has a '?', which is how the catalog shows any 4-byte character")
    if definition.startswith("set") and "" in labels:
        raise UnsupportedTypeError("a member of the set is empty, so different values have the same text")
    return labels
