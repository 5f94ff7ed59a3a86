"""`ChangeStream` on a simulated log, whose delivery the test controls."""

import threading
from types import SimpleNamespace

from crossfeed.sources.mongodb.stream import ChangeStream

EVENTS_PER_SECOND = 2_500


class LateLog:
    """Delivers the events up to 10 s after `consumed_seconds`, which is less than the length of a slice."""

    def __init__(self):
        self.consumed_seconds = 0
        self._condition = threading.Condition()

    def record_progress(self, seconds):
        with self._condition:
            self.consumed_seconds = seconds
            self._condition.notify_all()

    def open_cursor(self, start_time):
        seconds = start_time >> 32

        def fetch_batch(**options):
            nonlocal seconds
            seconds += options["batchSize"] // EVENTS_PER_SECOND
            with self._condition:
                assert self._condition.wait_for(lambda: seconds <= self.consumed_seconds + 10, timeout=30)
            return SimpleNamespace(
                documents=range(options["batchSize"]), token_time=seconds << 32, byte_count=0
            )

        return SimpleNamespace(
            fetch_batch=fetch_batch, is_exhausted=False, kill=lambda: True, close=lambda: None
        )


def test_late_log_is_returned_without_waiting_for_a_whole_slice(monkeypatch):
    log, switch_times = LateLog(), []
    monkeypatch.setattr(ChangeStream, "_open_cursor", log.open_cursor)
    monkeypatch.setattr(
        "crossfeed.sources.mongodb.stream._drop_later_events",
        lambda batch, end_time: switch_times.append(end_time) or batch,
    )
    config = SimpleNamespace(backfill_parallelism=4)
    stream = ChangeStream(
        SimpleNamespace(
            config=config,
            last_head=600 << 32,
            is_sharded=False,
            list_process_ids=list,
            get_config_version=int,
        ),
        {},
        [],
        0,
    )
    try:
        while log.consumed_seconds < 200:
            log.record_progress(stream.fetch_reply().batch.token_time >> 32)
    finally:
        log.record_progress(1_000)
        stream.close()
    assert switch_times
