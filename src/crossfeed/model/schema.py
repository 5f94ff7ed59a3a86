"""Schemas of source tables."""

from collections.abc import Collection, Iterable

import msgspec
import pyarrow as pa

from crossfeed.model.cell_errors import (
    ERROR_COLUMN_TYPE,
    get_error_column_name,
    get_value_column_name,
    is_error_column,
)
from crossfeed.model.predicates import Predicate
from crossfeed.model.types import SourceType, get_arrow_type

HIDDEN_COLUMN_PREFIX = "__crossfeed_"
"""Starts the name of a column that a connector adds, and that view SQL does not see."""


class Column(msgspec.Struct, frozen=True, omit_defaults=True):
    """A column of a table or a view. `type` is a canonical DuckDB type, which `source_type` refines."""

    name: str
    type: str
    source_type: SourceType | None = None


RAW_KEY_COLUMN = Column(get_error_column_name(f"{HIDDEN_COLUMN_PREFIX}key"), "VARCHAR")
"""The error column of the whole primary key. See `cell_errors`."""


def build_arrow_schema(columns: Iterable[Column]) -> pa.Schema:
    """Return the Arrow schema that carries `columns`."""
    return pa.schema([(column.name, get_arrow_type(column.type)) for column in columns])


class TableSchema(msgspec.Struct, frozen=True):
    """A source table, or the subset of its columns that views need.

    Attributes:
        source: The source's name in the configuration.
        name: The connector's canonical name for the table, such as `orders` or `billing.invoices`.
        columns: Always includes the primary key's columns.
        primary_key: Column names. The key is unique within one shard, and NULL only where it has an error.
            Empty for a *keyless* table, which is a multiset of rows.
        predicate: Rows that fail it are not needed. A connector may leave them out, or any of them.
        null_on_error: The columns in which views read a value that does not fit as NULL.
    """

    source: str
    name: str
    columns: tuple[Column, ...]
    primary_key: tuple[str, ...]
    predicate: Predicate = ()
    null_on_error: tuple[str, ...] = ()

    @property
    def label(self) -> str:
        """The table's name in messages."""
        return f"{self.source}.{self.name}"

    @property
    def key_names(self) -> tuple[str, ...]:
        """The columns that identify a row if NULLs count as equal: the key and its error columns."""
        if RAW_KEY_COLUMN not in self.columns:
            return self.primary_key
        error_names = map(get_error_column_name, filter(self.has_error_column, self.primary_key))
        return (*self.primary_key, *error_names, RAW_KEY_COLUMN.name)

    @property
    def value_names(self) -> list[str]:
        return [column.name for column in self.value_columns]

    @property
    def arrow_schema(self) -> pa.Schema:
        return build_arrow_schema(self.columns)

    @property
    def value_columns(self) -> tuple[Column, ...]:
        """The columns other than the error columns."""
        return tuple(column for column in self.columns if not is_error_column(column.name))

    def has_error_column(self, value_name: str) -> bool:
        return any(column.name == get_error_column_name(value_name) for column in self.columns)

    def select_columns(self, names: Collection[str]) -> "TableSchema":
        """Return the schema with only the primary key, `names` and their error columns, in table order."""
        # An Arrow table without columns has no row count, so a keyless table keeps at least one.
        selected = {*map(get_value_column_name, [*names, *self.key_names])} or {self.columns[0].name}
        columns = tuple(c for c in self.columns if get_value_column_name(c.name) in selected)
        return msgspec.structs.replace(self, columns=columns)

    def add_error_columns(self, names: Collection[str]) -> "TableSchema":
        """Return the schema with an error column for each of its columns that is in `names`."""
        added = [Column(get_error_column_name(n), ERROR_COLUMN_TYPE) for n in self.value_names if n in names]
        added += [RAW_KEY_COLUMN] if set(self.primary_key).intersection(names) else []
        return msgspec.structs.replace(self, columns=tuple(dict.fromkeys([*self.columns, *added])))


class TableDescription(msgspec.Struct, frozen=True):
    """What the planner knows about a source table.

    Attributes:
        schema: Every column that the connector can decode.
        estimated_row_count: A cheap estimate, summed over `shard_count` shards.
        unsupported_columns: The reason why each other column cannot be read, by column name.
        fallible_columns: The columns that can have a value which does not fit. See `cell_errors`.
        varchar_columns: PostgreSQL's `varchar` columns. Unlike `text`, they compare with `char(n)` as one.
        ascii_columns: PostgreSQL's columns in a collation that knows only ASCII letters, such as `C`.
    """

    schema: TableSchema
    estimated_row_count: int
    unsupported_columns: dict[str, str] = {}
    shard_count: int = 1
    fallible_columns: frozenset[str] = frozenset()
    varchar_columns: frozenset[str] = frozenset()
    ascii_columns: frozenset[str] = frozenset()


class TableProfile(msgspec.Struct, frozen=True):
    """What the choice of an access path needs to know about the columns and the predicate of a table.

    The defaults describe a store that can only be mirrored in full.

    Attributes:
        row_size: The estimated bytes on the wire for one row of a scan.
        selectivity: The estimated share of the rows that a scan with the predicate returns.
        has_partial_updates: Whether the log can report a change with `Changes.unchanged` columns.
        history_seconds: How late the log may be while lookups stay exact. 0 if there are no lookups.
        indexed_columns: The columns that lead an index, or by which a lookup is cheap for another reason.
        has_session_history: Whether capture holds the history, which then starts anew with each session.
    """

    row_size: float = 50.0
    selectivity: float = 1.0
    has_partial_updates: bool = False
    history_seconds: float = 0.0
    indexed_columns: frozenset[str] = frozenset()
    has_session_history: bool = False
