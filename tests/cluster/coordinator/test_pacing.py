import asyncio
from contextlib import AsyncExitStack

import pytest

from crossfeed.cluster.coordinator.steps.pacing import VersionPacer, VersionQueue


@pytest.mark.parametrize("interval", [0.01, 0.2, 30])
def test_five_views_are_never_delayed(interval):
    pacer = VersionPacer()
    delays = [pacer.reserve_version(interval, index * interval) for index in range(50) for _ in range(5)]
    assert max(delays) == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize("interval", [0.2, 30])
def test_further_views_are_spaced_evenly_also_after_an_idle_hour(interval):
    pacer = VersionPacer()
    for now in (0, 3600):
        delays = [pacer.reserve_version(interval, now) for _ in range(8)]
        assert delays == pytest.approx([0, 0, 0, 0, 0, 0.04, 0.08, 0.12], abs=1e-9)


def test_views_that_never_finish_do_not_block_the_queue():
    async def admit_views():
        queue = VersionQueue(range_count=1)
        async with AsyncExitStack() as versions:
            for _ in range(5):
                await versions.enter_async_context(queue.admit_version())
            assert queue.is_full()
            await versions.enter_async_context(queue.admit_version())
        assert not queue.is_full()

    asyncio.run(admit_views())
