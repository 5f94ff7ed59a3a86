"""What the coordinator asks of partial mirrors, given its records."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.access_paths.controller import AccessController
from crossfeed.cluster.coordinator.access_paths.eviction import EvictionSchedule
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.steps.scheduling import Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import CaptureReport, LookUpRows
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig, Config
from crossfeed.engine.relations.relation import Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.addresses import Address
from crossfeed.model.changes import Changes
from crossfeed.model.errors import TableAlteredError, TransientError
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableProfile
from crossfeed.model.stored_view import StoredView
from crossfeed.planner.access import add_reductions, choose_first_paths
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import (
    Backfill,
    CaptureRecord,
    Cursor,
    MirrorSize,
    PartialMirror,
    ShardId,
    ViewDefinition,
    ViewRecord,
)
from crossfeed.storage.segments import Stream, write_segment
from tests.planner.catalog import TABLES, plan_sql

SQL = """SELECT o.order_id, r.rate FROM erp.orders o JOIN crm.tiers t USING (customer_id)
    LEFT JOIN warehouse.rates r ON r.carrier_id = o.parent_id WHERE t.tier = 'gold'"""
ERP = ShardId("erp", 0)


class Build:
    """An unpublished build that looks up the orders of a few customers. Each scan has stored one chunk."""

    def __init__(self, directory, has_session_history=False, **erp_settings):
        source = {"type": "postgres", "urls": ["postgresql://127.0.0.1/unused"]}
        sources = {"erp": source | erp_settings, "crm": source, "warehouse": source}
        config = Config(storage={"url": str(directory)}, sources=sources, views={"view": {"sql": SQL}})
        row_counts = {table.schema.label: table.estimated_row_count for table in TABLES}

        def estimate_table(mirror):
            profile = TableProfile(
                50,
                0.01 if mirror.predicate else 1,
                False,
                900,
                frozenset(["customer_id"]),
                has_session_history,
            )
            return AccessEstimate(row_counts[mirror.table.label], profile)

        plan, estimates = choose_first_paths(
            *add_reductions(plan_sql(SQL), estimate_table), config.sources, ()
        )
        self.definition = ViewDefinition("view", 1, "", (), plan, estimates=estimates)
        states = {"erp_orders": PartialMirror("lookup", True), "crm_tiers": PartialMirror("prefilter", False)}
        assert all(estimates[name].path == state.path for name, state in states.items())
        self.record = ViewRecord(
            "view", 1, 1, StoredView.from_flat_relation("view", 1, plan.columns), partial_mirrors=states
        )
        self.store = LocalObjectStore(directory)
        self.captures = {ShardId(m.table.source, 0): self._create_capture(m.table) for m in plan.mirrors}
        self.membership = Membership(1, 0, 60)
        for shard_id in self.captures:
            self.report_history(shard_id, (1, 0))
        self.controller = AccessController(self.definition, self.membership, config)

    def _create_capture(self, table):
        checkpoint, stream = Checkpoint(Position(1, 100)), Stream(table.name).assign_writer(1)
        write_segment(self.store, stream.get_name(1), {table.name: Changes.from_rows(pa.table({"id": [1]}))})
        backfill = Backfill(table, (1,), checkpoint, 0, replace(stream, next_sequence=2), 1)
        if table.name == "orders":
            backfill = replace(backfill, stream=stream, chunk_count=0)
        return CaptureRecord(1, Stream("log"), Stream("state"), checkpoint, backfills=(backfill,))

    def report_history(self, shard_id, start):
        report = CaptureReport(shard_id, self.captures[shard_id], None, history_start=start)
        self.membership.captures[shard_id] = report

    def publish(self, **fields):
        cursors = tuple(Cursor(shard_id, 0, Position(1, 100), "", 0.0) for shard_id in self.captures)
        self.record = replace(self.record, version=1, cursors=cursors, **fields)

    def list_loaded_mirrors(self):
        scheduler = Scheduler(self.definition, self.captures, SegmentCache(self.store))
        steps = scheduler.create_schedule(self.record, 1 << 30, is_consolidated=False).steps
        return [name for step in steps for group in step.groups for (name, _), _ in group]


@pytest.fixture
def build(tmp_path):
    return Build(tmp_path)


def test_no_lookup_precedes_the_start_of_the_replay(build):
    build.captures[ERP] = replace(build.captures[ERP], backfills=())
    assert "crm_tiers" not in build.list_loaded_mirrors()


def test_looked_up_rows_arrive_after_the_tables_joined_to_them(build):
    assert build.list_loaded_mirrors() == ["warehouse_rates", "crm_tiers"]


def test_old_report_does_not_lower_the_position_that_the_replay_must_reach(build):
    record = replace(build.record, lookup_positions={ERP.key: Position(1, 200)})
    assert build.controller.update_paths(record, build.captures).lookup_positions == record.lookup_positions


def test_unexpected_lookup_makes_an_unpublished_build_ask_for_history(build):
    build.membership.looked_up_tables.update(mirror.table for mirror in build.definition.plan.mirrors)
    record = build.controller.update_paths(build.record, build.captures)
    assert record.partial_mirrors["crm_tiers"].needs_lookups


def test_versions_go_without_pages_that_cannot_be_read(build):
    state = PartialMirror("lookup", True, next_path="mirror", page_tokens={0: b""})
    build.publish(partial_mirrors={"erp_orders": state}, mirror_sizes={"erp_orders": MirrorSize(9, 1 << 40)})

    def plan_page_tokens():
        [step] = build.controller.plan_steps(build.record, build.record, 1)
        assert step.accesses["erp_orders"].evicted is None
        return step.targets["erp_orders"].page_tokens

    build.report_history(ERP, None)
    assert plan_page_tokens() == {}
    build.report_history(ERP, (1, 0))
    assert plan_page_tokens() == {0: b""}
    assert plan_page_tokens() == {}, "the version with the page has had no result"


def test_consolidated_repair_refetches_in_the_step_that_clears(build):
    build.publish(mirror_sizes={"erp_orders": MirrorSize(10**6, 10**8)})
    base = replace(build.record, repair_causes={ERP.key: "gap"})
    assert len(build.controller.plan_steps(base, build.record, 1)) > 2
    [step] = build.controller.plan_steps(base, build.record, 1, is_consolidated=True)
    access = step.accesses["erp_orders"]
    assert (access.cleared_shards, access.refetched) == ((0,), Slice(0, 1))


def test_eviction_above_the_budget_is_repeated_after_growth_or_a_delay():
    now = 0.0
    schedule = EvictionSchedule(lambda: now)

    def list_slice_numbers(byte_count):
        slices = iter(lambda: schedule.choose_slice(MirrorSize(25, byte_count), 1000, 10), None)
        return sorted(item.number for item in slices)

    assert list_slice_numbers(2000) == [0, 1, 2]
    assert (list_slice_numbers(2050), schedule.needed_size) == ([], 2000)
    assert list_slice_numbers(2200) == [0, 1, 2]
    now = 31.0
    assert list_slice_numbers(2200) == [0, 1, 2], "rows may have stopped joining"
    assert (list_slice_numbers(900), schedule.needed_size) == ([], 0)


def test_source_is_held_until_its_log_reaches_the_new_history(tmp_path, monkeypatch):
    build = Build(tmp_path, has_session_history=True, max_log_delay=60)
    build.publish()
    controller = build.controller
    build.report_history(ERP, (1, 101))
    assert not controller.try_hold_sources(build.record), "no worker has needed a lookup"
    build.membership.looked_up_tables.update(mirror.table for mirror in build.definition.plan.mirrors)
    assert controller.try_hold_sources(build.record)
    assert not controller.try_hold_sources(build.record)
    assert controller.list_held_sources() == {"erp"}
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda now=time.monotonic: now() + 61)
        assert not controller.list_held_sources(), "the view must stop with the cause"
        assert not controller.try_hold_sources(build.record)
    build.report_history(ERP, (1, 100))
    assert not controller.list_held_sources()


def test_source_whose_lookup_has_failed_is_held_between_attempts(build, monkeypatch):
    build.publish()
    attempted_at = time.monotonic()
    assert not build.controller.try_postpone_lookups(build.record, attempted_at)
    build.membership.lookup_failures["erp.orders"] = (time.monotonic(), "the table is locked")
    assert build.controller.try_postpone_lookups(build.record, attempted_at)
    monkeypatch.setattr(time, "monotonic", lambda: attempted_at)
    assert build.controller.list_held_sources() == {"erp"}
    monkeypatch.setattr(time, "monotonic", lambda: attempted_at + 600)
    assert not build.controller.list_held_sources()


def test_postponed_lookups_resume_when_another_capture_takes_over(build):
    build.publish()
    build.membership.lookup_failures["erp.orders"] = (time.monotonic(), "the connection was lost")
    assert build.controller.try_postpone_lookups(build.record, attempted_at=time.monotonic() - 60)
    build.captures[ERP] = replace(build.captures[ERP], writer=2)
    build.report_history(ERP, (1, 0))
    assert not build.controller.list_held_sources()


def test_mirror_is_widened_only_if_its_log_is_within_the_history(build):
    build.publish()
    build.report_history(ERP, (1, 150))
    assert not build.controller.list_expired_mirrors(build.record), "a repair would also wait for the log"
    build.captures[ERP] = replace(build.captures[ERP], checkpoint=Checkpoint(Position(1, 200)))
    build.report_history(ERP, (1, 150))
    mirrors = build.controller.list_expired_mirrors(build.record)
    assert build.controller.widen_for_repair(build.record, mirrors).partial_mirrors.keys() == {"crm_tiers"}


@pytest.mark.parametrize(
    "log_offset",
    [
        300,
        pytest.param(
            150,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a view waits while its log is before the history"
            ),
        ),
    ],
)
def test_mirror_whose_lookups_lack_their_history_is_widened(build, log_offset):
    build.publish()
    build.captures[ERP] = replace(build.captures[ERP], checkpoint=Checkpoint(Position(1, log_offset)))
    build.report_history(ERP, (1, 200))
    assert [mirror.name for mirror in build.controller.list_expired_mirrors(build.record)] == ["erp_orders"]


@pytest.mark.parametrize(
    ("error_type", "is_history_expired"), [(TransientError, True), (TableAlteredError, False)]
)
def test_history_that_ddl_has_advanced_has_not_expired(build, error_type, is_history_expired):
    async def refuse_lookup(connection, message, payload):
        raise error_type("the cause")

    async def relay_lookup():
        network = Network(ClusterConfig(), "pipeline")
        address = await network.listen(Address("127.0.0.1", 0), None, refuse_lookup)
        build.membership.capture_connections[ERP] = await network.connect(address, ignore_message)
        [table] = build.definition.get_tables_by_shard()[ERP]
        await build.membership.relay_lookup(
            LookUpRows(shard_id=ERP, table=table, position=Position(1, 1), keys=b"")
        )

    build.publish()
    attempted_at = time.monotonic()
    with pytest.raises(TransientError, match="the cause"):
        asyncio.run(relay_lookup())
    build.captures[ERP] = replace(build.captures[ERP], checkpoint=Checkpoint(Position(1, 200)))
    build.report_history(ERP, (1, 150))
    assert bool(build.controller.list_expired_mirrors(build.record, attempted_at)) == is_history_expired
    assert build.controller.list_expired_mirrors(build.record, time.monotonic())


@pytest.mark.parametrize(
    ("lookups", "is_starved"),
    [
        pytest.param([(0, 1, True), (9, 2, True), (31, 3, True)], True, id="recurring DDL"),
        pytest.param([(0, 1, True), (40, 2, True), (40, 2, True)], False, id="two statements"),
        pytest.param([(0, 1, True), (9, 2, True), (20, 3, True)], False, id="short migration"),
        pytest.param([(0, 1, True), (9, 2, True), (31, 11, True)], False, id="retry before the history"),
        pytest.param([(0, 1, True), (9, 2, False), (9, 2, True), (31, 3, True)], False, id="one success"),
    ],
)
def test_mirror_is_widened_if_ddl_keeps_invalidating_new_snapshots(build, monkeypatch, lookups, is_starved):
    """Each of `lookups` is at offset 10, and has its time, the history's start and whether it fails."""

    async def answer_lookup(message, reply_type):
        if is_altered:
            raise TableAlteredError("the cause")

    monkeypatch.setattr(
        "crossfeed.cluster.coordinator.nodes.membership.time", SimpleNamespace(monotonic=lambda: now)
    )
    [table] = build.definition.get_tables_by_shard()[ERP]
    for lookup in lookups:
        now, start_offset, is_altered = lookup
        build.report_history(ERP, (1, start_offset))
        build.membership.capture_connections[ERP] = SimpleNamespace(request=answer_lookup)
        with suppress(TableAlteredError):
            asyncio.run(build.membership.relay_lookup(LookUpRows(ERP, table, Position(1, 10), b"")))
    assert len(build.controller.list_starved_mirrors(build.record, now)) == is_starved
    assert not build.controller.list_starved_mirrors(build.record, now + 1)
