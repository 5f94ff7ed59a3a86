"""The differences from PostgreSQL: there are no tables, and each statement takes effect by itself."""

import re
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from dbt.adapters.base import available
from dbt.adapters.postgres import PostgresAdapter, PostgresConnectionManager, PostgresCredentials
from dbt_common.exceptions import DbtRuntimeError

_SOURCE_TABLE_PATTERN = re.compile(r'"?\bcrossfeed"?\."?(?!public\b)[\w-]+"?\.')
_BOUNDED_TYPE_PATTERN = re.compile(
    r"[\w.\" ]*(char|character|bit|varying)\"?\s*(\(\s*(?P<length>\d+)\s*\))?\s*(?P<array>\[.*|array.*)?",
    re.I,
)
_SINGLE_LENGTH_TYPES = {"char", '"char"', "character", "nchar", "national char", "national character", "bit"}
_ARRAY_ELEMENT_PATTERN = re.compile(r'"((?:[^"\\]|\\.)*)"|([^{},"\s][^{},]*)')


@dataclass
class CrossfeedCredentials(PostgresCredentials):
    autocommit: bool | None = True

    @property
    def type(self) -> str:
        return "crossfeed"


class CrossfeedConnectionManager(PostgresConnectionManager):
    TYPE = "crossfeed"

    def add_begin_query(self) -> None:
        """CREATE fails in a transaction block."""

    def add_commit_query(self) -> None:
        pass


class CrossfeedAdapter(PostgresAdapter):
    ConnectionManager = CrossfeedConnectionManager

    def _link_cached_relations(self, relation_configs: Any) -> None:
        """The materializations do not use dbt's cache of dependencies."""

    @available
    def reads_source_table(self, sql: str) -> bool:
        return bool(_SOURCE_TABLE_PATTERN.search(sql))

    @available
    def format_seed(self, table: Any, column_types: dict[str, str], quotes_columns: bool | None) -> str:
        """Return a query with the rows of the agate `table`. Its first row's casts type all literals."""
        names = [self.quote_seed_column(name, quotes_columns) for name in table.column_names]
        types = [
            column_types.get(name) or self.convert_type(table, index) or "text"
            for index, name in enumerate(table.column_names)
        ]
        for index, type_name in enumerate(types):
            _check_lengths(names[index], type_name, [row[index] for row in table.rows])
        rows = [list(map(_format_literal, row, types)) for row in table.rows or [[None] * len(names)]]
        rows[0] = [f"CAST({literal} AS {name})" for literal, name in zip(rows[0], types, strict=True)]
        values = ", ".join(f"({', '.join(row)})" for row in rows)
        outputs = ", ".join(
            f"CAST({name} AS {sql}) AS {name}" for name, sql in zip(names, types, strict=True)
        )
        condition = "" if table.rows else " WHERE false"
        return f"SELECT {outputs} FROM (VALUES {values}) seed ({', '.join(names)}){condition}"


def _check_lengths(column_name: str, type_name: str, values: list[object]) -> None:
    """An INSERT refuses what exceeds a type's length by more than spaces, whereas a cast cuts it.

    It also refuses a shorter bit string, which a cast pads with zeros.
    """
    match = _BOUNDED_TYPE_PATTERN.fullmatch(type_name.strip())
    base_name = re.split(r"[(\[]|\barray\b", type_name.lower())[0].strip()
    if not match or not (match["length"] or base_name in _SINGLE_LENGTH_TYPES):
        return
    max_length = int(match["length"] or 1)
    for text in (str(value) for value in values if value is not None):
        elements = _split_array(text) if match["array"] else [text]
        if any(len(element.rstrip(" ")) > max_length for element in elements):
            raise DbtRuntimeError(f"value too long for type {type_name} in column {column_name}: {text!r}")
        if base_name == "bit" and any(len(element) < max_length for element in elements):
            raise DbtRuntimeError(
                f"bit string does not match type {type_name} in column {column_name}: {text!r}"
            )


def _split_array(text: str) -> list[str]:
    matches = _ARRAY_ELEMENT_PATTERN.findall(text)
    return [re.sub(r"\\(.)", r"\1", quoted + plain) for quoted, plain in matches if plain.upper() != "NULL"]


def _format_literal(value: object, type_name: str) -> str:
    if type_name == "integer" and isinstance(value, Decimal) and value == value.to_integral_value():
        value = value.to_integral_value()  # dbt infers that type also for `10.00`.
    return "NULL" if value is None else "'" + str(value).replace("'", "''") + "'"
