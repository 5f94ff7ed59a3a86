"""The order in which a gateway tries a shard's replicas."""

from collections import Counter

from crossfeed.model.addresses import Address
from crossfeed.serving.sharding.client import _Node, order_replicas
from crossfeed.storage.serving_records import QueryNodeEntry, QueryShard


def build_replicas(count):
    return [
        _Node(QueryNodeEntry(Address("127.0.0.1", 7402 + index), QueryShard(0, 1))) for index in range(count)
    ]


def test_new_replica_takes_only_its_own_share():
    nodes = build_replicas(3)
    choices = [(order_replicas(nodes[:2], key)[0], order_replicas(nodes[::-1], key)[0]) for key in range(900)]
    assert all(after in (before, nodes[2]) for before, after in choices)
    assert min(Counter(after for _, after in choices).values()) > 250


def test_only_a_much_busier_replica_is_avoided():
    preferred, other = order_replicas(nodes := build_replicas(2), 1)
    preferred.running_count = 2
    assert order_replicas(nodes, 1) == [preferred, other]
    assert order_replicas(nodes, None) == [other, preferred]
    preferred.running_count = 20
    assert order_replicas(nodes, 1) == [other, preferred]
