"""Which versions may begin before their parents are committed, and when such a *chain* of them ends.

Access paths, repairs, publications and the placement of ranges change only between two chains.
"""

import time
from collections.abc import Callable

from crossfeed.cluster.coordinator.builds import phases, transitions
from crossfeed.cluster.coordinator.steps.version_planner import GroupInputs, PlannedVersion, VersionPlanner
from crossfeed.storage.group_record import Building, GroupRecord

_MIN_CHAIN_LENGTH = 4
"""The versions in a row after which a chain ends, if a range must move or a replica must be loaded."""
_MAX_LOG_CHAIN_SECONDS, _MAX_CHUNK_CHAIN_SECONDS = 2.0, 120.0


class SuccessorPlanner:
    """Plans one chain, whose first version follows `base` and has read `inputs`.

    `may_continue` returns false once the maintainer has other work, as after a change of the catalog.
    """

    def __init__(
        self,
        planner: VersionPlanner,
        base: GroupRecord,
        inputs: GroupInputs,
        range_count: int,
        state: transitions.BuildState,
        may_continue: Callable[[], bool],
    ) -> None:
        self._planner = planner
        self._base = base
        self._first_inputs = inputs
        self._range_count = range_count
        self._state = state
        self._may_continue = may_continue
        self._started_at = time.monotonic()
        self._version_count = 1
        self._is_placement_stable = True

    def record_commit(self, is_placement_stable: bool) -> None:
        self._is_placement_stable = is_placement_stable

    async def plan_logs(self, parent: GroupRecord) -> PlannedVersion | None:
        """Plan the version after the uncommitted `parent`, if it only follows the logs."""
        stop_causes = self._first_inputs.stop_causes
        loading = {build for build, item in self._base.mirror_sets.items() if item.version is None}
        if self._base.fills or loading - stop_causes.keys():
            return None
        if phases.list_publishable_builds(
            parent, self._planner.definitions, self._first_inputs.list_freeze_causes()
        ):
            return None  # A first version needs a commit without a successor.
        if not (inputs := self._read_inputs(_MAX_LOG_CHAIN_SECONDS)):
            return None
        for build, scheduler in inputs.schedulers.items():
            records = (self._base.mirror_sets[build], parent.mirror_sets[build])
            if not all(map(transitions.is_steady, records)) or scheduler.find_gaps(records[1]):
                return None
        return await self._plan_single_step(parent, inputs)

    def can_plan_chunks(self, record: GroupRecord) -> bool:
        """Return whether the logs can wait, and no lookup, repair or initial copy needs a commit."""
        sets, definitions = record.mirror_sets, self._planner.definitions
        return (
            all(isinstance(phase, Building) for phase in record.outputs.values())
            and not record.fills
            and not all(item.cursors for item in sets.values())
            and not any(item.partial_mirrors or item.repair_causes for item in sets.values())
            and all(
                item.cursors or item.initial_copies.keys() >= definitions[build].origin_builds.keys()
                for build, item in sets.items()
            )
        )

    async def plan_chunks(self, parent: GroupRecord) -> PlannedVersion | None:
        """Plan a version that only loads chunks. `parent` lacks the results of its steps."""
        if not (inputs := self._read_inputs(_MAX_CHUNK_CHAIN_SECONDS)):
            return None
        inputs.schedulers = {b: s for b, s in inputs.schedulers.items() if not parent.mirror_sets[b].cursors}
        return await self._plan_single_step(parent, inputs)

    def _read_inputs(self, max_chain_seconds: float) -> GroupInputs | None:
        """Return None if the chain must end."""
        is_overdue = not self._is_placement_stable or time.monotonic() - self._started_at > max_chain_seconds
        if (is_overdue and self._version_count >= _MIN_CHAIN_LENGTH) or not self._may_continue():
            return None
        inputs, first = self._planner.read_inputs(), self._first_inputs
        is_unchanged = (inputs.stop_causes, inputs.paused_builds) == (first.stop_causes, first.paused_builds)
        return inputs if is_unchanged and inputs.schedulers else None

    async def _plan_single_step(self, parent: GroupRecord, inputs: GroupInputs) -> PlannedVersion | None:
        planned = await self._planner.plan_version(parent, parent, inputs, self._range_count, self._state)
        self._version_count += 1
        return planned if len(planned.steps) == 1 else None
