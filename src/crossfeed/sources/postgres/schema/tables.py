"""Description of a table for the planner, and the conditions under which it can be captured."""

import difflib
from collections.abc import Iterable, Sequence

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import TableDescription, TableSchema
from crossfeed.model.types import covers_source_type, quote_identifier
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import (
    DEFAULT_SCHEMA,
    TABLE_OID_COLUMN,
    format_table_name,
    quote_table_name,
)
from crossfeed.sources.postgres.schema.catalog import Catalog, CatalogColumn, CatalogTable, fetch_catalog
from crossfeed.sources.postgres.values.decoding import is_fallible
from crossfeed.sources.postgres.values.types import (
    FIRST_USER_OID,
    VARCHAR_OID,
    CatalogType,
    find_base_type,
    iterate_members,
)

GENERATED_COLUMNS_VERSION = 180000
"""The first server version that can publish stored generated columns."""

_RELATION_KINDS = {"v": "a view", "m": "a materialized view", "f": "a foreign table"}
_ASCII_COLUMNS_QUERY = """
SELECT attname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation
WHERE attrelid = %s AND coalesce(collctype, to_jsonb(c) ->> 'colllocale') IN ('C', 'POSIX')
"""
_NAMES_QUERY = """
SELECT nspname, relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND nspname !~ '^pg_' AND nspname <> 'information_schema'
  AND (lower(nspname COLLATE "C") = lower(%(schema)s COLLATE "C")
       OR lower(relname COLLATE "C") = lower(%(table)s COLLATE "C"))
"""
_DROPPED_QUERY = "SELECT 1 FROM pg_attribute WHERE attrelid = %s AND attisdropped"
# Scales the last analyzed row density to the current size, as PostgreSQL's planner does. pg_relation_size
# would wait for an exclusive lock.
_ROW_COUNT_QUERY = """
SELECT coalesce(sum(CASE WHEN reltuples > 0 AND relpages > 0
    THEN reltuples / relpages * size / block_size ELSE size / (28 + 12 * relnatts) END), 0)::bigint
FROM pg_class, CAST(current_setting('block_size') AS int8) AS block_size, LATERAL (
    SELECT CASE WHEN oid IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock')
        THEN relpages * block_size ELSE pg_relation_size(oid) END) AS sizes(size)
WHERE oid = ANY(%s::oid[])
"""
_UNUSABLE_SCHEMA_QUERY = """
SELECT DISTINCT typnamespace::regnamespace::text FROM pg_type
WHERE oid = ANY(%s::oid[]) AND NOT has_schema_privilege(typnamespace, 'USAGE')
"""


def describe_table(connection: Connection, name_parts: Sequence[str]) -> TableDescription:
    """Implement `Source.describe_table`."""
    name = _resolve_table_name(connection, name_parts)
    catalog = fetch_catalog(connection, [name]).catalog
    table = check_table(connection, catalog, name)
    columns, unsupported_columns = [], {}
    for column_name, column in table.columns.items():
        if reason := get_unsupported_reason(connection, column):
            unsupported_columns[column_name] = reason
        elif table.key or column_name != TABLE_OID_COLUMN:
            columns.append(catalog.describe_column(name, column_name))
    [(row_count,)] = connection.query(_ROW_COUNT_QUERY, [[leaf.oid for leaf in table.leaves]])
    schema = TableSchema(connection.context.source_name, name, tuple(columns), table.key)
    varchar_columns = frozenset(
        n for n, c in table.columns.items() if find_base_type(c.type_oid, catalog.types).oid == VARCHAR_OID
    )
    types = catalog.resolve_column_types(name)
    fallible_columns = frozenset(column.name for column in columns if is_fallible(types[column.name]))
    return TableDescription(
        schema,
        row_count,
        unsupported_columns,
        fallible_columns=fallible_columns,
        varchar_columns=varchar_columns,
        ascii_columns=frozenset(item for (item,) in connection.query(_ASCII_COLUMNS_QUERY, [table.root.oid])),
    )


