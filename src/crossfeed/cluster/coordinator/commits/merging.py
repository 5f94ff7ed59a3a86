"""The division of one merge among the compactors."""

import asyncio
from collections import deque
from collections.abc import Sequence

from msgspec.structs import replace

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import LayersMerged, MergeLayers
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.model.partitions import ALL_PARTITIONS, split_partitions
from crossfeed.storage.layers import Layer, Piece
from crossfeed.storage.manifest import split_layers


def split_merge(merge: MergeLayers, range_count: int, replicated_names: set[str]) -> list[MergeLayers]:
    """Return a merge for each range, and one for the replicated relations, which every worker reads whole."""

    def select_pieces(is_replicated: bool) -> tuple[Layer, ...]:
        return tuple(
            tuple(piece for piece in layer if (piece.relation in replicated_names) == is_replicated)
            for layer in merge.layers
        )

    shares = [select_pieces(True), *split_layers(select_pieces(False), range_count)]
    ranges = [ALL_PARTITIONS, *split_partitions(range_count)]
    return [
        MergeLayers(layers, ranges[index], f"{merge.name_prefix}-{index}")
        for index, layers in enumerate(shares)
        if any(layers)
    ]


async def run_merges(merges: Sequence[MergeLayers], membership: Membership) -> Layer:
    """Return the pieces of all `merges`. One whose compactor fails goes to another, under a new name."""
    remaining, errors = deque(merges), dict[Connection, CrossfeedError]()
    pieces: list[Piece] = []

    async def run_remaining(compactor: Connection) -> None:
        while remaining and compactor not in errors:
            merge = remaining.popleft()
            try:
                pieces.extend((await compactor.request(merge, LayersMerged)).pieces)
            except CrossfeedError as error:
                errors[compactor] = error
                remaining.appendleft(replace(merge, name_prefix=f"{merge.name_prefix}r"))

    while remaining:
        if not (compactors := [item for item in membership.compactors if item not in errors]):
            raise next(iter(errors.values()), TransientError("no compactor is running"))
        await asyncio.gather(*map(run_remaining, compactors))
    return tuple(pieces)
