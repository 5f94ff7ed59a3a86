"""Assignment of shards to query nodes: equal numbers of replicas, spread over zones and then over hosts."""

from collections import Counter
from collections.abc import Collection, Hashable, Mapping, Sequence
from typing import Generic, TypeVar

from crossfeed.cluster.coordinator.nodes.placement import FailureDomain, count_shared_domains

NodeT = TypeVar("NodeT", bound=Hashable)


class ShardPlacement(Generic[NodeT]):
    """The nodes of one shard count. `domains` has all of them, and `shard_indexes` those with a shard."""

    def __init__(
        self, shard_count: int, domains: Mapping[NodeT, FailureDomain], shard_indexes: Mapping[NodeT, int]
    ) -> None:
        self._domains = domains
        self.replicas: list[list[NodeT]] = [[] for _ in range(shard_count)]
        for node, index in shard_indexes.items():
            self.replicas[index].append(node)

    def add_node(self, node: NodeT) -> None:
        """Among equal shards, take one whose zones have few nodes, since later nodes come from those."""
        zone_counts = Counter(domain.zone for domain in self._domains.values())
        host_counts = Counter(self._domains.values())

        def get_rank(replicas: list[NodeT]) -> tuple[object, ...]:
            domains = [self._domains[item] for item in replicas]
            return (
                len(replicas),
                count_shared_domains(self._domains[node], domains),
                sum(zone_counts[domain.zone] for domain in domains),
                sum(host_counts[domain] for domain in domains),
            )

        min(self.replicas, key=get_rank).append(node)

    def find_moves(self, ready_nodes: Collection[NodeT]) -> dict[NodeT, int]:
        """Return the new shards of one move that evens the numbers, or of one swap that spreads replicas.

        A shard that loses a node keeps one of `ready_nodes`, if it has one.
        """
        by_size = sorted(range(len(self.replicas)), key=lambda index: len(self.replicas[index]))
        smallest, largest = self.replicas[by_size[0]], self.replicas[by_size[-1]]
        if len(largest) - len(smallest) > 1:
            node = min(
                self._list_movable(largest, ready_nodes),
                key=lambda item: (self._measure_change(largest, [item], smallest, []), item in ready_nodes),
            )
            return {node: by_size[0]}
        best_concentration = self._measure_concentration(list(self._domains))
        for index, replicas in enumerate(self.replicas):
            if len(replicas) < 2 or self._measure_concentration(replicas) == best_concentration:
                continue
            for other_index, others in enumerate(self.replicas):
                for node in self._list_movable(replicas, ready_nodes) if other_index != index else ():
                    for other in self._list_movable(others, ready_nodes):
                        if self._measure_change(replicas, [node], others, [other]) < (0, 0):
                            return {node: other_index, other: index}
        return {}

    def apply_moves(self, moves: Mapping[NodeT, int]) -> None:
        self.replicas = [[node for node in nodes if node not in moves] for nodes in self.replicas]
        for node, index in moves.items():
            self.replicas[index].append(node)

    @staticmethod
    def _list_movable(replicas: Sequence[NodeT], ready_nodes: Collection[NodeT]) -> list[NodeT]:
        ready = [node for node in replicas if node in ready_nodes]
        return [node for node in replicas if ready != [node] and len(replicas) > 1]

    def _measure_concentration(self, replicas: Sequence[NodeT]) -> tuple[bool, bool]:
        """Return whether the loss of one zone, and that of one host, would leave none of `replicas`."""
        domains = {self._domains[node] for node in replicas}
        return len({domain.zone for domain in domains}) < 2, len(domains) < 2

    def _measure_change(
        self, first: list[NodeT], from_first: list[NodeT], second: list[NodeT], from_second: list[NodeT]
    ) -> tuple[int, ...]:
        """Return by how much an exchange of nodes raises the two shards' concentration."""
        new_first = [node for node in first if node not in from_first] + from_second
        new_second = [node for node in second if node not in from_second] + from_first
        levels = zip(*map(self._measure_concentration, (new_first, new_second, first, second)), strict=True)
        return tuple(sum(level[:2]) - sum(level[2:]) for level in levels)