def get_unsupported_reason(connection: Connection, column: CatalogColumn) -> str | None:
    """Return why `column` cannot be captured, if it cannot."""
    if column.generated == "v":
        return "virtual generated columns are not in PostgreSQL's log"
    if column.generated and connection.info.server_version < GENERATED_COLUMNS_VERSION:
        return "generated columns are not in the log before PostgreSQL 18"
    return None


def check_table(connection: Connection, catalog: Catalog, name: str) -> CatalogTable:
    """Return the table `name`. Raise `ConfigError` unless it can be published safely and read by key."""
    prefix = f"{connection.context.label}: table {name!r}"
    if (table := catalog.tables.get(name)) is None:
        raise ConfigError(f"{prefix} does not exist", "Correct the table's name in the view's SQL.")
    for relation in table.leaves:
        if relation.kind != "r":
            kind = _RELATION_KINDS.get(relation.kind, "not a table")
            raise ConfigError(
                f"{prefix} has no change log, because {relation.name} is {kind}",
                "Use the underlying tables in the view's SQL.",
            )
        if relation.persistence != "p":
            raise ConfigError(
                f"{prefix} has no change log, because {relation.name} is unlogged",
                f"Run: ALTER TABLE {relation.name} SET LOGGED;",
            )
    key = table.local_key
    if not key and table.root.kind == "p":
        raise ConfigError(
            f"{prefix} is partitioned and has no primary key, or only a deferrable one. A new partition "
            "does not inherit REPLICA IDENTITY FULL, so publishing would fail its updates and deletes",
            f"Run: ALTER TABLE {quote_table_name(name)} ADD PRIMARY KEY (...); or read each partition.",
        )
    if table.root.kind == "p" and not (
        table.root.primary_key or connection.context.config.allow_partitions_without_primary_key
    ):
        raise ConfigError(
            f"{prefix} is partitioned and has no primary key. A new partition does not inherit REPLICA "
            "IDENTITY USING INDEX, so publishing would fail its updates and deletes",
            f"Run: ALTER TABLE {quote_table_name(name)} ADD PRIMARY KEY "
            f"({', '.join(map(quote_identifier, key))}); or, if the transaction that creates a partition "
            "always sets its replica identity, set allow_partitions_without_primary_key = true.",
        )
    if not key and (unidentified := [leaf for leaf in table.leaves if not table.can_identify_rows(leaf)]):
        raise ConfigError(
            f"{prefix} has no primary key, or only a deferrable one",
            f"Run: ALTER TABLE {quote_table_name(name)} ADD PRIMARY KEY (...); or set REPLICA IDENTITY "
            "USING INDEX to a unique index on NOT NULL columns. If rows can repeat, run: "
            f"ALTER TABLE {unidentified[0].name} REPLICA IDENTITY FULL;",
        )
    for child in table.children:
        if not table.can_identify_rows(child):
            raise ConfigError(
                f"{prefix} has the inheritance child {child.name}, which lacks its primary key",
                f"Run: ALTER TABLE {child.name} ADD PRIMARY KEY ({', '.join(map(quote_identifier, key))});",
            )
    for column_name in key:
        column = table.columns[column_name]
        base_type, reason = (
            find_base_type(column.type_oid, catalog.types),
            get_unsupported_reason(connection, column),
        )
        if base_type.kind == "c" or not base_type.has_binary_format:
            reason = f"the type {column.type_name} is not supported in a key"
        if reason:
            raise ConfigError(
                f"{prefix} has the key column {column_name!r}, which cannot be read: {reason}",
                "Set REPLICA IDENTITY USING INDEX to a unique index on other NOT NULL columns.",
            )
    declared = connection.context.config.tables.get(name)
    for column_name, sql_type in declared.columns.items() if declared else ():
        column_type = catalog.resolve_column_types(name).get(column_name)
        # A dropped column has no name, so any that is missing may be that one.
        if column_type is None and table.membership and connection.query(_DROPPED_QUERY, [table.root.oid]):
            continue
        if column_type is None or column_type.sql_type != sql_type:
            raise ConfigError(
                f"{prefix} has no column {column_name!r} that can be read as {sql_type}",
                f"Under tables.{name}.columns, declare only numeric columns, as DECIMAL(precision, scale).",
            )
    _check_replica_identity(prefix, table)
    has_column_list = (
        connection.context.config.filter_publication and table.is_filterable and table.root.identity_key
    )
    check_binary_formats(
        connection, catalog, name, table.root.identity_key if has_column_list else table.columns
    )
    return table


