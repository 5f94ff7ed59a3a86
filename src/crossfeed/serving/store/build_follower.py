"""A node's copy of one build of a view.

A build is loaded and followed while it is still backfilling, hidden from readers, so publishing it costs only
a swap, both for a new view and for the successor of an edited one.
"""

import logging
from collections import deque

from crossfeed.cluster.runtime.node import RepeatedErrorLog
from crossfeed.model.errors import CacheCorruptionError, CrossfeedError, UnreadableObjectError
from crossfeed.model.partitions import ALL_PARTITIONS, PartitionRange
from crossfeed.model.spans import record_span
from crossfeed.serving.store.build_reports import BuildReports, build_unserved_status, get_rank
from crossfeed.serving.store.checkpoint_copies import CheckpointCopy
from crossfeed.serving.store.checkpoints import StoreCheckpoint, get_checkpoint_name
from crossfeed.serving.store.commit_reads import CommitReads
from crossfeed.serving.store.table_replica import TableReplica
from crossfeed.serving.store.view_store import ViewStore
from crossfeed.storage.group_record import SLICING_CAUSE
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore
from crossfeed.storage.records import ViewRecord

_MAX_CAUGHT_UP_BYTES = 16 << 20
_MAX_BACKLOG_LENGTH = 16
_logger = logging.getLogger(__name__)


