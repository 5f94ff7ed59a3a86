"""Estimates for the choice of an access path, from the catalog and a sample of a table's pages."""

from collections.abc import Iterator

from crossfeed.model.schema import TableProfile, TableSchema
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import quote_column_name
from crossfeed.sources.postgres.reads.backfill import fetch_page_count, format_sample
from crossfeed.sources.postgres.schema.catalog import Catalog, fetch_catalog
from crossfeed.sources.postgres.schema.tables import check_table, list_unusable_schemas
from crossfeed.sources.postgres.values.key_arrays import is_key_type
from crossfeed.sources.postgres.values.predicates import format_predicate
from crossfeed.sources.postgres.values.types import (
    FIXED_WIDTH_TYPES,
    CatalogType,
    ColumnType,
    find_base_type,
    find_enum_type,
    is_decimal_type,
)

_SAMPLE_PAGE_COUNT = 500
_SAMPLE_TIMEOUT_SECONDS = 60
_ROW_HEADER_SIZE, _FIELD_HEADER_SIZE = 7, 4
# A value is stored out of line only if it is larger than the pointer that replaces it.
_MAX_INLINE_PRECISION = 22
_INDEXED_COLUMNS_QUERY = """
SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
    JOIN pg_class i ON i.oid = indexrelid JOIN pg_am ON pg_am.oid = i.relam
WHERE indrelid = ANY(%(oids)s::oid[]) AND indisvalid AND amname IN ('btree', 'hash')
    AND indcollation[0] = attcollation
    AND (indpred IS NULL OR pg_get_expr(indpred, indrelid) = format('(%%I IS NOT NULL)', attname))
GROUP BY attname HAVING count(DISTINCT indrelid) = cardinality(%(oids)s::oid[])
"""
# The setting exists up to PostgreSQL 16, and is in minutes.
_SNAPSHOT_AGE_QUERY = """
SELECT 60 * setting::int FROM pg_settings WHERE name = 'old_snapshot_threshold' AND setting <> '-1'
"""


def profile_table(connection: Connection, table: TableSchema) -> TableProfile:
    """Implement `Source.profile_table`."""
    catalog = fetch_catalog(connection, [table.name]).catalog
    catalog_table = check_table(connection, catalog, table.name)
    all_types, leaf_oids = (
        catalog.resolve_column_types(table.name),
        [leaf.oid for leaf in catalog_table.leaves],
    )
    types = {name: all_types[name] for name in table.arrow_schema.names if name in all_types}
    page_count = fetch_page_count(connection, leaf_oids)
    [(row_count, passing_count, value_size)] = connection.query(
        f"SELECT count(*), count(*) FILTER (WHERE {format_predicate(connection, table, types)}), "
        f"avg({' + '.join(_format_size(*item) for item in types.items())})::float8 "
        f"FROM {format_sample(table, min(1, _SAMPLE_PAGE_COUNT / max(page_count, 1)))}",
        timeout=_SAMPLE_TIMEOUT_SECONDS,
    )
    indexed_names = {name for (name,) in connection.query(_INDEXED_COLUMNS_QUERY, {"oids": leaf_oids})}
    age_limits = [seconds for (seconds,) in connection.query(_SNAPSHOT_AGE_QUERY)]
    # A query in an earlier snapshot would silently omit a child that has left the table since.
    can_look_up = (
        not catalog_table.children
        and all(is_key_type(all_types[name]) for name in catalog_table.key)
        and not list_unusable_schemas(connection, _iterate_lookup_types(catalog, table))
    )
    return TableProfile(
        row_size=_ROW_HEADER_SIZE + _FIELD_HEADER_SIZE * len(types) + (value_size or 8 * len(types)),
        selectivity=passing_count / row_count if row_count else 1.0,
        has_partial_updates=has_partial_updates(catalog, table),
        history_seconds=min([connection.context.config.max_log_delay, *age_limits]) if can_look_up else 0.0,
        indexed_columns=frozenset(
            name
            for name in indexed_names & types.keys()
            if is_key_type(types[name]) and (connection.stores_utf8 or types[name].sql_type != "VARCHAR")
        ),
        has_session_history=True,
    )


def _iterate_lookup_types(catalog: Catalog, table: TableSchema) -> Iterator[CatalogType]:
    """Yield the types that the SQL of a lookup in `table` may name."""
    for name, column in catalog.tables[table.name].columns.items():
        if name not in table.value_names:
            continue
        if enum_type := find_enum_type(column.type_oid, catalog.types):
            yield enum_type
        elif is_key_type(catalog.resolve_column_type(column)):
            yield find_base_type(column.type_oid, catalog.types)


def has_partial_updates(catalog: Catalog, table: TableSchema) -> bool:
    columns = catalog.tables[table.name].columns
    return any(
        _can_be_out_of_line(column_type, find_base_type(columns[name].type_oid, catalog.types))
        for name, column_type in catalog.resolve_column_types(table.name).items()
        if name in table.arrow_schema.names and name not in table.primary_key
    )


def _can_be_out_of_line(column_type: ColumnType, base_type: CatalogType) -> bool:
    """Return whether the log can omit an unchanged value of the type.

    A length limit, a storage mode or a replica identity is no guarantee, since it can change without a gap.
    """
    if is_decimal_type(column_type.sql_type):
        return get_arrow_type(column_type.sql_type).precision > _MAX_INLINE_PRECISION
    has_fixed_width = column_type.sql_type in (*FIXED_WIDTH_TYPES, "UUID", "INTERVAL")
    return not (has_fixed_width or base_type.kind == "e")


def _format_size(name: str, column_type: ColumnType) -> str:
    """Neither function reads a value that is stored out of line."""
    value = quote_column_name(name)
    size = f"octet_length({value}::text)" if column_type.sql_type == "VARCHAR" else f"pg_column_size({value})"
    return f"coalesce({size}, 0)::int8"
