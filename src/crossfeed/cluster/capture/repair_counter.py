"""Counts the rows that a session's repairs change, for `CaptureRecord.last_repair`."""

from collections.abc import Callable

from msgspec.structs import replace

from crossfeed.model.repairs import RepairSummary
from crossfeed.sources.log_batch import LogBatch
from crossfeed.storage.records import CaptureRecord, ShardId, ViewSnapshot


class RepairCounter:
    """A repair is either a set of overlapping comparisons, or a connector's own resynchronization."""

    def __init__(self, shard_id: ShardId, get_time: Callable[[], float]) -> None:
        self._shard_id = shard_id
        self._get_time = get_time
        self._logged_row_count = 0

    def count_batch(self, batch: LogBatch, record: CaptureRecord) -> CaptureRecord:
        """Return `record`, with the resynchronization that `batch` ends, if any."""
        row_count = self._logged_row_count + sum(map(len, batch.changes.values()))
        self._logged_row_count = 0 if batch.checkpoint else row_count
        if not batch.resync_cause:
            return record
        return replace(record, last_repair=RepairSummary(batch.resync_cause, self._get_time(), row_count))

    def count_comparisons(
        self, previous: CaptureRecord, record: CaptureRecord, views: ViewSnapshot
    ) -> CaptureRecord:
        """Return `record`, with the comparisons that have become exact since `previous`, if any."""
        exact = [item for item in record.backfills if item.repair_number and item.exact_from is not None]
        causes = [
            views.records[build].repair_causes.get(self._shard_id.key)
            for item in exact
            if item not in previous.backfills
            for build in item.builds
            if build in views.records
        ]
        if (cause := next(filter(None, causes), None)) is None:
            return record
        last = record.last_repair
        counts = dict(last.partial_row_counts) if last and last.cause == cause else {}
        for item in exact:  # Several views can each have a comparison of one table.
            counts[item.table.name] = max(counts.get(item.table.name, 0), item.row_count)
        is_partial = any(item.repair_number and item.exact_from is None for item in record.backfills)
        summary = RepairSummary(cause, self._get_time(), sum(counts.values()), counts if is_partial else {})
        return replace(record, last_repair=summary)
