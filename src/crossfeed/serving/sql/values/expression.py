"""A DuckDB expression that stands for a value of a PostgreSQL type.

| PostgreSQL type | In DuckDB |
|---|---|
| Those of `NATIVE_TYPES` | The type of the same meaning |
| `numeric` | `DECIMAL` with the exact value, or `VARCHAR` with PostgreSQL's text. `precision` tells which |
| An array of one dimension that starts at 1 | A list. Elements of type `numeric` are text |
| Any other, such as `character`, `citext`, an enum or `jsonb` | `VARCHAR` with PostgreSQL's text |

DuckDB's equality and order are PostgreSQL's only for the keys that `comparison` builds.
"""

import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.wire.pg_types import NUMERIC, PgType

MAX_PRECISION = 38
NATIVE_TYPES = {
    "bool": "BOOLEAN",
    "int2": "SMALLINT",
    "int4": "INTEGER",
    "int8": "BIGINT",
    "float4": "FLOAT",
    "float8": "DOUBLE",
    "date": "DATE",
    "time": "TIME",
    "timestamp": "TIMESTAMP",
    "timestamptz": "TIMESTAMPTZ",
    "interval": "INTERVAL",
    "uuid": "UUID",
    "bytea": "BLOB",
}


@dataclass(slots=True)
class Expression:
    """Instances are never modified.

    Attributes:
        sql: Has exactly the type `duckdb_type`, and can be an operand without further parentheses.
        precision: Of a `numeric` that is a `DECIMAL`. None if it is text, and for any other type.
        scale: Of that `DECIMAL`. PostgreSQL displays as many digits, unless `scale_sql` is set.
        scale_sql: An integer expression of at most `scale`: the display scale, if it differs by row, as in
            `coalesce(price, 0)`. Its value is arbitrary where `sql` is NULL.
        constant: PostgreSQL's text of the value, if `is_constant` and the value is not NULL.
        fields: The names and values of a row constructor or of a whole-row reference.
        origin: Free for the template that built the expression, so that an enclosing call can fuse with it.
            It does not pass through a subquery's output.
    """

    sql: str
    type: PgType
    precision: int | None = None
    scale: int = 0
    scale_sql: str | None = None
    is_constant: bool = False
    constant: str | None = None
    fields: "tuple[tuple[str, Expression], ...] | None" = None
    origin: object = None

    @property
    def duckdb_type(self) -> str:
        return f"DECIMAL({self.precision},{self.scale})" if self.precision else get_duckdb_type(self.type)

    @property
    def display_scale_sql(self) -> str:
        return self.scale_sql or str(self.scale)

    @property
    def is_null(self) -> bool:
        return self.is_constant and self.constant is None

    def replace_sql(self, sql: str, scale_sql: str | None = None) -> "Expression":
        """Return another value of the same type and representation."""
        return Expression(sql, self.type, self.precision, self.scale, scale_sql)


class Choice(NamedTuple):
    """The origin of a value that is one of `values`. `build_sql` makes the same choice among other SQL."""

    values: Sequence[Expression]
    build_sql: Callable[[Sequence[str]], str]


class Padding(NamedTuple):
    """The origin of a `character` value that is `stored_sql`, which has no trailing spaces, with padding."""

    stored_sql: str


def build_decimal(sql: str, precision: int, scale: int, scale_sql: str | None = None) -> Expression:
    return Expression(sql, NUMERIC, precision, scale, scale_sql)


def get_duckdb_type(pg_type: PgType) -> str:
    """Return the DuckDB type that holds any value of `pg_type`."""
    if pg_type.element:
        return f"{get_duckdb_type(pg_type.element)}[]"
    return NATIVE_TYPES.get(pg_type.name, "VARCHAR")


def get_cast_name(pg_type: PgType) -> str:
    """Return the name of `pg_type` for a cast in PostgreSQL, where `character` means `character(1)`."""
    return {"bpchar": "bpchar", "_bpchar": "bpchar[]"}.get(pg_type.name, pg_type.sql_name)


def bind_once(sql: str, build_body: Callable[[str], str]) -> str:
    """Return `build_body(sql)`, but with `sql` written and evaluated once. The body has no subquery."""
    name = f"v{zlib.crc32(sql.encode()):x}"  # A nested binding must not hide this one.
    return f"invoke(lambda {name}: {build_body(name)}, {sql})"


def raise_unsupported(construct: str) -> NoReturn:
    raise SqlError(
        SqlState.FEATURE_NOT_SUPPORTED,
        f"{construct} is not supported in a query that reads a view",
        "rewrite the query, or SET crossfeed.dialect = 'duckdb'",
    )
