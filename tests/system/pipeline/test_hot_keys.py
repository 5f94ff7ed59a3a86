"""Hot keys in a running pipeline: under load, through SIGKILL, and with other numbers of workers."""

import pytest

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.servers import PostgresServer
from tests.system.pipeline.checks import SampleLog
from tests.system.rebuild.support import ObservedPipeline, Shop
from tests.waiting import wait_for_exit

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {
    # The large customer's orders are the right side of a left join.
    "freight": """SELECT t.customer_id, t.tier, o.order_id, o.amount
        FROM crm.tiers t LEFT JOIN erp.orders o USING (customer_id)""",
    # Both sides have several rows for a key, and a replicated table follows.
    "pairs": """SELECT s._id, o.order_id, o.amount * r.rate AS cost FROM tms.shipments s
        LEFT JOIN erp.orders o ON o.item_count = s.carrier_id AND o.amount < 2000
        LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id""",
}


def count_spread_keys(pipeline):
    """Return the number of keys whose rows are spread, for each view."""
    records = pipeline.read_views().records.values()
    return [sum(len(keys.before) for keys in record.hot_keys.values()) for record in records]


def test_views_with_hot_keys_stay_exact_through_restarts_and_resizes():
    def sample_views():
        for name in VIEWS:
            log.read_new_versions(name, 4)

    with FreightEnvironment(FreightSize(orders=3_000, shipments=1_000), extra_views=VIEWS) as environment:
        environment.write_config("[cluster]\nhot_key_rows = 20\n")
        with ObservedPipeline(environment.config_path, query_node_count=2) as pipeline:
            log = SampleLog(environment, pipeline)
            log.read_view("freight")
            rates = LoadRates(100, 30, fanout_interval_seconds=2, rate_card_interval_seconds=5)
            with environment.create_load(rates):
                pipeline.wait_for(lambda: all(count_spread_keys(pipeline)))
                for role in ("worker", "coordinator"):
                    sample_views()
                    processes = pipeline.get_role_processes()[role]
                    pipeline.kill_role(role)
                    wait_for_exit(processes)
                sample_views()
                pipeline.kill()
                pipeline.worker_count += 1
                pipeline.start()
                sample_views()
            log.check_all()
        assert "Traceback" not in pipeline.log_path.read_text()


def test_key_of_a_large_dimension_becomes_hot_and_cold(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute(
            """CREATE TABLE customers (customer_id int PRIMARY KEY, tier text);
            CREATE TABLE orders (id int PRIMARY KEY, customer_id int);
            INSERT INTO customers SELECT i, 'basic' FROM generate_series(1, 1000) i;
            INSERT INTO orders SELECT i, i / 3 FROM generate_series(1, 3000) i;
            ANALYZE;
            UPDATE pg_class SET reltuples = 1e8 WHERE relname = 'customers'"""
        )
        shop.views["tiers"] = "SELECT id, tier FROM shop.orders LEFT JOIN shop.customers USING (customer_id)"
        shop.write_config()
        with shop.pipeline.config_path.open("a") as file:
            file.write("[cluster]\nhot_key_rows = 100\n")
        with shop.pipeline as pipeline:
            shop.wait_until_exact()
            for sql, expected_key_count in (
                ("UPDATE orders SET customer_id = 0 WHERE id <= 1000", None),
                ("INSERT INTO customers VALUES (0, 'silver')", 1),
                ("UPDATE customers SET tier = 'gold' WHERE customer_id = 0", 1),
                ("UPDATE customers SET customer_id = -1 WHERE customer_id = 0", 1),
                ("UPDATE orders SET customer_id = nullif(id % 2 * id, 0) WHERE customer_id = 0", None),
                ("UPDATE orders SET customer_id = -1 WHERE id = 1", 0),
            ):
                shop.execute(sql)
                shop.wait_until_exact()
                assert expected_key_count is None or count_spread_keys(pipeline) == [expected_key_count]
