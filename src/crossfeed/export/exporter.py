"""Brings one Delta Lake table to the newest committed version of its view."""

import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from uuid import uuid4

import pyarrow as pa
from msgspec.structs import replace

from crossfeed.cluster.runtime.restoration import catch_up_export_record
from crossfeed.cluster.stored_rows.stored_flat_view import StoredFlatView
from crossfeed.config.export import ExportConfig
from crossfeed.export.change_data import ChangeFile, check_column_names, write_change_files
from crossfeed.export.data_files import DataFile, FileLimits, FileWriter
from crossfeed.export.edit import TableEdit, choose_files_to_rewrite
from crossfeed.export.location import TableLocation
from crossfeed.export.row_index import RowIndex
from crossfeed.export.schema import ExportSchema
from crossfeed.export.table_log import TableLog
from crossfeed.model.errors import CacheCorruptionError, FencedError, TransientError, UnreadableObjectError
from crossfeed.storage.export_record import ExportedVersion, ExportRecord, get_export_key
from crossfeed.storage.layers import PieceKind
from crossfeed.storage.manifest import ManifestRef, read_added_layers, read_manifest
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.record_copies import RecordCopier, list_record_copies
from crossfeed.storage.records import ViewRecord, read_view_snapshot

# Each commit may compact this many files, plus this multiple of what it deleted. Keeping up takes 1.5.
_COMPACTION_BUDGET = 3.0
_logger = logging.getLogger(__name__)


