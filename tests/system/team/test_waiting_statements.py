"""A CREATE or DROP that waits notices when what it waits for is gone, and a canceled one has no effect."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest

pytestmark = [pytest.mark.system, pytest.mark.slow]

REPLACE_SQL = "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT sum({}) AS total FROM shop.orders"
DEFINITIONS_SQL = "SELECT view_name, definition FROM crossfeed.definitions"


@contextmanager
def connect_engineers(shop):
    with shop.connect("engineer") as first, shop.connect("engineer") as second:
        first.execute("SET statement_timeout = '90s'")
        yield first, second
        second.execute("DROP MATERIALIZED VIEW IF EXISTS totals")


@pytest.mark.parametrize(
    ("later_sql", "expected_message"),
    [(REPLACE_SQL.format("id"), None), (REPLACE_SQL.format("id / (id - 1)"), "cannot be published")],
    ids=["previous definition", "blocked definition"],
)
def test_replacement_ends_when_a_later_statement_removes_its_build(shop, later_sql, expected_message):
    def execute_statement(connection, sql):
        try:
            connection.execute(sql)
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return str(error)
        return None

    def wait_for_new_build():
        shop.pipeline.wait_for(lambda: shop.pipeline.list_builds("totals") != builds)
        return shop.pipeline.list_builds("totals")

    with connect_engineers(shop) as (first, second), ThreadPoolExecutor(2) as executor:
        first.execute(REPLACE_SQL.format("id"))
        builds = shop.pipeline.list_builds("totals")
        with shop.pipeline.pause_role("compactor"):  # No new build can copy its mirror.
            replacement = executor.submit(execute_statement, first, REPLACE_SQL.format("amount"))
            builds = wait_for_new_build()
            executor.submit(execute_statement, second, later_sql)
            wait_for_new_build()
        message = replacement.result()
        assert expected_message in message if expected_message else message is None


def test_canceled_drop_has_no_effect_when_the_queue_moves_on(shop):
    def is_describing_table():
        return shop.execute("SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'leads'::regclass")

    shop.execute("CREATE TABLE leads (id int PRIMARY KEY)")
    with connect_engineers(shop) as (first, second), ThreadPoolExecutor(1) as executor:
        first.execute(REPLACE_SQL.format("id"))
        with psycopg.connect(shop.url) as locker:
            locker.execute("LOCK leads")
            creation = executor.submit(second.execute, "CREATE MATERIALIZED VIEW leads AS TABLE shop.leads")
            shop.pipeline.wait_for(is_describing_table)
            first.execute("SET statement_timeout = '500ms'")
            try:
                first.execute("DROP MATERIALIZED VIEW totals")
                is_canceled = False
            except psycopg.errors.QueryCanceled:
                is_canceled = True
        creation.exception()
        second.execute("DROP MATERIALIZED VIEW IF EXISTS leads")  # It is decided after any earlier statement.
        assert ("totals" in dict(second.execute(DEFINITIONS_SQL).fetchall())) == is_canceled
