"""The locks of open DDL that changes a table's rows, and replaces none of the catalog rows that are compared.

A transaction releases its locks only after its commit is visible. So if they are read after the log and
before the catalog, each DDL statement in that log is in one of the two.

| DDL | Its transaction's locks |
|---|---|
| A partition or child joins or leaves | Share update exclusive or more on the parent, and an exclusive one |
| A first child joins | That exclusive one is on a new relation, or on one whose columns are updated |
| A partition is rewritten, as by SET UNLOGGED | Exclusive on it, and on a transient table's dropped type |
| A composite type gains or loses a field | Exclusive on its relation |
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.schema.catalog import CatalogTable
from crossfeed.sources.postgres.values.types import CatalogType

_LOCKS_QUERY = """
SELECT c.oid::int8, reltype::int8, is_exclusive, has_dropped_type, may_have_child
FROM (
    SELECT relation, is_exclusive,
        bool_or(is_exclusive AND locktype = 'relation') OVER owner AS has_exclusive_lock,
        bool_or(classid = 'pg_type'::regclass AND NOT EXISTS (SELECT FROM pg_type WHERE oid = objid))
            OVER owner AS has_dropped_type,
        bool_or(is_exclusive AND locktype = 'relation' AND (
            SELECT coalesce(bool_or(xmax::text <> '0'), true) FROM pg_attribute WHERE attrelid = relation))
            OVER owner AS may_have_child
    FROM pg_locks, LATERAL (SELECT mode = 'AccessExclusiveLock') AS modes(is_exclusive)
    WHERE locktype IN ('relation', 'object') AND granted
      AND (is_exclusive OR mode = 'ShareUpdateExclusiveLock')
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    WINDOW owner AS (PARTITION BY virtualtransaction)
) AS locks JOIN pg_class c ON c.oid = relation
WHERE has_exclusive_lock AND reltype <> 0
"""


@dataclass
class DdlLocks:
    """The relations that are locked by transactions with an exclusive lock on any relation.

    Attributes:
        parent_oids: Those with a share update exclusive lock, which a new child takes, as does ANALYZE.
        first_parent_oids: Those of them whose transaction has a relation that may be a new child.
        exclusive_oids: Those with an exclusive lock. `type_oids` has their row types.
        rewritten_oids: Those of them that may have been rewritten.
    """

    parent_oids: set[int] = field(default_factory=set)
    first_parent_oids: set[int] = field(default_factory=set)
    exclusive_oids: set[int] = field(default_factory=set)
    type_oids: set[int] = field(default_factory=set)
    rewritten_oids: set[int] = field(default_factory=set)

    def may_change_partitions(self, table: CatalogTable) -> bool:
        """Return whether a table that is partitioned or has children may be gaining or losing one."""
        oids = {relation.oid for relation in table.relations if relation.kind == "p" or table.children}
        return not (oids.isdisjoint(self.parent_oids) and oids.isdisjoint(self.exclusive_oids))

    def may_change_rows(self, table: CatalogTable, types: Iterable[CatalogType], may_be_parent: bool) -> bool:
        """`types` are those in the captured columns. Without `may_be_parent`, no first child is joining."""
        return (
            self.may_change_partitions(table)
            or (may_be_parent and table.root.oid in self.first_parent_oids)
            or any(relation.oid in self.rewritten_oids for relation in table.relations[1:])
            or any(item.oid in self.type_oids for item in types)
        )


def fetch_ddl_locks(connection: Connection) -> DdlLocks:
    locks = DdlLocks()
    for oid, type_oid, is_exclusive, has_dropped_type, may_have_child in connection.query(_LOCKS_QUERY):
        if not is_exclusive:
            locks.parent_oids.add(oid)
            if may_have_child:
                locks.first_parent_oids.add(oid)
            continue
        locks.exclusive_oids.add(oid)
        locks.type_oids.add(type_oid)
        if has_dropped_type:
            locks.rewritten_oids.add(oid)
    return locks