class TableExporter:
    """Construction fences the exporters of earlier epochs. A method that has failed may be called again."""

    def __init__(
        self,
        storage: PipelineStorage,
        view_name: str,
        config: ExportConfig,
        epoch: int,
        limits: FileLimits | None = None,
        clock: Callable[[], float] = time.time,
        monotonic_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        def claim(stored: ExportRecord | None) -> ExportRecord:
            if stored and stored.epoch > epoch:
                raise FencedError(f"a later exporter owns {config.url}")
            stored = catch_up_export_record(storage.objects, copies, stored)
            return replace(stored, epoch=epoch) if stored else ExportRecord(epoch, str(uuid4()))

        self.view_name = view_name
        self.config = config
        self._storage = storage
        self._limits = limits or FileLimits()
        self._clock = clock
        key = get_export_key(config.url)
        copies = list_record_copies(storage.objects, key)[key]
        self._record = OwnedRecord.acquire(storage.metadata, key, ExportRecord, claim)
        self._copier = RecordCopier(storage.objects, key)
        # Epochs repeat after the restore of a backup of the metadata.
        self._copy_writer = copies[-1].writer + epoch if copies and copies[-1].writer >= epoch else epoch
        self._copied_head: tuple[str, ExportedVersion | None] | None = None
        self._monotonic_clock = monotonic_clock
        retention_time = self._record.value.retention_time or self._record.value.pinned_at or time.time()
        self._retention_offset = retention_time - monotonic_clock()
        self._log: TableLog | None = None
        self._index: RowIndex | None = None
        self._flat_view: StoredFlatView | None = None
        self._failing_since: float | None = None

    def export_latest_version(self) -> bool:
        """Commit the view's newest version and maintain the table. Return false if the view has none yet."""
        log, started_at = self._open_log(), self._clock()
        if (view := self._read_view()) is None:
            return False
        _check_not_behind(log, view)
        writer = FileWriter(log.store, ExportSchema(view.columns), self._limits, log.create_file_id)
        old_dead_fill = _sum_dead_fill(log)
        if not self._export_changes(log, writer, view):
            self._export_all_rows(log, writer, view)
        self._publish_head(log)
        self._record_success(view, started_at)

        assert log.head is not None
        budget = _COMPACTION_BUDGET * (1 + max(_sum_dead_fill(log) - old_dead_fill, 0))
        if chosen := choose_files_to_rewrite(log.head.files, budget):
            edit = TableEdit(writer, log.head.files)
            try:
                edit.rewrite_files(chosen)
            except UnreadableObjectError as error:
                _logger.warning("the export of view %r rewrites all rows: %s", view.name, error)
                self._export_all_rows(log, writer, view)
            else:
                self._commit_files(log, writer, view, edit.finish(), is_data_change=False)
        log.collect_garbage()
        log.write_checkpoint_if_due()
        return True

    def has_damaged_commit(self) -> bool:
        """Return whether readers may get wrong rows until the next `export_latest_version`."""
        return self._log is not None and self._log.has_damaged_commit()

    def record_failure(self, message: str) -> None:
        """A pin keeps the view's dead objects, so an export that keeps failing releases it."""
        now, record = self._clock(), self._record.value
        self._failing_since = self._failing_since or now
        pins = record.pins if now - self._failing_since < self.config.max_outage_seconds else {}
        self._record.write(
            replace(record, pins=pins, error=message, retention_time=self._get_retention_time())
        )

    def _record_success(self, view: ViewRecord, complete_at: float) -> None:
        """The manifest also advances without a commit, when compaction is all that has changed it."""
        record, self._failing_since = (
            replace(self._record.value, retention_time=self._get_retention_time()),
            None,
        )
        assert record.head is not None
        head, pins = replace(record.head, manifest=view.manifest), {view.build: view.manifest.sequence}
        self._record.write(
            replace(
                record, head=head, pins=pins, pinned_at=self._clock(), complete_at=complete_at, error=None
            )
        )

    def _publish_head(self, log: TableLog) -> None:
        """A restore must find every published version in the record's copy."""
        self._copy_record()
        log.publish_head()

    def _copy_record(self) -> None:
        record = self._record.value
        if (record.table_id, record.head) != self._copied_head:
            self._copier.write_copy(self._copy_writer, record)
            self._copied_head = (record.table_id, record.head)

    def _get_retention_time(self) -> float:
        return self._retention_offset + self._monotonic_clock()

    def _open_log(self) -> TableLog:
        if self._log is None or not self._log.is_intact():
            self._log = self._index = self._flat_view = None
            self._log = TableLog(
                TableLocation(self.config),
                self._record,
                self.config.retention_seconds,
                self._clock,
                self._get_retention_time,
                self._copy_record,
            )
        if self._record.value.error:  # The location may be full.
            with suppress(TransientError):
                self._log.reclaim_space()
        self._publish_head(self._log)
        return self._log

    def _read_view(self) -> ViewRecord | None:
        snapshot = read_view_snapshot(self._storage.metadata)
        builds = [item.build for item in snapshot.catalog.list_active_builds() if item.name == self.view_name]
        return snapshot.records.get(max(filter(snapshot.is_published, builds), default=0))

    def _export_changes(self, log: TableLog, writer: FileWriter, view: ViewRecord) -> bool:
        """Commit the layers since the table's last version. Return false if they or its files are lost."""
        head = self._record.value.head
        if head is None or head.build != view.build:
            return False
        assert log.head is not None
        # After a failure from here on, the view would not match the head, and is loaded again.
        flat_view, self._flat_view = self._flat_view, None
        try:
            log.check_files()
            edit, deleted = TableEdit(writer, log.head.files), []
            _, layers = read_added_layers(self._storage.objects, view.manifest, [head.manifest])
            with ThreadPoolExecutor(
                1
            ) as executor:  # After a restart, both kinds of state are loaded at once.
                names = {relation.name for relation in view.stored_view.relations}
                pieces = (piece for layer in layers for piece in layer if piece.relation in names)
                has_deletes = any(piece.kind == PieceKind.DELETED for piece in pieces)
                index_load = executor.submit(self._load_index, log, view) if has_deletes else None
                if layers:
                    flat_view = flat_view or StoredFlatView(
                        self._storage.objects, view.stored_view, head.manifest
                    )
                    edit.insert_rows(map(writer.schema.convert_rows, flat_view.read_inserted(layers)))
                    deleted = flat_view.deleted_keys
                if index_load:
                    index_load.result()
            for keys in deleted:
                index = self._load_index(log, view)
                edit.delete_rows(index.locate_rows(keys, allows_missing=bool(view.stored_view.filters)))
            files = edit.finish()
        except CacheCorruptionError:
            self._index = None
            raise
        except UnreadableObjectError as error:
            _logger.warning("the export of view %r rewrites all rows: %s", view.name, error)
            return False
        if view.version != head.view_version or set(files) != set(log.head.files):
            self._commit_files(log, writer, view, files, deleted)
        self._flat_view = flat_view
        return True

    def _export_all_rows(self, log: TableLog, writer: FileWriter, view: ViewRecord) -> None:
        self._index = self._flat_view = None
        self._record.write(replace(self._record.value, pins={view.build: view.manifest.sequence}))
        flat_view = StoredFlatView(self._storage.objects, view.stored_view, ManifestRef())
        tables = flat_view.read_all_rows(read_manifest(self._storage.objects, view.manifest).layers)
        files = writer.write_rows(map(writer.schema.convert_rows, tables))
        self._commit_files(log, writer, view, files)
        self._flat_view = flat_view
        row_count = sum(file.row_count for file in files)
        _logger.info("exported all %d rows of view %r to %s", row_count, view.name, self.config.url)

    def _commit_files(
        self,
        log: TableLog,
        writer: FileWriter,
        view: ViewRecord,
        files: Sequence[DataFile],
        deleted_keys: Sequence[pa.Table] = (),
        is_data_change: bool = True,
    ) -> None:
        change_files = self._write_change_files(log, writer, files, is_data_change)
        log.commit(view, writer.schema.schema_string, files, is_data_change, change_files)
        # After a failure from here on, the index would not match the head, and is loaded again.
        index, self._index = self._index, None
        self._publish_head(log)
        if index:
            for keys in deleted_keys:
                index.remove_rows(keys)
            index.update_files(files)
        self._index = index

    def _write_change_files(
        self, log: TableLog, writer: FileWriter, files: Sequence[DataFile], is_data_change: bool
    ) -> tuple[ChangeFile, ...] | None:
        """A commit whose changes cannot be named switches the feed off, so that readers fail across it."""
        if not self.config.change_data_feed:
            return None
        check_column_names(writer.schema.names)
        if not (log.head and is_data_change):
            return ()  # Readers take the first commit's files as inserted, and skip a compaction.
        if log.head.schema_string != writer.schema.schema_string:
            return None
        try:
            return write_change_files(writer, log.head.files, files, log.create_file_id)
        except UnreadableObjectError as error:
            _logger.warning("the change data feed of view %r has a gap: %s", self.view_name, error)
            return None

    def _load_index(self, log: TableLog, view: ViewRecord) -> RowIndex:
        if self._index is None:
            assert log.head is not None
            index = RowIndex(log.store, view.stored_view.flat_key_count)
            index.update_files(log.head.files)
            self._index = index
        return self._index


def _sum_dead_fill(log: TableLog) -> float:
    return sum(file.fill * (1 - file.live_share) for file in log.head.files) if log.head else 0.0


def _check_not_behind(log: TableLog, view: ViewRecord) -> None:
    """A view that was renamed, or removed and added again, may start before the table's positions."""
    exported = {cursor.shard_id: cursor for cursor in log.head.cursors} if log.head else {}
    for cursor in view.cursors:
        if (old := exported.get(cursor.shard_id)) and cursor.position.log_offset < old.position.log_offset:
            raise TransientError(
                f"the table is at position {old.text} of source {cursor.shard_id.source!r} shard "
                f"{cursor.shard_id.shard}, and the view only at {cursor.text}",
                "The export waits for the view. If the source was replaced, delete the table.",
            )
