"""Detection of DDL that changes a captured table's values without row events.

The log has no DDL, so the catalog is compared with its last accepted version before each checkpoint.
That is sufficient for two reasons:

- The comparison uses OIDs and the xids of catalog rows, which also show a change that was reverted.
- The catalog is read after the log, so it shows each DDL statement before the checkpoint, unless that
  statement's commit is logged but not yet visible. So `blocked_tables` holds back a table while a transaction
  that could be in that state has modified one of its catalog rows, or has one of the `ddl_locks`. A
  transaction with logged rows needs neither, because it is decoded only with a reading that shows it.

A partition can be made unlogged, written and made logged again, which leaves only a new file. So a
partition's new file counts as harmful unless it provably comes from VACUUM FULL, CLUSTER or TRUNCATE.

A harmful change is a gap in its table alone, unless it affects the whole publication. If it changes how the
table is decoded or published, it also ends the session, and the next one captures the table as a new one.
Partitions that leave or join a table are left to `partition_monitor`. One that joins and leaves between
two readings leaves no trace in the catalog. So no checkpoint is given for a position between two readings if
its parent was invalidated meanwhile, or after a pause. Its logged changes are ignored, and scans omit it.
"""

import time
from collections.abc import Collection, Iterable, Iterator, Sequence

from crossfeed.model.errors import LogGapError, TableRedefinedError
from crossfeed.model.predicates import Predicate
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.transactions import (
    Snapshot,
    fetch_head_lsn,
    fetch_unaborted_statuses,
)
from crossfeed.sources.postgres.ddl.captured_schema import CapturedSchema
from crossfeed.sources.postgres.ddl.catalog_differences import (
    find_table_gaps,
    is_childless_with_new_file,
    list_redefinitions,
    list_rewritten_relations,
    may_have_reverted_change,
)
from crossfeed.sources.postgres.ddl.childless_positions import probe_childless_lsn
from crossfeed.sources.postgres.ddl.ddl_locks import DdlLocks, fetch_ddl_locks
from crossfeed.sources.postgres.ddl.invalidations import InvalidationProbe
from crossfeed.sources.postgres.ddl.object_names import (
    fetch_modifying_xids,
    fetch_object_names,
    find_name_types,
)
from crossfeed.sources.postgres.ddl.partition_monitor import PartitionMonitor
from crossfeed.sources.postgres.log.pgoutput import Relation
from crossfeed.sources.postgres.schema.catalog import (
    CatalogRelation,
    CatalogTable,
    fetch_catalog,
)
from crossfeed.sources.postgres.schema.partition_bounds import build_key_predicate
from crossfeed.sources.postgres.schema.publication_filters import omits_needed_rows
from crossfeed.sources.postgres.schema.tables import (
    GENERATED_COLUMNS_VERSION,
    check_source_types,
    check_table,
)
from crossfeed.sources.postgres.values.types import CatalogType, iterate_members

_IDLE_READING_INTERVAL_SECONDS, _MAX_READING_INTERVAL_SECONDS = 1.0, 5.0
# ALTER SCHEMA RENAME holds this lock until its commit is visible. GRANT updates the same row, and does not.
_SCHEMA_RENAME_QUERY = """
SELECT 1 FROM pg_locks WHERE relation = 'pg_namespace'::regclass AND mode = 'RowExclusiveLock'
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
"""
_PUBLISHED_COLUMNS_QUERY = """
SELECT attname FROM pg_attribute
WHERE attrelid = %s AND attnum > 0 AND NOT attisdropped AND (attgenerated = '' OR attgenerated = 's' AND %s)
ORDER BY attnum
"""


