"""A backlog that is decoded in many concurrent ranges of the log."""

import logging
import random

import pytest

from crossfeed.sources.postgres.log import polling_reader, slot_copy
from tests.sources.postgres.database import LARGE_TEXT, create_postgres_source
from tests.sources.postgres.log.test_log_methods import BILLED, COPY_COUNT, start_polling
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

RANGE_SIZE = 32 << 10
PADDING = f"SELECT pg_logical_emit_message(false, 'padding', repeat('x', {RANGE_SIZE}))"


@pytest.fixture
def range_starts(monkeypatch):
    """Make the ranges small, and return the list of those that have been decoded."""

    def record_range(copy, start_lsn, *arguments):
        yield from read_range(copy, start_lsn, *arguments)
        starts.append(start_lsn)

    starts, read_range = [], slot_copy.SlotCopy.read_range
    monkeypatch.setattr(slot_copy.SlotCopy, "read_range", record_range)
    for name in ("MIN_RANGE_SIZE", "_FIRST_RANGE_SIZE", "_MAX_RANGE_SIZE"):
        monkeypatch.setattr(polling_reader, name, RANGE_SIZE)
    return starts


def replicate_by_polling(database):
    table = database.describe("orders").select_columns(["amount"])
    return database.replicate(table, source=create_postgres_source(database.url, **BILLED))


def test_ranges_are_exact_across_long_transactions_and_ddl(orders, range_starts, caplog):
    caplog.set_level(logging.INFO)
    generator = random.Random(1)
    statements = [
        f"INSERT INTO orders (id, note) VALUES ({{key}}, {LARGE_TEXT}) ON CONFLICT DO NOTHING",
        "UPDATE orders SET amount = amount + {key} WHERE id > 0 AND id % 10 = {key} % 10",
        "UPDATE orders SET id = (SELECT max(id) + 1000 FROM orders) WHERE id = {key}",
        "DELETE FROM orders WHERE id = {key}",
        PADDING,
    ]
    with replicate_by_polling(orders) as replica, orders.connect() as writer:
        start_polling(orders, replica)
        for index, (ending, ddl) in enumerate(
            [("COMMIT", "ADD extra int"), ("ROLLBACK", "DROP extra"), ("COMMIT", "REPLICA IDENTITY FULL")]
        ):
            writer.execute("BEGIN")
            for count in range(50):
                writer.execute(f"INSERT INTO orders (id, amount) VALUES ({-100 * index - count}, {count})")
                orders.execute(generator.choice(statements).format(key=generator.randrange(2, 130)))
            writer.execute(ending)
            orders.execute(f"ALTER TABLE orders {ddl}")
        orders.assert_replicated(replica)
    assert len(range_starts) > 20 and "polling failed" not in caplog.text
    wait_until(lambda: not orders.fetch_value(COPY_COUNT))


def test_server_decodes_a_bounded_number_of_ranges_ahead_of_the_caller(orders, range_starts):
    with replicate_by_polling(orders) as replica:
        start_polling(orders, replica)
        for _ in range(30):
            orders.execute(f"UPDATE orders SET amount = amount + 1; {PADDING}")
        reader = replica.session._log._reader
        replica.read_until(lambda: reader._head_lsn - reader._lsn > 10 * RANGE_SIZE)
        buffered_count = reader._copy_count + polling_reader._BUFFERED_RANGE_COUNT
        wait_until(lambda: sum(item.result.done() for item in list(reader._unread_ranges)) == buffered_count)
        wait_until(lambda: orders.fetch_value(COPY_COUNT) == 1)
        assert len(reader._unread_ranges) == buffered_count
        orders.assert_replicated(replica)


def test_range_with_more_changes_than_expected_waits_for_the_caller(orders, monkeypatch, caplog):
    """Together, the results exceed the limit of one call."""
    caplog.set_level(logging.INFO)
    monkeypatch.setattr(polling_reader, "_TARGET_RESULT_BYTES", 1000)
    monkeypatch.setattr(polling_reader, "MAX_MESSAGE_COUNT", 150)
    monkeypatch.setattr(slot_copy, "_MAX_CALL_BYTES", 20_000)
    with replicate_by_polling(orders) as replica:
        start_polling(orders, replica)
        reader = replica.session._log._reader
        for _ in range(30):
            orders.execute("UPDATE orders SET amount = amount + 1")
        head_lsn = replica.session.fetch_head()[1]
        replica.read_until(lambda: reader._head_lsn >= head_lsn)
        wait_until(lambda: any(item.parts for item in list(reader._unread_ranges)))
        assert all(len(item.parts) <= 1 for item in list(reader._unread_ranges))
        orders.assert_replicated(replica)
        assert replica.session._log._reader is reader
    assert "polling failed" not in caplog.text


def test_slow_range_of_a_backlog_is_no_reason_to_stream(orders, range_starts, monkeypatch, caplog):
    """The stream would first read the WAL from the slot's restart point, which is far behind."""
    caplog.set_level(logging.INFO)
    with replicate_by_polling(orders) as replica:
        start_polling(orders, replica)
        reader = replica.session._log._reader
        monkeypatch.setattr(polling_reader, "_MAX_CALL_SECONDS", 0)
        monkeypatch.setattr(slot_copy.SlotCopy, "fetch_restart_lsn", lambda copy: copy.lsn - RANGE_SIZE)
        for _ in range(5):
            orders.execute(f"UPDATE orders SET amount = amount + 1; {PADDING}")
        orders.assert_replicated(replica)
        assert replica.session._log._reader is reader
        monkeypatch.setattr(slot_copy.SlotCopy, "fetch_restart_lsn", lambda copy: 0)
        for _ in range(5):
            orders.execute(f"UPDATE orders SET amount = amount + 1; {PADDING}")
        orders.assert_replicated(replica)
    assert "a call took" in caplog.text
