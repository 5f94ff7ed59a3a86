"""The server settings and grants that capture needs."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from crossfeed.model.errors import ConfigError, ProblemList
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import quote_identifier
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import get_object_name, parse_table_name, quote_table_name
from crossfeed.sources.postgres.failover.synchronous_standby import check_standby_names
from crossfeed.sources.postgres.providers import format_replication_grant, format_setting_fix
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.schema.publication import build_publication_statement
from crossfeed.sources.postgres.schema.publication_filters import FILTERS_VERSION
from crossfeed.sources.postgres.schema.tables import (
    check_binary_formats,
    check_source_types,
    check_table,
    get_unsupported_reason,
    list_unusable_schemas,
)

# Earlier releases of these major versions decode concurrent transactions with stale catalog caches.
_MIN_MINOR_VERSIONS = {14: 18, 15: 13, 16: 9, 17: 5}
# Amazon RDS grants replication through a role instead of the role attribute.
_SERVER_QUERY = """
SELECT current_setting('wal_level'), current_setting('max_replication_slots')::int,
    current_setting('max_wal_senders')::int,
    (SELECT count(*) FROM pg_replication_slots WHERE slot_name <> %s),
    (SELECT bool_or(CASE WHEN rolname = current_user THEN rolsuper OR rolreplication
                         ELSE pg_has_role(oid, 'USAGE') END)
     FROM pg_roles WHERE rolname IN (current_user, 'rds_replication'))
"""
_PRIVILEGES_QUERY = """
SELECT has_schema_privilege(relnamespace, 'USAGE'),
    (SELECT bool_and(has_column_privilege(c.oid, number, 'SELECT')) FROM unnest(%s::int2[]) AS number),
    row_security_active(oid),
    (SELECT bool_and(pg_has_role(relowner, 'USAGE')) FROM pg_class WHERE oid = ANY(%s::oid[])),
    has_database_privilege(current_database(), 'CREATE')
