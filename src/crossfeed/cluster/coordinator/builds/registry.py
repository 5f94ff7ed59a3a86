"""What the maintainers of one coordinator share, and how one finds the builds of another."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from crossfeed.cluster.coordinator.builds.swaps import SwapPlanner, ViewBuilds, is_disagreeing
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.placement import get_range_limit, get_single_range_limit
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.steps.pacing import VersionPacer, VersionQueue
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.config.pipeline import Config
from crossfeed.storage.group_record import Frozen, Live, OutputPhase
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewDefinition, ViewRecord

if TYPE_CHECKING:
    from crossfeed.cluster.coordinator.builds.maintainer import GroupMaintainer


@dataclass
class Builds:
    """The groups of one coordinator.

    Attributes:
        single_range_limit: The rows up to which a group runs on one worker.
        metadata_error: Why the metadata store accepts no writes. A commit only waits meanwhile.
        maintainers: By group.
        definitions: Those of all maintainers, by build.
        failed_builds: By build, the error for which a view must be excluded from its group.
        catalog_lock: Held while the catalog is reconciled, and while a build commits its first version.
    """

    membership: Membership
    segments: SegmentCache
    get_config: Callable[[], Config]
    storage: PipelineStorage
    stragglers: StragglerDetector
    queue: VersionQueue
    single_range_limit: float = -1
    metadata_error: str | None = None
    maintainers: dict[int, "GroupMaintainer"] = field(default_factory=dict)
    definitions: dict[int, ViewDefinition] = field(default_factory=dict)
    failed_builds: dict[int, str] = field(default_factory=dict)
    catalog_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    pacer: VersionPacer = field(default_factory=VersionPacer)
    _views_by_name: dict[str, list[ViewDefinition]] = field(default_factory=dict)
    _disagreeing_groups: set[int] = field(default_factory=set)

    def set_maintainers(self, maintainers: dict[int, "GroupMaintainer"]) -> None:
        self.maintainers, self._views_by_name = maintainers, {}
        self.definitions = {
            build: d for item in maintainers.values() for build, d in item.definitions.items()
        }
        for _, definition in sorted(self.definitions.items()):
            if not (definition.is_shared_mirror or definition.is_removed):
                self._views_by_name.setdefault(definition.name, []).append(definition)
        self._disagreeing_groups = {
            reader.group
            for reader in self.definitions.values()
            for name in reader.input_digests or ()
            if any(is_disagreeing(reader, item) for item in self._views_by_name.get(name, ()))
        }
        self.update_range_limits()

    def update_range_limits(self) -> None:
        newest = {
            item.name: item for _, item in sorted(self.definitions.items()) if not item.is_shared_mirror
        }
        groups = {item.group for item in newest.values()}
        row_counts = [self.maintainers[group].count_mirrored_rows() for group in groups]
        self.single_range_limit = get_single_range_limit(row_counts, self.membership.range_count)
        min_row_count = self.get_config().cluster.min_rows_per_range
        self.membership.range_limit = get_range_limit(row_counts, min_row_count) if groups else None

    def describe_build(self, definition: ViewDefinition) -> ViewRecord | None:
        """Return the build's committed record, or None if it has not joined its group yet."""
        record = self.maintainers[definition.group].store.record
        return record.describe_build(definition) if record.has_build(definition.build) else None

    def list_successors(self, definition: ViewDefinition) -> list[ViewDefinition]:
        return [
            item for item in self._views_by_name.get(definition.name, ()) if item.build > definition.build
        ]

    def find_predecessor(self, definition: ViewDefinition) -> ViewDefinition | None:
        """Return the newest published build of the view."""
        return next(filter(self._is_published, reversed(self._views_by_name.get(definition.name, []))), None)

    def is_superseded(self, definition: ViewDefinition) -> bool:
        return any(map(self._is_published, self.list_successors(definition)))

    def is_paused(self, definition: ViewDefinition) -> bool:
        """Return whether the view must get no further version, because a successor continues its numbers."""
        return any(
            self._is_published(item) or self.maintainers[item.group].is_taking_over(item.build)
            for item in self.list_successors(definition)
        )

    def find_successor_error(self, definition: ViewDefinition) -> str | None:
        """An outdated build may hold a wrong value where a successor with the same SQL has found an error."""
        errors = (
            record.describe_settled_error()
            for item in (self.list_successors(definition) if definition.is_outdated else ())
            if item.sql_digest == definition.sql_digest and (record := self.describe_build(item))
        )
        return next(filter(None, errors), None)

    def create_swap_planner(self) -> SwapPlanner:
        def describe_view(newest: ViewDefinition) -> ViewBuilds:
            served = self.find_predecessor(newest)
            successor = None if served is newest else newest
            error = self.maintainers[newest.group].find_error(successor) if successor else None
            is_live = served is not None and isinstance(self._get_phase(served), Live)
            return ViewBuilds(served, is_live, successor, newest.planning_error or error)

        return SwapPlanner({name: describe_view(builds[-1]) for name, builds in self._views_by_name.items()})

    def find_input_causes(self, group: int) -> dict[int, str]:
        """See `SwapPlanner`. It is needed only during an edit of a view that the group reads."""
        return (
            self.create_swap_planner().find_input_causes(group) if group in self._disagreeing_groups else {}
        )

    def _get_phase(self, definition: ViewDefinition) -> OutputPhase | None:
        return self.maintainers[definition.group].store.record.outputs.get(definition.build)

    def _is_published(self, definition: ViewDefinition) -> bool:
        return isinstance(self._get_phase(definition), Live | Frozen)
