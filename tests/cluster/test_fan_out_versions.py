"""Version numbers while a fan-out is staged and no log advances."""

import asyncio
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.maintainer import Builds, ViewMaintainer
from crossfeed.cluster.coordinator.scheduling import Schedule
from crossfeed.cluster.messages import GatewayReport, StepDone
from crossfeed.model.fan_outs import MAX_WATERMARK, FanOut
from crossfeed.storage.records import ViewDefinition
from tests.cluster.test_fan_out_controller import FIRST, PLAN, RECORD


@pytest.mark.parametrize(("pinned_sequence", "is_switch_expected"), [(1, True), (0, False)])
def test_switch_has_a_new_version_when_sources_are_idle(pinned_sequence, is_switch_expected):
    async def commit_layers(record, *_):
        store.record = record

    async def run_step(*_):
        return [StepDone((), 101)]

    record = replace(RECORD, fan_out=FanOut(100, (FIRST,), 10, MAX_WATERMARK))
    store = MagicMock(record=record, commit_layers=commit_layers)
    membership = MagicMock(gateways={"gateway": GatewayReport({1: pinned_sequence})}, query_nodes={})
    builds = Builds(membership, None, lambda: MagicMock(sources={}), "pipeline")
    maintainer = ViewMaintainer(ViewDefinition("view", 1, "", (), PLAN), store, builds)
    maintainer._run_step = run_step

    record, _ = maintainer._fan_outs.plan_version(record, is_enabled=True)
    asyncio.run(maintainer._commit_schedule(maintainer._fan_outs.add_steps(Schedule([], record)), None, []))
    assert (store.record.fan_out is None) == is_switch_expected
    assert store.record.version == record.version + is_switch_expected