def check_source_types(label: str, catalog: Catalog, table: TableSchema) -> None:
    """Raise `ConfigError` if the views that read `table` must learn of a change, such as a new enum value."""
    for column in table.value_columns:
        actual = catalog.describe_column(table.name, column.name)
        if not covers_source_type(column.source_type, actual.source_type):
            raise ConfigError(
                f"{label}: the type or the collation of column {column.name!r} of table {table.name!r} has "
                "changed, and capture waits until the coordinator has updated the views"
            )


def check_binary_formats(
    connection: Connection, catalog: Catalog, table_name: str, column_names: Iterable[str]
) -> None:
    """The log has a value's text only if its own type has no binary format, and fails for a nested one."""
    for name in column_names:
        column = catalog.tables[table_name].columns[name]
        base_type = find_base_type(column.type_oid, catalog.types)
        unsendable = [
            item for item in iterate_members(base_type.oid, catalog.types) if not item.has_binary_format
        ]
        if base_type.has_binary_format and unsendable and not get_unsupported_reason(connection, column):
            raise ConfigError(
                f"{connection.context.label}: table {table_name!r} has the column {name!r}, whose values "
                f"would end the log of every table, because {column.type_name} contains "
                f"{unsendable[-1].qualified_name}, which has no binary format",
                "Change the column's type to text or text[]. If no view uses it, filter_publication = true "
                "omits it, unless the table has partitions, children, generated columns or a FULL identity.",
            )


def list_unusable_schemas(connection: Connection, types: Iterable[CatalogType]) -> list[str]:
    """Return the schemas of `types` on which the role lacks USAGE. No query can name such a type."""
    oids = [item.oid for item in types if item.oid >= FIRST_USER_OID]
    return [schema for (schema,) in connection.query(_UNUSABLE_SCHEMA_QUERY, [oids])] if oids else []


def _check_replica_identity(prefix: str, table: CatalogTable) -> None:
    for leaf in table.leaves:
        if leaf.replica_identity == "f":
            if not leaf.has_virtual_column:
                continue
            problem = "is FULL and includes a virtual generated column, so publishing would fail its updates"
        elif not leaf.identity_key:
            problem = "is NOTHING or a missing index, so publishing would fail its updates and deletes"
        elif not set(table.local_key) <= set(leaf.identity_key):
            problem = f"does not include the key ({', '.join(table.local_key)})"
        else:
            continue
        raise ConfigError(
            f"{prefix} cannot be captured: the replica identity of {leaf.name} {problem}",
            f"Run: ALTER TABLE {leaf.name} REPLICA IDENTITY DEFAULT;",
        )


def _resolve_table_name(connection: Connection, name_parts: Sequence[str]) -> str:
    label, written_name = connection.context.label, ".".join(name_parts)
    if len(name_parts) not in (1, 2):
        raise ConfigError(
            f"{label}: {written_name!r} is not a table name", "Write SOURCE.TABLE or SOURCE.SCHEMA.TABLE."
        )
    schema, table = (DEFAULT_SCHEMA, *name_parts)[-2:]
    candidates = connection.query(_NAMES_QUERY, {"schema": schema, "table": table})
    matches = [
        pair for pair in candidates if (pair[0].lower(), pair[1].lower()) == (schema.lower(), table.lower())
    ]
    if (schema, table) in matches:
        return format_table_name(schema, table)
    names = sorted(format_table_name(*pair) for pair in matches)
    if len(names) == 1:
        return names[0]
    if names:
        raise ConfigError(
            f"{label}: table name {written_name!r} is ambiguous", f"Write one of: {', '.join(names)}."
        )
    similar_tables = difflib.get_close_matches(table, {pair[1] for pair in candidates})
    names = sorted(format_table_name(*pair) for pair in candidates if pair[1] in similar_tables)
    raise ConfigError(
        f"{label}: table {written_name!r} does not exist in database {connection.info.dbname!r}",
        f"Did you mean {' or '.join(names)}?" if names else "Correct the table's name in the view's SQL.",
    )
