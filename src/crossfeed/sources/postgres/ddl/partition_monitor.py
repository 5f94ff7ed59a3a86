"""Detection of the partitions and inheritance children that have left or joined a captured table.

`partition_log` converts these events to changes.
"""

import msgspec

from crossfeed.model.predicates import Predicate
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.transactions import (
    emit_barrier,
    fetch_head_lsn,
    fetch_unaborted_statuses,
    list_writers,
)
from crossfeed.sources.postgres.ddl.captured_schema import CapturedSchema
from crossfeed.sources.postgres.ddl.catalog_differences import find_kept_oids
from crossfeed.sources.postgres.schema.catalog import CatalogReading, CatalogRelation
from crossfeed.sources.postgres.schema.partition_bounds import build_key_predicate
from crossfeed.sources.postgres.schema.publication import invalidate_decoder_caches

_ATTACH_INVALIDATION_VERSION = 150000
# ATTACH PARTITION updates every user column's row. So a table was created as a partition if one of those
# rows is from the same command as the row of the system column ctid. An open or aborted update, which
# sets xmax, overwrites cmin. The slot's catalog_xmin keeps VACUUM from clearing that xmax. WAL
# replay resets cmin, so the transaction must be newer than the session, which a crash or a failover ends.
# pg_relation_size would wait for a lock.
_NEW_PARTITION_QUERY = """
SELECT EXISTS (
    SELECT FROM pg_attribute u JOIN pg_attribute s USING (attrelid)
    WHERE attrelid = %(oid)s AND u.attnum > 0 AND NOT u.attisdropped AND s.attname = 'ctid'
      AND u.xmin = s.xmin AND u.cmin = s.cmin AND u.xmax = 0 AND s.xmax = 0
      AND age(s.xmin) <= age(%(first_xid)s::text::xid8::xid)),
    CASE WHEN %(oid)s::oid IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock') THEN false
        ELSE coalesce(pg_relation_size(%(oid)s::oid), 0) = 0 END,
    EXISTS (SELECT FROM pg_class WHERE oid = %(oid)s AND reltuples < 0)
"""


class Removal(msgspec.Struct, frozen=True):
    """The partition `name` has left its table. `predicate` selects its keys, if they are known."""

    table_name: str
    name: str
    oid: int
    predicate: Predicate | None
    is_empty: bool


class Attachment(msgspec.Struct, frozen=True):
    """The partition `name` joined its table before `lsn`, with rows that may not be in the log.

    `lsn` is None for an inheritance child, until it has been published.
    """

    table_name: str
    name: str
    oid: int
    lsn: int | None


