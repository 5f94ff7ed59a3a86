"""Verification that a query has read the relations and columns that the log follows.

A query identifies them by name, and the log by OID. DDL can swap two names or attach a partition, and revert
that before the catalog is next compared. So a reader locks the table and checks what the names stand for. The
lock blocks every rename except that of a schema, and no attachment. But a query locks each relation that it
reads, so the transaction's own locks show any other one afterwards.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from psycopg import pq, sql

from crossfeed.model.errors import TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import parse_table_name, quote_column_name, quote_table_name
from crossfeed.sources.postgres.schema.catalog import Catalog

# Unlike pg_class, pg_identify_object knows a relation that is newer than the transaction's snapshot.
_OTHER_RELATIONS_QUERY = """
SELECT relation FROM pg_locks, pg_identify_object('pg_class'::regclass, relation, 0)
WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation NOT IN ({oids})
  AND relation NOT IN (SELECT relid FROM pg_partition_ancestors({root_oid}::oid))
  AND type IN ('table', 'foreign table', 'view', 'materialized view') AND schema <> 'pg_catalog'
  AND {condition}
"""
_REWRITTEN_QUERY = (
    "SELECT 1 FROM pg_class WHERE oid = ANY(%s::oid[]) AND relfilenode <> pg_relation_filenode(oid)"
)


@contextmanager
def lock_table(
    connection: Connection, catalog: Catalog, table: TableSchema, allows_new_partitions: bool = False
) -> Iterator[str]:
    """Yield the SQL condition that limits a query of `table` to its relations in `catalog`.

    Raise `TransientError` if a query may have read anything else. Unless `connection` is in a transaction,
    the block runs in a new one. `allows_new_partitions` is for a read that no log continues.
    """
    tree, quoted_table = catalog.tables[table.name], quote_table_name(table.name)
    is_idle = connection.info.transaction_status == pq.TransactionStatus.IDLE
    *_, described, privilege = connection.fetch_results(
        f"{'BEGIN;' if is_idle else ''} "
        f"SELECT {', '.join(map(quote_column_name, table.value_names))} FROM {quoted_table} LIMIT 0; "
        f"SELECT has_column_privilege({tree.root.oid}::oid, 'tableoid', 'SELECT')"
    )
    prefix = f"{connection.context.label}: table {table.name!r}"
    if not has_expected_columns(described, catalog, table):
        raise TransientError(f"{prefix} or one of its columns was renamed during a scan")
    is_limited = privilege.get_value(0, 0) == b"t" and not allows_new_partitions
    yield format_oid_condition([relation.oid for relation in tree.relations]) if is_limited else "true"
    query = format_other_relations_query(connection, catalog, table, is_limited or allows_new_partitions)
    if connection.fetch_results(f"{query}; {'COMMIT' if is_idle else ''}")[0].ntuples:
        raise TransientError(f"{prefix} was renamed, or gained a partition or child, during a scan")


def format_oid_condition(oids: list[int]) -> str:
    """Return the SQL condition for the rows of the relations `oids`.

    The planner would copy an IN list for each partition. It evaluates a subquery once, and estimates that
    almost every row passes IS NOT NULL.
    """
    if len(oids) == 1:
        return f"tableoid = {oids[0]}::oid"
    ranges = ",".join(f"[{oid},{oid}]" for oid in oids)
    return f"nullif((SELECT '{{{ranges}}}'::int8multirange) @> tableoid::int8, false) IS NOT NULL"


def has_expected_columns(result: pq.abc.PGresult, catalog: Catalog, table: TableSchema) -> bool:
    """Return whether the columns of `result` are `table.value_names`, as `catalog` defines them."""
    tree = catalog.tables[table.name]
    origins = [(result.ftable(index), result.ftablecol(index)) for index in range(result.nfields)]
    return origins == [(tree.root.oid, tree.columns[name].number) for name in table.value_names]


def format_other_relations_query(
    connection: Connection, catalog: Catalog, table: TableSchema, allows_new_partitions: bool
) -> str:
    """Return a query that has rows if the transaction has read a relation that `catalog` lacks for `table`.

    With `allows_new_partitions`, only a relation with the table's name counts.
    """
    name = sql.Literal(parse_table_name(table.name)[1]).as_string(connection)
    return _OTHER_RELATIONS_QUERY.format(
        oids=_format_oids(catalog, table),
        root_oid=catalog.tables[table.name].root.oid,
        condition=f"name = {name}" if allows_new_partitions else "true",
    )


def check_snapshot_files(connection: Connection, catalog: Catalog, table_name: str) -> None:
    """Raise `TransientError` if the locked table was rewritten after the snapshot, and so appears empty."""
    if connection.query(_REWRITTEN_QUERY, [[leaf.oid for leaf in catalog.tables[table_name].leaves]]):
        raise TransientError(
            f"{connection.context.label}: table {table_name!r} was rewritten as its scan began"
        )


def _format_oids(catalog: Catalog, table: TableSchema) -> str:
    return ", ".join(f"'{relation.oid}'" for relation in catalog.tables[table.name].relations)
