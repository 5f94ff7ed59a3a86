"""The newest record of one build, and the status that readers are shown for it."""

import time
from collections.abc import Iterable

from msgspec.structs import astuple, replace

from crossfeed.cluster.coordinator.builds.transitions import describe_repair
from crossfeed.cluster.coordinator.builds.upgrades import describe_unchecked_build
from crossfeed.cluster.transport.messages import ServedReport, ViewReport
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.model.position_scopes import get_generation_offset
from crossfeed.model.status import LOADING_MESSAGE, ShardStatus, SnapshotId, ViewStatus
from crossfeed.serving.store.view_state import ViewStates
from crossfeed.storage.records import ViewDefinition, ViewRecord, ViewSnapshot

BEHIND_GROUP_CAUSE = "the rows that are served are behind the other views of its group"
_COORDINATOR_SILENCE_TIMEOUT = 10.0


def get_rank(record: ViewRecord) -> tuple[int, int, int]:
    return (record.version or 0, record.manifest.sequence, record.group_version)


def list_published_sources(name: str, records: Iterable[ViewRecord]) -> tuple[str, ...]:
    """Return the sources of the published builds of the view `name`."""
    published = (record for record in records if record.name == name and record.version is not None)
    return tuple(sorted({cursor.shard_id.source for record in published for cursor in record.cursors}))


def build_unserved_status(name: str, message: str, records: Iterable[ViewRecord]) -> ViewStatus:
    return ViewStatus(name, None, (), message, unserved_sources=list_published_sources(name, records))


def mark_stale(status: ViewStatus, cause: str) -> ViewStatus:
    shards = tuple(replace(shard, status="stale", message=cause) for shard in status.shards)
    return replace(status, shards=shards, message=cause)


def build_served_report(address: Address, views: ViewStates, error: TransientError | None) -> ServedReport:
    """`error` keeps the gateway from answering queries."""
    statuses = {name: state.status for name, state in views.items()}
    if error:
        cause = f"the gateway at {address} fails its queries: {error.message}"
        statuses = {name: mark_stale(status, cause) for name, status in statuses.items()}
    return ServedReport(address, statuses)


class BuildReports:
    """Records arrive from the coordinator and from the metadata store, in any order."""

    def __init__(self, record: ViewRecord) -> None:
        self.report = ViewReport(record, "starting", False)
        self._reported_at = time.monotonic()

    def set_initial_cause(self, definition: ViewDefinition, views: ViewSnapshot) -> None:
        """Show, until the first report, what the stored records say against the build's rows."""
        record = self.report.record
        cause = describe_repair(record.latest) or describe_unchecked_build(definition, views)
        if cause := cause or definition.freeze_cause:
            self.report = ViewReport(record, cause, True)

    def receive_report(self, report: ViewReport) -> None:
        if get_rank(report.record) >= get_rank(self.report.record):
            self.report, self._reported_at = report, time.monotonic()

    def receive_record(self, record: ViewRecord) -> bool:
        """Take a record from the metadata store, and return whether it is newer than the last report."""
        if is_newer := get_rank(record) > get_rank(self.report.record):
            self.report = ViewReport(record, self.report.message, self.report.is_stopped)
        return is_newer

    def build_pending_status(self, error: str | None, other_records: Iterable[ViewRecord] = ()) -> ViewStatus:
        """Return the view's status while no build of it is served."""
        record = self.report.record
        progress = self.report.message if record.version is None else LOADING_MESSAGE
        message = error or self._find_pipeline_error() or progress
        status = build_unserved_status(record.name, message, [record, *other_records])
        return replace(status, errors=record.latest.errors, group_name=record.group_name)

    def build_status(self, record: ViewRecord, error: str | None = None) -> ViewStatus:
        cause = error or self._find_pipeline_error() or record.stale_cause
        shards = tuple(
            ShardStatus(
                *cursor.shard_id,
                cursor.position.generation + generation_offset,
                cursor.text,
                cursor.complete_at,
                "stale" if cause else "lagging" if cursor.unknown_lag_cause else "fresh",
                cause or cursor.unknown_lag_cause,
                cursor.position.offset,
                is_lag_known=not cursor.unknown_lag_cause,
                generation_offset=generation_offset,
            )
            for cursor in record.cursors
            for generation_offset in [get_generation_offset(record.position_scopes, cursor.shard_id.source)]
        )
        snapshot_id = SnapshotId(record.build, record.manifest.sequence)
        return ViewStatus(
            record.name,
            record.version,
            shards,
            cause,
            snapshot_id,
            self.report.record.latest.errors,
            group_name=record.group_name,
            manifest=astuple(record.manifest),
        )

    def _find_pipeline_error(self) -> str:
        if time.monotonic() - self._reported_at > _COORDINATOR_SILENCE_TIMEOUT:
            return "the gateway cannot reach the coordinator"
        return self.report.message if self.report.is_stopped else ""
