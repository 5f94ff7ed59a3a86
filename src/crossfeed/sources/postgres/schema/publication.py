"""The publication, which selects the tables whose changes the server sends.

Partitions are published as themselves, because a publication through the root omits their truncation.
"""

import time
from collections.abc import Iterable, Sequence
from contextlib import suppress

import psycopg

from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import get_object_name, quote_table_name
from crossfeed.sources.postgres.schema.catalog import Catalog, fetch_catalog
from crossfeed.sources.postgres.schema.tables import GENERATED_COLUMNS_VERSION

_OTHER_TABLES_QUERY = """
SELECT prrelid::int8, prrelid::regclass::text FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
WHERE pubname = %s AND prrelid <> ALL(%s::oid[])
"""
_REMOVAL_TIMEOUT_SECONDS = 5.0


def build_publication_statement(
    connection: Connection, catalog: Catalog, tables: Sequence[TableSchema]
) -> str:
    """Return the SQL that publishes `tables`, which is empty if they are published already."""
    name = get_object_name(connection.context)
    unpublished: dict[int, str] = {}
    for table in tables:
        if (tree := catalog.tables.get(table.name)) is None:
            continue
        members = [(tree.root.oid, quote_table_name(table.name), tree.membership)]
        members += [(child.oid, child.name, child.membership) for child in tree.children]
        unpublished |= {
            oid: text for oid, text, membership in members if not (catalog.publication and membership)
        }
    table_list = ", ".join(f"ONLY {text}" for text in unpublished.values())
    if catalog.publication:
        return table_list and f"ALTER PUBLICATION {name} ADD TABLE {table_list}"
    statement = f"CREATE PUBLICATION {name}" + (table_list and f" FOR TABLE {table_list}")
    if connection.info.server_version >= GENERATED_COLUMNS_VERSION:
        # Without this option, updates fail on a table with a generated column in its replica identity.
        statement += " WITH (publish_generated_columns = stored)"
    return statement


def publish_generated_columns(connection: Connection) -> None:
    """Set the option that an owned publication lacks after `pg_upgrade`. Call only before a new log."""
    name = get_object_name(connection.context)
    if connection.info.server_version >= GENERATED_COLUMNS_VERSION and connection.query(
        "SELECT 1 FROM pg_publication "
        "WHERE pubname = %s AND pubgencols <> 's' AND pg_has_role(pubowner, 'USAGE')",
        [name],
    ):
        connection.query(f"ALTER PUBLICATION {name} SET (publish_generated_columns = stored)")


def add_table(connection: Connection, catalog: Catalog, table: TableSchema) -> bool:
    """Publish `table`, and create the publication if it is missing. Return false after a lock timeout."""
    if build_publication_statement(connection, catalog, [table]):
        # An earlier call may have created the publication, or published a child of the table.
        catalog = fetch_catalog(connection, [table.name]).catalog
    statement = build_publication_statement(connection, catalog, [table])
    return not statement or _try_statement(connection, statement)


def remove_tables(
    connection: Connection, quoted_names: Iterable[str], ignored_errors: Sequence[type[Exception]] = ()
) -> set[str]:
    """Remove tables from the publication, with one lock timeout for all. Return the removed ones."""
    name, removed_names = get_object_name(connection.context), set()
    deadline = time.monotonic() + _REMOVAL_TIMEOUT_SECONDS
    for quoted_name in quoted_names:
        milliseconds = max(1, round(1000 * (deadline - time.monotonic())))
        statement = f"ALTER PUBLICATION {name} DROP TABLE ONLY {quoted_name}"
        with suppress(*ignored_errors):
            if _try_statement(connection, f"SET LOCAL lock_timeout = {milliseconds}; {statement}"):
                removed_names.add(quoted_name)
    return removed_names


def list_other_tables(connection: Connection, catalog: Catalog) -> list[tuple[int, str]]:
    """Return the OID and name of each published table that `catalog` lacks, if the role can remove it."""
    if not (catalog.publication and catalog.publication.is_owned):
        return []
    oids = [relation.oid for tree in catalog.tables.values() for relation in (tree.root, *tree.children)]
    return connection.query(_OTHER_TABLES_QUERY, [get_object_name(connection.context), oids])


def _try_statement(connection: Connection, statement: str) -> bool:
    try:
        connection.query(statement)
    except psycopg.errors.LockNotAvailable:
        return False
    return True


def remove_unpublishable_tables(connection: Connection, tables: Sequence[TableSchema]) -> None:
    """Remove those of `tables` whose updates the publication fails after DDL, if the role owns it."""
    catalog = fetch_catalog(connection, [table.name for table in tables]).catalog
    if not (catalog.publication and catalog.publication.is_owned):
        return
    names = set()
    for tree in catalog.tables.values():
        names |= {child.name for child in tree.children if child.membership and not child.is_publishable}
        leaves = [tree.root] if tree.children else [leaf for leaf in tree.leaves if leaf.kind == "r"]
        if tree.membership and not all(leaf.is_publishable for leaf in leaves):
            names.add(tree.root.name)
    remove_tables(connection, names)


def invalidate_decoder_caches(connection: Connection) -> bool:
    """Make each decoder look up again which tables are published. Return false if the role may not."""
    name = f"crossfeed_{connection.context.pipeline_id}_invalidation"
    try:
        connection.fetch_results(f"CREATE PUBLICATION {name}; DROP PUBLICATION {name}")
    except psycopg.Error:  # Also from an event trigger. A lost connection fails the next request.
        return False
    return True


def drop_publication(connection: Connection) -> None:
    """Drop the publication, unless another role created it."""
    name = get_object_name(connection.context)
    if connection.query(
        "SELECT 1 FROM pg_publication WHERE pubname = %s AND pg_has_role(pubowner, 'USAGE')", [name]
    ):
        connection.query(f"DROP PUBLICATION IF EXISTS {name}")
