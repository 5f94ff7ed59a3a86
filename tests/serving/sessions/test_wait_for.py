"""`crossfeed.wait_for` does not return on incomplete or outdated knowledge of the views."""

import time

import psycopg
import pytest

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.model.positions import Position
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.store.build_reports import BuildReports
from crossfeed.storage.records import Cursor, ShardId, ViewRecord
from tests.serving.gateway import build_status

pytestmark = pytest.mark.integration


def check_wait_times_out(connection, arguments="'erp', '0/1'"):
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(f"SET LOCAL statement_timeout = 500; SELECT crossfeed.wait_for({arguments})")


def declare_pending_view(gateway, source, version):
    view = StoredView.from_flat_relation("view", 1, (Column("value", "INTEGER"),))
    cursor = Cursor(ShardId(source, 0), 0, Position(1, 0), "0/0", 0.0)
    record = ViewRecord("large", 1, 1, view, version, cursors=(cursor,))
    gateway.database.set_status(BuildReports(record).build_pending_status(None))


def test_wait_includes_a_published_view_that_is_being_loaded(gateway):
    with gateway.connect() as connection:
        for source, version in (("crm", 1), ("erp", None)):
            declare_pending_view(gateway, source, version)
            assert connection.execute("SELECT crossfeed.wait_for('erp', '0/1')").fetchone() == (True,)
        declare_pending_view(gateway, "erp", 1)
        check_wait_times_out(connection)


@pytest.mark.parametrize("head_offset", [5, None])
def test_position_of_a_replaced_log_does_not_end_the_wait(gateway, head_offset):
    gateway.database.set_status(build_status(position="0/FFFF"))
    with gateway.connect() as connection:
        gateway.head = HeadRead(1, 5)
        assert connection.execute("SELECT crossfeed.wait_for('erp', '0/1')").fetchone() == (True,)
        gateway.head = HeadRead(2, head_offset)
        check_wait_times_out(connection)


@pytest.mark.parametrize("head_offset", [5, None])
def test_capture_clock_that_is_ahead_does_not_end_the_wait(gateway, head_offset):
    gateway.database.set_status(build_status(complete_at=time.time() + 3600))
    gateway.head = HeadRead(1, head_offset)
    with gateway.connect() as connection:
        check_wait_times_out(connection, "'erp'")


def test_frozen_build_at_the_head_of_its_shards_does_not_end_the_wait(gateway):
    gateway.database.set_status(build_status(status="stale"))
    with gateway.connect() as connection:
        check_wait_times_out(connection, "'erp'")


def test_wait_follows_a_correction_of_the_clock(gateway):
    offsets = iter([3600])  # Only the call's own reading is ahead.

    def get_time():
        return time.time() + next(offsets, 0)

    gateway.database.set_status(build_status(complete_at=time.time() + 1800))
    with gateway.connect() as connection:
        connection.execute("SET statement_timeout = '20s'")
        gateway.context.get_time = get_time
        assert connection.execute("SELECT crossfeed.wait_for('erp')").fetchone() == (True,)


def test_position_of_a_source_that_capture_cannot_reach_does_not_end_the_wait(gateway):
    gateway.head = HeadRead(1, None)
    with gateway.connect() as connection:
        check_wait_times_out(connection)


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.QueryCanceled, reason="the position may be one of a restored source"
)
def test_position_that_was_served_before_an_outage_ends_the_wait(gateway):
    with gateway.connect() as connection:
        assert connection.execute("SELECT crossfeed.wait_for('erp', '0/1')").fetchone() == (True,)
        gateway.head = HeadRead(1, None)
        connection.execute("SET statement_timeout = 500")
        assert connection.execute("SELECT crossfeed.wait_for('erp', '0/1')").fetchone() == (True,)


def test_served_position_that_names_its_log_ends_the_wait_during_an_outage(gateway):
    gateway.head = HeadRead(1, None)
    gateway.database.set_status(build_status(position=f"{'a' * 40}:7", status="stale"))
    with gateway.connect() as connection:
        assert connection.execute(f"SELECT crossfeed.wait_for('erp', '{'a' * 40}:7')").fetchone() == (True,)
        check_wait_times_out(connection, f"'erp', '{'b' * 40}:7'")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.QueryCanceled, reason="an LSN names no generation")
def test_served_lsn_ends_the_wait_during_an_outage(gateway):
    gateway.head = HeadRead(1, None)
    with gateway.connect() as connection:
        connection.execute("SET statement_timeout = 500")
        assert connection.execute("SELECT crossfeed.wait_for('erp', '0/1')").fetchone() == (True,)


def test_wait_during_an_unknown_lag_ends_only_if_capture_returns_a_head(gateway):
    """Capture returns none for a replica without its primary, and one for a primary with a dead standby."""
    gateway.database.set_status(build_status(complete_at=time.time() + 3600, is_lag_known=False))
    with gateway.connect() as connection:
        assert connection.execute("SELECT crossfeed.wait_for('erp')").fetchone() == (True,)
        gateway.head = HeadRead(1, None)
        check_wait_times_out(connection, "'erp'")


def test_outage_of_another_source_does_not_delay_a_served_position(gateway):
    gateway.database.set_status(build_status(status="stale", complete_at=1000.0))
    with gateway.connect() as connection:
        assert connection.execute("SELECT crossfeed.wait_for('erp', '0/1')").fetchone() == (True,)
