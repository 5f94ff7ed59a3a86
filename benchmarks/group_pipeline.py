"""A running pipeline with many different views of the freight data, in one group or each alone.

    python benchmarks/group_pipeline.py DIRECTORY ORDER_COUNT VIEW_COUNT CHANGE_RATE group|apart [CPU...]

Half of the views are aggregates, and every fourth reads another view. The oracle checks each at the end.
The pipeline has one worker for every two CPUs, or four. Every 4 s, 30% of the orders change their tier.
"""

import sys
from pathlib import Path

from crossfeed.testbed.deployments.supervised import BenchmarkScenario, run_benchmark
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates

GROUP_KEYS = ["tier", "city", "tier, city", "rate"]
ORDER_KEYS = ["status", "currency", "due_date", "status, currency", "item_count"]


def define_view(index):
    """Return the SQL of the view with `index`, from 1. Those with a remainder of 3 read the one before."""
    number = index // 4
    return [
        f"SELECT order_id, amount, status FROM erp.orders WHERE item_count = {number}",
        f"SELECT {GROUP_KEYS[number % 4]}, count(*) AS n, sum(amount) + {number} AS total "
        "FROM freight GROUP BY ALL",
        "SELECT o.order_id, o.amount, o.status, o.currency, o.due_date, o.item_count, s.city "
        f"FROM erp.orders o JOIN tms.shipments s USING (order_id) WHERE o.item_count % 50 = {number}",
        f"SELECT {ORDER_KEYS[number % 5]}, sum(amount) AS total FROM view{index - 1} GROUP BY ALL",
    ][index % 4]


def main(directory, order_count, view_count, change_rate, mode, *cpus):
    scenario = BenchmarkScenario(
        size=FreightSize(int(order_count), int(order_count) * 3 // 10),
        load=LoadRates(float(change_rate), float(change_rate) / 20),
        duration_seconds=30,
        extra_views={f"view{index}": define_view(index) for index in range(1, int(view_count))},
        group_name="freight" if mode == "group" else None,
        sample_count=0,
        worker_count=len(cpus) // 2 or 4,
        pipeline_cpus=frozenset(map(int, cpus)) or None,
    )
    report = run_benchmark(scenario, Path(directory), lambda message: print(message, flush=True))
    print(report.format_text())


if __name__ == "__main__":
    main(*sys.argv[1:])
