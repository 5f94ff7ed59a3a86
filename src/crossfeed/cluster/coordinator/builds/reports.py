"""What the coordinator tells readers about the views of one group."""

from collections.abc import Mapping

from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.builds.transitions import describe_repair
from crossfeed.cluster.coordinator.builds.upgrades import describe_outdated_plan
from crossfeed.cluster.coordinator.steps.version_planner import VersionPlanner
from crossfeed.cluster.runtime.node import RepeatedErrorLog
from crossfeed.cluster.transport.messages import ViewReport
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.records import ViewDefinition, ViewRecord

NO_WORKER_CAUSE = "no worker is running"
LOADING_WORKERS_CAUSE = "workers are loading the view"


class GroupReporter:
    """Publishes a report of each view, and logs each change of its error.

    Attributes:
        awaited_views: By the build of a view that is ready, a view without which it is not published.
    """

    def __init__(self, builds: Builds, planner: VersionPlanner) -> None:
        self.awaited_views: dict[int, str] = {}
        self._builds = builds
        self._planner = planner
        self._views: list[tuple[ViewDefinition, str | None]] = []
        self._progress: dict[int, str] = {}  # By mirror set, within one call of `publish_reports`.
        self._logs: dict[int, RepeatedErrorLog] = {}

    def set_definitions(self, definitions: Mapping[int, ViewDefinition]) -> None:
        views = [item for item in definitions.values() if not (item.is_shared_mirror or item.is_removed)]
        self._views = [(item, describe_outdated_plan(item)) for item in views]
        self._logs = {v.build: self._logs.get(v.build) or RepeatedErrorLog(f"view {v.name!r}") for v in views}

    def publish_reports(self, record: GroupRecord, error: str | None, stop_causes: Mapping[int, str]) -> None:
        """`error` stops the whole group, and `stop_causes` are by build."""
        self._progress.clear()
        stop_causes = self._builds.find_input_causes(record.group) | dict(stop_causes)
        reports = [
            self._create_report(record, view, stop_causes.get(view.build) or error, plan_error)
            for view, plan_error in self._views
            if view.build in record.outputs and not self._builds.is_superseded(view)
        ]
        if reports and reports[0].record.shared_group:
            self._builds.membership.publish_group(reports)
        elif reports:
            self._builds.membership.publish(*reports)

    def _create_report(
        self, group: GroupRecord, view: ViewDefinition, error: str | None, plan_error: str | None
    ) -> ViewReport:
        record = group.describe_build(view)
        error = error or record.stale_cause or record.errors.describe_blocking()
        # At the first start, workers connect only after they have compiled their kernels.
        is_starting = record.version is None and error in (NO_WORKER_CAUSE, LOADING_WORKERS_CAUSE)
        self._logs[view.build].set_error(error, is_expected=is_starting)
        causes = [error, self._builds.metadata_error, describe_repair(record.latest)]
        causes.append(None if record.version is None else plan_error)
        for successor in self._builds.list_successors(view) if view.is_frozen or plan_error else ():
            maintainer = self._builds.maintainers[successor.group]
            if errors := maintainer.store.record.errors.get(successor.build):
                causes.append(errors.describe_blocking())
            causes.append(maintainer.planner.find_table_error(successor))
        error = "\n".join(filter(None, dict.fromkeys(causes))) or None
        message = error or (self._describe_progress(group, view) if record.version is None else "")
        sets = filter(None, map(self._planner.mirror_sets.get, view.mirror_sets))
        access = tuple(report for item in sets for report in item.access.reports)
        return ViewReport(record, message, error is not None, access)

    def _describe_progress(self, group: GroupRecord, view: ViewDefinition) -> str:
        for build in sorted(view.mirror_sets):
            if build not in self._progress:
                self._progress[build] = self._describe_load(group.mirror_sets[build])
            if self._progress[build]:
                return self._progress[build]
        if not group.fills.keys().isdisjoint(view.fill_builds):
            return "computing the view from the mirrors of its group"
        if name := self.awaited_views.get(view.build):
            return f"waiting for view {name!r}, with which it is published"
        return "applying the changes made during the backfill"

    def _describe_load(self, record: ViewRecord) -> str:
        """Return "" for a mirror set that is loaded."""
        if (mirror_set := self._planner.mirror_sets.get(record.build)) is None:
            return "starting"
        if not mirror_set.has_all_reports():
            progress = "starting"
        elif record.version is None:
            progress = mirror_set.create_scheduler().describe_progress(record)
        else:
            return ""
        return "; ".join(filter(None, [progress, mirror_set.find_wait()]))
