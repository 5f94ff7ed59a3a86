"""Detection of DDL that changes a captured table's values without row events.

The log has no DDL, so the catalog is compared with its last accepted version before each checkpoint.
That is sufficient for two reasons:

- The comparison uses OIDs and the xids of catalog rows, which also show a change that was reverted.
- The catalog is read after the log, so it shows each DDL statement before the checkpoint, unless that
  statement's commit is logged but not yet visible. The checkpoint is therefore delayed while a transaction
  that could be in that state has modified a relevant catalog row.
"""

from collections.abc import Iterator, Sequence

import msgspec

from crossfeed.model.errors import DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.catalog import (
    Catalog,
    CatalogColumn,
    CatalogRelation,
    CatalogTable,
    fetch_catalog,
)
from crossfeed.sources.postgres.connection import Connection
from crossfeed.sources.postgres.transactions import Snapshot
from crossfeed.sources.postgres.types import get_enum_labels

RELOAD_HINT = "Start the pipeline with an empty storage directory to load the table again."

# Creating or attaching a partition modifies no catalog row that is visible before its commit.
_PARTITION_LOCKS_QUERY = """
SELECT 1 FROM pg_locks
WHERE locktype = 'relation' AND granted
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
GROUP BY virtualtransaction
HAVING bool_or(relation = ANY(%s::oid[]) AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock'))
   AND bool_or(mode = 'AccessExclusiveLock')
"""
_UNFINISHED_QUERY = "SELECT 1 FROM unnest(%s::text[]) AS xid WHERE pg_xact_status(xid::xid8) <> 'aborted'"
# ATTACH PARTITION updates every user column's row. So a table was created as a partition if one of those
# rows is from the same command as the row of the system column ctid.
_EMPTY_PARTITION_QUERY = """
SELECT coalesce(pg_relation_size(%(oid)s::oid), 0) = 0 OR EXISTS (
    SELECT FROM pg_attribute u JOIN pg_attribute s USING (attrelid)
    WHERE attrelid = %(oid)s AND u.attnum > 0 AND NOT u.attisdropped AND s.attname = 'ctid'
      AND u.xmin = s.xmin AND u.cmin = s.cmin)
"""


class CapturedSchema(msgspec.Struct):
    """The last accepted catalog.

    Attributes:
        columns: The captured columns, by table name.
        empty_partitions: OIDs of partitions that were added empty and have had no row in the log yet.
    """

    catalog: Catalog = Catalog()
    columns: dict[str, list[str]] = {}
    empty_partitions: set[int] = set()


class SchemaMonitor:
    """Keeps `schema` up to date for `tables`, as long as their values are unaffected."""

    def __init__(self, connection: Connection, tables: Sequence[TableSchema], schema: CapturedSchema) -> None:
        self.schema = schema
        self._tables = tables
        self._reading = fetch_catalog(connection, [table.name for table in tables])
        self._accept_catalog(connection)

    def capture_all_columns(self, connection: Connection) -> None:
        """Start to monitor the tables and columns that the stored schema lacked. They must be published."""
        self._refresh_catalog(connection)
        self.schema.columns = {
            table.name: [column.name for column in table.columns] for table in self._tables
        }

    def check_catalog(self, connection: Connection) -> Snapshot | None:
        """Return a snapshot if the log received so far has no harmful DDL, or None if that is unknown."""
        tables = self.schema.catalog.tables.values()
        parent_oids = [
            relation.oid for table in tables for relation in table.relations if relation.kind == "p"
        ]
        # Locks are released after the commit is visible, so they must be read before the catalog.
        if parent_oids and connection.query(_PARTITION_LOCKS_QUERY, [parent_oids]):
            return None
        self._refresh_catalog(connection)
        snapshot = self._reading.snapshot
        xids = snapshot.widen_xids([xid for xid in self._list_modifying_xids() if xid])
        recent_xids = [str(xid) for xid in xids if xid >= snapshot.xmin]
        return None if recent_xids and connection.query(_UNFINISHED_QUERY, [recent_xids]) else snapshot

    def _refresh_catalog(self, connection: Connection) -> None:
        self._reading = fetch_catalog(connection, [table.name for table in self._tables], self._reading)
        self._accept_catalog(connection)

    def _list_modifying_xids(self) -> Iterator[int]:
        catalog = self.schema.catalog
        if catalog.publication:
            yield catalog.publication.xmax
        yield from (xid for catalog_type in catalog.types.values() for xid in catalog_type.enum_xmaxes)
        for name, column_names in self.schema.columns.items():
            table = catalog.tables[name]
            yield from (table.columns[column_name].xmax for column_name in column_names)
            yield from (relation.link_xmax for relation in table.relations)
            if table.membership:
                yield table.membership.xmax

    def _accept_catalog(self, connection: Connection) -> None:
        old, new = self.schema.catalog, self._reading.catalog
        if old is new:
            return
        for table in self._tables:
            if table.name not in self.schema.columns:
                continue
            column_names = [c.name for c in table.columns if c.name in self.schema.columns[table.name]]
            cause = next(_find_harmful_changes(old, new, table.name, column_names), None)
            cause = cause or self._accept_new_partitions(
                connection, old.tables[table.name], new.tables[table.name]
            )
            if cause:
                raise DataError(
                    f"{connection.context.label}: table {table.name!r} changed in a way that the log "
                    f"does not describe: {cause}",
                    RELOAD_HINT,
                )
        self.schema.catalog = new

    def _accept_new_partitions(
        self, connection: Connection, old: CatalogTable, new: CatalogTable
    ) -> str | None:
        """Record the partitions that were added empty. Return the cause of an error for any other."""
        old_oids = {relation.oid for relation in old.relations}
        for relation in new.relations:
            if relation.oid in old_oids:
                continue
            if new.root.kind != "p":
                return f"{relation.name} now inherits from it"
            if not connection.query(_EMPTY_PARTITION_QUERY, {"oid": relation.oid})[0][0]:
                return f"partition {relation.name} was attached with rows"
            self.schema.empty_partitions.add(relation.oid)
        return None


