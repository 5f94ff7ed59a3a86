"""A subscriber's sum of weights equals the view at each version, also with replicated query nodes."""

import random
from collections import Counter

import psycopg
import pytest

from tests.system.team.support import Subscriber, change_rows, compute_rows, run_team_shop, wait_for_version

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture(scope="module", params=[0, 2], ids=["local", "query_nodes"])
def shop(request, tmp_path_factory):
    with run_team_shop(tmp_path_factory.mktemp("shop"), shard_count=request.param) as shop:
        yield shop


def test_each_version_has_exactly_the_net_changes(shop):
    generator = random.Random(1)
    subscribers = {
        "true": Subscriber(shop, "analyst"),
        "region = 'EMEA'": Subscriber(shop, "emea", is_binary=True),
    }
    for _ in range(10):
        version = wait_for_version(shop)
        for condition, subscriber in subscribers.items():
            old_rows, expected = subscriber.rows.copy(), compute_rows(shop, condition)
            row_count = subscriber.read_until(version)
            assert subscriber.rows == expected
            assert row_count == (expected - old_rows).total() + (old_rows - expected).total()
        change_rows(shop, generator)
    for subscriber in subscribers.values():
        subscriber.connection.close()


def test_copy_streams_until_it_is_canceled(shop):
    expected, total = compute_rows(shop).total(), 0
    version = wait_for_version(shop)
    with shop.connect("analyst") as connection:
        with (
            pytest.raises(psycopg.errors.QueryCanceled),
            connection.cursor().copy("COPY (SUBSCRIBE sales) TO STDOUT") as copy,
        ):
            for row in copy.rows():
                total += int(row[1])
                if row[1] == "0" and version:
                    assert int(row[0]) >= version and total == expected
                    version = None
                    shop.execute("INSERT INTO orders VALUES (-5, 100, 1), (-6, 1, 123456)")
                elif row[1:4] == ("1", "-6", "123456"):
                    connection.cancel_safe()
        assert total == expected + 1
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("sql", "state"),
    [("sales AFTER 999999999", "55000"), ("missing", "42P01"), ("sales AFTER 'x'", "42601")],
)
def test_invalid_subscription_fails(shop, sql, state):
    with shop.connect("analyst") as connection, pytest.raises(psycopg.Error) as error:
        connection.execute(f"BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE {sql}; FETCH changes")
    assert error.value.sqlstate == state


def test_subscription_follows_a_replaced_view(shop):
    sql = "CREATE OR REPLACE MATERIALIZED VIEW amounts AS SELECT amount % {} AS {} FROM shop.orders"
    with shop.connect("engineer") as engineer:
        engineer.execute(sql.format(3, "rest"))
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            Subscriber(shop, "emea", "amounts")
        subscriber = Subscriber(shop, "analyst", "amounts")
        subscriber.read_until(0)
        engineer.execute(sql.format(2, "rest"))
        subscriber.read_until(wait_for_version(shop, "amounts"))
        assert subscriber.rows == Counter(shop.execute("SELECT amount % 2 FROM orders"))
        engineer.execute(sql.format(2, "renamed"))
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="columns"):
            subscriber.read_until(2**62)
        subscriber.connection.close()
        engineer.execute("DROP MATERIALIZED VIEW amounts")


def test_subscription_resumes_after_a_restart(shop):
    generator, subscriber = random.Random(2), Subscriber(shop, "emea")
    subscriber.read_until(wait_for_version(shop))
    subscriber.connection.close()
    for _ in range(3):
        change_rows(shop, generator)
        wait_for_version(shop)
    shop.pipeline.kill()
    shop.execute("UPDATE customers SET region = 'EMEA' WHERE id < 3")
    shop.pipeline.start()
    shop.pipeline.wait_for(lambda: shop.read_rows("sales") == compute_rows(shop))
    subscriber.open_cursor()
    for _ in range(2):
        old_rows, expected = subscriber.rows.copy(), compute_rows(shop, "region = 'EMEA'")
        row_count = subscriber.read_until(wait_for_version(shop))
        assert subscriber.rows == expected
        assert row_count == (expected - old_rows).total() + (old_rows - expected).total()
        change_rows(shop, generator)
    subscriber.connection.close()
