"""Prints the connectors' figures in docs/reference/sources/.

python -m benchmarks.sources mongodb|valkey|delta ROW_COUNT
"""

import functools
import sys
import tempfile
import time
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow as pa

from crossfeed.config.loader import load_config
from crossfeed.model.changes import encode_changes
from crossfeed.model.concurrency import map_in_threads
from crossfeed.sources.registry import create_source
from crossfeed.sources.session import SessionRequest
from crossfeed.storage.encoding import compress_table
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import TIER_NAMES, FreightSize
from crossfeed.testbed.limits import WAREHOUSE_LIMITS
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import MinioServer
from tests.sources.checksum_checks import wait_for_checkpoint
from tests.sources.delta.lake import Lake, build_rates
from tests.sources.valkey import support as valkey

BATCH_SECONDS = 0.2


@contextmanager
def measure_work(source, name):
    """Print the cost of the block, which sets `count` on the yielded object."""
    work = SimpleNamespace(count=0, batches=[])
    started_at, cpu_seconds = time.monotonic(), time.process_time()
    totals = source.context.meter.get_totals()
    yield work
    seconds, cpu_seconds = time.monotonic() - started_at, time.process_time() - cpu_seconds
    queries, size = (
        sum(getattr(t, field) for t in source.context.meter.get_totals())
        - sum(getattr(t, field) for t in totals)
        for field in ("query_count", "source_byte_count")
    )
    forwarded = sum(
        len(compress_table(encode_changes(c))) for batch in work.batches for c in batch.changes.values()
    )
    forwarded += sum(len(batch.state_update.data) for batch in work.batches if batch.state_update)
    count, unit = (work.count, "row") if work.count else (seconds, "s")
    print(
        f"{name:22} {seconds:6.2f} s {work.count / seconds:9,.0f} rows/s {queries:5} queries; per {unit}: "
        f"{1e6 * cpu_seconds / count:.2f} µs CPU, {size / count:.1f} B read, "
        f"{forwarded / count:.1f} B forwarded",
        flush=True,
    )


def read_log(session, work, is_finished=None):
    """Read until `is_finished()`, or else to the head."""
    head = None if is_finished else session.fetch_head()
    while True:
        work.batches.append(batch := session.read_log(BATCH_SECONDS))
        work.count += sum(map(len, batch.changes.values()))
        if batch.checkpoint and (
            is_finished() if is_finished else batch.checkpoint.position.log_offset >= head
        ):
            return batch.checkpoint


@contextmanager
def open_measured_session(source, table_name):
    """Measure a backfill and an idle log, then yield the session and the table."""
    source.compile_kernels()
    table = source.describe_table([table_name]).schema
    with closing(source.open_session(SessionRequest([table]))) as session:
        with measure_work(source, "backfill") as work:
            descriptors = session.plan_backfill(table, wait_for_checkpoint(session))
            thread_count = source.context.config.backfill_parallelism
            chunks = map_in_threads(
                functools.partial(session.read_chunk, table), descriptors, thread_count, 16
            )
            work.count = sum(chunk.rows.num_rows for chunk in chunks)
        with measure_work(source, "idle log") as work:
            read_log(session, work, lambda: len(work.batches) >= 15)
        yield session, table


def measure_mongodb(row_count, directory):
    size = FreightSize(100, row_count)
    with FreightEnvironment(size, parent_directory=directory) as environment:
        source = create_source("tms", 0, load_config(environment.config_path).sources["tms"], "0" * 12)
        with open_measured_session(source, "shipments") as (session, table):
            with environment.create_load(LoadRates(0, 10_000, 0, 0, None), 10) as load:
                with measure_work(source, "10,000 changes/s") as work:
                    read_log(session, work, lambda: len(work.batches) >= 50)
                load.wait_until_finished()
            with environment.create_load(LoadRates(0, 30_000, 0, 0, None), 30) as load:
                load.wait_until_finished()
            with measure_work(source, "backlog") as work:
                checkpoint = read_log(session, work)
            keys = pa.concat_tables(b.changes["shipments"].rows for b in work.batches if b.changes)[
                "_id"
            ].unique()
            with measure_work(source, "lookup by _id") as work:
                session.look_up_rows(table, pa.table({"_id": keys[:100_000]}), checkpoint.position)
                work.count = len(keys[:100_000])


def measure_valkey(row_count, directory):
    def write_tiers(client, keys, credit_limit):
        for part in np.array_split(keys, len(keys) // 10_000 + 1):
            pipeline = client.pipeline(transaction=False)
            for key in part.tolist():
                pipeline.execute_command(
                    "HSET", f"tier:{key}", "tier", TIER_NAMES[key % 4], "credit_limit", credit_limit
                )
            pipeline.execute()

    columns = {"customer_id": "BIGINT", "tier": "VARCHAR", "credit_limit": "BIGINT"}
    with valkey.build_server(directory) as server, valkey.connect(server) as client:
        write_tiers(client, np.arange(row_count), 1000)
        source = valkey.build_source(
            server.url, {"tiers": {"key_pattern": "tier:{customer_id}", "columns": columns}}
        )
        with open_measured_session(source, "tiers") as (session, _):
            write_tiers(client, np.random.default_rng(1).permutation(row_count), 2000)
            with measure_work(source, "backlog") as work:
                read_log(session, work)


def measure_delta(row_count, directory):
    with MinioServer(directory) as server, Proxy(server.port, protocol="s3") as proxy:
        writer, lake = Lake.on_server(server, "lake"), Lake.on_server(server, "lake")
        lake.create(build_rates(range(row_count)))
        for key in range(-50, 0):
            writer.write(build_rates([key]))
        proxy.set_limits(WAREHOUSE_LIMITS)
        lake.storage_options["endpoint"] = proxy.rewrite_url(server.endpoint)
        source = lake.create_source()
        writes = {
            "append of one row": lambda: writer.write(build_rates([row_count])),
            "update of every row": lambda: writer.open_table().update({"rate": "rate + id"}),
            "overwrite": lambda: writer.write(build_rates(range(row_count), -0.5), mode="overwrite"),
        }
        with open_measured_session(source, "rates") as (session, _):
            for name, write in writes.items():
                write()
                with measure_work(source, name) as work:
                    read_log(session, work, lambda: True)


if __name__ == "__main__":
    measure = {"mongodb": measure_mongodb, "valkey": measure_valkey, "delta": measure_delta}[sys.argv[1]]
    with tempfile.TemporaryDirectory(prefix="crossfeed-") as parent_directory:
        measure(int(sys.argv[2]), Path(parent_directory))
