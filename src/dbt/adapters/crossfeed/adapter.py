"""The differences from PostgreSQL: there are no tables, and each statement takes effect by itself."""

import re
from dataclasses import dataclass
from typing import Any

from dbt.adapters.base import available
from dbt.adapters.postgres import PostgresAdapter, PostgresConnectionManager, PostgresCredentials

_SOURCE_TABLE_PATTERN = re.compile(r'"?\bcrossfeed"?\."?(?!public\b)[\w-]+"?\.')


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
        rows = [list(map(_format_literal, row)) for row in table.rows or [[None] * len(names)]]
        rows[0] = [f"CAST({literal} AS {name})" for literal, name in zip(rows[0], types, strict=True)]
        values = ", ".join(f"({', '.join(row)})" for row in rows)
        outputs = ", ".join(
            f"CAST({name} AS {sql}) AS {name}" for name, sql in zip(names, types, strict=True)
        )
        condition = "" if table.rows else " WHERE false"
        return f"SELECT {outputs} FROM (VALUES {values}) seed ({', '.join(names)}){condition}"


def _format_literal(value: object) -> str:
    return "NULL" if value is None else "'" + str(value).replace("'", "''") + "'"
