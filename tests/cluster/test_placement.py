from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from crossfeed.cluster.coordinator.placement import is_resize_useful, place_ranges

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
