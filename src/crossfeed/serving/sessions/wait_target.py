"""When `crossfeed.wait_for` may return.

A call without a position waits for the head that each shard's log had after the call, so no clock can make it
return early. The view must also be complete as of the call, which a build that is being replaced is not: the
source may have a shard that it lacks.

A position such as an LSN does not name its generation, and repeats after a restore of the source. So a call
with one takes the generation from that head, and no served position of an earlier generation satisfies it.
It also waits while capture cannot read the head, since the caller may have reached a restored source.
"""

from collections.abc import Mapping

import msgspec

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.model.status import ShardStatus
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sessions.status import check_view_published
from crossfeed.serving.store.view_state import ViewStates
from crossfeed.sources.position_text import parse_position
from crossfeed.storage.records import ShardId

Heads = Mapping[ShardId, HeadRead]


class WaitTarget(msgspec.Struct, frozen=True):
    """The arguments of `crossfeed.wait_for`, and its time on the clock of `ShardStatus.complete_at`."""

    source: str | None
    position: str | None
    shard: int | None
    view_name: str | None
    called_at: float

    def list_view_names(self, views: ViewStates) -> frozenset[str]:
        """Return those of the served `views` that the call waits for."""
        return frozenset(
            name
            for name, state in views.items()
            for shard in state.status.shards
            if shard.source == self.source and self.view_name in (None, name)
        )

    def list_missing_heads(self, views: ViewStates, heads: Heads) -> set[ShardId]:
        """Return the shards whose head `is_reached` needs, and `heads` lacks."""
        if self.position is not None and parse_position(self.position).names_generation:
            return set()
        probed_ids = {shard_id for shard_id, head in heads.items() if head.offset is not None}
        return {ShardId(shard.source, shard.shard) for shard in self._list_shards(views)} - probed_ids

    def is_reached(self, views: ViewStates, heads: Heads) -> bool:
        """Return whether every published view that reads the target's shard includes the target."""
        shards = self._list_shards(views)
        if not shards or self.list_missing_heads(views, heads):
            return False
        for shard in shards:
            head = heads.get(ShardId(shard.source, shard.shard), HeadRead(0, None))
            required_offset = head.offset if self.position is None else 0
            if (shard.generation - shard.generation_offset, shard.offset) < (
                head.generation,
                required_offset,
            ):
                return False
        if self.position is None:
            return all(shard.complete_at >= self.called_at for shard in shards)
        return all(parse_position(shard.position).includes(parse_position(self.position)) for shard in shards)

    def _list_shards(self, views: ViewStates) -> list[ShardStatus]:
        """Check the arguments, and return their rows of `crossfeed.positions`, or none until all exist."""
        states = [state for name, state in views.items() if self.view_name in (None, name)]
        if any(self.source in state.status.unserved_sources for state in states):
            return []
        if self.view_name and states:
            check_view_published(states[0])
        shards = [
            shard
            for state in states
            for shard in state.status.shards
            if state.is_published and shard.source == self.source and self.shard in (None, shard.shard)
        ]
        if not shards:
            raise SqlError(
                SqlState.UNDEFINED_OBJECT,
                f"no row of crossfeed.positions has source = {self.source!r}"
                + (f", shard = {self.shard}" if self.shard is not None else "")
                + (f", view_name = {self.view_name!r}" if self.view_name else ""),
            )
        if self.position is not None:
            _check_position(shards, self.position)
        return shards


def _check_position(shards: list[ShardStatus], position: str) -> None:
    if len({shard.shard for shard in shards}) > 1:
        raise SqlError(
            SqlState.INVALID_PARAMETER_VALUE,
            f"source {shards[0].source!r} has several shards, each with its own positions",
            "pass the shard's index: shard => 0",
        )
    notation = parse_position(position).notation
    for shard in shards:
        if notation is None or notation != parse_position(shard.position).notation:
            raise SqlError(
                SqlState.INVALID_PARAMETER_VALUE,
                f"position {position!r} cannot be compared with source {shard.source!r}, "
                f"at {shard.position!r}",
                "omit the position to wait for every commit made before the call",
            )
