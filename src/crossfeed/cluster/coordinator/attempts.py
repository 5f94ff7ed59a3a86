"""The steps of one attempt at a version: the requests to each range, and their effect on the record."""

from collections.abc import Sequence
from dataclasses import dataclass

from crossfeed.cluster.coordinator.access import StepAccess
from crossfeed.cluster.coordinator.replica_set import ReplicaState
from crossfeed.cluster.coordinator.scheduling import StepInput
from crossfeed.cluster.messages import Attempt, RunStep
from crossfeed.engine.partial_mirror import get_lookup_range
from crossfeed.engine.routing import list_hops
from crossfeed.engine.step import Step
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import ViewRecord

_DEFERRED_SIZE, _MIN_DEFERRED_SIZE_PER_RANGE = 512 << 10, 24 << 10
"""The bytes of a layer that may pass through the coordinator, which writes them with fewer requests."""


@dataclass(frozen=True)
class VersionAttempt:
    """A try to get from the record `base` to the manifest `target`, with one of `runners` for each range."""

    attempt: Attempt
    base: ViewRecord
    target: ManifestRef
    runners: Sequence[ReplicaState]
    hot_key_row_count: int

    def create_requests(
        self, step_index: int, step_input: StepInput, access: StepAccess, record: ViewRecord
    ) -> list[RunStep]:
        """Return each range's request. `record` has the results of the earlier steps."""
        step = Step(
            record.next_row_id,
            step_input.has_partial_moves,
            self.base.version is not None and not self.base.repair_causes,
            access.accesses,
            record.hot_keys,
            self.hot_key_row_count,
        )
        range_count, requests = len(self.runners), []
        max_deferred_size = max(_DEFERRED_SIZE // range_count, _MIN_DEFERRED_SIZE_PER_RANGE)
        for range_index, parts in enumerate(step_input.distribute(range_count, self.attempt.number)):
            receivers = (index for hop in list_hops(range_count, range_index) for index in hop.receivers)
            lookup_targets = {
                name: target
                for name, target in access.targets.items()
                if get_lookup_range(name, range_count) == range_index
            }
            requests.append(
                RunStep(
                    self.runners[range_index].replica_id,
                    self.attempt,
                    step_index,
                    self.base.manifest,
                    self.target,
                    {index: self.runners[index].worker.address for index in receivers},
                    step,
                    [(channel, part.extent) for channel, part in parts],
                    lookup_targets,
                    max_deferred_size=max_deferred_size if step_index == 0 else 0,
                )
            )
        return requests
