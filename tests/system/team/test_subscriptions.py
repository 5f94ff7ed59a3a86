"""A subscriber's sum of weights equals the view at each version, also with replicated query nodes."""

import contextlib
import random
from collections import Counter

import psycopg
import pytest

from tests.system.team.support import (
    GATEWAY_SETTINGS,
    Subscriber,
    change_rows,
    compute_rows,
    run_team_shop,
    wait_for_version,
)

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture(scope="module", params=[0, 2], ids=["local", "query_nodes"])
def shop(request, tmp_path_factory):
    with run_team_shop(tmp_path_factory.mktemp("shop"), shard_count=request.param) as shop:
        yield shop


def fetch_resumption_state(subscriber):
    """Return the SQLSTATE with which the resumption fails, or None."""
    subscriber.open_cursor()
    with contextlib.closing(subscriber.connection) as connection:
        try:
            connection.execute("FETCH changes")
        except psycopg.Error as error:
            return error.sqlstate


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


def test_version_of_a_dropped_view_is_not_resumed(shop):
    sql = "CREATE MATERIALIZED VIEW recreated AS SELECT id FROM shop.customers WHERE id = {}"
    subscribers = []
    with shop.connect("engineer") as engineer:
        for key in (1, 2):
            engineer.execute("DROP MATERIALIZED VIEW IF EXISTS recreated")
            engineer.execute(sql.format(key))
            subscribers.append(subscriber := Subscriber(shop, "analyst", "recreated"))
            subscriber.read_until(0)
            subscriber.connection.close()
        old_subscriber, new_subscriber = subscribers
        assert new_subscriber.version > old_subscriber.version + 100
        assert fetch_resumption_state(new_subscriber) is None
        assert fetch_resumption_state(old_subscriber) == "55000"
        engineer.execute("DROP MATERIALIZED VIEW recreated")


@pytest.mark.parametrize(
    "rights", ["row_filters = { sales = 'amount > 9' }", "views = ['sales']"], ids=["replaced", "removed"]
)
def test_version_of_another_row_filter_is_not_resumed(shop, rights):
    def has_new_rights():
        with contextlib.suppress(psycopg.OperationalError), shop.connect(user_name) as connection:
            return connection.execute("SELECT count(DISTINCT region) > 1 FROM sales").fetchone()[0]

    def add_user(rights):
        shop.gateway_settings = f"{GATEWAY_SETTINGS}{user_name} = {{ password = 'x', {rights} }}"
        shop.write_config()
        assert shop.pipeline.reload()

    def open_subscriber():
        with contextlib.suppress(psycopg.OperationalError):
            return Subscriber(shop, user_name)

    user_name = rights.split()[0]
    add_user("""row_filters = { sales = "region = 'EMEA'" }""")
    subscribers = [shop.pipeline.wait_for(open_subscriber), Subscriber(shop, "emea")]
    for subscriber in subscribers:
        subscriber.read_until(0)
        subscriber.connection.close()
    add_user(rights)
    shop.pipeline.wait_for(has_new_rights)
    assert list(map(fetch_resumption_state, subscribers)) == ["55000", None]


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


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.ObjectNotInPrerequisiteState, reason="a column's labels are compared"
)
def test_new_enum_value_does_not_end_a_subscription(shop):
    shop.execute("CREATE TYPE state AS ENUM ('new'); CREATE TABLE tickets (id int PRIMARY KEY, state state)")
    shop.execute("INSERT INTO tickets VALUES (1, 'new')")
    with shop.connect("engineer") as engineer:
        engineer.execute("CREATE MATERIALIZED VIEW tickets AS SELECT id, state FROM shop.tickets")
    with contextlib.closing((subscriber := Subscriber(shop, "analyst", "tickets")).connection):
        subscriber.read_until(0)
        shop.execute("ALTER TYPE state ADD VALUE 'paid'")
        shop.execute("UPDATE tickets SET state = 'paid'")
        while (1, "paid") not in subscriber.rows:
            subscriber.read_until(subscriber.version + 1)
