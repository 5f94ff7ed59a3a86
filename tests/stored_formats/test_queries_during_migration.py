"""Readers get the last version of format 1 until a worker has computed the views again."""

import os
import secrets
import sys
from collections import Counter
from contextlib import ExitStack, suppress

import psycopg
import pytest

from crossfeed.cluster.runtime.supervisor import list_node_arguments
from crossfeed.config.loader import load_config
from crossfeed.config.pipeline import SECRET_VARIABLE
from crossfeed.model.addresses import Address
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers.process import GuardedProcess
from tests.stored_formats.archive import append_rows, compute_views, extract_archive, read_tables
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

POSITIONS_SQL = "SELECT position::int FROM crossfeed.positions WHERE view_name = %s ORDER BY source"


@pytest.mark.parametrize(
    ("state", "query_node_count"),
    [("staged-fan-out", 0), ("finished-fan-out", 0), ("pending-overlays", 2), ("hot-keys", 0)],
)
def test_every_query_is_exact_before_during_and_after_the_migration(tmp_path, state, query_node_count):
    def start_nodes(*roles):
        for arguments in list_node_arguments(config_path, config, 1, address, query_node_count, False):
            if arguments[0] in roles:
                command = [sys.executable, "-m", "crossfeed", "node", *arguments]
                processes.callback(GuardedProcess(command, env=environment).kill)

    def are_all_views_stale():
        sql = "SELECT count(*) FROM crossfeed.views WHERE status = 'stale' AND message LIKE '%migrated%'"
        with suppress(psycopg.Error), gateway.connect() as connection:
            return connection.execute(sql).fetchone() == (len(config.views),)

    def check_views():
        """Return the oldest served version of the orders."""
        with gateway.connect() as connection, connection.transaction():
            for name, (last_rates, last_orders) in positions.items():
                [(rates,), (orders,)] = connection.execute(POSITIONS_SQL, [name])
                assert rates >= last_rates
                assert orders >= last_orders
                positions[name] = (rates, orders)
                expected = compute_views(config_path, read_tables(tmp_path, rates=rates, orders=orders))
                assert Counter(connection.execute(f"SELECT * FROM {name}")) == expected[name]
        return min(orders for _, orders in positions.values())

    extract_archive(f"format-1-{state}", tmp_path)
    config = load_config(config_path := tmp_path / "crossfeed.toml")
    gateway = Pipeline(config_path)
    address, positions = Address("127.0.0.1", gateway.port), dict.fromkeys(config.views, (0, 0))
    environment = os.environ | {SECRET_VARIABLE: secrets.token_hex(), "TMPDIR": str(tmp_path)}
    with ExitStack() as processes:
        start_nodes("coordinator", "gateway", "query")
        wait_until(are_all_views_stale, timeout=180)
        stored_version = check_views()
        append_rows(tmp_path, "orders", 500, 600)
        start_nodes("worker", "capture")
        wait_until(lambda: check_views() > stored_version, timeout=180)
