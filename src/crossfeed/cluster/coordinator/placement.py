"""Assignment of partition ranges to workers. All views use the same assignment."""

from collections import Counter
from collections.abc import Hashable, Sequence
from typing import TypeVar

WorkerT = TypeVar("WorkerT", bound=Hashable)


def place_ranges(
    previous: Sequence[Sequence[WorkerT]], workers: Sequence[WorkerT], standby_count: int
) -> list[list[WorkerT]]:
    """Return, for each range, its primary and then its standbys, moving as few copies as balance allows.

    A standby succeeds a lost primary. Primaries per worker, and copies per worker, then differ by at
    most one, as far as single moves can achieve that.
    """
    copy_count = min(1 + standby_count, len(workers))
    placement = [[worker for worker in holders if worker in workers][:copy_count] for holders in previous]
    if not workers:
        return placement
    copies = Counter(worker for holders in placement for worker in holders)
    primaries = Counter(holders[0] for holders in placement if holders)

    for holders in sorted(placement, key=bool):
        current = holders[0] if holders else None
        best = min(workers, key=lambda worker: (primaries[worker], worker not in holders, copies[worker]))
        if current is None or primaries[current] - primaries[best] > 1:
            primaries.update([best])
            primaries.subtract(holders[:1])
            copies.subtract(holders)
            holders[:] = [best, *(worker for worker in holders if worker != best)][:copy_count]
            copies.update(holders)

    for holders in placement:
        for index in range(1, copy_count):
            if not (candidates := [worker for worker in workers if worker not in holders]):
                break
            best = min(candidates, key=copies.__getitem__)
            if index == len(holders) or copies[holders[index]] - copies[best] > 1:
                copies.subtract(holders[index : index + 1])
                holders[index : index + 1] = [best]
                copies.update([best])
    return placement
