"""The log of the clock source, with a system clock that the test sets."""

import pytest

from crossfeed.model.clock import CLOCK_DESCRIPTION, may_read_clock
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.sources.clock import ClockReading, ClockSession
from crossfeed.sources.position_text import parse_position
from crossfeed.sources.session import SessionRequest

START_TIME = 1_800_000_000


class Machine:
    def __init__(self):
        self.reading, self.skews, self.checkpoint = ClockReading(START_TIME, 0, "first"), {}, None
        self.open_session()

    def open_session(self):
        request = SessionRequest([CLOCK_DESCRIPTION.schema], self.checkpoint)
        self.session = ClockSession(request, lambda: self.reading, lambda: self.skews)

    def read_tick(self, elapsed_seconds=1, jump_seconds=0):
        """Return the tick's time in seconds since `START_TIME`."""
        unix_time, monotonic_time, boot_id = self.reading
        self.reading = ClockReading(
            unix_time + elapsed_seconds + jump_seconds, monotonic_time + elapsed_seconds, boot_id
        )
        head, batch = self.session.fetch_head(), self.session.read_log(0)
        self.checkpoint = batch.checkpoint
        assert batch.checkpoint.position.log_offset >= head
        assert batch.changes["time"].rows["now"][0].value == batch.checkpoint.position.offset
        return (batch.checkpoint.position.offset - START_TIME * 10**6) / 10**6


def test_time_rises_through_a_small_step_back_and_a_long_stop():
    machine = Machine()
    machine.skews = {"erp": None}
    assert machine.read_tick() == 1
    first_text = machine.checkpoint.position.text
    assert first_text == "2027-01-15 08:00:01.000000+00"
    assert machine.read_tick(jump_seconds=-5) == 1.000001
    assert not parse_position(first_text).includes(parse_position(machine.checkpoint.position.text))
    machine.open_session()
    assert machine.read_tick(elapsed_seconds=9000) == 8997


@pytest.mark.parametrize("jump_seconds", [3600, -3600])
@pytest.mark.parametrize("skews", [{"erp": None}, {"erp": 3600}, {"erp": 3600, "tms": 0}])
def test_unconfirmed_jump_stops_the_log_until_it_is_undone(jump_seconds, skews):
    machine = Machine()
    machine.read_tick()
    machine.skews = skews
    for jump in (jump_seconds, 0):
        with pytest.raises(TransientError, match=r"jumped by [+-]3600 s.*erp"):
            machine.read_tick(jump_seconds=jump)
        machine.open_session()
    assert machine.read_tick(jump_seconds=-jump_seconds) == 4


@pytest.mark.parametrize("skews", [{}, {"erp": 1, "tms": None}, {"erp": 1, "tms": -2, "crm": 3600}])
def test_confirmed_jump_is_accepted_and_a_reset_ends_the_log(skews):
    machine = Machine()
    machine.skews = skews
    assert machine.read_tick(jump_seconds=3600) == 3601
    with pytest.raises(LogGapError, match="set back"):
        machine.read_tick(jump_seconds=-3600)


def test_time_since_another_boot_needs_confirmation():
    machine = Machine()
    machine.read_tick()
    machine.reading, machine.skews = ClockReading(START_TIME + 9000, 9000, "second"), {"erp": -8000}
    machine.open_session()
    with pytest.raises(TransientError):
        machine.read_tick()
    machine.skews = {"erp": 0}
    assert machine.read_tick() == 9002


def test_age_needs_the_clock_only_in_the_dialect_of_postgres():
    assert may_read_clock(PostgresSql("SELECT AGE (born_on) FROM erp.people"))
    assert not may_read_clock("SELECT age(hired_on, born_on) FROM erp.people")
