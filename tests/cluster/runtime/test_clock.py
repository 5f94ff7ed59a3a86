"""Nodes measure lag on the coordinator's clock, and capture's answers about the head need no clock."""

import asyncio
import time

import pytest

from crossfeed.cluster.capture.heads import HeadService
from crossfeed.cluster.runtime.clock import CoordinatorClock
from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.model.errors import TransientError
from crossfeed.model.status import LAGGING_THRESHOLD
from crossfeed.storage.metadata_store import SqliteMetadataStore


@pytest.mark.parametrize("offset", [-3600, 0, 3600])
def test_clock_keeps_the_precision_of_the_shortest_round_trip(offset):
    clock = CoordinatorClock()
    for delay in (100, 0.5, 100):
        now = time.monotonic()
        clock.add_sample(now - delay, time.time() + offset, now + 3 * delay)
    earliest, estimate, latest = time.time(), clock.get_time(), time.time()
    assert earliest - 2 <= estimate - offset <= latest + 2


def test_step_of_the_local_clock_does_not_move_the_estimate(monkeypatch):
    clock, stepped_time = CoordinatorClock(), time.time() + 86_400
    monkeypatch.setattr(time, "time", lambda: stepped_time)
    assert clock.get_time() < stepped_time - 3600


@pytest.mark.parametrize("step_seconds", [0.5, 3600])
@pytest.mark.parametrize("successor_kind", ["same boot", "standby", "other boot"])
def test_successor_whose_unix_time_is_earlier_continues_the_clock(
    tmp_path, monkeypatch, successor_kind, step_seconds
):
    metadata, previous, get_real_time = SqliteMetadataStore(tmp_path / "db"), CoordinatorClock(), time.time
    previous.take_over(metadata)
    monkeypatch.setattr(time, "time", lambda: get_real_time() - step_seconds)
    if successor_kind != "same boot":
        monkeypatch.setattr("crossfeed.cluster.runtime.clock._read_boot_id", lambda: "other")
    assert CoordinatorClock.from_record(metadata, is_lower_bound=True).get_time() < get_real_time() + 0.1
    successor = CoordinatorClock.from_record(metadata)
    if successor_kind == "standby":
        successor.add_sample(time.monotonic(), previous.get_active_time(), time.monotonic())
    successor.take_over(metadata)
    expected_jump = LAGGING_THRESHOLD if successor_kind == "other boot" else -0.1
    assert get_real_time() + expected_jump < successor.get_active_time()
    assert successor.get_active_time() < get_real_time() + expected_jump + LAGGING_THRESHOLD


def test_head_that_was_probed_before_the_request_is_no_answer():
    async def check_answers():
        service, probed_at = HeadService(), time.monotonic()
        service.is_active = True
        request = asyncio.create_task(service.read_head())
        await asyncio.sleep(0)
        service.add_observation(probed_at, HeadRead(1, 5))
        assert not (await asyncio.wait([request], timeout=0.2))[0]
        service.add_observation(time.monotonic(), HeadRead(1, 6))
        assert await request == HeadRead(1, 6)
        service.is_active = False
        with pytest.raises(TransientError, match="standby"):
            await service.read_head()

    asyncio.run(check_answers())


def test_request_to_a_blocked_capture_ends(monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.capture.heads._REQUEST_TIMEOUT", 0)
    service = HeadService()
    service.is_active = True
    with pytest.raises(TransientError, match="has not observed"):
        asyncio.run(service.read_head())