class BuildFollower(BuildReports):
    """`receive_report` runs in the event loop, and the methods that write run in one thread at a time.

    Attributes:
        served: The record that readers see, once the build is exposed.
        is_withdrawn: The build is exposed but cannot keep up, so its queries fail instead of waiting.
        pinned_sequence: The oldest manifest whose objects may still be read.
        unreadable_object_name: The object that the last error found missing or corrupt, if any.
        backlog: Records to serve one by one before the newest, so that all replicas can answer at them.
    """

    def __init__(
        self,
        database: ViewStore,
        store: ObjectStore,
        record: ViewRecord,
        is_only_gateway: bool,
        partitions: PartitionRange = ALL_PARTITIONS,
        commit_reads: CommitReads | None = None,
    ) -> None:
        super().__init__(record)
        self.backlog: deque[ViewRecord] = deque()
        self.served: ViewRecord | None = None
        self.is_withdrawn = False
        self.pinned_sequence = record.manifest.sequence
        self.errors = RepeatedErrorLog(f"view {record.name!r}")
        self.checkpoint = StoreCheckpoint(
            database.checkpoint_directory / get_checkpoint_name(record.build, partitions),
            CheckpointCopy(store, record.build, partitions) if database.copies_checkpoints else None,
        )
        self.unreadable_object_name = ""
        self._partitions = partitions
        self._is_only_gateway = is_only_gateway
        self._database = database
        self._store = store
        self._commit_reads = commit_reads or CommitReads(store, partitions, list)
        self._replica: TableReplica | None = None
        self._is_exposed = False

    def update_hidden_table(self, record: ViewRecord | None = None) -> bool:
        """Bring the hidden table to `record`, or the newest one. Return whether it is ready to be exposed.

        It is not after a full load or a long catch-up, because more has been committed meanwhile.
        """
        record, is_caught_up = record or self.report.record, False
        if self._replica and self._replica.is_reload_faster(record):
            self.drop_table()
        try:
            if self._replica:
                with record_span("load rows"):
                    is_caught_up = self._replica.advance_to(record) <= _MAX_CAUGHT_UP_BYTES
            else:
                # Only here, since a copy may be older than what readers have seen, and must first catch up.
                self.checkpoint.download_copy(record)
                self._load_table(record)
        except CrossfeedError as error:
            self._handle_error(error)
            return False
        self.pinned_sequence = record.manifest.sequence
        self.errors.set_error(None)
        return is_caught_up and record.version is not None

    def expose_hidden_table(self) -> None:
        try:
            self._publish_replica()
            _logger.info("view %r is loaded", self.report.record.name)
        except CrossfeedError as error:
            self.errors.set_error(str(error))

    def drop_table(self) -> None:
        """Readers keep the version that they see."""
        self._replica, self._is_exposed = None, False
        self.checkpoint.remove()

    def show_record(self, record: ViewRecord) -> bool:
        """Serve `record` from the loaded table, which may be hidden. Return false if that takes a load."""
        if self._is_exposed:
            return self.update_served_table(record)
        self.update_hidden_table(record)
        # A table that was just restored from a checkpoint is at an earlier record.
        if self._replica and self._replica.record == record and not self.errors.message:
            self.expose_hidden_table()
        return self._is_exposed

    def update_served_table(self, record: ViewRecord | None = None) -> bool:
        """Apply `record`, or the next one, to the exposed table. Return false if that takes a full load."""
        assert self.served is not None
        record = record or self._take_next_record(self.served)
        if self._replica and self._replica.table.is_damaged:
            self.drop_table()
        if not (self._replica and self._is_exposed):
            self._report_falling_behind("its rows are being loaded")
            return False
        is_migrated = record.stored_view.fact.name != self.served.stored_view.fact.name
        try:
            if (record.manifest, record.stored_view) == (self.served.manifest, self.served.stored_view):
                self._database.set_status(self.build_status(record))
                self.served, self.is_withdrawn = record, False
                if record.stale_cause == SLICING_CAUSE:  # Otherwise all slices would delay the group at once.
                    self._replica.advance_to(record.latest)
            elif is_migrated or self._replica.is_reload_faster(record):
                # A migration replaces all layers. Queries wait for this load instead of failing.
                self.drop_table()
                self._load_table(record)
                self._publish_replica()
            else:
                with record_span("apply", record.manifest.name):
                    with self._commit_reads.share_reads(self.served, record.manifest):
                        self._replica.advance_to(record)
                    self._publish_replica()
            self.errors.set_error(None)
            version = self._database.get_latest_views()[record.name].table
            if version and self.checkpoint.sequence != record.manifest.sequence:
                self.checkpoint.save_if_due(record, version)
        except CrossfeedError as error:
            self._handle_error(error)
            self._report_falling_behind(str(error))
        return self._is_exposed

    def _load_table(self, record: ViewRecord) -> None:
        self.pinned_sequence = record.manifest.sequence
        with record_span("load rows"):
            self._replica = TableReplica(
                self._database.buffer_pool, self._store, record, self._partitions, self.checkpoint
            )

    def _publish_replica(self) -> None:
        assert self._replica is not None
        record = self._replica.record
        self._database.publish_version(self.build_status(record), self._replica.freeze_version())
        self.served, self.pinned_sequence = record, record.manifest.sequence
        self._is_exposed, self.is_withdrawn = True, False

    def _handle_error(self, error: CrossfeedError) -> None:
        self.errors.set_error(str(error))
        self.unreadable_object_name = error.object_name if isinstance(error, UnreadableObjectError) else ""
        if isinstance(error, ObjectNotFoundError | CacheCorruptionError) or (
            self._replica and self._replica.table.is_damaged
        ):
            self.drop_table()

    def _report_falling_behind(self, cause: str) -> None:
        """Go on serving the old version, unless another gateway may have served a newer one."""
        assert self.served is not None
        self.is_withdrawn = not self._is_only_gateway
        withdrawn = build_unserved_status(self.served.name, cause, [self.served])
        self._database.set_status(
            withdrawn if self.is_withdrawn else self.build_status(self.served, self.errors.message)
        )

    def _take_next_record(self, served: ViewRecord) -> ViewRecord:
        if len(self.backlog) > _MAX_BACKLOG_LENGTH or self.errors.message:
            self.backlog.clear()
        while self.backlog:
            if get_rank(record := self.backlog.popleft()) > get_rank(served):
                return record
        return self.report.record
