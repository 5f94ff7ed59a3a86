"""Which events the resume token of a sharded cluster counts."""

import bson
import pytest

from crossfeed.sources.mongodb.event_window import EventWindow
from crossfeed.sources.mongodb.raw_bson import RawValues


def build_reply(event_seconds):
    events = [{"t": bson.Timestamp(1_800_000_000 + seconds, 1)} for seconds in event_seconds]
    (batch,) = RawValues.from_document(bson.encode({"batch": events})).find_fields(["batch"])
    return batch.list_documents()


@pytest.mark.parametrize(
    ("replies", "expected_count"),
    [
        ([[0, 4, 4], [7]], 3),
        ([[0], [1], [5]], 3),
        ([range(0, 3600, 2)], 3),
    ],
)
def test_window_has_the_events_of_the_last_5_seconds_however_replies_divide_them(replies, expected_count):
    window = EventWindow(None, [], [])
    for event_seconds in replies:
        window.record_events(build_reply(event_seconds))
    (counts,) = window.counts
    assert sum(count for _, count in counts.segments) == expected_count
