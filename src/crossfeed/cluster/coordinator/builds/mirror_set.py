"""The coordinator's view of one mirror set: mirrors with common cursors, which capture loads and repairs."""

from collections.abc import Iterator

from crossfeed.cluster.coordinator.access_paths.controller import AccessController
from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.steps.scheduling import Scheduler
from crossfeed.storage.records import ViewDefinition


class MirrorSet:
    """`definition` is a shared mirror, or a view with mirrors of its own.

    Attributes:
        copy_error: Why its initial copy has long been failing.
    """

    def __init__(self, definition: ViewDefinition, builds: Builds) -> None:
        self.definition = definition
        self.shard_ids = list(definition.get_tables_by_shard())
        self.access = AccessController(definition, builds.membership, builds.get_config())
        self.copy_error: str | None = None
        self._builds = builds
        self._membership = builds.membership

    def has_all_reports(self) -> bool:
        return all(shard_id in self._membership.captures for shard_id in self.shard_ids)

    def create_scheduler(self) -> Scheduler:
        reports = list(filter(None, map(self._membership.captures.get, self.shard_ids)))
        captures = {report.shard_id: report.record for report in reports}
        history_starts = {report.shard_id: report.history_start for report in reports}
        return Scheduler(
            self.definition, captures, self._builds.segments, history_starts, self._membership.get_time
        )

    def list_errors(self) -> Iterator[str | None]:
        """Yield why the set's logs, backfills or copies cannot be read."""
        yield from map(self._membership.get_capture_error, self.shard_ids)
        for report in filter(None, map(self._membership.captures.get, self.shard_ids)):
            yield report.backfill_errors.get(self.definition.build)
        yield self.copy_error

    def find_wait(self) -> str | None:
        """Return what one of its captures has long been waiting for."""
        reports = filter(None, map(self._membership.captures.get, self.shard_ids))
        return next((report.wait for report in reports if report.wait), None)
