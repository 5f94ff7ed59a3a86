"""Turns the status of committed versions into that of the versions which readers get.

A gateway reports the rows of its own `crossfeed.positions`, whether it holds the view or query nodes do. A
reader may use any gateway, so the one that is furthest behind counts.
"""

from collections.abc import Collection, Iterable, Iterator

from msgspec.structs import replace

from crossfeed.model.status import ShardStatus, ViewStatus, compute_lag
from crossfeed.monitoring.report import BuildStatus, PipelineStatus, ShardPosition, ViewState, classify_lag

NO_GATEWAY_ERROR = "no gateway is connected to the coordinator, so readers get no new version"


class ServedVersions:
    """Remembers the last served version of each view, whose lag goes on rising while no gateway serves it."""

    def __init__(self) -> None:
        self._last_served: dict[str, list[ViewStatus]] = {}
        self._inherited: dict[str, list[ViewStatus]] = {}

    def continue_status(self, previous: PipelineStatus) -> None:
        """Start from what readers had at the last sample of the previous coordinator."""
        for view in previous.views:
            shards = tuple(
                ShardStatus(
                    item.source,
                    item.shard,
                    item.generation,
                    item.position,
                    previous.time - item.lag_seconds,
                    item.status,
                )
                for item in view.positions
            )
            if version := view.served_version or view.last_served_version:
                self._inherited[view.name] = [ViewStatus(view.name, version, shards)]

    def describe_views(
        self, builds: Collection[BuildStatus], gateways: Collection[dict[str, ViewStatus]], now: float
    ) -> Iterator[BuildStatus]:
        """`builds` describe committed versions, and `gateways` has each connected one's views by name."""
        self._last_served = {item.name: self._last_served.get(item.name, []) for item in builds}
        for committed in builds:
            if committed.version is None:
                yield committed
                continue
            name = committed.name
            statuses = [views[name] for views in gateways if name in views]
            served = [status for status in statuses if status.version is not None]
            is_served = bool(gateways) and len(served) == len(gateways)
            inherited = self._inherited.pop(name, [])
            self._last_served[name] = known = served or self._last_served[name] or inherited
            causes = (shard.message for item in served for shard in item.shards if shard.status == "stale")
            error = committed.error or (next(causes, None) if gateways else NO_GATEWAY_ERROR)
            positions = tuple(_list_positions(committed, known, bool(error) or not served, now))
            lag = max((item.lag_seconds for item in positions), default=0.0)
            state: ViewState = classify_lag(lag, bool(error)) if is_served or error else "loading"
            yield replace(
                committed,
                state=state,
                error=error,
                positions=positions,
                served_version=min((item.version or 0 for item in served), default=None),
                last_served_version=min((item.version or 0 for item in known), default=None),
                load_message=next((item.message for item in statuses if item.version is None), None),
            )


def _list_positions(
    committed: BuildStatus, served: Iterable[ViewStatus], is_stale: bool, now: float
) -> Iterator[ShardPosition]:
    newest_first = sorted((shard for item in served for shard in item.shards), key=lambda s: -s.complete_at)
    oldest = {(shard.source, shard.shard): shard for shard in newest_first}
    for item in committed.positions:
        if shard := oldest.get((item.source, item.shard)):
            lag = compute_lag(shard.complete_at, now, shard.is_lag_known)
            item = replace(item, generation=shard.generation, position=shard.position, lag_seconds=lag)
        yield replace(item, status=classify_lag(item.lag_seconds, is_stale))
