"""Assignment of partition ranges to workers.

Views with the same number of ranges use the same one. Those with a single range are spread over the workers.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from itertools import islice
from typing import Generic, NamedTuple, TypeVar

WorkerT = TypeVar("WorkerT", bound=Hashable)

_MIN_RESIZE_GAIN = 1.2
_MAX_TOLERATED_LOSS = 0.1
_CANDIDATE_COUNT = 64
_MAX_PARTITIONED_VIEW_COUNT = 8
_SMALL_VIEW_ROW_COUNT = 1_000_000
_VIEWS_PER_WORKER = 4
_MIN_RANGE_LIMIT = 16
"""Up to this many workers, each gets a range however small the data is."""


class FailureDomain(NamedTuple):
    """The nodes of one zone, or of one host, may fail together. `zone` is empty without `--zone`."""

    zone: str
    host: str


def count_shared_domains(domain: FailureDomain, others: Sequence[FailureDomain]) -> tuple[int, int]:
    """Return how many of `others` are in the zone of `domain`, and how many on its host."""
    return sum(other.zone == domain.zone for other in others), others.count(domain)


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

    def find_least_loaded(self, is_allowed: Callable[[WorkerT], bool]) -> WorkerT | None:
        ordered = (worker for _, workers in sorted(self._workers.items()) for worker in workers)
        return next(filter(is_allowed, ordered), None)


def _has_enough_workers(range_count: int, worker_count: int) -> bool:
    """A large cluster nearly always lacks a few workers."""
    return worker_count > (1 - _MAX_TOLERATED_LOSS) * range_count


def is_resize_useful(range_count: int, worker_count: int) -> bool:
    """Return whether one range per worker relieves the busiest worker enough to reload all ranges."""
    if worker_count < range_count and _has_enough_workers(range_count, worker_count):
        return False
    busiest_share = math.ceil(range_count / max(worker_count, 1)) / range_count
    return busiest_share * worker_count >= _MIN_RESIZE_GAIN


def get_range_limit(row_counts: Iterable[int], min_rows_per_range: int) -> int:
    """Return how many ranges are worth their fixed cost. `row_counts` has each group's mirrored rows.

    A group's views do not count, since they raise that cost at least as much as the cost of a change.
    """
    return max(_MIN_RANGE_LIMIT, sum(row_counts) // min_rows_per_range)


def fit_range_count(range_count: int, worker_count: int, range_limit: int) -> int:
    """Return the count for a cluster with more workers than `range_limit`, which changes with the data."""
    is_near_limit = range_limit / 2 <= range_count <= 2 * range_limit
    return range_count if is_near_limit and _has_enough_workers(range_count, worker_count) else range_limit


def get_single_range_limit(row_counts: Collection[int], range_count: int) -> float:
    """Return the rows up to which a view runs on one worker, among views with `row_counts`.

    Each range adds a fixed cost to every version, and many views occupy all workers without being split.
    """
    share = sum(row_counts) / (_VIEWS_PER_WORKER * range_count)
    if len(row_counts) > _MAX_PARTITIONED_VIEW_COUNT:
        return max(_SMALL_VIEW_ROW_COUNT, share)
    return min(_SMALL_VIEW_ROW_COUNT, share) if range_count > _MIN_RANGE_LIMIT else -1


def place_ranges(
    previous: Sequence[Sequence[WorkerT]],
    workers: Sequence[WorkerT],
    standby_count: int,
    get_domain: Callable[[WorkerT], FailureDomain] = lambda worker: FailureDomain("", str(worker)),
) -> list[list[WorkerT]]:
    """Return, for each range, its primary and then its standbys, moving as few copies as balance allows.

    A standby succeeds a lost primary. Primaries per worker, and copies per worker, then differ by at
    most one, as far as single moves can achieve that. But a standby is in a zone without a copy if there
    is one, and otherwise on a host without one, whatever that does to the balance.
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

    domains = {worker: get_domain(worker) for worker in workers}
    zone_count, host_count = len({item.zone for item in domains.values()}), len(set(domains.values()))

    def build_condition(earlier: Sequence[WorkerT]) -> Callable[[WorkerT], bool]:
        hosts = {domains[worker] for worker in earlier}
        if len(zones := {item.zone for item in hosts}) < zone_count:
            return lambda worker: domains[worker].zone not in zones
        if len(hosts) < host_count:
            return lambda worker: domains[worker] not in hosts
        return lambda worker: worker not in earlier

    for holders in placement:
        for index in range(1, copy_count):
            is_spread = build_condition(holders[:index])
            # A later standby moves up if it is spread and this one is not.
            holders[index:] = sorted(holders[index:], key=is_spread, reverse=True)
            spare = copies.find_least_loaded(lambda worker: is_spread(worker) and worker not in holders)  # noqa: B023
            if spare is not None and (
                index == len(holders)
                or not is_spread(holders[index])
                or copies.counts[holders[index]] - copies.counts[spare] > 1
            ):
                copies.add_to_counts(holders[index : index + 1], -1)
                holders[index : index + 1] = [spare]
                copies.add_to_counts([spare], 1)
    return placement
