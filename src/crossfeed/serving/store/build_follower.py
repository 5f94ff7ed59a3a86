"""A node's copy of one build of a view.

A build is loaded and followed in a hidden table while it is still backfilling, so publishing it costs only
a swap, both for a new view and for the successor of an edited one.
"""

import functools
import itertools
from collections import deque
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa

from crossfeed.cluster.node import RepeatedErrorLog
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.partitions import ALL_PARTITIONS, PARTITION_COLUMN, PartitionRange
from crossfeed.model.status import ViewStatus
from crossfeed.serving.store.build_reports import BuildReports, get_layout, get_rank
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.tables import StoredTable, TableDelta
from crossfeed.storage.layers import Layer, LayerFold
from crossfeed.storage.manifest import read_added_layers, read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore
from crossfeed.storage.records import ViewRecord

# In compressed bytes. One delta is read while the one before it is applied.
_MAX_DELTA_SIZE = 16 << 20
# Beyond this, one transaction would hold back the other views for longer than a full load does.
_MAX_SERVED_SLICE_COUNT = 64
_MAX_BACKLOG_LENGTH = 16


def _drop_partitions(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    return (table.drop_columns(PARTITION_COLUMN) for table in tables)


class BuildFollower(BuildReports):
    """`receive_report` runs in the event loop, and the methods that write run in one thread at a time.

    Attributes:
        served: The record that readers see, once the build is exposed.
        is_withdrawn: The build is exposed but cannot keep up, so its queries fail instead of waiting.
        pinned_sequence: The oldest manifest whose objects may still be read.
        backlog: Records to serve one by one before the newest, so that all replicas can answer at them.
    """

    def __init__(
        self,
        database: QueryDatabase,
        store: ObjectStore,
        record: ViewRecord,
        is_only_gateway: bool,
        partitions: PartitionRange = ALL_PARTITIONS,
    ) -> None:
        super().__init__(record)
        self.backlog: deque[ViewRecord] = deque()
        self._partitions = partitions
        self.is_withdrawn = False
        self._is_caught_up = False
        self._is_only_gateway = is_only_gateway
        self.served: ViewRecord | None = None
        self.pinned_sequence = record.manifest.sequence
        self._database = database
        self._store = store
        self.errors = RepeatedErrorLog(f"view {record.name!r}")
        self._hidden: tuple[StoredTable, ViewRecord] | None = None

    @property
    def is_ready_to_expose(self) -> bool:
        """Whether the build is published, and its hidden table lacks at most the latest versions."""
        return self._is_caught_up and self.report.record.version is not None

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
                fold = self._fold_layers(
                    record, read_manifest(self._store, record.manifest, self._partitions).layers
                )
                rows = _drop_partitions(fold.read_all_rows())
                self._hidden = self._database.load_table(get_layout(record), rows), record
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
            self._database.expose_table(self.build_status(record), table)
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
        record = self._take_next_record(self.served)
        try:
            slices = None if self._hidden else self._read_slices(self.served, record)
            if slices is None or len(slices) > _MAX_SERVED_SLICE_COUNT:
                self._report_falling_behind("its rows are being loaded")
                return False
            status = self.build_status(record)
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
            withdrawn if self.is_withdrawn else self.build_status(self.served, self.errors.message)
        )

    def _take_next_record(self, served: ViewRecord) -> ViewRecord:
        if len(self.backlog) > _MAX_BACKLOG_LENGTH or self.errors.message:
            self.backlog.clear()
        while self.backlog:
            if get_rank(record := self.backlog.popleft()) > get_rank(served):
                return record
        return self.report.record

    def _read_slices(self, old: ViewRecord, new: ViewRecord) -> list[list[Layer]] | None:
        """Return the layers that change the view between two records, in slices that each fit in memory.

        Returns None if they have been collected.
        """
        try:
            _, layers = read_added_layers(self._store, new.manifest, [old.manifest], self._partitions)
        except ObjectNotFoundError:
            return None
        slices: list[list[Layer]] = []
        slice_size = 0
        for layer in layers:
            if size := sum(
                piece.extent.size for piece in layer if piece.relation == new.stored_view.fact.name
            ):
                if not slices or slice_size + size > _MAX_DELTA_SIZE:
                    slices.append([])
                    slice_size = 0
                slices[-1].append(layer)
                slice_size += size
        return slices

    def _read_deltas(self, record: ViewRecord, slices: Sequence[Sequence[Layer]]) -> Iterator[TableDelta]:
        """Read the first slice now, before the writer is locked, so a slow store delays no other view."""
        read_delta = functools.partial(self._read_delta, record)
        deltas = map_in_threads(read_delta, slices, 1, 1) if len(slices) > 1 else map(read_delta, slices)
        return itertools.chain(iter([next(deltas)]), deltas)

    def _read_delta(self, record: ViewRecord, layers: Sequence[Layer]) -> TableDelta:
        fold = self._fold_layers(record, layers)
        inserted = list(_drop_partitions(fold.read_inserted()))
        no_keys = pa.table(
            {f"id{index}": pa.nulls(0, pa.int64()) for index in range(record.stored_view.fact.key_count)}
        )
        deleted_keys = next(_drop_partitions(fold.read_deleted()), no_keys)
        return TableDelta(deleted_keys, inserted)

    def _fold_layers(self, record: ViewRecord, layers: Sequence[Layer]) -> LayerFold:
        return LayerFold(self._store, layers, record.stored_view.fact.name, self._partitions)
