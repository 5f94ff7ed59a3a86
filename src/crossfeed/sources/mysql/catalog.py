"""The definition of a table, and whether the binary log has all of its changes."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager

import msgspec

from crossfeed.model.errors import ConfigError
from crossfeed.model.names import match_name
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.sources.mysql.connection import (
    SCAN_TIMEOUT_SECONDS,
    Connection,
    Context,
    quote_name,
    quote_text,
)
from crossfeed.sources.mysql.values.types import ColumnType, UnsupportedTypeError, resolve_type

_NAME = r"`(?:[^`]|``)*`"
_NAME_LIST = rf"\(((?:{_NAME}(?:, ?)?)+)\)"
_FOREIGN_KEY_PATTERN = re.compile(
    rf"\n  CONSTRAINT ({_NAME}) FOREIGN KEY {_NAME_LIST} REFERENCES (?:{_NAME}\.?)+ ?{_NAME_LIST}([A-Z ]*)"
)
_COMMENT_OPTION_PATTERN = re.compile(r" COMMENT='(?:[^']|'')*'")
_HIDDEN_COLUMN_PATTERN = re.compile(r"\n  (?:\w+ )?KEY .*(?:[(,]\(| USING HASH)")


class Cascade(msgspec.Struct, frozen=True, array_like=True):
    """An action of a foreign key that changes `column_names`."""

    constraint_name: str
    action: str
    column_names: tuple[str, ...]


class TableLayout(msgspec.Struct, frozen=True):
    """A table's definition at one position. It is part of the resume token.

    Attributes:
        columns: All columns, in the order of a row event. The value of an unreadable one is the reason.
        has_hidden_columns: Whether an index may have added columns, which follow all others in an event.
        logs_cascades: Whether the server logged the rows of `cascades`.
        has_generated_columns: Whether it has stored generated columns. DDL that copies the table computes
            them again, without row events, and their values can depend on the session's time zone.
    """

    columns: dict[str, ColumnType | str]
    primary_key: tuple[str, ...]
    key_index_name: str
    cascades: tuple[Cascade, ...] = ()
    has_hidden_columns: bool = False
    logs_cascades: bool = False
    has_generated_columns: bool = False

    def get_type(self, name: str) -> ColumnType:
        column_type = self.columns[name]
        assert isinstance(column_type, ColumnType)
        return column_type

    def find_cascade(self, table: TableSchema) -> Cascade | None:
        """Return an action that can change the rows of `table`."""
        names = set(table.value_names)
        actions = (c for c in self.cascades if c.action == "ON DELETE CASCADE" or names & {*c.column_names})
        return next(actions, None)

    def has_columns(self, columns: Mapping[str, ColumnType | str], key_names: Collection[str]) -> bool:
        """Return whether `columns` has the same names in the same order, and the same readable types.

        `key_names` counts only for a declared primary key: the server may prefer another unique index.
        """
        if self.key_index_name == "PRIMARY" and set(key_names) != set(self.primary_key):
            return False
        return list(self.columns) == list(columns) and all(
            isinstance(item, str) or item == columns[name] for name, item in self.columns.items()
        )


def list_table_names(connection: Connection) -> list[str]:
    return sorted(name for name, kind in connection.query("SHOW FULL TABLES") if kind != "VIEW")


def find_table_name(connection: Connection, name_parts: Sequence[str]) -> str:
    context, names = connection.context, list_table_names(connection)
    if len(name_parts) != 1:
        raise ConfigError(
            f"{context.label}: the table name {'.'.join(name_parts)!r} has a schema, but MySQL sources have "
            "none",
            f"Write {context.source_name}.TABLE. Each database is a source of its own.",
        )
    if name := match_name(name_parts[0], names):
        return name
    raise ConfigError(
        f"{context.label}: database {connection.server.database!r} has no table {name_parts[0]!r}",
        f"The tables that this user can see are: {', '.join(names[:20])}."
        if names
        else connection.format_grants(),
    )


@contextmanager
def lock_definition(connection: Connection, table_name: str) -> Iterator[None]:
    """Hold the metadata lock that every query takes. DDL is logged under a lock that excludes it."""
    connection.query("START TRANSACTION")
    connection.query(f"SELECT 1 FROM {quote_name(table_name)} LIMIT 0")
    yield
    connection.query("COMMIT")


def fetch_layout(connection: Connection, table_name: str, logs_cascades: bool) -> TableLayout:
    """Raises `ConfigError` for a table that cannot be captured with any of its columns."""
    label, quoted_name = f"{connection.context.label}: table {table_name!r}", quote_name(table_name)
    # `information_schema` hides foreign keys from a user who has only the privilege SELECT.
    statement = _decode_text(connection.query(f"SHOW CREATE TABLE {quoted_name}")[0][1])
    options = re.search(rf"\n\)(?: /\*!\d+ (?:{_NAME}|[A-Z0-9_= ])*\*/)* ENGINE=(\w+)(.*)", statement)
    is_versioned = options and "WITH SYSTEM VERSIONING" in _COMMENT_OPTION_PATTERN.sub("", options[2], 1)
    if not options or options[1] != "InnoDB" or is_versioned:
        raise ConfigError(
            f"{label} is not a plain InnoDB table, so its log and its rows can differ",
            f"Run ALTER TABLE {quoted_name} ENGINE = InnoDB. Views and system-versioned tables cannot be "
            "read.",
        )
    columns: dict[str, ColumnType | str] = {}
    has_generated_columns = False
    for row in connection.query(f"SHOW FULL COLUMNS FROM {quoted_name}"):
        name, definition, collation, extra = (_decode_text(row[index] or "") for index in (0, 1, 2, 6))
        has_generated_columns |= "STORED" in extra
        columns[name] = _resolve_column(definition, collation, extra)
    key_index_name, primary_key = _fetch_key(connection, table_name)
    if not primary_key:
        raise ConfigError(
            f"{label} has no primary key, and no unique index on columns that are NOT NULL",
            f"Run: ALTER TABLE {quoted_name} ADD row_id BIGINT AUTO_INCREMENT INVISIBLE PRIMARY KEY;",
        )
    for name in primary_key:
        if isinstance(reason := columns.get(name, "it is hidden"), str):
            raise ConfigError(f"{label}: key column {name!r} cannot be read: {reason}", "Change its type.")
    cascades = tuple(_list_cascades(statement))
    has_hidden_columns = bool(_HIDDEN_COLUMN_PATTERN.search(statement))
    return TableLayout(
        columns,
        primary_key,
        key_index_name,
        cascades,
        has_hidden_columns,
        logs_cascades,
        has_generated_columns,
    )


def fetch_columns(
    connection: Connection, table_names: Collection[str]
) -> dict[str, tuple[dict[str, ColumnType | str], list[str]]]:
    """Return each table's `TableLayout.columns` and key columns, with one query and no log position."""
    tables: dict[str, tuple[dict[str, ColumnType | str], list[str]]] = {}
    for row in connection.query(
        "SELECT table_name, column_name, column_key, column_type, collation_name, extra "
        "FROM information_schema.columns "
        f"WHERE table_schema = database() AND table_name IN ({', '.join(map(quote_text, table_names))}) "
        "ORDER BY ordinal_position"
    ):
        table_name, name, key_kind, *definition = (_decode_text(value or "") for value in row)
        columns, key_names = tables.setdefault(table_name, ({}, []))
        columns[name] = _resolve_column(*definition)
        if key_kind == "PRI":
            key_names.append(name)
    return tables


