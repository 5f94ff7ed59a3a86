"""The counts of the stream's latest events, which `shard_continuity` compares with the oplogs.

The stored count is a lower bound: the events at the last time may be counted in part.
A count holds only for the pipeline that gave it, so the token has that too, and those of earlier sessions.
"""

import zlib
from typing import Any

import bson
import msgspec
import numpy as np
from bson.raw_bson import RawBSONDocument
from numpy.typing import NDArray

from crossfeed.model.errors import LogGapError
from crossfeed.sources.mongodb.client import Client, Cursor, format_cluster_time, to_timestamp
from crossfeed.sources.mongodb.raw_bson import RawValues
from crossfeed.sources.mongodb.shard_continuity import INTERVAL_DURATION

_SEGMENT_DURATION = 1 << 32


class EventCounts(msgspec.Struct, frozen=True):
    """The output of one pipeline, whose `stages` are compressed BSON.

    `segments` has the first cluster time and the event count of consecutive intervals up to `end_time`.
    """

    stages: bytes
    segments: list[tuple[int, int]] = []
    end_time: int = 0


class EventWindow:
    """Counts the output of a change stream's `stages`. `counts` continues `stored`, and ends with theirs."""

    def __init__(self, client: Client, stages: list[dict[str, Any]], stored: list[EventCounts]) -> None:
        self._client = client
        self.counts = [item for item in stored if item.segments]
        encoded_stages = zlib.compress(bson.encode({"stages": stages}))
        if not self.counts or self.counts[-1].stages != encoded_stages:
            self.counts.append(EventCounts(encoded_stages))
        self._stored_end_time = self.counts[-1].end_time

    def record_events(self, documents: RawValues) -> None:
        """Count the stream's next events."""
        times = _read_times(documents)
        times = times[times > self._stored_end_time]
        if not len(times):
            return
        *earlier, current = self.counts
        segments, end_time = list(current.segments), int(times[-1])
        while len(times):  # One reply of a backlog can span any time.
            if not segments or int(times[0]) >= segments[-1][0] + _SEGMENT_DURATION:
                segments.append((int(times[0]), 0))
            start_time, count = segments[-1]
            added_count = int(times.searchsorted(np.uint64(start_time + _SEGMENT_DURATION)))
            segments[-1], times = (start_time, count + added_count), times[added_count:]
        self.counts = _drop_old_segments([*earlier, EventCounts(current.stages, segments, end_time)])

    def check_log(self, options: dict[str, Any], min_time: int) -> None:
        """Raise `LogGapError` if the stream with `options` has lost a counted event since `min_time`."""
        for counts in self.counts:
            segments = [item for item in counts.segments if item[0] + _SEGMENT_DURATION > min_time]
            if not segments:
                continue
            start_time, expected_count = segments[0][0], sum(count for _, count in segments)
            found_count = self._count_events(options, counts, start_time, expected_count)
            if found_count < expected_count:
                raise LogGapError(
                    f"{self._client.label}: the oplogs have {found_count} of the {expected_count} changes "
                    f"captured since {format_cluster_time(start_time)}, so a shard was restored from a "
                    "backup, forced to fail over, or removed"
                )

    def _count_events(
        self, options: dict[str, Any], counts: EventCounts, start_time: int, max_count: int
    ) -> int:
        stream = {"$changeStream": options | {"startAtOperationTime": to_timestamp(start_time)}}
        pipeline = [
            stream,
            *RawBSONDocument(zlib.decompress(counts.stages))["stages"],
            {"$project": {"t": 1}},
        ]
        count = 0
        with Cursor(
            self._client, {"aggregate": 1, "pipeline": pipeline, "cursor": {"batchSize": 0}}
        ) as cursor:
            batch = cursor.fetch_batch()
            while count < max_count and batch.token_time <= counts.end_time and not cursor.is_exhausted:
                batch = cursor.fetch_batch(batchSize=max_count - count, maxTimeMS=100)
                if len(batch.documents):
                    count += int(np.count_nonzero(_read_times(batch.documents) <= counts.end_time))
        return count


def _drop_old_segments(all_counts: list[EventCounts]) -> list[EventCounts]:
    """Keep the segments that can have an event within `INTERVAL_DURATION` of the last one."""
    min_time = all_counts[-1].end_time - INTERVAL_DURATION - _SEGMENT_DURATION
    return [
        msgspec.structs.replace(counts, segments=segments)
        for counts in all_counts
        if (segments := [item for item in counts.segments if item[0] > min_time])
    ]


def _read_times(documents: RawValues) -> NDArray[np.uint64]:
    (times,) = documents.find_fields(["t"])
    return times.read_fixed("<u8")
