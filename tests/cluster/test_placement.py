from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from crossfeed.cluster.coordinator.placement import place_ranges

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
