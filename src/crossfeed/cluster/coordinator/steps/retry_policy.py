"""When an attempt at a version is abandoned, and when the next one starts. Nothing here reads a clock.

An abandoned attempt loses its work, and the standby that takes over shares a worker with another range, so a
retry runs at about half speed. Leaving a slow worker therefore gains only the time by which it more than
doubles the attempt. That *excess* is measured while the attempt runs. The remaining work is unknown, so the
attempt is abandoned once its excess is greater than the cost of a retry. Then:

- Noise that costs less than half of a worker's time abandons nothing, however many workers have it.
- Time that its probes cannot explain, such as a wait for a slow bucket, is not held against a worker.
- A worker that computes is never the cause, however long the others wait for it.
- A stopped worker is left after about the time that the attempt had worked.
- Each abandonment doubles the required excess, so a slowdown by a factor of n causes about log2(n) of them.

A worker that is dead or silent closes its connection, which fails the attempt without any decision here.
"""

import statistics
from collections.abc import Sequence

from crossfeed.cluster.runtime.health import is_much_slower
from crossfeed.cluster.transport.messages import ReplicaActivity

_SAMPLE_SECONDS, _SAMPLE_SECONDS_PER_RANGE = 0.7, 0.003
_TAKEOVER_SECONDS = 0.5
_MIN_DEMOTION_DELAY = 0.55
_MIN_RELOAD_SECONDS, _RELOADED_ROWS_PER_SECOND = 10.0, 500_000
_MIN_STRAGGLER_TIMEOUT = 5.0
_MIN_BYTES_PER_SECOND = 8 << 20
_STRAGGLER_FACTOR = 4
_FIRST_RETRY_DELAY, _MAX_RETRY_DOUBLING_COUNT = 0.1, 3


def get_sample_interval(range_count: int) -> float:
    """Return the seconds after which a step is late, and between two samples of its workers' activity."""
    return _SAMPLE_SECONDS + _SAMPLE_SECONDS_PER_RANGE * range_count


def get_straggler_timeout(input_size: int, abandoned_count: int = 0) -> float:
    """Allow for the step's input, since one worker may have to read all of it while the others wait."""
    return (_MIN_STRAGGLER_TIMEOUT + input_size / _MIN_BYTES_PER_SECOND) * (1 << abandoned_count)


def is_demotion_useful(delay: float, typical_delay: float) -> bool:
    """Compare two probes. `delay` counts as the share of the worker's time that it loses."""
    return is_much_slower(delay, typical_delay) and delay - typical_delay >= _MIN_DEMOTION_DELAY


def get_retry_delay(failure_count: int) -> float:
    """Return the seconds until the next attempt, after `failure_count` failed ones in a row."""
    return _FIRST_RETRY_DELAY * (1 << min(max(failure_count - 1, 0), _MAX_RETRY_DOUBLING_COUNT))


def estimate_reload_seconds(rows_per_range: int) -> float:
    """Return the time in which all ranges load their mirrored rows at once, with the derived relations."""
    return _MIN_RELOAD_SECONDS + rows_per_range / _RELOADED_ROWS_PER_SECOND


class AttemptProgress:
    """The work and the excess of one attempt, which follows `abandoned_count` abandoned ones.

    Attributes:
        work_seconds: The time that the attempt would have taken so far without a slow worker.
        excess_seconds: The most by which the lost time exceeds the work, in any period that ends now.
    """

    def __init__(self, abandoned_count: int = 0) -> None:
        self.work_seconds = self.excess_seconds = 0.0
        self._abandoned_count = abandoned_count
        self._elapsed_seconds = self._reload_seconds = self._step_seconds = self._step_work_seconds = 0.0
        self._activities: list[ReplicaActivity] = []

    def start_step(self, range_count: int, reload_seconds: float = 0.0) -> None:
        """`reload_seconds` is 0 while the replicas can still roll back."""
        self._reload_seconds, self._step_seconds, self._step_work_seconds = reload_seconds, 0.0, 0.0
        self._activities = [ReplicaActivity(0.0)] * range_count

    def record_sample(self, step_seconds: float, activities: Sequence[ReplicaActivity | None]) -> None:
        """`activities` has None for a range that has not answered. Its next answer counts in full.

        The work since the last sample is the most CPU time of any range, or the median busy time if that is
        more, because a retry cannot avoid what slows most workers.
        """
        current = [new or old for new, old in zip(activities, self._activities, strict=True)]
        pairs = list(zip(current, self._activities, strict=True))
        busy_times = [new.busy_seconds - old.busy_seconds for new, old in pairs]
        typical_seconds = statistics.median_low(busy_times) if len(pairs) > 1 else 0.0
        work_seconds = max(0.0, typical_seconds, *(new.cpu_seconds - old.cpu_seconds for new, old in pairs))
        self._activities = current
        self._add_interval(step_seconds, min(work_seconds, step_seconds - self._step_work_seconds))

    def finish_step(self, step_seconds: float) -> None:
        """The time since the last sample counts as work."""
        self._add_interval(step_seconds, step_seconds - self._step_seconds)

    def is_retry_faster(self, probe_delay: float) -> bool:
        """Return whether the attempt should leave a demoted worker, whose last probe had `probe_delay`."""
        max_lost_seconds = min(probe_delay, 1.0) * self._elapsed_seconds
        min_work_seconds = self._elapsed_seconds - max_lost_seconds
        excess_seconds = min(self.excess_seconds, max_lost_seconds - min_work_seconds)
        return excess_seconds > self._get_retry_cost(max(self.work_seconds, min_work_seconds))

    def find_stalled_range(self, timeout: float) -> int | None:
        """Return the range that should be left without a probe, because its thread has long been blocked."""
        stalls = [item.busy_seconds - item.cpu_seconds for item in self._activities]
        index = stalls.index(stall_seconds := max(stalls))
        is_outlier = stall_seconds > max(timeout / 2, _STRAGGLER_FACTOR * statistics.median_low(stalls))
        excess_seconds = stall_seconds - self._activities[index].cpu_seconds
        is_due = self._step_seconds >= timeout and is_outlier
        return index if is_due and excess_seconds > self._get_retry_cost(self.work_seconds) else None

    def get_activity(self, range_index: int) -> ReplicaActivity:
        return self._activities[range_index]

    def _get_retry_cost(self, work_seconds: float) -> float:
        return (_TAKEOVER_SECONDS + self._reload_seconds + work_seconds) * (1 << self._abandoned_count)

    def _add_interval(self, step_seconds: float, work_seconds: float) -> None:
        lost_seconds = step_seconds - self._step_seconds - work_seconds
        self.excess_seconds = max(0.0, self.excess_seconds + lost_seconds - work_seconds)
        self.work_seconds += work_seconds
        self._elapsed_seconds += work_seconds + lost_seconds
        self._step_seconds, self._step_work_seconds = step_seconds, self._step_work_seconds + work_seconds