def _find_harmful_changes(
    old: Catalog, new: Catalog, table_name: str, column_names: list[str]
) -> Iterator[str]:
    """Yield a description of each change that may have affected the columns. Only the first is meaningful."""
    old_table, new_table = old.tables[table_name], new.tables.get(table_name)
    if new_table is None or new_table.root.oid != old_table.root.oid:
        yield "it was dropped or renamed" + (", and another table has its name" if new_table else "")
        return
    if not (old.publication and new.publication and old.publication.xmin == new.publication.xmin):
        yield "its publication was dropped or altered"
    if not (
        old_table.membership and new_table.membership and old_table.membership.oid == new_table.membership.oid
    ):
        yield "it was removed from its publication"
    new_relations = {relation.oid: relation for relation in new_table.relations}
    is_rewritten = False
    for old_relation in old_table.relations:
        relation = new_relations.get(old_relation.oid)
        if relation is None or relation.link_xmin != old_relation.link_xmin:
            yield f"partition {old_relation.name} was detached or dropped"
        elif relation is not new_table.root and _was_rewritten_alone(
            old_relation, relation, old_table, new_table
        ):
            yield f"partition {relation.name} was rewritten, as by SET UNLOGGED or SET LOGGED"
        else:
            is_rewritten |= _may_be_rewritten(old_relation, relation)
    for relation in new_table.leaves:
        if relation.kind != "r" or relation.persistence != "p":
            yield f"{relation.name} is unlogged or foreign"
    for name in column_names:
        old_column, column = old_table.columns[name], new_table.columns.get(name)
        if column is None or column.number != old_column.number:
            yield f"column {name!r} was dropped or renamed" + (
                ", and another column has its name" if column else ""
            )
        elif new.resolve_column_type(column) != old.resolve_column_type(old_column):
            yield f"column {name!r} changed from {old_column.type_name} to {column.type_name}"
        elif is_rewritten and _may_be_retyped(old_column, column):
            yield f"column {name!r} was altered and the table rewritten, as by ALTER COLUMN TYPE ... USING"
        else:
            labels = get_enum_labels(column.type_oid, new.types)
            for oid, label in get_enum_labels(old_column.type_oid, old.types).items():
                if labels.get(oid) != label:
                    yield f"enum value {label!r} of column {name!r} was renamed"
    if set(new_table.key) != set(old_table.key):
        yield f"its key changed from ({', '.join(old_table.key)}) to ({', '.join(new_table.key)})"


def _may_be_rewritten(old: CatalogRelation, new: CatalogRelation) -> bool:
    """ALTER TABLE's rewrite replaces the TOAST table. VACUUM FULL, CLUSTER and TRUNCATE keep its OID."""
    return old.file_node != new.file_node and not (old.toast_oid and old.toast_oid == new.toast_oid)


def _was_rewritten_alone(
    old: CatalogRelation, new: CatalogRelation, old_table: CatalogTable, new_table: CatalogTable
) -> bool:
    """Return whether ALTER TABLE rewrote a partition although no column of its table changed."""
    return bool(old.toast_oid) and _may_be_rewritten(old, new) and old_table.columns == new_table.columns


def _may_be_retyped(old: CatalogColumn, new: CatalogColumn) -> bool:
    """ALTER COLUMN TYPE updates the column's row, even for the same type, and recreates its default."""
    return old.xmin != new.xmin and not (old.default_oid and old.default_oid == new.default_oid)
