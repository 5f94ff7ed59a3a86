"""The headers that planning reads, however long a backlog is."""

import threading

import pytest

from crossfeed.cluster.coordinator.steps import segment_cache
from crossfeed.cluster.coordinator.steps.pending_logs import read_pending_logs
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.coordinator.steps.version_budget import LogCursor
from crossfeed.model.positions import Position
from crossfeed.storage.encoding import encode_header
from crossfeed.storage.object_store import ObjectNotFoundError
from crossfeed.storage.records import ShardId
from crossfeed.storage.segments import Segment, Stream, parse_stream_name

HEADER = Segment({}, Position(1, 1), 0.0)


class HeaderStore:
    """Has every segment. `before_read` is called with its sequence."""

    def __init__(self, before_read=lambda sequence: None):
        self.sequences, self.before_read = [], before_read

    def get(self, name, offset=0, size=None):
        self.before_read(sequence := parse_stream_name(name)[1])
        self.sequences.append(sequence)
        return encode_header(HEADER)


def create_log(shard, length, first_sequence=0):
    return Stream(f"erp/{shard}", ((0, 1),), first_sequence, length)


def read_logs(cache, shard_count, length, sequence=0):
    logs = {
        LogCursor(ShardId("erp", index), sequence): create_log(index, length) for index in range(shard_count)
    }
    return list(read_pending_logs(logs, {"erp": ()}, cache).values())


def test_planning_reads_a_bounded_window_of_each_log():
    logs = read_logs(SegmentCache(store := HeaderStore()), 244, 10**9)
    assert all(log.spans and not log.is_complete for log in logs)
    assert max(store.sequences) < 140


def test_version_ends_before_a_header_that_does_not_arrive():
    may_answer = threading.Event()
    cache = SegmentCache(HeaderStore(lambda sequence: sequence != 3 or may_answer.wait()))
    cache.prefetch_headers(map(create_log(0, 3).get_name, range(3)))
    [log] = read_logs(cache, 1, 10)
    may_answer.set()
    assert ([span.end_sequence for span in log.spans], log.is_complete) == ([1, 2, 3], False)


def test_lost_segment_fails_the_version_that_begins_with_it():
    def fail_read(sequence):
        if sequence == 3:
            raise ObjectNotFoundError("it does not exist", "segment")

    cache = SegmentCache(HeaderStore(fail_read))
    assert read_logs(cache, 1, 10)[0].spans[-1].end_sequence <= 3
    with pytest.raises(ObjectNotFoundError):
        read_logs(cache, 1, 10, sequence=3)


def test_headers_of_a_long_transaction_are_read_concurrently():
    barrier = threading.Barrier(16, timeout=60)
    cache = SegmentCache(HeaderStore(lambda sequence: barrier.wait()))
    assert len(list(cache.iterate_headers(create_log(0, 640), range(640)))) == 640


def test_loaded_headers_evict_no_reported_one(monkeypatch):
    monkeypatch.setattr(segment_cache, "_MAX_REPORTED_COUNT", 100)
    cache, log = SegmentCache(store := HeaderStore()), create_log(0, 150)
    cache.add_headers({log.get_name(sequence): HEADER for sequence in range(150)}, log)
    assert len(list(cache.iterate_headers(log, range(150)))) == 150
    assert sorted(store.sequences) == list(range(50))


def test_reported_header_is_dropped_once_capture_has_released_its_segment():
    cache, log = SegmentCache(None), create_log(0, 4)
    cache.add_headers({log.get_name(sequence): HEADER for sequence in range(4)}, log)
    cache.add_headers({}, create_log(0, 4, first_sequence=3))
    assert [bool(cache.get_header(log.get_name(sequence))) for sequence in range(4)] == [False] * 3 + [True]
