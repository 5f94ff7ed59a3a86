"""What a group's logs have after its cursors, as far as that is known after a bounded time.

Only a window of each log is examined, so the cost does not depend on the length of a backlog. Its missing
headers are read in the background, with those of the next window, which then arrive during the version.
"""

from collections.abc import Collection, Mapping
from concurrent.futures import wait

from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.coordinator.steps.version_budget import LogCursor, LogSpan, PendingLog
from crossfeed.storage.segments import Segment, Stream

MAX_SEGMENTS_PER_VERSION = 500
"""Of one shard, unless a transaction has more."""
_MAX_TOTAL_SEGMENT_COUNT, _MIN_WINDOW_LENGTH = 16_384, 16
_MAX_WAIT_SECONDS = 0.5
_SIZE_PER_SEGMENT = 2048
"""What a segment counts for besides its rows, since it takes a request."""


def measure_segment(header: Segment, table_names: Collection[str]) -> int:
    return _SIZE_PER_SEGMENT + sum(
        part.decoded_size for name, part in header.parts.items() if name in table_names
    )


def read_pending_logs(
    logs: Mapping[LogCursor, Stream], table_names: Mapping[str, Collection[str]], segments: SegmentCache
) -> dict[LogCursor, PendingLog]:
    """`table_names` are by source. Raises if the first header after a cursor cannot be read."""
    pending = {key: range(key.sequence, log.next_sequence) for key, log in logs.items()}
    unfinished = {key: sequences for key, sequences in pending.items() if sequences}
    length = max(_MAX_TOTAL_SEGMENT_COUNT // max(len(unfinished), 1), _MIN_WINDOW_LENGTH)
    length = min(length, MAX_SEGMENTS_PER_VERSION)

    def list_names(start: int, end: int) -> list[str]:
        """The logs alternate, so that all of them advance if the store is slow."""
        indexes = range(start, min(end, max(map(len, unfinished.values()), default=0)))
        return [
            logs[key].get_name(sequences[index])
            for index in indexes
            for key, sequences in unfinished.items()
            if index < len(sequences)
        ]

    segments.prefetch_headers(list_names(0, 1))
    reads = segments.start_reads(list_names(1, length))
    segments.start_reads(list_names(length, 2 * length))
    wait(reads, _MAX_WAIT_SECONDS)
    return {
        key: _list_spans(logs[key], sequences[:length], table_names[key.shard_id.source], segments)
        for key, sequences in pending.items()
    }


def _list_spans(
    log: Stream, window: range, table_names: Collection[str], segments: SegmentCache
) -> PendingLog:
    """If the known headers have no checkpoint, their span ends inside a transaction."""
    spans, size, end = list[LogSpan](), 0, window.start
    while end < window.stop and (header := segments.get_header(log.get_name(end))):
        end += 1
        size += measure_segment(header, table_names)
        if header.position:
            spans.append(LogSpan(end, size))
            size = 0
    if size and not spans:
        spans.append(LogSpan(end, size))
    return PendingLog(spans, not window or (bool(spans) and spans[-1].end_sequence == log.next_sequence))
