"""Prints the figures of repairs, of new views and of a large transaction.

python -m benchmarks.rebuild repair|delta-repair|new-view|large-transaction ROW_COUNT
"""

import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import obstore.store
import psycopg
import pyarrow as pa
import pymongo
import valkey
from deltalake import DeltaTable, write_deltalake

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import ORDERS, SHIPMENTS, TIERS, FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.oracle import read_sample
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import METADATA_COLUMNS, annotate_rows
from crossfeed.testbed.runner.clients import run_in_threads
from crossfeed.testbed.runner.history import History
from crossfeed.testbed.runner.lag import collect_observations, find_seen_times, summarize_latencies
from crossfeed.testbed.runner.recorder import HistoryRecorder
from crossfeed.testbed.runner.scenario import Scenario
from crossfeed.testbed.servers import MinioServer
from crossfeed.testbed.stores import create_writer
from crossfeed.testbed.stores.base import Statement
from tests.system.rebuild.support import ObservedPipeline, drop_slot
from tests.waiting import wait_until

CHANGED_SHARE = 0.001
TIMEOUT_SECONDS = 900
_CHANGES = {
    "orders": ("amount", "(amount + 1)::DECIMAL(12, 2)"),
    "shipments": ("city", "'Elsewhere'"),
    "tiers": ("tier", "'iridium'"),
}
_NEW_VIEW_SQL = """
SELECT o.order_id, o.amount * r.rate AS cost, s.city, t.tier FROM erp.orders o
LEFT JOIN tms.shipments s ON s.order_id = o.order_id
LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id
LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id
"""


def count_egress(environment, source):
    return sum(proxy.get_byte_counts().from_server for proxy in environment.proxies[source])


def break_log(source, url):
    if source == "erp":
        drop_slot(url)
    elif source == "tms":
        with pymongo.MongoClient(url) as client:
            client.get_default_database().shipments.aggregate([{"$out": "shipments"}])
    else:
        with valkey.from_url(url) as client:
            client.execute_command("CLIENT", "KILL", "TYPE", "replica")
            client.config_set("repl-backlog-ttl", 1)
            wait_until(lambda: not client.info("replication")["repl_backlog_active"])
            client.config_set("repl-backlog-ttl", 3600)


def change_random_rows(environment, table):
    """Update half of a random `CHANGED_SHARE` of the rows and delete the rest, and tell the oracle."""
    (column, value), [url] = _CHANGES[table.name], environment.dataset.urls[table.source]
    row_count = round(CHANGED_SHARE * environment.size.get_row_count(table.name))
    with environment.record.connect() as connection:
        rows = connection.sql(
            f"SELECT * EXCLUDE ({', '.join(METADATA_COLUMNS)}) REPLACE ({value} AS {column}) "
            f"FROM history.{table.name} USING SAMPLE reservoir({row_count} ROWS) REPEATABLE (1)"
        ).to_arrow_table()
    is_deleted = np.arange(row_count) % 2 == 0
    statements = [
        Statement(rows.filter(is_deleted).to_pylist(), [], ()),
        Statement([], rows.filter(~is_deleted).to_pylist(), (column,)),
    ]
    with closing(create_writer(table.name, url)) as writer:
        token = writer.commit_transaction(statements)
    environment.record.append_rows(table.name, annotate_rows(rows, 0, 1, is_deleted, token=token))
    if table is ORDERS:
        with psycopg.connect(url) as connection:
            [(lsn,)] = connection.execute("SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")
        environment.record.append_commit_lsns(0, [(token, lsn)])


def check_view(environment, pipeline, view_name):
    with pipeline.connect() as connection, environment.open_oracle() as oracle:
        oracle.check_sample(read_sample(connection, view_name, fetch_rows=False))


def wait_for_repair(pipeline, view_name, source):
    """Return the seconds until the view is served with its repair."""
    started_at = time.monotonic()
    wait_until(
        lambda: (
            pipeline.read_generations(view_name, source) == [2]
            or pipeline.has_served_repair(view_name, source)
        ),
        TIMEOUT_SECONDS,
    )
    return time.monotonic() - started_at


