import pytest
from msgspec.structs import replace

from crossfeed.cluster.transport.messages import CaptureReport
from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.stored_view import StoredView
from crossfeed.monitoring.metrics import format_metrics
from crossfeed.monitoring.report import BackfillProgress, PipelineStatus
from crossfeed.monitoring.sampler import RateEstimator, StatusSampler, describe_build
from crossfeed.monitoring.tables import format_backfill
from crossfeed.storage.records import Backfill, CaptureRecord, Cursor, ShardId, ViewDefinition, ViewRecord
from crossfeed.storage.segments import Stream

SHARD_ID = ShardId("erp", 0)
TABLE = TableSchema("erp", "orders", (Column("id", "BIGINT"),), ("id",))
RECORD = ViewRecord("ids", 1, 1, StoredView.from_flat_relation("view", 1, TABLE.columns))


def create_published_record(complete_at):
    return replace(RECORD, version=7, cursors=(Cursor(SHARD_ID, 0, Position(1, 5), "0/5", complete_at),))


def test_rate_covers_only_its_window_and_survives_a_counter_reset():
    estimator = RateEstimator(window_seconds=10)
    samples = [(0, 0), (10, 1000), (20, 1050), (21, 3), (22, 10)]
    assert [estimator.add_sample(*sample) for sample in samples] == [0, 100, 5, 0, 7]


def test_time_left_is_estimated_only_from_observed_progress():
    sampler = StatusSampler()
    definition = ViewDefinition("ids", 1, "", (), Plan((Mirror("orders", TABLE, 1),), ()))

    def estimate_progress(now, chunk_count, done_count):
        stream = Stream("backfill", next_sequence=done_count + 1)
        backfill = Backfill(
            TABLE, (1,), Checkpoint(Position(1, 0)), 0, stream, chunk_count, 1000 * done_count
        )
        capture = CaptureRecord(1, Stream("log"), Stream("state"), backfills=(backfill,))
        record = replace(RECORD, loaded_chunk_counts={"orders/0": done_count})
        captures = {SHARD_ID: CaptureReport(SHARD_ID, capture, None)}
        return format_backfill(sampler.estimate_backfill(definition, record, captures, now))

    assert estimate_progress(0, None, 0) == "0 rows read, not all scans are planned yet"
    # A coordinator that takes over has not seen the first 40 chunks being read.
    assert estimate_progress(10, 100, 40) == "40%, 40,000 rows read, estimating the time left"
    assert estimate_progress(70, 100, 50) == "50%, 50,000 rows read, about 5 min left"


@pytest.mark.parametrize(
    ("lag", "error", "state", "problem_count"),
    [(1, None, "fresh", 0), (11, None, "lagging", 0), (61, None, "lagging", 1), (1, "down", "stale", 1)],
)
def test_health_follows_the_lag_limit(lag, error, state, problem_count):
    view = describe_build(create_published_record(100 - lag), error, now=100)
    assert (view.state, len(PipelineStatus("id", 100, True, (view,)).list_problems())) == (
        state,
        problem_count,
    )


def test_rebuild_of_an_edited_view_is_healthy_and_repeats_no_series():
    published = describe_build(create_published_record(100), None, 100)
    rebuild = describe_build(replace(RECORD, build=2), None, 100, BackfillProgress(5, 0.5, None))
    status = PipelineStatus("id", 100, True, (published, rebuild))
    assert status.list_problems() == []
    lines = [line for line in format_metrics(status).decode().splitlines() if line.startswith("crossfeed")]
    assert len({line.rpartition(" ")[0] for line in lines}) == len(lines)
    assert 'crossfeed_view_state{state="fresh",view="ids"} 1.0' in lines
    assert 'crossfeed_backfill_progress_ratio{view="ids"} 0.5' in lines


def test_blocked_edit_is_not_reported_as_a_stop_of_the_served_view():
    published = describe_build(create_published_record(100), None, 100)
    rebuild = describe_build(replace(RECORD, build=2), "cause", 100)
    problems = PipelineStatus("id", 100, True, (published, rebuild)).list_problems()
    assert problems == ["view 'ids' cannot be rebuilt: cause"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a coordinator that is starting")
def test_applied_file_without_views_leaves_nothing_to_wait_for():
    assert PipelineStatus("id", 100, True, (), definitions_revision=1).list_problems() == []
