"""Assignment of partition ranges to workers.

Views with the same number of ranges use the same one. Those with a single range are spread over the workers.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from itertools import islice
from typing import Generic, TypeVar

WorkerT = TypeVar("WorkerT", bound=Hashable)

_MIN_RESIZE_GAIN = 1.2
_CANDIDATE_COUNT = 64
_MAX_PARTITIONED_VIEW_COUNT = 8
_SMALL_VIEW_ROW_COUNT = 1_000_000
_VIEWS_PER_WORKER = 4


class _Loads(Generic[WorkerT]):
    """A count for each worker, and the workers with each count."""

    def __init__(self, workers: Sequence[WorkerT]) -> None:
        self.counts = dict.fromkeys(workers, 0)
        self._workers: dict[int, dict[WorkerT, None]] = defaultdict(dict, {0: dict.fromkeys(workers)})

    def add_to_counts(self, workers: Iterable[WorkerT], amount: int) -> None:
        for worker in workers:
            del self._workers[self.counts[worker]][worker]
            self.counts[worker] += amount
            self._workers[self.counts[worker]][worker] = None

    def list_least_loaded(self, excluded: Collection[WorkerT]) -> list[WorkerT]:
        """Return some of the workers that have the lowest count, apart from `excluded`."""
        for _, workers in sorted(self._workers.items()):
            if found := [worker for worker in islice(workers, _CANDIDATE_COUNT) if worker not in excluded]:
                return found
        return []


def is_resize_useful(range_count: int, worker_count: int) -> bool:
    """Return whether one range per worker relieves the busiest worker enough to reload all ranges."""
    busiest_share = math.ceil(range_count / max(worker_count, 1)) / range_count
    return busiest_share * worker_count >= _MIN_RESIZE_GAIN


def get_single_range_limit(row_counts: Collection[int], range_count: int) -> float:
    """Return the rows up to which a view runs on one worker, among views with `row_counts`.

    Each range adds a fixed cost to every version, and many views occupy all workers without being split.
    """
    if len(row_counts) <= _MAX_PARTITIONED_VIEW_COUNT:
        return -1
    return max(_SMALL_VIEW_ROW_COUNT, sum(row_counts) / (_VIEWS_PER_WORKER * range_count))


def place_ranges(
    previous: Sequence[Sequence[WorkerT]],
    workers: Sequence[WorkerT],
    standby_count: int,
    get_host: Callable[[WorkerT], str] = str,
) -> list[list[WorkerT]]:
    """Return, for each range, its primary and then its standbys, moving as few copies as balance allows.

    A standby succeeds a lost primary. Primaries per worker, and copies per worker, then differ by at
    most one, as far as single moves can achieve that. A new standby prefers a host that has no copy.
    """
    copy_count, primaries, copies = min(1 + standby_count, len(workers)), _Loads(workers), _Loads(workers)
    placement = [[item for item in holders if item in copies.counts][:copy_count] for holders in previous]
    if not workers:
        return placement

    def count_holders(holders: list[WorkerT], amount: int) -> None:
        primaries.add_to_counts(holders[:1], amount)
        copies.add_to_counts(holders, amount)

    for holders in placement:
        count_holders(holders, 1)

    for holders in sorted(placement, key=bool):
        best = min(
            [*holders, *primaries.list_least_loaded(holders)],
            key=lambda worker: (primaries.counts[worker], worker not in holders, copies.counts[worker]),
        )
        if not holders or primaries.counts[holders[0]] - primaries.counts[best] > 1:
            count_holders(holders, -1)
            holders[:] = [best, *(worker for worker in holders if worker != best)][:copy_count]
            count_holders(holders, 1)

    for holders in placement:
        for index in range(1, copy_count):
            if not (candidates := copies.list_least_loaded(holders)):
                break
            hosts = set(map(get_host, holders[:index]))
            best = next((worker for worker in candidates if get_host(worker) not in hosts), candidates[0])
            if index == len(holders) or copies.counts[holders[index]] - copies.counts[best] > 1:
                copies.add_to_counts(holders[index : index + 1], -1)
                holders[index : index + 1] = [best]
                copies.add_to_counts([best], 1)
    return placement
