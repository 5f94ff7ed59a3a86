"""The changes that the log omits when a partition leaves or joins its table.

The log does not say where such DDL happened, only that it follows every change returned before the catalog
showed it. No checkpoint is given until the log has passed the DDL, so only the net effect must be right.

- A partition that has left becomes a range delete of its keys, at once, and its remaining changes are
  ignored. Another partition can write those keys only after the DDL, hence after the range delete.
- An attached partition's changes are ignored until the log has passed the DDL, since a default partition may
  delete the same keys before that. Its rows are then read in a snapshot that includes every transaction
  returned so far. The later changes that the snapshot includes are ignored too, and no checkpoint is given
  until the log has passed them. If it is a default partition, those rows can have the keys of a sibling that
  has left since the catalog was read. So a removal that is found before the log has passed the read is a gap.
- An inheritance child counts as a partition. It must first be published, and its earlier writers must end.

A backfill's chunk can have a row whose delete is ignored in this way. So during a backfill, an attachment is
a gap in its table, as is any event whose keys are unknown.

A range delete scans the mirror's keys, so it is omitted for a partition that is known to be empty: its file
was empty, and the log has since passed that moment with no change to it.
"""

import contextlib
import time
from collections.abc import Collection, Generator, Mapping
from dataclasses import replace

import msgspec
import numpy as np
import psycopg

from crossfeed.model.changes import Changes, RangeDelete
from crossfeed.model.errors import TableRedefinedError
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection, ConnectionPool
from crossfeed.sources.postgres.client.names import quote_table_name
from crossfeed.sources.postgres.client.transactions import (
    Snapshot,
    emit_barrier,
    fetch_head_lsn,
    fetch_snapshot,
)
from crossfeed.sources.postgres.ddl.blocked_tables import BlockedTables
from crossfeed.sources.postgres.ddl.partition_monitor import Attachment
from crossfeed.sources.postgres.ddl.schema_changes import SchemaMonitor
from crossfeed.sources.postgres.log.table_log import IndexedMessages
from crossfeed.sources.postgres.prerequisites import check_prerequisites
from crossfeed.sources.postgres.reads.backfill import copy_rows
from crossfeed.sources.postgres.schema.publication import (
    build_publication_statement,
    list_other_tables,
    remove_tables,
)
from crossfeed.sources.postgres.schema.table_identity import lock_table
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.postgres.values.kernels import Integers
from crossfeed.sources.postgres.values.predicates import format_predicate

_PARTITION_QUERY = """
SELECT pg_get_partition_constraintdef(%s::oid), has_column_privilege(%s::oid, 'tableoid', 'SELECT')
"""
# pg_relation_size would wait for an exclusive lock.
_EMPTY_PARTITIONS_QUERY = """
SELECT oid::int8 FROM unnest(%s::oid[]) AS oid
WHERE CASE WHEN oid IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock') THEN false
    ELSE pg_relation_size(oid) = 0 END
"""
_PROBE_INTERVAL_SECONDS = 10.0


def discard_empty_partitions(connection: Connection, monitor: SchemaMonitor) -> None:
    """Forget which partitions an earlier release stored as empty. It may have missed their rows."""
    schema = monitor.schema
    filled_oids = schema.empty_partitions - _find_empty_partitions(connection, list(schema.empty_partitions))
    schema.empty_partitions = set()
    for name, table in schema.catalog.tables.items():
        for leaf in (item for item in table.leaves if item.oid in filled_oids):
            monitor.min_checkpoint_lsn = fetch_head_lsn(connection)
            monitor.add_gap(name, f"an earlier release may have missed the rows of partition {leaf.name}")


def _find_empty_partitions(connection: Connection, oids: list[int]) -> set[int]:
    return {oid for (oid,) in connection.query(_EMPTY_PARTITIONS_QUERY, [oids])}


