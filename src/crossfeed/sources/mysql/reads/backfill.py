"""Division of a table into ranges of its primary key, each of which one query reads.

The server compares keys with the bounds, so the ranges cover the table under any collation.
"""

import itertools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from crossfeed.model.errors import ConfigError, TableAlteredError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.mysql.catalog import (
    TableLayout,
    check_layout,
    fetch_layout,
    fetch_size,
    lock_definition,
)
from crossfeed.sources.mysql.connection import SCAN_TIMEOUT_SECONDS, Connection, ConnectionPool, quote_name
from crossfeed.sources.mysql.values.types import ColumnType, FieldType
from crossfeed.sources.reads import limit_chunk_row_count

Bound = Sequence[str]
"""SQL constants for the first columns of the primary key."""

_MAX_KEYS_PER_ROW = 4
_ORDERED_KINDS = ("integer", "decimal", "date", "datetime", "timestamp", "text", "binary", "uuid")


@contextmanager
def open_table(pool: ConnectionPool, table: TableSchema) -> Iterator[tuple[Connection, TableLayout]]:
    """Lend a connection on which the table keeps the layout. The log decides whether it can be captured."""
    try:
        with pool.acquire() as connection, lock_definition(connection, table.name):
            layout = fetch_layout(connection, table.name, logs_cascades=True)
            check_layout(pool.context, layout, table)
            yield connection, layout
    except ConfigError as error:
        raise TableAlteredError(error.message, error.hint) from None


def plan_bounds(
    connection: Connection, table: TableSchema, layout: TableLayout, row_count: int
) -> list[Bound]:
    """Return ascending bounds that are about `row_count` rows apart."""
    names = list(itertools.takewhile(lambda name: _is_ordered(layout.get_type(name)), table.primary_key))
    if not names:
        return []
    total_count, row_size = fetch_size(connection, table.name)
    row_count = limit_chunk_row_count(row_count, row_size if total_count > 1000 else 1)
    quoted_table, first_key = quote_name(table.name), quote_name(names[0])
    if len(table.primary_key) == 1 and layout.get_type(names[0]).kind == "integer":
        [(low, high)] = connection.query(f"SELECT min({first_key}), max({first_key}) FROM {quoted_table}")
        if low is not None and high - low <= _MAX_KEYS_PER_ROW * total_count:
            return [[str(key)] for key in range(low + row_count, high + 1, row_count)]
    is_regular = _format_regular_key_condition(names, layout)
    if is_regular != "true" and connection.query(
        f"SELECT 1 FROM {quoted_table} WHERE NOT ({is_regular}) LIMIT 1", SCAN_TIMEOUT_SECONDS
    ):
        return []
    bounds: list[Bound] = []
    selection = ", ".join(f"hex(concat({quote_name(name)}))" for name in names)
    while rows := connection.query(
        f"SELECT {selection} FROM {quoted_table} FORCE INDEX ({quote_name(layout.key_index_name)}) "
        f"WHERE {_format_comparison(names, bounds[-1], '>', '>') if bounds else 'true'} AND {is_regular} "
        f"ORDER BY {', '.join(map(quote_name, names))} LIMIT 1 OFFSET {row_count - bool(bounds)}",
        SCAN_TIMEOUT_SECONDS,
    ):
        bounds.append(
            [_format_constant(text, layout.get_type(n)) for text, n in zip(rows[0], names, strict=True)]
        )
    return bounds


def format_ranges(table: TableSchema, bounds: Sequence[Bound]) -> list[str]:
    """Return the SQL condition of each range. The first and the last are open."""
    lower = ["true", *(_format_comparison(table.primary_key, bound, ">", ">=") for bound in bounds)]
    upper = [*(_format_comparison(table.primary_key, bound, "<", "<") for bound in bounds), "true"]
    return [f"{start} AND {end}" for start, end in zip(lower, upper, strict=True)]


def _is_ordered(column_type: ColumnType) -> bool:
    """An index has only a prefix of a `text` or a `blob`, and an enum sorts otherwise than it compares."""
    return column_type.kind in _ORDERED_KINDS and column_type.field_type != FieldType.BLOB


def _format_regular_key_condition(names: Sequence[str], layout: TableLayout) -> str:
    """Return a condition for the keys that the index orders as comparisons do.

    MariaDB pads a `char` with spaces in an index, but not in a comparison by a `nopad` collation. So a range
    can miss a key with a character that sorts before the space. A key that is written later is in the log.
    """
    conditions = [
        f"cast({quote_name(name)} AS binary) NOT REGEXP '[^ -~]'"
        for name in names
        if (item := layout.get_type(name)).field_type == FieldType.STRING and "_nopad_" in item.collation
    ]
    return " AND ".join(conditions) or "true"


def _format_constant(hex_text: str, column_type: ColumnType) -> str:
    value = bytes.fromhex(hex_text)
    if column_type.kind == "text":
        return f"_{column_type.charset} X'{value.hex()}'"
    if column_type.kind == "binary":
        return f"X'{value.hex()}'"
    if column_type.kind == "integer":
        return str(int(value))
    return value.decode() if column_type.kind == "decimal" else f"'{value.decode()}'"


def _format_comparison(names: Sequence[str], bound: Bound, operator: str, last_operator: str) -> str:
    """The optimizer uses an index for this form, and not for a comparison of row constructors."""
    name = quote_name(names[0])
    if len(bound) == 1:
        return f"{name} {last_operator} {bound[0]}"
    rest = _format_comparison(names[1:], bound[1:], operator, last_operator)
    return f"({name} {operator} {bound[0]} OR {name} = {bound[0]} AND {rest})"
