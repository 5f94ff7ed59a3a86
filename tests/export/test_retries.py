"""The delay before the next attempt of an export that has failed."""

from types import SimpleNamespace

import pytest

from crossfeed.cluster.runtime import backoff
from crossfeed.export import role
from crossfeed.model.errors import DataError
from crossfeed.storage.object_store import ObjectStoreError

ATTEMPT_SECONDS = 40


@pytest.mark.parametrize(
    ("error_type", "expected_delay"), [(ObjectStoreError, 1), (DataError, ATTEMPT_SECONDS)]
)
def test_wait_for_the_store_does_not_lengthen_the_retry_delay(monkeypatch, error_type, expected_delay):
    durations, start_times = [], []
    exports = {"view": SimpleNamespace(url="table", options={})}

    def fail_attempt(*arguments):
        start_times.append(sum(durations))
        durations.append(ATTEMPT_SECONDS)
        if len(start_times) == 2:
            exports.clear()
        raise error_type("the cause")

    clock = SimpleNamespace(monotonic=lambda: sum(durations), sleep=durations.append)
    for module in (role, backoff):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(role, "TableExporter", fail_attempt)
    watcher = SimpleNamespace(config=SimpleNamespace(exports=exports))
    role._export_periodically(None, watcher, SimpleNamespace(check=lambda: None, epoch=1), "table", {})
    assert start_times[1] - ATTEMPT_SECONDS == pytest.approx(expected_delay, abs=0.3)