def fetch_storage_ids(connection: Connection, table_names: Collection[str]) -> dict[str, list[int]]:
    """Return InnoDB's ids of each table's partitions, which `TRUNCATE` replaces.

    Raises `ConfigError` without the privilege `PROCESS`. The server scans its whole dictionary.
    """
    prefix = _build_file_pattern(connection.server.database)
    patterns = {name: f"^{prefix}/{_build_file_pattern(name)}(#.*)?$" for name in table_names}
    view_name = "innodb_sys_tables" if connection.server.is_mariadb else "innodb_tables"
    rows = connection.query(
        f"SELECT name, table_id FROM information_schema.{view_name} "
        f"WHERE name REGEXP {quote_text('|'.join(patterns.values()) or '^$')} ORDER BY table_id",
        SCAN_TIMEOUT_SECONDS,
    )
    return {
        name: [table_id for path, table_id in rows if re.match(pattern, _decode_text(path))]
        for name, pattern in patterns.items()
    }


def check_layout(context: Context, layout: TableLayout, table: TableSchema) -> None:
    """Raise `ConfigError` unless the log of a table with `layout` has every change to `table`."""
    label = f"{context.label}: table {table.name!r}"
    if layout.primary_key != table.primary_key:
        raise ConfigError(f"{label} now has the primary key ({', '.join(layout.primary_key)})")
    for column in table.value_columns:
        actual = layout.columns.get(column.name, "it does not exist")
        if isinstance(actual, str):
            hint = "Restore the column, or remove it from the views."
            raise ConfigError(f"{label}: column {column.name!r} cannot be read: {actual}", hint)
        if column != _build_column(context, column.name, actual):
            raise ConfigError(f"{label}: column {column.name!r} has changed its type or its collation")
    if not layout.logs_cascades and (cascade := layout.find_cascade(table)):
        raise ConfigError(
            f"{label} has the foreign key {cascade.constraint_name!r} with {cascade.action}, whose "
            "changes the binary log omits",
            "Recreate that foreign key with RESTRICT, and make those changes in the application or in a "
            "trigger. Or upgrade the server and its primary to MySQL 9.6, which logs them.",
        )


