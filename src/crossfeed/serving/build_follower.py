"""The gateway's copy of one build of a view.

A build is loaded and followed in a hidden table while it is still backfilling, so publishing it costs only
a swap, both for a new view and for the successor of an edited one.
"""

import itertools
import time
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa

from crossfeed.cluster.messages import ViewReport
from crossfeed.cluster.node import RepeatedErrorLog
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.partitions import PARTITION_COLUMN, PartitionRange
from crossfeed.model.status import LAGGING_THRESHOLD, ShardStatus, ViewStatus
from crossfeed.serving.database import QueryDatabase, TableDelta
from crossfeed.serving.tables import StoredTable, TableLayout
from crossfeed.storage.layers import Layer, LayerFold
from crossfeed.storage.manifest import read_added_layers, read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore
from crossfeed.storage.records import ViewRecord

_COORDINATOR_SILENCE_TIMEOUT = 10.0
# In compressed bytes. One delta at a time is held in memory.
_MAX_DELTA_SIZE = 16 << 20
# Beyond this, one transaction would hold back the other views for longer than a full load does.
_MAX_SERVED_SLICE_COUNT = 64


def _drop_partitions(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    return (table.drop_columns(PARTITION_COLUMN) for table in tables)


def _get_rank(record: ViewRecord) -> tuple[int, int]:
    return (record.version or 0, record.manifest.sequence)


class BuildFollower:
    """`receive_report` runs in the event loop, and the methods that write run in one thread at a time.

    Attributes:
        served: The record that readers see, once the build is exposed.
        is_withdrawn: The build is exposed but cannot keep up, so its queries fail instead of waiting.
        pinned_sequence: The oldest manifest whose objects may still be read.
    """

    def __init__(
        self, database: QueryDatabase, store: ObjectStore, record: ViewRecord, is_only_gateway: bool
    ) -> None:
        self.is_withdrawn = False
        self._is_caught_up = False
        self._is_only_gateway = is_only_gateway
        self.report = ViewReport(record, "starting", False)
        self.served: ViewRecord | None = None
        self.pinned_sequence = record.manifest.sequence
        self._database = database
        self._store = store
        self._reported_at = time.monotonic()
        self.errors = RepeatedErrorLog(f"view {record.name!r}")
        self._hidden: tuple[StoredTable, ViewRecord] | None = None

    @property
    def is_ready_to_expose(self) -> bool:
        """Whether the build is published, and its hidden table lacks at most the latest versions."""
        return self._is_caught_up and self.report.record.version is not None

    def receive_report(self, report: ViewReport) -> None:
        if _get_rank(report.record) >= _get_rank(self.report.record):
            self.report, self._reported_at = report, time.monotonic()

    def receive_record(self, record: ViewRecord) -> bool:
        """Take a record from the metadata store, and return whether it is newer than the last report."""
        if is_newer := _get_rank(record) > _get_rank(self.report.record):
            self.report = ViewReport(record, self.report.message, self.report.is_stopped)
        return is_newer

    def build_pending_status(self) -> ViewStatus:
        """Return the view's status while no build of it is exposed."""
        record = self.report.record
        progress = self.report.message if record.version is None else "the gateway is loading it"
        return ViewStatus(
            record.name, None, (), self.errors.message or self._find_pipeline_error() or progress
        )

    def update_hidden_table(self) -> bool:
        """Bring the hidden table to the newest record. Return whether it is ready to be exposed.

        It is not after a full load or a long catch-up, because more has been committed meanwhile.
        """
        record, self._is_caught_up = self.report.record, False
        try:
            if self._hidden and (slices := self._read_slices(self._hidden[1], record)) is not None:
                if slices:
                    self._database.update_table(self._hidden[0], self._read_deltas(record, slices))
                self._hidden, self._is_caught_up = (self._hidden[0], record), len(slices) <= 1
            else:
                self.drop_hidden_table()
                self.pinned_sequence = record.manifest.sequence
                fold = self._fold_layers(record, read_manifest(self._store, record.manifest).layers)
                layout = TableLayout(record.columns, record.key_count, record.overlay_columns)
                self._hidden = (
                    self._database.load_table(layout, _drop_partitions(fold.read_all_rows())),
                    record,
                )
        except CrossfeedError as error:
            self.errors.set_error(str(error))
            if isinstance(error, ObjectNotFoundError):
                self.drop_hidden_table()
            return False
        self.pinned_sequence = record.manifest.sequence
        self.errors.set_error(None)
        return self._is_caught_up and record.version is not None

    def expose_hidden_table(self) -> None:
        assert self._hidden is not None
        table, record = self._hidden
        try:
            self._database.expose_table(self._build_status(record), table)
            self.served, self._hidden, self.is_withdrawn = record, None, False
        except CrossfeedError as error:
            self.errors.set_error(str(error))

    def drop_hidden_table(self) -> None:
        if self._hidden:
            self._database.drop_table(self._hidden[0])
            self._hidden = None

    def update_served_table(self) -> bool:
        """Apply the newest record to the exposed table. Return false if that takes a full load."""
        assert self.served is not None
        record = self.report.record
        try:
            slices = None if self._hidden else self._read_slices(self.served, record)
            if slices is None or len(slices) > _MAX_SERVED_SLICE_COUNT:
                self._report_falling_behind("the gateway is loading it")
                return False
            status = self._build_status(record)
            if slices:
                self._database.apply_deltas(status, self._read_deltas(record, slices))
            else:
                self._database.set_status(status)
            self.errors.set_error(None)
            self.served, self.pinned_sequence, self.is_withdrawn = record, record.manifest.sequence, False
        except CrossfeedError as error:
            self.errors.set_error(str(error))
            self._report_falling_behind(str(error))
            return not isinstance(error, ObjectNotFoundError)
        return True

    def _report_falling_behind(self, cause: str) -> None:
        """Go on serving the old version, unless another gateway may have served a newer one."""
        assert self.served is not None
        self.is_withdrawn = not self._is_only_gateway
        withdrawn = ViewStatus(self.served.name, None, (), cause)
        self._database.set_status(
            withdrawn if self.is_withdrawn else self._build_status(self.served, self.errors.message)
        )

    def _find_pipeline_error(self) -> str:
        if time.monotonic() - self._reported_at > _COORDINATOR_SILENCE_TIMEOUT:
            return "the gateway cannot reach the coordinator"
        return self.report.message if self.report.is_stopped else ""

    def _build_status(self, record: ViewRecord, error: str | None = None) -> ViewStatus:
        cause, lagging_before = error or self._find_pipeline_error(), time.time() - LAGGING_THRESHOLD
        shards = tuple(
            ShardStatus(
                *cursor.shard_id,
                cursor.position.generation,
                cursor.text,
                cursor.complete_at,
                "stale" if cause else "lagging" if cursor.complete_at < lagging_before else "fresh",
                cause,
            )
            for cursor in record.cursors
        )
        return ViewStatus(record.name, record.version, shards, cause)

    def _read_slices(self, old: ViewRecord, new: ViewRecord) -> list[list[Layer]] | None:
        """Return the layers that change the view between two records, in slices that each fit in memory.

        Returns None if they have been collected.
        """
        try:
            _, layers = read_added_layers(self._store, new.manifest, [old.manifest])
        except ObjectNotFoundError:
            return None
        slices: list[list[Layer]] = []
        slice_size = 0
        for layer in layers:
            if size := sum(piece.extent.size for piece in layer if piece.relation == new.relation):
                if not slices or slice_size + size > _MAX_DELTA_SIZE:
                    slices.append([])
                    slice_size = 0
                slices[-1].append(layer)
                slice_size += size
        return slices

    def _read_deltas(self, record: ViewRecord, slices: Sequence[Sequence[Layer]]) -> Iterator[TableDelta]:
        """Read the first slice now, before the writer is locked, so a slow store delays no other view."""
        deltas = (self._read_delta(record, layers) for layers in slices)
        return itertools.chain(iter([next(deltas)]), deltas)

    def _read_delta(self, record: ViewRecord, layers: Sequence[Layer]) -> TableDelta:
        fold = self._fold_layers(record, layers)
        inserted = list(_drop_partitions(fold.read_inserted()))
        no_keys = pa.table({f"id{index}": pa.nulls(0, pa.int64()) for index in range(record.key_count)})
        return TableDelta(next(_drop_partitions(fold.read_deleted()), no_keys), inserted, fold.get_patches())

    def _fold_layers(self, record: ViewRecord, layers: Sequence[Layer]) -> LayerFold:
        return LayerFold(self._store, layers, record.relation, PartitionRange())