FROM pg_class c WHERE oid = %s
"""


def check_prerequisites(connection: Connection, catalog: Catalog, tables: Sequence[TableSchema]) -> None:
    """Implement `Source.check_prerequisites`."""
    problems, usable_tables = _find_problems(connection, catalog, tables)
    for table in usable_tables:
        for problem in find_missing_privileges(connection, catalog, table, usable_tables):
            problems.add(problem)
    problems.raise_errors()


def list_warnings(connection: Connection) -> list[str]:
    """Implement `Source.list_warnings`."""
    warnings = []
    if connection.query("SHOW max_slot_wal_keep_size") == [("-1",)]:
        warnings.append(
            "max_slot_wal_keep_size is -1, so the slot's WAL can fill the server's disk while Crossfeed is "
            "stopped. Set it to what the disk can hold. Past that, the views are repaired."
        )
    return warnings


def check_server_and_columns(connection: Connection, catalog: Catalog, tables: Sequence[TableSchema]) -> None:
    """Like `check_prerequisites`, without the privileges on `tables`."""
    _find_problems(connection, catalog, tables)[0].raise_errors()


def _find_problems(
    connection: Connection, catalog: Catalog, tables: Sequence[TableSchema]
) -> tuple[ProblemList, list[TableSchema]]:
    """Return the problems other than privileges on `tables`, and the tables that have none of their own."""
    problems = ProblemList(_find_server_problems(connection))
    with problems.collect():
        check_standby_names(connection)
    label, name = connection.context.label, get_object_name(connection.context)
    if catalog.publication and not catalog.publication.has_required_options:
        statement = build_publication_statement(connection, replace(catalog, publication=None), tables)
        problems.add(
            ConfigError(
                f"{label}: publication {name} has options that omit changes or hide partitions",
                f"Run: DROP PUBLICATION {name}; {statement};",
            )
        )
    is_foreign = catalog.publication and not catalog.publication.is_owned
    if connection.context.config.filter_publication and (
        is_foreign or connection.info.server_version < FILTERS_VERSION
    ):
        problems.add(
            ConfigError(
                f"{label}: filter_publication needs PostgreSQL 15 or later, and ownership of {name}",
                "Remove filter_publication from the source, or let Crossfeed manage the publication.",
            )
        )
    usable_tables = []
    for table in tables:
        with problems.collect():
            _check_columns(connection, catalog, table)
            usable_tables.append(table)
    return problems, usable_tables


def _find_server_problems(connection: Connection) -> Iterator[ConfigError]:
    label, role = connection.context.label, quote_identifier(connection.info.user)
    [(wal_level, slot_limit, sender_limit, other_slot_count, can_replicate)] = connection.query(
        _SERVER_QUERY, [get_object_name(connection.context)]
    )
    major, minor = divmod(connection.info.server_version, 10_000)
    if minor < _MIN_MINOR_VERSIONS.get(major, 0):
        yield ConfigError(
            f"{label}: PostgreSQL {major}.{minor} loses changes to a table that is published while a "
            "transaction writes to it",
            f"Upgrade the server to PostgreSQL {major}.{_MIN_MINOR_VERSIONS[major]} or later.",
        )
    if wal_level != "logical":
        yield ConfigError(
            f"{label}: wal_level is {wal_level!r}, and capture needs 'logical'",
            format_setting_fix(connection, "wal_level", "logical"),
        )
    if sender_limit == 0:
        yield ConfigError(
            f"{label}: max_wal_senders is 0",
            format_setting_fix(connection, "max_wal_senders", "10"),
        )
    if not can_replicate:
        yield ConfigError(
            f"{label}: role {role} may not replicate", format_replication_grant(connection, role)
        )
    if other_slot_count >= slot_limit:
        yield ConfigError(
            f"{label}: no replication slot is free (max_replication_slots is {slot_limit})",
            "Drop an unused slot with pg_drop_replication_slot, or raise the limit. "
            + format_setting_fix(connection, "max_replication_slots", str(slot_limit + 4)),
        )


def _check_columns(connection: Connection, catalog: Catalog, table: TableSchema) -> None:
    catalog_table = check_table(connection, catalog, table.name)
    prefix = f"{connection.context.label}: table {table.name!r}"
    hint = "Give the table the same definition on every shard. A running pipeline then rebuilds its views."
    if set(catalog_table.key) != set(table.primary_key):
        raise ConfigError(f"{prefix} has the key {catalog_table.key}, not {table.primary_key}", hint)
    for column in table.value_columns:
        if (catalog_column := catalog_table.columns.get(column.name)) is None:
            raise ConfigError(f"{prefix} has no column {column.name!r}", hint)
        if reason := get_unsupported_reason(connection, catalog_column):
            raise ConfigError(
                f"{prefix} has the column {column.name!r}, which cannot be read: {reason}", hint
            )
        for leaf in catalog_table.list_generating_leaves(column.name):
            raise ConfigError(
                f"{prefix} has the column {column.name!r}, which is generated in {leaf.name}, and "
                "generated columns are not in the log before PostgreSQL 18",
                f"Detach {leaf.name}, run: ALTER TABLE {leaf.name} ALTER {quote_identifier(column.name)} "
                "DROP EXPRESSION; and attach it again. Or remove the column from the views.",
            )
        column_type = catalog.resolve_column_type(catalog_column)
        if column_type.sql_type != column.type:
            raise ConfigError(
                f"{prefix} has {column.name!r} as {column_type.sql_type}, not {column.type}", hint
            )
    check_binary_formats(connection, catalog, table.name, table.value_names)
    check_source_types(connection.context.label, catalog, table)
    membership = catalog_table.membership
    if membership and membership.is_filtered and catalog.get_filter(table.name).first_oid == membership.oid:
        name, quoted_table = get_object_name(connection.context), quote_table_name(table.name)
        raise ConfigError(
            f"{prefix} is published with a row filter or a column list",
            f"Run: ALTER PUBLICATION {name} DROP TABLE {quoted_table}; "
            f"ALTER PUBLICATION {name} ADD TABLE {quoted_table};",
        )


def find_missing_privileges(
    connection: Connection, catalog: Catalog, table: TableSchema, tables: Sequence[TableSchema]
) -> Iterator[ConfigError]:
    catalog_table = catalog.tables[table.name]
    role = quote_identifier(connection.info.user)
    prefix = f"{connection.context.label}: role {role}"
    numbers = [catalog_table.columns[name].number for name in table.value_names]
    unpublished_oids = [child.oid for child in catalog_table.children if not child.membership]
    unpublished_oids += [] if catalog_table.membership else [catalog_table.root.oid]
    [(has_usage, can_select, has_row_security, is_owner, can_create)] = connection.query(
        _PRIVILEGES_QUERY, [numbers, unpublished_oids, catalog_table.root.oid]
    )
    if not has_usage:
        schema = quote_identifier(parse_table_name(table.name)[0])
        yield ConfigError(
            f"{prefix} may not use schema {schema}", f"Run: GRANT USAGE ON SCHEMA {schema} TO {role};"
        )
    for schema in list_unusable_schemas(connection, catalog.find_key_enums(table).values()):
        yield ConfigError(
            f"{prefix} may not use schema {schema}, which has the type of a key of table {table.name!r}",
            f"Run: GRANT USAGE ON SCHEMA {schema} TO {role};",
        )
    if not can_select:
        yield ConfigError(
            f"{prefix} may not read table {table.name!r}",
            f"Run: GRANT SELECT ON {quote_table_name(table.name)} TO {role};",
        )
    if has_row_security:
        yield ConfigError(
            f"{prefix} is subject to row-level security on table {table.name!r}, so backfill would omit rows",
            f"Run: ALTER ROLE {role} BYPASSRLS;",
        )
    can_publish = is_owner and (catalog.publication.is_owned if catalog.publication else can_create)
    if unpublished_oids and not can_publish:
        yield ConfigError(
            f"{prefix} may not publish table {table.name!r}, which takes ownership of the table and "
            "CREATE on the database",
            f"Run as the table's owner: {build_publication_statement(connection, catalog, tables)};",
        )
