"""Column lists and row filters in the publication, for `filter_publication = true`.

PostgreSQL accepts any of them, and then fails each UPDATE and DELETE unless the list includes the replica
identity and the filter uses only that identity. So only those that satisfy this today are made.

Replacing one gives the table a new row in the publication, as does removing the table and adding it later,
which loses changes. To tell the two apart, the same transaction records the replacement in the publication's
comment.
"""

import logging
import re
from collections.abc import Collection, Sequence

import msgspec
import psycopg
from msgspec.structs import replace
from psycopg import sql

from crossfeed.model.schema import TableSchema
from crossfeed.model.types import quote_identifier
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import get_object_name, quote_table_name
from crossfeed.sources.postgres.reads.profile import has_partial_updates
from crossfeed.sources.postgres.schema.catalog import Catalog, PublishedFilter, fetch_catalog
from crossfeed.sources.postgres.values.predicates import format_predicate
from crossfeed.sources.postgres.values.types import FIRST_USER_OID
from crossfeed.sources.warehouse import join_identifiers

FILTERS_VERSION = 150000
"""The first server version that has column lists and row filters."""

_MEMBERSHIP_QUERY = """
SELECT r.oid::int8 FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
WHERE pubname = %s AND prrelid = %s
"""
_FILTER_QUERY = "SELECT prattrs::int2[], prqual::text FROM pg_publication_rel WHERE oid = %s"
_logger = logging.getLogger(__name__)


def update_filters(
    connection: Connection, tables: Sequence[TableSchema], skipped_names: Collection[str]
) -> list[str]:
    """Give each of the published `tables` the filter that the configuration asks for, or none.

    Return the names of those that keep their filter because of a lock timeout.
    """
    locked_names = []
    catalog = fetch_catalog(connection, [table.name for table in tables]).catalog
    membership_oids = {name: item.membership.oid for name, item in catalog.tables.items() if item.membership}
    filters = {oid: catalog.get_filter(name) for name, oid in membership_oids.items()}
    for table in tables:
        if table.name not in membership_oids or table.name in skipped_names:
            continue
        current = filters.pop(oid := membership_oids[table.name])
        chosen = PublishedFilter(current.first_oid)
        if connection.context.config.filter_publication:
            chosen = _choose_filter(connection, catalog, table, chosen)
        if chosen != current:
            try:
                oid = _replace_filter(connection, catalog, table, chosen, filters)
            except psycopg.errors.LockNotAvailable:
                connection.query("ROLLBACK")
                locked_names.append(table.name)
                chosen = current
            except psycopg.errors.FeatureNotSupported as error:  # A user-defined collation, for example.
                _logger.warning("%s has no row filter: %s", table.label, error.diag.message_detail)
                connection.query("ROLLBACK")
                chosen = _resolve_columns(catalog, table, replace(chosen, condition="true"))
                if chosen != current:
                    oid = _replace_filter(connection, catalog, table, chosen, filters)
        filters[oid] = chosen
    return locked_names


def is_filter_sufficient(connection: Connection, catalog: Catalog, table: TableSchema) -> bool:
    """Return whether the published `table` has all of its columns and needed rows in the log."""
    current = catalog.get_filter(table.name)
    return (
        _has_current_columns(connection, catalog, table)
        and set(table.value_names) <= set(current.columns or table.value_names)
        and not omits_needed_rows(connection, catalog, table)
    )


def omits_needed_rows(connection: Connection, catalog: Catalog, table: TableSchema) -> bool:
    """Return whether `table` has another row filter than `update_filters` would give it.

    A capture that was paused, and has been fenced since, can still replace a filter when it resumes.
    """
    current = catalog.get_filter(table.name)
    return current.condition != "true" and (
        not connection.context.config.filter_publication
        or current.condition != _choose_filter(connection, catalog, table, PublishedFilter(0)).condition
    )


def _choose_filter(
    connection: Connection, catalog: Catalog, table: TableSchema, unfiltered: PublishedFilter
) -> PublishedFilter:
    catalog_table = catalog.tables[table.name]
    root, columns = catalog_table.root, catalog_table.columns
    inheriting_oids = {
        item.oid for tree in catalog.tables.values() if len(tree.relations) > 1 for item in tree.relations
    }
    if root.oid in inheriting_oids or not catalog_table.is_filterable:
        return unfiltered
    is_full = root.replica_identity == "f"
    identity = set(columns if is_full else root.identity_key)
    listed = identity | set(table.value_names)
    # A row that begins to pass is sent as an insert, which lacks its unchanged values unless they are logged.
    can_filter_rows = is_full or not has_partial_updates(catalog, table)
    types = {
        name: column_type
        for name, column_type in catalog.resolve_column_types(table.name).items()
        if can_filter_rows and name in identity and columns[name].type_oid < FIRST_USER_OID
    }
    chosen = replace(
        unfiltered,
        columns=() if listed == set(columns) else tuple(sorted(listed)),
        condition=format_predicate(connection, table, types),
    )
    return _resolve_columns(catalog, table, chosen)


def _resolve_columns(catalog: Catalog, table: TableSchema, published: PublishedFilter) -> PublishedFilter:
    """Return `published` with the present number of each column whose name occurs in it."""
    column_numbers = {
        name: column.number
        for name, column in catalog.tables[table.name].columns.items()
        if name in published.columns or quote_identifier(name) in published.condition
    }
    return replace(published, column_numbers=column_numbers)


def _has_current_columns(connection: Connection, catalog: Catalog, table: TableSchema) -> bool:
    """Return whether the names in the filter of `table` still stand for the columns that the server uses."""
    current, membership = catalog.get_filter(table.name), catalog.tables[table.name].membership
    numbers = _resolve_columns(catalog, table, current).column_numbers
    if current.column_numbers or not (numbers and membership):
        return current.column_numbers == numbers
    # An earlier release recorded no numbers. The expression tree has the columns in the order of the text.
    offsets = sorted((current.condition.find(quote_identifier(name)), numbers[name]) for name in numbers)
    expected_numbers = [str(number) for offset, number in offsets if offset >= 0]
    return any(
        set(listed_numbers or ()) == {numbers.get(name) for name in current.columns}
        and list(dict.fromkeys(re.findall(r":varattno (\d+)", tree or ""))) == expected_numbers
        for listed_numbers, tree in connection.query(_FILTER_QUERY, [membership.oid])
    )


def _replace_filter(
    connection: Connection,
    catalog: Catalog,
    table: TableSchema,
    new: PublishedFilter,
    other_filters: dict[int, PublishedFilter],
) -> int:
    """Return the OID of the table's new row in the publication."""
    name, quoted_table = get_object_name(connection.context), quote_table_name(table.name)
    column_list = f"({join_identifiers(new.columns)})" if new.columns else ""
    row_filter = f"WHERE ({new.condition})" if new.condition != "true" else ""
    connection.query(
        f"BEGIN; ALTER PUBLICATION {name} DROP TABLE ONLY {quoted_table}; "
        f"ALTER PUBLICATION {name} ADD TABLE ONLY {quoted_table} {column_list} {row_filter}"
    )
    [(oid,)] = connection.query(_MEMBERSHIP_QUERY, [name, catalog.tables[table.name].root.oid])
    comment = sql.Literal(msgspec.json.encode(other_filters | {oid: new}).decode())
    connection.query(f"COMMENT ON PUBLICATION {name} IS {comment.as_string(connection)}; COMMIT")
    return oid