class PartitionLog:
    """Converts the removals and attachments that `monitor` finds to changes.

    Attributes:
        backfilling_tables: Names of the tables whose chunks the log may not have passed.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        monitor: SchemaMonitor,
        blocked: BlockedTables,
        decoders: Mapping[str, RowDecoder],
        backfilling_tables: Collection[str],
    ) -> None:
        self.backfilling_tables = set(backfilling_tables)
        self._pool = pool
        self._monitor = monitor
        self._blocked = blocked
        self._decoders = decoders
        self._reader: Generator[dict[str, Changes], None, None] | None = None
        self._snapshots: list[tuple[Attachment, Snapshot, int]] = []
        self._default_read_until: dict[str, int] = {}  # By table name, an LSN after a default's read.
        self._probed_oids: set[int] = set()
        self._probe_lsn, self._next_probe_time = 0, 0.0

    def update_empty_partitions(self, lsn: int) -> None:
        """Extend `CapturedSchema.empty_partitions`. Call at checkpoint `lsn`, before `pass_checkpoint`."""
        schema = self._monitor.schema
        if self._monitor.has_unlogged_changes:
            self._probed_oids = set()
        if lsn < self._probe_lsn:
            return
        schema.empty_partitions |= self._probed_oids
        self._probed_oids = set()
        if time.monotonic() < self._next_probe_time:
            return
        self._next_probe_time = time.monotonic() + _PROBE_INTERVAL_SECONDS
        tables = schema.catalog.tables.values()
        oids = {leaf.oid for table in tables if len(table.relations) > 1 for leaf in table.leaves}
        if candidates := list(oids - schema.empty_partitions):
            with self._pool.acquire_reserved() as connection:
                self._probed_oids = _find_empty_partitions(connection, candidates)
                self._probe_lsn = fetch_head_lsn(connection) if self._probed_oids else 0

    def read_changes(self, lsn: int) -> dict[str, Changes] | None:
        """Return the next changes that must precede the rest of the log, which has reached `lsn`."""
        self._snapshots = [item for item in self._snapshots if lsn < item[2]]
        self._reader = self._reader or self._generate_changes(lsn)
        if (changes := next(self._reader, None)) is None:
            self._reader = None
        return changes

    def select_messages(self, table_name: str, indexed: IndexedMessages, xids: Integers) -> IndexedMessages:
        """Remove the ignored changes of the table's attached partitions. `xids` has each change's xid."""
        if self._probed_oids:
            self._probed_oids -= set(np.unique(indexed.change_oids).tolist())
        pending_oids = [
            item.oid for item in self._monitor.partitions.attachments if item.table_name == table_name
        ]
        if not pending_oids and not self._snapshots:
            return indexed
        is_kept = ~np.isin(indexed.change_oids, pending_oids)
        for attachment, snapshot, _ in self._snapshots:
            if attachment.table_name == table_name:
                is_kept &= (indexed.change_oids != attachment.oid) | ~snapshot.is_visible(xids)
                if any(attachment.oid in oids for _, oids in indexed.truncations):
                    self._monitor.add_gap(
                        table_name, f"partition {attachment.name} was attached and truncated"
                    )
        return replace(
            indexed,
            change_indexes=indexed.change_indexes[is_kept],
            change_oids=indexed.change_oids[is_kept],
            truncations=[(index, oids.difference(pending_oids)) for index, oids in indexed.truncations],
        )

    def close(self) -> None:
        # A generator that another thread is running ends by itself once the pool is closed.
        with contextlib.suppress(ValueError):
            if reader := self._reader:
                reader.close()

    def _generate_changes(self, lsn: int) -> Generator[dict[str, Changes], None, None]:
        monitor, range_deletes = self._monitor, dict[str, list[RangeDelete]]()
        self._unpublish_former_children()
        while monitor.partitions.removals:
            removal = monitor.partitions.removals.pop()
            if removal.is_empty and removal.table_name not in self.backfilling_tables:
                continue
            if removal.predicate is None or lsn < self._default_read_until.get(removal.table_name, 0):
                monitor.add_gap(removal.table_name, f"partition {removal.name} was detached or dropped")
            else:
                range_deletes.setdefault(removal.table_name, []).append(RangeDelete(0, removal.predicate))
        for name, items in range_deletes.items():
            empty = Changes.from_rows(self._decoders[name].table.arrow_schema.empty_table())
            yield {name: replace(empty, range_deletes=tuple(items))}
        self._publish_children()
        for attachment in list(monitor.partitions.attachments):
            if attachment.table_name in self.backfilling_tables:
                monitor.add_gap(attachment.table_name, f"partition {attachment.name} was attached with rows")
            if attachment.table_name not in monitor.gaps:
                if attachment.lsn is None or lsn < attachment.lsn:
                    continue
                with self._pool.acquire() as connection:
                    try:
                        yield from self._read_partition(connection, attachment)
                    except psycopg.errors.LockNotAvailable:
                        connection.query("ROLLBACK")
                        monitor.add_gap(attachment.table_name, f"partition {attachment.name} was attached")
            monitor.partitions.attachments.remove(attachment)

    def _unpublish_former_children(self) -> None:
        """Nothing monitors their replica identity any more. A locked one is left to the next session."""
        monitor, catalog = self._monitor, self._monitor.schema.catalog
        if oids := {
            item.oid for item in monitor.partitions.removals if catalog.tables[item.table_name].children
        }:
            with self._pool.acquire() as connection:
                names = [name for oid, name in list_other_tables(connection, catalog) if oid in oids]
                # A child may just have been dropped or renamed.
                remove_tables(connection, names, ignored_errors=[psycopg.ProgrammingError])
                monitor.min_checkpoint_lsn = fetch_head_lsn(connection)

    def _publish_children(self) -> None:
        monitor, tables = self._monitor, [decoder.table for decoder in self._decoders.values()]
        if children := [item for item in monitor.partitions.attachments if item.lsn is None]:
            with self._pool.acquire() as connection:
                check_prerequisites(connection, monitor.schema.catalog, tables)
                if statement := build_publication_statement(connection, monitor.schema.catalog, tables):
                    try:
                        connection.query(f"SET LOCAL lock_timeout = '500ms'; {statement}")
                    except psycopg.errors.LockNotAvailable:
                        # The next session waits for the lock, and can defer the table.
                        raise TableRedefinedError(
                            f"{connection.context.label}: a new inheritance child is locked"
                        ) from None
                for name in {item.table_name for item in children}:
                    oids = [item.oid for item in children if item.table_name == name]
                    self._blocked.wait_for_child_writers(connection, name, oids)
                lsn = monitor.min_checkpoint_lsn = emit_barrier(connection)
            monitor.partitions.attachments = [
                msgspec.structs.replace(a, lsn=a.lsn or lsn) for a in monitor.partitions.attachments
            ]

    def _read_partition(
        self, connection: Connection, attachment: Attachment
    ) -> Generator[dict[str, Changes], None, None]:
        decoder = self._decoders[attachment.table_name]
        root_oid = self._monitor.schema.catalog.tables[attachment.table_name].root.oid
        [(constraint, can_read_oid)] = connection.query(_PARTITION_QUERY, [attachment.oid, root_oid])
        if not can_read_oid:
            self._monitor.add_gap(attachment.table_name, f"partition {attachment.name} was attached")
            return
        # The role may read only the root. The constraint lets the server prune the other partitions.
        try:
            connection.query(
                f"SELECT {constraint or ''} FROM {quote_table_name(attachment.table_name)} LIMIT 0"
            )
        except psycopg.errors.InsufficientPrivilege:  # It names a type or a function of another schema.
            constraint = None
        condition = f"tableoid = {attachment.oid}::oid AND "
        condition += format_predicate(connection, decoder.table, decoder.column_types)
        connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        snapshot = fetch_snapshot(connection)
        if connection.query("SELECT 1 WHERE pg_relation_size(%s::oid) = 0", [attachment.oid]):
            condition = "false"  # The server cannot prune a new child's siblings.
        with lock_table(connection, self._monitor.schema.catalog, decoder.table):
            # Before the lock, the constraint's column names may have belonged to other columns.
            [(locked_constraint, _)] = connection.query(_PARTITION_QUERY, [attachment.oid, root_oid])
            if constraint and constraint == locked_constraint:
                condition += f" AND ({constraint})"
            for rows in copy_rows(connection, decoder, condition, LONG_TIMEOUT_SECONDS):
                yield {attachment.table_name: Changes.from_rows(rows)}
        connection.query("COMMIT")
        self._monitor.min_checkpoint_lsn = emit_barrier(connection)
        self._snapshots.append((attachment, snapshot, self._monitor.min_checkpoint_lsn))
        path = self._monitor.schema.catalog.tables[attachment.table_name].list_path_to_root(attachment.oid)
        if any(relation.bound == "DEFAULT" for relation in path):
            self._default_read_until[attachment.table_name] = self._monitor.min_checkpoint_lsn
