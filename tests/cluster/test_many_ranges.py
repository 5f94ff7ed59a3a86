"""Enough ranges to form groups, whose first members forward the steps and relay the rows."""

import pytest

from tests.cli.support import execute_sql

pytestmark = pytest.mark.integration

SQL = "SELECT a.id, b.id AS next_id FROM {0}items a JOIN {0}items b ON b.previous_id = a.id"


def test_forwarded_steps_stay_exact_when_a_relay_is_lost(cluster):
    url, views = cluster.sources["east"], {"pairs": SQL.format("east.")}
    execute_sql(url, "CREATE TABLE items (id bigint PRIMARY KEY, previous_id bigint)")
    execute_sql(url, "INSERT INTO items SELECT i, i - 1 FROM generate_series(1, 500) i")
    cluster.start_node("coordinator", views, "--workers", "13")
    cluster.gateway = cluster.start_node("gateway", views)
    cluster.start_node("capture", views, "--source", "east")
    workers = [cluster.start_node("worker", views) for _ in range(3)]

    def change_and_check_rows():
        execute_sql(url, "UPDATE items SET previous_id = previous_id * 7 % 501")
        cluster.wait_for_rows("pairs", sorted(execute_sql(url, SQL.format(""))))

    change_and_check_rows()
    change_and_check_rows()
    for worker in workers[1:]:
        cluster.nodes.remove(worker)
        worker.kill()
        change_and_check_rows()
        change_and_check_rows()