def print_repair(source, load_bytes, repair_bytes, seconds):
    share = repair_bytes / load_bytes
    print(
        f"{source}: load {load_bytes:,} B, repair {repair_bytes:,} B ({share:.1%}) in {seconds:.1f} s, exact"
    )


def measure_repair(order_count):
    size = FreightSize(order_count, order_count * 3 // 10)
    with FreightEnvironment(size) as environment, ObservedPipeline(environment.config_path) as pipeline:
        pipeline.wait_until_served("freight", timeout_seconds=TIMEOUT_SECONDS)
        load_bytes = {source: count_egress(environment, source) for source in environment.proxies}
        for table in (ORDERS, SHIPMENTS, TIERS):
            source = table.source
            [proxy], [url] = environment.proxies[source], environment.dataset.urls[source]
            proxy.cut()
            break_log(source, url)
            change_random_rows(environment, table)
            start_bytes = count_egress(environment, source)
            proxy.restore()
            seconds = wait_for_repair(pipeline, "freight", source)
            repair_bytes = count_egress(environment, source) - start_bytes
            check_view(environment, pipeline, "freight")
            print_repair(source, load_bytes[source], repair_bytes, seconds)


def measure_delta_repair(row_count):
    random = np.random.default_rng(1)
    rows = pa.table({"id": np.arange(row_count), "rate": random.integers(10**6, size=row_count)})
    with (
        tempfile.TemporaryDirectory() as directory,
        MinioServer(Path(directory) / "minio") as server,
        Proxy(server.port) as proxy,
    ):
        options = {key: value for key, value in server.options.items() if key != "client_options"}
        options["allow_http"] = "true"
        url, feed = f"{server.url}/lake/rates", {"delta.enableChangeDataFeed": "true"}
        write_deltalake(url, rows, storage_options=options, configuration=feed)
        settings = options | {"endpoint": proxy.rewrite_url(server.endpoint)}
        pipeline = ObservedPipeline(Path(directory) / "crossfeed.toml")
        pipeline.config_path.write_text(
            f'storage.url = "data"\nviews.rates.sql = "SELECT * FROM lake.rates"\n[sources.lake]\n'
            f'type = "delta"\nurls = ["{server.url}/lake"]\ntables.rates.primary_key = ["id"]\n'
            + "".join(f'storage_options.{key} = "{value}"\n' for key, value in settings.items())
        )
        with pipeline:
            pipeline.wait_until_served("rates", timeout_seconds=TIMEOUT_SECONDS)
            load_bytes = proxy.get_byte_counts().from_server
            proxy.cut()
            table = DeltaTable(url, storage_options=options)
            table.delete(f"rate < {CHANGED_SHARE / 2 * 10**6:.0f}")
            table.update({"rate": "0"}, predicate=f"rate < {CHANGED_SHARE * 10**6:.0f}")
            store = obstore.store.from_url(url, **server.options)
            store.delete([item["path"] for item in store.list("_change_data").collect()])
            start_bytes = proxy.get_byte_counts().from_server
            proxy.restore()
            seconds = wait_for_repair(pipeline, "rates", "lake")
            repair_bytes = proxy.get_byte_counts().from_server - start_bytes
            rates = rows["rate"].to_numpy()
            expected = (
                (rates >= CHANGED_SHARE / 2 * 10**6).sum(),
                rates[rates >= CHANGED_SHARE * 10**6].sum(),
            )
            assert pipeline.query("SELECT count(*), sum(rate) FROM rates") == [tuple(map(int, expected))]
            print_repair("lake", load_bytes, repair_bytes, seconds)


def measure_new_view(order_count):
    """Alternate windows in which a view is added with windows of 20 s in which none is."""
    size, rates = FreightSize(order_count, order_count * 3 // 10), LoadRates(5000, 1500, 50, 1, None)
    with FreightEnvironment(size) as environment, ObservedPipeline(environment.config_path) as pipeline:
        pipeline.wait_until_served("freight", timeout_seconds=TIMEOUT_SECONDS)
        history, windows = History(), []
        readers = HistoryRecorder(Scenario(size=size, load=rates), [pipeline.url], history).list_readers()

        def measure_window(label, run_window):
            start_time, start_bytes = (
                time.time(),
                {s: count_egress(environment, s) for s in environment.proxies},
            )
            run_window()
            seconds = time.time() - start_time
            egress = {s: round((count_egress(environment, s) - n) / seconds) for s, n in start_bytes.items()}
            windows.append((label, start_time, start_time + seconds, egress))

        def set_views(**views):
            environment.views = {"freight": environment.views["freight"], **views}
            environment.write_config()
            assert pipeline.reload()
            for name in views:
                pipeline.wait_until_served(name, timeout_seconds=TIMEOUT_SECONDS)

        with run_in_threads(readers):
            with environment.create_load(rates):
                for name in ("costs_0", "costs_1", "costs_2"):
                    set_views()
                    time.sleep(5)
                    measure_window("no change", lambda: time.sleep(20))
                    measure_window("new view", lambda name=name: set_views(**{name: _NEW_VIEW_SQL}))
            with environment.open_oracle() as oracle:
                pipeline.wait_until_served("freight", oracle.get_last_positions())
                commits = oracle.commits["erp"]
        check_view(environment, pipeline, "costs_2")
        lags = find_seen_times(commits, collect_observations(history.reads)["freight"]) - commits.times
        for label, start_time, end_time, egress in windows:
            lag = summarize_latencies(lags[(commits.times >= start_time) & (commits.times < end_time)])
            print(
                f"{label}: {end_time - start_time:.1f} s, lag p50 {lag.p50_seconds:.2f} s, "
                f"p99 {lag.p99_seconds:.2f} s, max {lag.max_seconds:.2f} s, bytes/s {egress}"
            )


def measure_large_transaction(order_count):
    """Update every order at once. Memory is without mapped files, which the kernel can reclaim."""
    with (
        FreightEnvironment(FreightSize(order_count, 1000, max_tiers=1000)) as environment,
        ExitStack() as resources,
    ):
        environment.write_config('[gateway]\nmemory_limit = "600MB"\nthreads = 4')
        pipeline = resources.enter_context(ObservedPipeline(environment.config_path))
        pipeline.wait_until_served("freight", timeout_seconds=TIMEOUT_SECONDS)
        memory_samples, sums = defaultdict(list), []

        def sample_pipeline():
            for role, processes in pipeline.get_role_processes().items():
                usages = [process.memory_info() for process in processes]
                memory_samples[role].append(sum(usage.rss - usage.shared for usage in usages))
            sums.append(pipeline.query("SELECT sum(amount), count(*) FROM freight")[0])
            return sums[-1] != sums[0]

        time.sleep(10)
        sample_pipeline()
        with psycopg.connect(environment.dataset.urls["erp"][0]) as connection:
            connection.execute("UPDATE orders SET amount = amount + 1")
        committed_at = time.monotonic()
        wait_until(sample_pipeline, TIMEOUT_SECONDS)
        total, row_count = sums[0]
        assert sums[-1] == (total + row_count, row_count)
        print(f"atomic in {len(sums)} reads, served after {time.monotonic() - committed_at:.1f} s")
        for role, sizes in memory_samples.items():
            print(f"{role}: {sizes[0] / 1e6:,.0f} MB before, at most {max(sizes) / 1e6:,.0f} MB")


if __name__ == "__main__":
    measurements = {
        "repair": measure_repair,
        "delta-repair": measure_delta_repair,
        "new-view": measure_new_view,
        "large-transaction": measure_large_transaction,
    }
    measurements[sys.argv[1]](int(sys.argv[2]))
