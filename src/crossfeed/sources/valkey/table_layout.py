"""The mapping between a table's rows and Valkey keys.

A key's *packed value* is what the session stores for it: the bytes of a string key, or the MessagePack array
of a hash's captured fields.
"""

from collections.abc import Sequence

import pyarrow as pa

from crossfeed.config.sources import ValkeyConfig
from crossfeed.model.errors import ConfigError, DataError
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.context import ShardContext
from crossfeed.sources.error_cells import build_rows
from crossfeed.sources.valkey.conversion import convert_values, format_key_values
from crossfeed.sources.valkey.key_pattern import KeyPattern
from crossfeed.sources.valkey.packed_values import unpack_columns

_MAX_QUOTED_LENGTH = 100


class TableLayout:
    """A declared table, limited to the captured columns.

    Attributes:
        section: The table's section in the configuration.
        is_hash: Whether rows are hashes. Otherwise they are strings.
        fields: The names of the non-key columns, in the order of a hash's packed value.
    """

    def __init__(
        self, context: ShardContext[ValkeyConfig], name: str, columns: Sequence[Column] | None = None
    ) -> None:
        """`columns` defaults to every declared column."""
        config = context.config.tables[name]
        self.section = f"[sources.{context.source_name}.tables.{name}]"
        self._label = context.label
        try:
            self.pattern = KeyPattern(config.key_pattern, config.columns)
        except ValueError as error:
            raise ConfigError(
                f"{self.section} has an invalid key_pattern {config.key_pattern!r}: {error}.",
                'Name each key column once, as in key_pattern = "tier:{customer_id}", and declare it in '
                "columns. Write a literal brace twice.",
            ) from None
        primary_key = self.pattern.column_names
        value_names = [name for name in config.columns if name not in primary_key]
        if config.value_column is not None and value_names != [config.value_column]:
            raise ConfigError(
                f"{self.section} has value_column = {config.value_column!r}, but its non-key columns are "
                f"{value_names}.",
                "A table of string keys has one column per placeholder, plus value_column. For hash keys, "
                "remove value_column.",
            )
        columns = columns or [Column(*item) for item in config.columns.items()]
        self.schema = TableSchema(context.source_name, name, tuple(columns), primary_key)
        self.is_hash = config.value_column is None
        self.fields = tuple(
            column.name.encode() for column in self.schema.value_columns if column.name not in primary_key
        )

    def build_rows(self, keys: Sequence[bytes], packed_values: Sequence[bytes | None]) -> pa.Table:
        """Return one row per key. A packed value of None gives NULL in every non-key column."""
        raw_columns = self.pattern.split_keys(pa.array(keys, pa.large_binary()))
        packed = pa.array(packed_values, pa.large_binary())
        fields = unpack_columns(packed, len(self.fields)) if self.is_hash else [packed] * len(self.fields)
        raw_columns.update(zip(map(bytes.decode, self.fields), fields, strict=True))
        cells = {
            column.name: convert_values(
                raw_columns[column.name], column.type, is_key=column.name in self.schema.primary_key
            )
            for column in self.schema.value_columns
        }
        return build_rows(
            self.schema,
            cells,
            lambda column, index, _: self._build_error(
                column, keys[index], raw_columns[column.name][index].as_py()
            ),
            lambda name, index: raw_columns[name][index],
        )

    def format_keys(self, rows: pa.Table) -> list[bytes]:
        """Return the key of each of `rows` whose primary key has no error."""
        rows = rows.select(self.schema.primary_key).drop_null()
        types = {column.name: column.type for column in self.schema.columns}
        columns = [format_key_values(rows[name], types[name]) for name in self.schema.primary_key]
        return list(map(self.pattern.format_key, zip(*columns, strict=True)))

    def _build_error(self, column: Column, key: bytes, value: bytes) -> DataError:
        fallback_type = "VARCHAR" if value.decode(errors="ignore").encode() == value else "BLOB"
        redeclare = f"declare {column.name} as {fallback_type} in {self.section} and cast it in the view"
        if column.name in self.schema.primary_key:
            return DataError(
                f"{self._label}: key {_quote(key)} has {_quote(value)} for {{{column.name}}}, which is not "
                f"the canonical text of a {column.type} value.",
                f"Rename or delete the key, or {redeclare}.",
            )
        subject = f"field {column.name!r} of key {_quote(key)}" if self.is_hash else f"key {_quote(key)}"
        return DataError(
            f"{self._label}: {subject} has the value {_quote(value)}, which does not convert to "
            f"{column.type} without loss.",
            f"Correct or delete the value, or {redeclare}.",
        )


def _quote(value: bytes) -> str:
    suffix = "..." if len(value) > _MAX_QUOTED_LENGTH else ""
    return repr(value[:_MAX_QUOTED_LENGTH].decode(errors="backslashreplace")) + suffix