class PartitionMonitor:
    """Compares the partitions in `schema` with those of later readings. `first_xid` is the session's first.

    Attributes:
        removals, attachments: The events that have not been converted to changes yet.
        removed_oids: The partitions that have left their table since the last checkpoint.
        has_stale_decoder: Whether a decoding process goes on omitting a table after that has been attached.
        decoder_restart_lsns: If so, decoding must start again once the log has passed each of these.
        detaching_xid: If so, a transaction that has tried to detach a partition during the session. A decoder
            that has streamed it omits that partition after a rollback. A new one skips the transaction.
    """

    def __init__(self, connection: Connection, schema: CapturedSchema, first_xid: int) -> None:
        self.removals: list[Removal] = []
        self.attachments: list[Attachment] = []
        self.removed_oids: set[int] = set()
        self.has_stale_decoder = connection.info.server_version < _ATTACH_INVALIDATION_VERSION
        self.decoder_restart_lsns: set[int] = set()
        self.detaching_xid: int | None = None
        self._schema = schema
        self._first_xid = first_xid
        self._detach_attempts: set[tuple[int, int, bool]] = set()

    def ignore_detach_attempts(self, connection: Connection, reading: CatalogReading) -> None:
        """Keep the attempts that `reading` shows from setting `detaching_xid`."""
        self._detach_attempts = self._fetch_detach_attempts(connection, reading)

    def check_detach_attempts(self, connection: Connection, reading: CatalogReading) -> None:
        """Set `detaching_xid`.

        An open attempt counts too, because its xid may have overwritten that of an aborted one.
        """
        previous, self._detach_attempts = (
            self._detach_attempts,
            self._fetch_detach_attempts(connection, reading),
        )
        unread_oids = {item.oid for item in self.attachments if item.lsn in self.decoder_restart_lsns}
        for oid, xid, _ in self._detach_attempts - previous:
            if oid not in unread_oids:
                self.detaching_xid = xid & 0xFFFFFFFF

    def _fetch_detach_attempts(
        self, connection: Connection, reading: CatalogReading
    ) -> set[tuple[int, int, bool]]:
        """With `has_stale_decoder`, return the OID, `link_xmax` and whether that aborted, by partition."""
        snapshot, tables = reading.snapshot, reading.catalog.tables.values()
        trees = [table for table in tables if self.has_stale_decoder and table.root.kind == "p"]
        partitions = [item for table in trees for item in table.relations if item.link_xmax]
        xids = snapshot.widen_xids([item.link_xmax for item in partitions]).tolist()
        recent_xids = [xid for xid in xids if xid >= snapshot.xmin]
        statuses = fetch_unaborted_statuses(connection, recent_xids) if recent_xids else {}
        return {(item.oid, xid, xid not in statuses) for item, xid in zip(partitions, xids, strict=True)}

    def accept_partitions(self, connection: Connection, name: str, reading: CatalogReading) -> int | None:
        """Record the events of the table `name`. If the log omits rows, return an LSN after those events."""
        old, new = self._schema.catalog, reading.catalog
        schema, kept_oids = self._schema, find_kept_oids(old.tables[name], new.tables[name])
        removed = [leaf for leaf in old.tables[name].leaves if leaf.oid not in kept_oids]
        added = [relation for relation in new.tables[name].relations if relation.oid not in kept_oids]
        if not removed and not added:
            return None
        for leaf in removed:
            predicate = build_key_predicate(old, name, leaf.oid, schema.added_until)
            self.removals.append(
                Removal(name, leaf.name, leaf.oid, predicate, leaf.oid in schema.empty_partitions)
            )
            schema.empty_partitions.discard(leaf.oid)
            self.removed_oids.add(leaf.oid)
            self.attachments = [a for a in self.attachments if (a.table_name, a.oid) != (name, leaf.oid)]
        if children := new.tables[name].children:
            self.attachments += [
                Attachment(name, c.name, c.oid, None) for c in children if c.oid not in kept_oids
            ]
            return fetch_head_lsn(connection)
        states = self._fetch_partition_states(connection, added)
        needs_restart = False
        if self.has_stale_decoder and not all(is_created for is_created, *_ in states):
            needs_restart = not self._try_refresh_decoder(connection, reading, [item.oid for item in added])
            states = self._fetch_partition_states(connection, added)  # The log may omit writes until now.
        lsn, is_logged = fetch_head_lsn(connection), not removed
        # The log may have changes to these from before they were last added.
        known_oids = self.removed_oids.union(item.oid for t in old.tables.values() for item in t.relations)
        attached_oids = {
            item.oid for item, (is_created, *_) in zip(added, states, strict=True) if not is_created
        }
        if needs_restart:
            lsn = emit_barrier(connection)  # The restart must precede the read, which waits for `lsn`.
            self.decoder_restart_lsns.add(lsn)
        for relation, (_, is_empty, is_unvacuumed) in zip(added, states, strict=True):
            schema.added_until[relation.oid] = lsn
            if relation.kind == "p":
                continue
            # A partition's rows are not published until all of its ancestors have joined the table.
            is_created = attached_oids.isdisjoint(
                item.oid for item in new.tables[name].list_path_to_root(relation.oid)
            )
            # Otherwise it may have had rows that the log lacks, or lost rows that the log has.
            has_only_logged_rows = relation.file_node == relation.oid and (
                is_created or (is_empty and is_unvacuumed)
            )
            needs_read = relation.oid in known_oids or (needs_restart and not is_created)
            if needs_read or not has_only_logged_rows:
                self.attachments.append(Attachment(name, relation.name, relation.oid, lsn))
                is_logged = False
            else:
                schema.empty_partitions.add(relation.oid)
        return None if is_logged else lsn

    def _fetch_partition_states(
        self, connection: Connection, relations: list[CatalogRelation]
    ) -> list[tuple[bool, ...]]:
        """Return whether each relation was created as a partition, is empty, and was never vacuumed."""
        return [
            connection.query(_NEW_PARTITION_QUERY, {"oid": relation.oid, "first_xid": self._first_xid})[0]
            for relation in relations
        ]

    def _try_refresh_decoder(self, connection: Connection, reading: CatalogReading, oids: list[int]) -> bool:
        """Return whether the log will have each change to the attached `oids` that is not yet visible."""
        attempts = self._fetch_detach_attempts(connection, reading)
        if not invalidate_decoder_caches(connection) or list_writers(connection, oids):
            return False
        self._detach_attempts |= {attempt for attempt in attempts if attempt[0] in oids}
        return True
