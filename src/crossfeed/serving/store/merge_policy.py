"""Which segments to rewrite next."""

from collections import defaultdict
from collections.abc import Container, Mapping

from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, MAX_SEGMENT_ROW_COUNT, ColumnSegment

MAX_SEGMENT_BYTES = 64 << 20
_TIER_BITS = 3
_MAX_DEAD_SHARE = 0.25
_MAX_HELD_DEAD_SHARE = 0.9


def choose_segments_to_merge(
    live_counts: Mapping[ColumnSegment, int], sort_index: int | None, held_segments: Container[ColumnSegment]
) -> list[ColumnSegment]:
    """Return segments whose live rows should be written anew, or none.

    Eight small segments of similar size are merged, so a row is copied about twice on its way to a full
    one. A segment with a quarter of its rows dead is rewritten, which copies three rows for each delete.
    That frees no memory of the `held_segments`, which a long transaction keeps, so those wait for longer.
    """
    tiers: dict[int, list[ColumnSegment]] = defaultdict(list)
    for segment, live_count in live_counts.items():
        live_bytes = segment.byte_count * live_count // segment.row_count
        if 4 * live_count < MAX_SEGMENT_ROW_COUNT and 4 * live_bytes < MAX_SEGMENT_BYTES:
            size = max(live_count, live_bytes * MAX_SEGMENT_ROW_COUNT // MAX_SEGMENT_BYTES, BLOCK_ROW_COUNT)
            (tier := tiers[size.bit_length() // _TIER_BITS]).append(segment)
            if len(tier) == 1 << _TIER_BITS:
                return tier
    for segment, live_count in live_counts.items():
        is_large = segment.row_count > 16 * BLOCK_ROW_COUNT or 32 * segment.byte_count > MAX_SEGMENT_BYTES
        max_dead_share = _MAX_HELD_DEAD_SHARE if segment in held_segments else _MAX_DEAD_SHARE
        is_sparse = live_count <= segment.row_count * (1 - max_dead_share)
        if is_large and (is_sparse or segment.sort_index != sort_index):
            return [segment]
    return []
