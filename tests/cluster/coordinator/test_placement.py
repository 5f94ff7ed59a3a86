import asyncio
from collections import Counter
from itertools import chain
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.placement import (
    FailureDomain,
    fit_range_count,
    get_range_limit,
    get_single_range_limit,
    is_resize_useful,
    place_ranges,
)
from crossfeed.cluster.coordinator.nodes.shard_placement import ShardPlacement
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
    placement = place_ranges([[]] * 32, workers, 1, lambda worker: FailureDomain("", worker[0]))
    assert all(primary[0] != standby[0] for primary, standby in placement)


def get_domain(name):
    """A node's name is its zone, its host and an index."""
    return FailureDomain(name[0], name[1])


def assert_is_spread(holders, nodes):
    for length in (1, 2):
        assert len({name[:length] for name in holders}) >= min(2, len({name[:length] for name in nodes}))


node_names = st.lists(st.from_regex(r"[abc][xy][0-2]", fullmatch=True), min_size=2, unique=True)


@given(st.integers(1, 12), st.integers(1, 3), st.lists(node_names, min_size=1, max_size=5))
def test_copies_are_spread_over_zones_and_then_hosts(range_count, standby_count, memberships):
    placement = [[] for _ in range(range_count)]
    for workers in memberships:
        placement = place_ranges(placement, workers, standby_count, get_domain)
        for holders in placement:
            assert len(holders) == len(set(holders) & set(workers)) == min(1 + standby_count, len(workers))
            assert_is_spread(holders, workers)


def test_equal_zones_get_equal_copies():
    workers = [f"{zone}{host}0" for zone in "abc" for host in "wxyz"]
    copies = Counter(chain(*place_ranges([[]] * 12, workers, 1, get_domain)))
    assert max(copies.values()) - min(copies[worker] for worker in workers) <= 2


def join_query_nodes(names, shard_count):
    domains, indexes = {}, {}
    for name in names:
        domains[name] = get_domain(name)
        (placement := ShardPlacement(shard_count, domains, indexes)).add_node(name)
        indexes = {node: index for index, nodes in enumerate(placement.replicas) for node in nodes}
    return placement


@given(st.sampled_from(["abc", "ab", "abcd"]), st.integers(1, 3), st.booleans(), st.randoms())
def test_query_replicas_become_spread_without_uncovering_a_shard(letters, size, are_zones, generator):
    domains = [f"{letter}x" if are_zones else f"a{letter}" for letter in letters]
    names = [f"{domain}{index}" for domain in domains for index in range(2 * size)]
    generator.shuffle(names)
    placement = join_query_nodes(names, len(names) // 2)
    for _ in range(len(names)):  # The moved nodes have loaded their shards before each round.
        ready_nodes = set(names)
        while moves := placement.find_moves(ready_nodes):
            placement.apply_moves(moves)
            ready_nodes -= moves.keys()
            assert all(ready_nodes.intersection(replicas) for replicas in placement.replicas)
    for replicas in placement.replicas:
        assert len(replicas) == 2
        assert_is_spread(replicas, names)


@pytest.mark.parametrize("hosts", ["xyzxyz", "xxyyzz", "xyzzyx"])
def test_query_replicas_that_join_in_turn_need_no_move(hosts):
    names = [f"a{host}{index}" for index, host in enumerate(hosts)]
    for replicas in join_query_nodes(names, 3).replicas:
        assert_is_spread(replicas, names)


@pytest.mark.parametrize(
    ("range_count", "worker_count", "is_useful"),
    [
        (4, 4, False),
        (4, 5, True),
        (100, 105, False),
        (8, 4, False),
        (4, 3, True),
        (4, 0, False),
        (128, 127, False),
        (400, 380, False),
        (128, 100, True),
    ],
)
def test_ranges_are_split_again_only_if_the_busiest_worker_gains(range_count, worker_count, is_useful):
    assert is_resize_useful(range_count, worker_count) == is_useful


def test_builds_with_one_range_are_balanced_and_stay_where_they_have_run():
    async def place_builds():
        membership = Membership(3, 1, 0.0)
        for port in range(3):
            hello = WorkerHello(Address("127.0.0.1", port), [(ReplicaId(port, 1, 0), True)])
            membership.handle_message(Mock(closed=asyncio.Event()), hello)
        membership.refresh()
        assert membership.range_count == 3
        return [membership.get_build_placement(build, 1)[0][0].address.port for build in range(30)]

    primaries = asyncio.run(place_builds())
    assert primaries[:3] == [0, 1, 2]
    assert [primaries.count(port) for port in range(3)] == [10, 10, 10]


def test_only_small_views_among_many_get_one_range():
    assert get_single_range_limit([10] * 8, 4) < 0
    assert 10**6 <= get_single_range_limit([10**9, *[10**6] * 20], 4) < 10**9 / 8


def test_small_view_beside_a_large_one_gets_one_range_only_in_a_large_cluster():
    assert get_single_range_limit([10**9, 10**5], 16) < 10**5 <= get_single_range_limit([10**9, 10**5], 128)
    assert get_single_range_limit([10**5], 128) < 10**5


@pytest.mark.parametrize(("worker_count", "expected"), [(400, 400), (380, 400), (361, 400), (360, 237)])
def test_loss_of_under_a_tenth_of_the_workers_keeps_ranges_that_exceed_the_limit(worker_count, expected):
    assert fit_range_count(400, worker_count, range_limit=237) == expected


def test_range_count_follows_the_data_within_a_factor_of_two(monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.coordinator.nodes.worker_pool._GROW_DELAY", 0.0)

    async def list_range_counts(group_lists):
        membership, counts = Membership(100, 1, 0.0), []
        for port in range(100):
            membership.handle_message(
                Mock(closed=asyncio.Event()), WorkerHello(Address("127.0.0.1", port), [])
            )
        for groups in group_lists:
            membership.range_limit = get_range_limit(groups, 1000)
            membership.refresh()
            counts.append(len({holders[0] for holders in membership.placement}))
        return counts

    group_lists = [[10], [30_000], [20_000, 20_000], [25_000], [10**6], [20_000]]
    assert asyncio.run(list_range_counts(group_lists)) == [16, 16, 40, 40, 100, 20]


def test_first_range_count_follows_the_data_without_the_shrink_delay(monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.coordinator.nodes.worker_pool._GROW_DELAY", 0.0)

    async def get_range_count():
        membership = Membership(100, 1, 3600.0)
        for port in range(100):
            hello = WorkerHello(Address("127.0.0.1", port), [])
            membership.handle_message(Mock(closed=asyncio.Event()), hello)
        membership.range_limit = 20
        membership.refresh()
        return membership.range_count

    assert asyncio.run(get_range_count()) == 20
