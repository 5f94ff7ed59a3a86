import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.placement import (
    get_single_range_limit,
    is_resize_useful,
    place_ranges,
)
from crossfeed.cluster.transport.messages import ReplicaId, WorkerHello
from crossfeed.model.addresses import Address

worker_lists = st.lists(st.sampled_from("abcdefgh"), min_size=1, unique=True)


@given(st.integers(1, 12), st.integers(0, 2), st.lists(worker_lists, min_size=1, max_size=5))
def test_every_range_has_distinct_live_copies(range_count, standby_count, memberships):
    placement = [[] for _ in range(range_count)]
    for workers in memberships:
        placement = place_ranges(placement, workers, standby_count)
        for holders in placement:
            assert len(holders) == len(set(holders) & set(workers)) == min(1 + standby_count, len(workers))
        primaries = Counter(holders[0] for holders in placement)
        assert max(primaries.values()) - min(primaries[worker] for worker in workers) <= 1


def test_standby_succeeds_a_lost_primary():
    assert place_ranges([["a", "c"], ["b", "d"]], ["b", "c", "d"], 1)[0][0] == "c"


def test_balanced_placement_does_not_move():
    placement = place_ranges([[]] * 4, list("abcd"), 1)
    assert place_ranges(placement, list("abcd"), 1) == placement


def test_new_worker_takes_one_range_from_an_overloaded_one():
    assert sorted(place_ranges([["a"], ["a"], ["b"]], ["a", "b", "c"], 0)) == [["a"], ["b"], ["c"]]


def test_standby_is_on_another_host_than_its_primary():
    workers = [f"{host}{index}" for host in "abcd" for index in range(8)]
    placement = place_ranges([[]] * 32, workers, 1, get_host=lambda worker: worker[0])
    assert all(primary[0] != standby[0] for primary, standby in placement)


@pytest.mark.parametrize(
    ("range_count", "worker_count", "is_useful"),
    [(4, 4, False), (4, 5, True), (100, 105, False), (8, 4, False), (4, 3, True), (4, 0, False)],
)
def test_ranges_are_split_again_only_if_the_busiest_worker_gains(range_count, worker_count, is_useful):
    assert is_resize_useful(range_count, worker_count) == is_useful


def test_builds_with_one_range_are_balanced_and_stay_where_they_have_run():
    async def place_builds():
        membership = Membership(3, 1, 0.0)
        for port in range(3):
            hello = WorkerHello(Address("127.0.0.1", port), [(ReplicaId(port, 1, 0), True)])
            membership.handle_message(SimpleNamespace(closed=asyncio.Event()), hello)
        membership.refresh()
        assert membership.range_count == 3
        return [membership.get_build_placement(build, 1)[0][0].address.port for build in range(30)]

    primaries = asyncio.run(place_builds())
    assert primaries[:3] == [0, 1, 2]
    assert [primaries.count(port) for port in range(3)] == [10, 10, 10]


def test_only_small_views_among_many_get_one_range():
    assert get_single_range_limit([10] * 8, 4) < 0
    assert 10**6 <= get_single_range_limit([10**9, *[10**6] * 20], 4) < 10**9 / 8
