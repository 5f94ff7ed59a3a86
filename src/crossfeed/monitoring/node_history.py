"""Which nodes have come and gone, from consecutive samples. It does no I/O, and has no clock."""

from collections import Counter, deque
from collections.abc import Iterable, Mapping, Sequence

from crossfeed.monitoring.report import Event, NodeStatus, PipelineStatus, RoleStatus

_MAX_EVENT_COUNT = 50
_MAX_NAMED_NODE_COUNT = 3
_EXPECTATION_SECONDS = 900.0


class NodeHistory:
    """A role's expected count is the most nodes that it has had in the last `_EXPECTATION_SECONDS`.

    Args:
        previous: The last status of the previous coordinator, whose history this one continues.

    Attributes:
        events: Newest first.
    """

    def __init__(self, previous: PipelineStatus | None) -> None:
        self.events = deque(previous.events if previous else (), _MAX_EVENT_COUNT)
        self._nodes: dict[tuple[str, str], NodeStatus] = {}
        self._lost_counts: Counter[str] = Counter()
        self._has_stalled = False
        self._seen_at: dict[tuple[str, int], float] = {}  # By role and node count.
        if previous:
            self._nodes = _index_nodes(node for node in previous.nodes if node.role == "coordinator")
            self._lost_counts.update({item.role: item.lost_count for item in previous.roles})
            self._seen_at = {(item.role, item.connected_count): previous.time for item in previous.roles}

    def add_sample(
        self,
        nodes: Sequence[NodeStatus],
        minimum_counts: Mapping[str, int],
        now: float,
        has_stalled: bool = False,
        maximum_counts: Mapping[str, int] | None = None,
    ) -> tuple[RoleStatus, ...]:
        """`has_stalled` is set while nodes may be reconnecting after a stall of the coordinator itself.

        `maximum_counts` limits, by role, what earlier samples add to the expected count.
        """
        if not has_stalled:
            self._record_changes(_index_nodes(nodes), now)
        self._has_stalled = has_stalled
        counts = Counter(node.role for node in nodes)
        self._seen_at = {
            key: time for key, time in self._seen_at.items() if now - time < _EXPECTATION_SECONDS
        }
        self._seen_at |= dict.fromkeys(counts.items(), now)
        expected_counts = dict(minimum_counts)
        for role, count in self._seen_at:
            limited_count = min(count, (maximum_counts or {}).get(role, count))
            expected_counts[role] = max(expected_counts.get(role, 0), counts[role], limited_count)
        return tuple(
            RoleStatus(role, counts[role], expected_count, self._lost_counts[role])
            for role, expected_count in expected_counts.items()
            if expected_count
        )

    def _record_changes(self, current: dict[tuple[str, str], NodeStatus], now: float) -> None:
        lost = [node for key, node in self._nodes.items() if key not in current]
        joined = [node for key, node in current.items() if key not in self._nodes]
        for node in lost.copy() if self._has_stalled else ():
            if same := next(
                (item for item in joined if _get_stable_name(item) == _get_stable_name(node)), None
            ):
                lost.remove(node)
                joined.remove(same)
        self._add_events(lost, "lost", now)
        self._add_events(joined, "joined", now)
        self._lost_counts.update(node.role for node in lost)
        self._nodes = current

    def _add_events(self, nodes: Sequence[NodeStatus], change: str, now: float) -> None:
        for role in dict.fromkeys(node.role for node in nodes):
            names = [
                node.detail if role == "capture" else node.address for node in nodes if node.role == role
            ]
            other_count = len(names) - _MAX_NAMED_NODE_COUNT
            suffix = f" and {other_count} more" if other_count > 0 else ""
            self.events.appendleft(
                Event(now, f"{role} {change}: {', '.join(names[:_MAX_NAMED_NODE_COUNT])}{suffix}")
            )


def _index_nodes(nodes: Iterable[NodeStatus]) -> dict[tuple[str, str], NodeStatus]:
    return {(node.role, node.connection_id or node.address): node for node in nodes}


def _get_stable_name(node: NodeStatus) -> tuple[str, str]:
    """Return what outlasts a connection. Without a `connection_id`, the address is the connection's."""
    return (node.role, node.address if node.connection_id else node.detail)
