"""RANGE frames where DuckDB's own arithmetic would overflow or select other rows.

Adding months, or days in a time zone, is not monotonic: March 29 23:00 and March 30 00:00 both map to
February 29. PostgreSQL never moves a frame's bound backward, so that is the running extremum of the sums.
Such a frame is emitted over microseconds, with an offset for each row.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from crossfeed.serving.sql.emitter.rows import DerivedTable, Rows
from crossfeed.serving.sql.templates.intervals import parse_interval
from crossfeed.serving.sql.templates.table import build_error
from crossfeed.serving.sql.values.calls import SortItem
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.sql.values.time_zones import is_utc
from crossfeed.serving.wire.pg_types import INT8, TIMESTAMP, TIMESTAMPTZ, PgType

# The functions that add and that subtract an interval.
SHIFT_FUNCTION_OIDS = {TIMESTAMP: (2032, 2033), TIMESTAMPTZ: (1189, 1190)}
_INFINITE_MICROSECONDS = 2**63 - 1
_SIGN_ERROR = build_error("a frame offset whose sign depends on the row is not supported")


@dataclass
class WindowInput(DerivedTable):
    """The subquery that computes the keys of windows, and then the frame offsets that read those."""

    offset_names_by_sql: dict[str, str] = field(default_factory=dict)

    def add_offset(
        self, key: SortItem, shifted: Expression, is_subtracted: bool, window_sql: str
    ) -> Expression:
        """Return the microseconds from `key` to its bound. `window_sql` has PARTITION BY and ORDER BY."""
        extremum = "min" if key.is_descending else "max"
        bound = f"{extremum}({shifted.sql}) OVER ({window_sql} ROWS UNBOUNDED PRECEDING)"
        later, earlier = (key.value.sql, bound) if is_subtracted else (bound, key.value.sql)
        sql = f"CASE WHEN isfinite({key.value.sql}) THEN epoch_us({later}) - epoch_us({earlier}) ELSE 0 END"
        name = self.offset_names_by_sql.setdefault(sql, f"offset{len(self.offset_names_by_sql)}")
        column = f"{self.alias}.{name}"
        return Expression(f"CASE WHEN {column} < 0 THEN {_SIGN_ERROR} ELSE {column} END", INT8)

    def format_table(self, rows: Rows | None = None) -> str:
        table_sql = super().format_table(rows)
        items = ", ".join(f"{sql} AS {name}" for sql, name in self.offset_names_by_sql.items())
        return f"(SELECT *, {items} FROM {table_sql}) {self.alias}" if items else table_sql


def is_calendar_offset(key_type: PgType, offset: Expression, time_zone: str) -> bool:
    if key_type not in SHIFT_FUNCTION_OIDS or offset.type.name != "interval" or not offset.constant:
        return False
    months, days, _ = parse_interval(offset.constant)
    return bool(months or (days and key_type is TIMESTAMPTZ and not is_utc(time_zone)))


def widen_integer_offsets(key: Expression, offsets: Sequence[Expression]) -> list[Expression]:
    """DuckDB computes a bound in the common type of `key` and `offsets`, which must hold their sum."""
    sql_type = "HUGEINT" if any(value.type is INT8 for value in (key, *offsets)) else "BIGINT"
    return [offset.replace_sql(f"CAST({offset.sql} AS {sql_type})") for offset in offsets]


def convert_to_microseconds(value: Expression) -> Expression:
    """Convert a key, or the constant offset of a `time`, whose months and days PostgreSQL ignores."""
    sql = value.sql
    if value.type.name == "interval":
        return Expression(f"CAST({parse_interval(value.constant or '')[2]} AS BIGINT)", INT8)
    if value.type.name == "time":
        return Expression(f"epoch_us({sql})", INT8)
    infinity = f"CAST('infinity' AS {value.duckdb_type})"
    return Expression(
        f"CASE WHEN isfinite({sql}) THEN epoch_us({sql}) WHEN {sql} = {infinity} "
        f"THEN {_INFINITE_MICROSECONDS} WHEN isinf({sql}) THEN -{_INFINITE_MICROSECONDS} END",
        INT8,
    )