def describe_table(connection: Connection, table_name: str, layout: TableLayout) -> TableDescription:
    context = connection.context
    types = {name: item for name, item in layout.columns.items() if isinstance(item, ColumnType)}
    columns = tuple(_build_column(context, name, item) for name, item in types.items())
    return TableDescription(
        TableSchema(context.source_name, table_name, columns, layout.primary_key),
        fetch_size(connection, table_name)[0],
        {name: reason for name, reason in layout.columns.items() if isinstance(reason, str)},
        fallible_columns=frozenset(name for name, item in types.items() if item.is_fallible),
    )


def fetch_size(connection: Connection, table_name: str) -> tuple[int, int]:
    """Return InnoDB's estimates of the table's row count, and of the bytes of one row."""
    if not connection.server.is_mariadb:
        connection.query("SET information_schema_stats_expiry = 0")
    rows = connection.query(
        "SELECT table_name, table_rows, avg_row_length FROM information_schema.tables "
        f"WHERE table_schema = database() AND table_name = {quote_text(table_name)}"
    )
    return next(((count or 0, size or 0) for name, count, size in rows if name == table_name), (0, 0))


def _build_file_pattern(name: str) -> str:
    """In a file name, some letters that are not ASCII are `@` and two characters from a table."""
    return re.sub(
        r"\W",
        lambda match: f"@{ord(match[0]):04x}" if match[0].isascii() else f"@({ord(match[0]):04x}|..)",
        name,
        flags=re.ASCII,
    )


def _resolve_column(definition: str, collation: str, extra: str) -> ColumnType | str:
    try:
        return "it is a virtual column" if "VIRTUAL" in extra else resolve_type(definition, collation)
    except UnsupportedTypeError as error:
        return str(error)


def _build_column(context: Context, name: str, column_type: ColumnType) -> Column:
    return Column(
        name, column_type.sql_type, column_type.get_source_type(context.config.compare_text_by_bytes)
    )


def _fetch_key(connection: Connection, table_name: str) -> tuple[str, tuple[str, ...]]:
    """Return the name and the columns of the first unique index without NULLs. The primary key is first."""
    indexes: dict[str, list[str | None]] = {}
    for row in connection.query(f"SHOW INDEX FROM {quote_name(table_name)}"):
        is_unique, index_name, column_name, is_nullable = not int(row[1]), row[2], row[4], row[9]
        indexes.setdefault(index_name, []).append(column_name if is_unique and not is_nullable else None)
    keys = ((name, tuple(map(str, columns))) for name, columns in indexes.items() if all(columns))
    return next(keys, ("", ()))


def _list_cascades(statement: str) -> Iterator[Cascade]:
    for name, column_list, _, actions in _FOREIGN_KEY_PATTERN.findall(statement):
        column_names = tuple(map(_unquote_name, re.findall(_NAME, column_list)))
        for action in re.findall(r"ON (?:DELETE|UPDATE) (?:CASCADE|SET NULL|SET DEFAULT)", actions):
            yield Cascade(_unquote_name(name), action, column_names)


def _unquote_name(quoted_name: str) -> str:
    return quoted_name[1:-1].replace("``", "`")


def _decode_text(value: str | bytes) -> str:
    return value.decode(errors="replace") if isinstance(value, bytes) else value
