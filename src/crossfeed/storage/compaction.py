"""Which layers to merge, and the merge itself."""

import operator
from collections.abc import Collection, Sequence
from itertools import accumulate

from crossfeed.model.partitions import PartitionRange
from crossfeed.storage.layers import Layer, LayerFold, LayerWriter, PieceKind, prefetch_layers
from crossfeed.storage.object_store import ObjectStore

_MAX_LAYER_COUNT = 96
_MIN_MERGED_LAYER_COUNT = 16
_MIN_DEAD_ROW_COUNT = 10_000
_LARGE_DEAD_ROW_COUNT = 20_000_000


def count_inserted_and_deleted(layers: Sequence[Layer]) -> list[int]:
    return [
        sum(piece.row_count for layer in layers for piece in layer if piece.kind == kind)
        for kind in (PieceKind.INSERTED, PieceKind.DELETED)
    ]


def choose_layers_to_merge(
    layers: Sequence[Layer], has_older_layers: bool = False, relation_names: Collection[str] | None = None
) -> tuple[int, int] | None:
    """Return the bounds of the slice of `layers` to merge next, or None.

    All layers are merged once there is a dead row for every two live ones, which bounds both disk use and
    write amplification. From `_LARGE_DEAD_ROW_COUNT` on, where dead rows also slow every reload, one for
    every four is enough. Otherwise the layer count is bounded by the merge that rewrites the fewest rows per
    layer removed. The rows of a relation that is not in `relation_names` count as dead.
    """
    row_counts = [sum(piece.row_count for piece in layer) for layer in layers]
    inserted_count, dead_count = count_inserted_and_deleted(layers)
    live_count = inserted_count - dead_count
    if relation_names is not None:
        dropped = tuple(piece for layer in layers for piece in layer if piece.relation not in relation_names)
        dropped_count = operator.sub(*count_inserted_and_deleted([dropped]))
        live_count, dead_count = live_count - dropped_count, dead_count + dropped_count
    dead_limit = min(live_count // 2, max(live_count // 4, _LARGE_DEAD_ROW_COUNT))
    if not has_older_layers and dead_count >= max(dead_limit, _MIN_DEAD_ROW_COUNT):
        return 0, len(layers)
    if len(layers) <= _MAX_LAYER_COUNT:
        return None
    # After an outage of compaction there are many small layers. Treat all of the newest as one candidate.
    totals = [0, *accumulate(row_counts)]
    bounds = [*range(_MAX_LAYER_COUNT), len(layers)]
    candidates = [
        (start, end) for start in bounds for end in bounds if end - start >= _MIN_MERGED_LAYER_COUNT
    ]
    minimum_length = len(layers) - _MAX_LAYER_COUNT
    return min(
        ((start, end) for start, end in candidates if end - start > minimum_length),
        key=lambda bound: (totals[bound[1]] - totals[bound[0]]) / (bound[1] - bound[0] - 1),
    )


def merge_layers(
    store: ObjectStore,
    layers: Sequence[Layer],
    partitions: PartitionRange,
    name_prefix: str,
) -> Layer:
    """Write the net effect of consecutive `layers` on `partitions`, and return its pieces."""
    writer = LayerWriter(store, name_prefix, partitions)
    ranges = {piece.relation: partitions for layer in layers for piece in layer}
    prefetched = prefetch_layers(store, layers, ranges)
    for relation in sorted(ranges):
        fold = LayerFold(store, layers, relation, partitions, prefetched)
        writer.add_tables(relation, PieceKind.INSERTED, fold.read_inserted())
        writer.add_tables(relation, PieceKind.DELETED, fold.read_deleted())
    return writer.finish()