class SchemaMonitor:
    """Keeps `schema` up to date for `tables`, as long as their values are unaffected.

    Attributes:
        min_checkpoint_lsn: Before this LSN, a table may have had rows that are in neither the log nor the
            table's present state.
        gaps: The next checkpoint's `LogBatch.table_gaps`.
        has_unlogged_changes: Whether rows may have changed without row events since the last checkpoint.
        new_table_names: The tables whose log starts after the last reading of the catalog. A partition that
            the next reading adds to one of them may have rows from before that start.
        childless_lsns: Ascending LSNs that are exact even within `CapturedSchema.truncation_ranges`.
    """

    def __init__(self, connection: Connection, tables: Sequence[TableSchema], schema: CapturedSchema) -> None:
        self.schema = schema
        self.min_checkpoint_lsn = 0
        self.gaps: dict[str, str] = {}
        self.has_unlogged_changes = False
        self.new_table_names: set[str] = set()
        self.childless_lsns: list[int] = []
        self._probe = InvalidationProbe()
        self._read_at = float("-inf")
        self._log_lsn = 0
        self._verified_lsn = 0  # The accepted catalog shows all DDL that committed before it.
        if schema.rename_ranges or schema.truncation_ranges:
            # After a failover, the log need not reach their ends.
            self.min_checkpoint_lsn = fetch_head_lsn(connection)
            schema.rename_ranges, schema.truncation_ranges = [], []
        self._label = connection.context.label
        self._tables = tables
        self._reading = fetch_catalog(connection, [table.name for table in tables])
        self.partitions = PartitionMonitor(connection, schema, self._reading.snapshot.xmax)
        self._forget_retyped_columns()
        for name, cause in self._find_redefinitions().items():
            self.add_gap(name, cause)
            del schema.columns[name]
        for table in (item for item in tables if item.name in schema.columns):
            is_replaced = schema.catalog.get_filter(table.name) != self._reading.catalog.get_filter(
                table.name
            )
            if is_replaced and omits_needed_rows(connection, self._reading.catalog, table):
                self.add_gap(table.name, "another process replaced its row filter")
                del schema.columns[table.name]
        self._accept_catalog(connection)

    def capture_all_columns(self, connection: Connection, captured_tables: Sequence[TableSchema]) -> None:
        """Monitor all columns of `captured_tables`, which must be published, and forget the other tables."""
        self._tables, names = captured_tables, {table.name for table in captured_tables}
        self.gaps = {name: cause for name, cause in self.gaps.items() if name in names}
        self.partitions.removals = [item for item in self.partitions.removals if item.table_name in names]
        self.partitions.attachments = [
            item for item in self.partitions.attachments if item.table_name in names
        ]
        self._refresh_catalog(connection)
        self._check_filters(connection)
        # The log has not followed the partitions of a table that no session captured for a time.
        tables = [item for name, item in self.schema.catalog.tables.items() if name in self.schema.columns]
        self.schema.empty_partitions &= {leaf.oid for table in tables for leaf in table.leaves}
        self.schema.columns = {
            table.name: [column.name for column in table.value_columns] for table in self._tables
        }
        self.partitions.ignore_detach_attempts(connection, self._reading)

    def check_catalog(self, connection: Connection, ignores_locks: bool) -> tuple[Snapshot | None, set[str]]:
        """Return a snapshot, and the tables for which it may lack DDL that is in the log received so far.

        If a table's partitions may be changing, the catalog is read only with `ignores_locks`.
        """
        locks = fetch_ddl_locks(connection) if self._needs_locks() else None
        tables = self.schema.catalog.tables
        altered_names = {name for name in tables if locks and locks.may_change_partitions(tables[name])}
        if altered_names and not ignores_locks:
            return None, altered_names
        previous, previous_lsn = self.schema.catalog, self._reading.flush_lsn
        self._refresh_catalog(connection)
        if locks is None and self._needs_locks():
            locks = fetch_ddl_locks(connection)
            self._refresh_catalog(connection)
        self._check_invalidations(connection)
        self.partitions.check_detach_attempts(connection, self._reading)
        while self.new_table_names:
            self._forget_empty_partitions(self.new_table_names.pop())
        if self.schema.catalog is not previous:
            for table in self._tables:
                check_source_types(connection.context.label, self.schema.catalog, table)
            self._check_filters(connection)
        altered_names |= self._find_locked_tables(locks) if locks else set()
        altered_names |= self._find_altered_tables(connection, self._check_object_names(connection))
        if not altered_names:
            self._verified_lsn = previous_lsn
        return self._reading.snapshot, altered_names

    def allows_checkpoint(self, lsn: int) -> bool:
        """Return whether the tables' rows are known at `lsn`, which has passed `min_checkpoint_lsn`."""
        schema = self.schema
        ranges = schema.rename_ranges + ([] if lsn in self.childless_lsns else schema.truncation_ranges)
        return not (self.partitions.attachments or any(start < lsn < end for start, end in ranges))

    def allows_split(self) -> bool:
        """Return whether the session may stop before the LSN that its reader has reached."""
        return not (self.partitions.attachments or self.partitions.decoder_restart_lsns)

    def is_reading_due(self) -> bool:
        """Return whether to read the catalog although the log is idle, so that no pause arises."""
        is_idle = time.monotonic() - self._read_at > _IDLE_READING_INTERVAL_SECONDS
        return is_idle and (self._has_partitions() or bool(self.schema.rename_ranges))

    def skip_unobserved_positions(self, connection: Connection, start_lsn: int, end_lsn: int) -> None:
        """Call after each successful `check_catalog`, with the bounds of the part that is to be decoded.

        That part may still be split, so only a head at `start_lsn` shows that no position was unobserved.
        """
        self._log_lsn = end_lsn
        previous_read_at, self._read_at = self._read_at, time.monotonic()
        if (
            self._read_at - previous_read_at > _MAX_READING_INTERVAL_SECONDS
            and self._has_partitions()
            and (head_lsn := fetch_head_lsn(connection)) > start_lsn
        ):
            self.min_checkpoint_lsn = head_lsn

    def check_column_order(
        self, connection: Connection, table_name: str, relation: Relation, column_names: Collection[str]
    ) -> None:
        """Detect that the log has another column under a name, which has been given back since."""
        has_generated_columns = connection.info.server_version >= GENERATED_COLUMNS_VERSION
        current = connection.query(_PUBLISHED_COLUMNS_QUERY, [relation.oid, has_generated_columns])
        if listed := self.schema.catalog.get_filter(table_name).columns:
            current = [(name,) for (name,) in current if name in listed]
        for index, column in enumerate(relation.columns):
            if column.name in column_names and current[index : index + 1] != [(column.name,)]:
                cause = (
                    f"{relation.name} was altered, and another column may have had the name {column.name!r}"
                )
                self.skip_changes(connection, table_name, cause)

    def add_gap(self, table_name: str, cause: str) -> None:
        """Report a gap in one table. `min_checkpoint_lsn` or the log must have passed its `cause`."""
        self.gaps.setdefault(table_name, self._describe_gap(table_name, cause))
        self.has_unlogged_changes = True

    def skip_changes(self, connection: Connection, table_name: str, cause: str) -> None:
        """Report a gap that covers all of a table's changes so far, since one has another layout."""
        self.min_checkpoint_lsn = fetch_head_lsn(connection)
        self.add_gap(table_name, cause)
        check_table(connection, self.schema.catalog, table_name)

    def build_truncation_predicate(self, table_name: str, oid: int) -> Predicate | None:
        """Return the keys of the truncated partition `oid`. Report a gap if they are unknown."""
        self.has_unlogged_changes = True
        predicate = build_key_predicate(self.schema.catalog, table_name, oid, self.schema.added_until)
        if predicate is None:
            self.add_gap(table_name, "a partition was truncated")
        return predicate

    def pass_checkpoint(self, lsn: int) -> dict[str, str]:
        """Forget the events before the checkpoint `lsn`, and return their gaps."""
        schema, gaps = self.schema, self.gaps
        schema.altered_until = {name: end for name, end in schema.altered_until.items() if end > lsn}
        schema.added_until = {oid: end for oid, end in schema.added_until.items() if end > lsn}
        schema.rename_ranges = [(start, end) for start, end in schema.rename_ranges if end > lsn]
        schema.truncation_ranges = [(start, end) for start, end in schema.truncation_ranges if end > lsn]
        self.childless_lsns = [item for item in self.childless_lsns if item >= lsn]
        for name in gaps:
            self._forget_empty_partitions(name)
        self.gaps, self.has_unlogged_changes, self.partitions.removed_oids = {}, False, set()
        return gaps

    def _has_partitions(self) -> bool:
        return any(
            item.root.kind == "p" or item.root.has_subclass for item in self.schema.catalog.tables.values()
        )

    def _needs_locks(self) -> bool:
        """Return whether `ddl_locks` can show more than the last reading. Otherwise they are not queried."""
        tables = self.schema.catalog.tables
        return self._has_partitions() or any(
            self._may_be_parent(tables[name]) or any(item.kind == "c" for item in self._iterate_types(name))
            for name in self.schema.columns
        )

    def _may_be_parent(self, table: CatalogTable) -> bool:
        """A first child replaces the table's row in `pg_class`, unless a former one has left its flag."""
        return table.root.has_subclass or bool(self._select_recent_xids([table.root.xmax]))

    def _find_locked_tables(self, locks: DdlLocks) -> set[str]:
        tables = self.schema.catalog.tables
        return {
            name
            for name in self.schema.columns
            if locks.may_change_rows(
                tables[name], self._iterate_types(name), self._may_be_parent(tables[name])
            )
        }

    def _iterate_types(self, table_name: str) -> Iterator[CatalogType]:
        """Yield the types of the table's captured columns, and the types inside them."""
        catalog = self.schema.catalog
        for name in self.schema.columns[table_name]:
            yield from iterate_members(catalog.tables[table_name].columns[name].type_oid, catalog.types)

    def _select_recent_xids(self, xids: Iterable[int]) -> set[int]:
        """Return those 32-bit `xids`, widened, that may have been running at the last reading."""
        snapshot = self._reading.snapshot
        return {xid for xid in snapshot.widen_xids(list(filter(None, xids))).tolist() if xid >= snapshot.xmin}

    def _check_filters(self, connection: Connection) -> None:
        for table in self._tables:
            if omits_needed_rows(connection, self.schema.catalog, table):
                raise TableRedefinedError(self._describe_gap(table.name, "its row filter is out of date"))

    def _check_invalidations(self, connection: Connection) -> None:
        """Call after a reading. If it follows an invalidation, repeat it, so that the probe precedes it."""
        parent_oids = {
            relation.oid
            for table in self.schema.catalog.tables.values()
            for relation in table.relations
            if relation.kind == "p" or (table.root.kind == "r" and table.root.has_subclass)
        }
        if self._probe.detect_invalidation(connection, parent_oids):
            self._refresh_catalog(connection)
            if self._read_at != float("-inf"):  # `skip_unobserved_positions` covers the first reading.
                self._skip_recent_positions(connection)

    def _check_object_names(self, connection: Connection) -> dict[str, list[int]]:
        """Return by table name the transactions that may be renaming an object that a value names."""
        catalog, table_names, xids = self.schema.catalog, dict[str, set[str]](), dict[str, list[int]]()
        for name, column_names in self.schema.columns.items():
            for column_name in column_names:
                type_oid = catalog.tables[name].columns[column_name].type_oid
                for type_name in find_name_types(type_oid, catalog.types):
                    table_names.setdefault(type_name, set()).add(name)
        previous, self.schema.object_names = self.schema.object_names, {}
        for type_name, names in sorted(table_names.items()):
            modifying_xids = fetch_modifying_xids(connection, type_name)
            current, has_changed = fetch_object_names(connection, type_name, previous.get(type_name))
            self.schema.object_names[type_name] = current
            xids |= {name: xids.get(name, []) + modifying_xids for name in names}
            for name in names if has_changed else ():
                self.min_checkpoint_lsn = fetch_head_lsn(connection)
                self.add_gap(name, f"an object that a {type_name} value may name was renamed or dropped")
        return xids

    def _forget_empty_partitions(self, table_name: str) -> None:
        relations = self.schema.catalog.tables[table_name].relations
        self.schema.empty_partitions -= {relation.oid for relation in relations}

    def _describe_gap(self, table_name: str, cause: str) -> str:
        return f"{self._label}: table {table_name!r} changed in a way that the log does not describe: {cause}"

    def _refresh_catalog(self, connection: Connection) -> None:
        self._reading = fetch_catalog(connection, [table.name for table in self._tables], self._reading)
        self._accept_catalog(connection)

    def _find_altered_tables(self, connection: Connection, naming_xids: dict[str, list[int]]) -> set[str]:
        """Return the tables with DDL that the last reading lacks, and whose commit may be in the log."""
        tables = self.schema.catalog.tables
        table_xids = {
            name: self._select_recent_xids([*self._list_modifying_xids(name), *naming_xids.get(name, ())])
            for name in self.schema.columns
        }
        schema_xids = {name: self._select_recent_xids(tables[name].name_xmaxes[1:]) for name in table_xids}
        if not (all_xids := set().union(*table_xids.values(), *schema_xids.values())):
            return set()
        # A transaction that is in progress after this query had not released its locks before it.
        is_renaming = any(schema_xids.values()) and connection.query(_SCHEMA_RENAME_QUERY)
        statuses = fetch_unaborted_statuses(connection, list(all_xids))
        renaming_xids = {xid for xid, status in statuses.items() if is_renaming or status != "in progress"}
        return {
            name
            for name in table_xids
            if table_xids[name] & statuses.keys() or schema_xids[name] & renaming_xids
        }

    def _list_modifying_xids(self, table_name: str) -> Iterator[int]:
        catalog = self.schema.catalog
        table = catalog.tables[table_name]
        if catalog.publication:
            yield catalog.publication.xmax
        yield from (table.columns[name].xmax for name in self.schema.columns[table_name])
        yield from (xid for item in self._iterate_types(table_name) for xid in item.enum_xmaxes)
        yield from table.name_xmaxes[:1]
        yield from (relation.link_xmax for relation in table.relations)
        if table.membership:
            yield table.membership.xmax
        yield from (child.membership.xmax for child in table.children if child.membership)

    def _forget_retyped_columns(self) -> None:
        """Only new builds read a column as another type. So it counts as new, and causes no gap."""
        for table in (item for item in self._tables if item.name in self.schema.columns):
            old_types = self.schema.catalog.resolve_column_types(table.name)
            new_types = {
                item.name: item.type for item in table.value_columns if item.name not in table.primary_key
            }
            self.schema.columns[table.name] = [
                name
                for name in self.schema.columns[table.name]
                if new_types.get(name) in (None, old_types[name].sql_type)
            ]

    def _list_monitored_columns(self, table: TableSchema) -> list[str]:
        return [name for name in table.value_names if name in self.schema.columns[table.name]]

    def _find_redefinitions(self) -> dict[str, str]:
        """Return, by table name, the first DDL after which the table counts as a new one."""
        old, new, causes = self.schema.catalog, self._reading.catalog, {}
        for table in (item for item in self._tables if item.name in self.schema.columns):
            if not (old.publication and new.publication and old.publication.xmin == new.publication.xmin):
                raise LogGapError(self._describe_gap(table.name, "its publication was dropped or altered"))
            if cause := next(
                list_redefinitions(old, new, table.name, self._list_monitored_columns(table)), ""
            ):
                causes[table.name] = cause
        return causes

    def _accept_catalog(self, connection: Connection) -> None:
        old, new = self.schema.catalog, self._reading.catalog
        if old is new:
            return
        for name, cause in self._find_redefinitions().items():
            raise TableRedefinedError(self._describe_gap(name, cause))
        names = [table.name for table in self._tables if table.name in self.schema.columns]
        changed = [(old.tables[name], new.tables[name]) for name in names]
        changed = [pair for pair in changed if may_have_reverted_change(*pair)]
        if not all(is_childless_with_new_file(*pair) for pair in changed):
            self._skip_recent_positions(connection)
        elif changed:
            self._skip_positions_before_truncation(connection)
        for table in self._tables:
            if table.name not in self.schema.columns:
                continue
            column_names = self._list_monitored_columns(table)
            if lsn := self.partitions.accept_partitions(connection, table.name, self._reading):
                self.min_checkpoint_lsn, self.has_unlogged_changes = lsn, True
            old_table, new_table = old.tables[table.name], new.tables[table.name]
            if self._may_have_missed_child(old_table.root, new_table.root):
                self.min_checkpoint_lsn, self.has_unlogged_changes = fetch_head_lsn(connection), True
            for cause in find_table_gaps(old.tables[table.name], new.tables[table.name], column_names):
                self.min_checkpoint_lsn = fetch_head_lsn(connection)
                self.add_gap(table.name, cause)
            self._check_partition_files(
                connection, table.name, old.tables[table.name], new.tables[table.name]
            )
            old_columns, new_columns = old.tables[table.name].columns, new.tables[table.name].columns
            if any(old_columns[name].xmin != new_columns[name].xmin for name in column_names):
                self.schema.altered_until[table.name] = fetch_head_lsn(connection)
        self.schema.catalog = new

    def _skip_recent_positions(self, connection: Connection) -> None:
        """Exclude the positions since the previous reading. A late log keeps its checkpoints before them."""
        head_lsn = fetch_head_lsn(connection)
        if self._log_lsn < self._verified_lsn:
            self.schema.rename_ranges.append((self._verified_lsn, head_lsn))
        else:
            self.min_checkpoint_lsn = head_lsn

    def _skip_positions_before_truncation(self, connection: Connection) -> None:
        """Like `_skip_recent_positions`, but no later truncation excludes the head."""
        roots = [table.root for table in self._reading.catalog.tables.values()]
        oids = [root.oid for root in roots if root.kind == "r" and not root.has_subclass]
        head_lsn, is_childless = probe_childless_lsn(connection, oids)
        self.schema.truncation_ranges.append((self._verified_lsn, head_lsn))
        if is_childless:
            self.childless_lsns.append(head_lsn)

    def _may_have_missed_child(self, old: CatalogRelation, new: CatalogRelation) -> bool:
        """Return whether an ordinary table's first child may have joined and left between two readings.

        TRUNCATE changes `xmin` too, and could keep a late log from every checkpoint. So here `xmin` counts
        only at the start of a session.
        """
        is_first_reading = self._read_at == float("-inf")
        return new.kind == "r" and (
            new.has_subclass > old.has_subclass or (is_first_reading and old.xmin not in (0, new.xmin))
        )

    def _check_partition_files(
        self, connection: Connection, name: str, old: CatalogTable, new: CatalogTable
    ) -> None:
        for relation in list_rewritten_relations(old, new):
            if relation.oid != new.root.oid:
                if not relation.has_truncated_file:
                    self.add_gap(
                        name, f"partition {relation.name} was rewritten, and may have been unlogged meanwhile"
                    )
                self.min_checkpoint_lsn = fetch_head_lsn(connection)
