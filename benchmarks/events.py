"""Measures what events in the sources cost a whole pipeline, and prints each result as a line of JSON.

The pipeline reads PostgreSQL through a proxy that adds a round trip of 2 ms. Sampled versions are compared
with a from-scratch join. The exit code is 1 if one differs, or a node has died.

    python benchmarks/events.py --help
"""

import dataclasses
import hashlib
import math
import re
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Any

import psycopg
import pyarrow as pa
import pymongo
import typer
import valkey
from deltalake import write_deltalake
from events_freight import (
    DEFAULT_SIZES,
    EGRESS_COST_PER_GB,
    MODES,
    OTHER_VIEWS,
    ROUND_TRIP_SECONDS,
    Event,
    EventRunner,
    compute_partition_bounds,
    restart_with_tls,
)
from pipeline import scale_peak_rates, start_pipeline, write_config
from pipeline_phases import PhaseTimer
from pipeline_shapes import POSTGRES_SETTINGS, SHAPES, ShapeDatabase

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import MongoServer, PostgresServer, ValkeyServer

_EVENT_PATTERN = rf"({'|'.join(DEFAULT_SIZES)})(?:=(\d+))?(?::({'|'.join(MODES)}))?"
_LARGE_VALUE_TABLES: dict[str, dict[str, Any]] = {
    "postgres": {},
    "mongodb": {"columns": {"id": "BIGINT", "body": "VARCHAR"}},
    "valkey": {"key_pattern": "item:{id}", "columns": {"id": "BIGINT", "body": "VARCHAR"}},
    "delta": {"primary_key": ["id"]},
}

Checkout = Annotated[Path | None, typer.Option(help="Run the pipeline of this checkout of another commit.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


def _parse_event(text: str) -> Event:
    if not (match := re.fullmatch(_EVENT_PATTERN, text)):
        raise typer.BadParameter(f"{text!r} does not match {_EVENT_PATTERN}")
    return Event(match[1], int(match[2] or DEFAULT_SIZES[match[1]]), match[3] or MODES[0])


@app.command("freight")
def measure_freight(
    event_texts: Annotated[list[str], typer.Argument(metavar="KIND[=SIZE][:MODE]...")],
    orders: int = 5_000_000,
    shipments: int = 1_500_000,
    load_factor: Annotated[float, typer.Option(help="Multiplies the rate of 50,000 changes/s.")] = 1,
    workers: int = 4,
    seed: int = 1,
    cgroup: Annotated[Path | None, typer.Option(help="A control group for the workers.")] = None,
    synced_directory: Annotated[
        Path | None, typer.Option(help="Holds MongoDB's files, PostgreSQL's WAL and the pipeline's storage.")
    ] = None,
    checkout: Checkout = None,
    time_limit: Annotated[float, typer.Option(help="The seconds after which no event starts.")] = math.inf,
) -> None:
    """Load the freight data once, backfill its view, and then run the events in turn under load.

    \b
    steady=SECONDS      Only the load.
    bad-value=COUNT     Writes a value that does not fit to each of MongoDB and PostgreSQL, and corrects it.
    partitions=ROWS     Drops an empty partition, then detaches, attaches and drops a full one.
    transactions=ROWS   One UPDATE, and then one DELETE.
    cut=SECONDS         Makes PostgreSQL unreachable.
    late-log=SECONDS    Has PostgreSQL withhold its log.
    backfill=COUNT      Starts again with empty storage.

    MODE is `tls` (the default), `plaintext`, or `billed`, which is TLS with a price on PostgreSQL's egress.
    """
    deadline, events = time.monotonic() + time_limit, list(map(_parse_event, event_texts))
    bounds = compute_partition_bounds(events)
    if bounds[-1] >= orders:
        raise typer.BadParameter(f"--orders must exceed the {bounds[-1]:,} orders that the events reserve")
    with FreightEnvironment(
        FreightSize(orders, shipments),
        seed=seed,
        mongo_directory=synced_directory,
        order_partition_bounds=bounds,
    ) as environment:
        with EventRunner(environment, workers, cgroup, synced_directory, checkout) as runner:
            runner.start_backfill()
            with environment.create_load(scale_peak_rates(load_factor)) as load:
                for event in events:
                    if time.monotonic() < deadline and load.is_running():
                        runner.run_event(event)
                loads = load.stop().values()
        runner.timer.print_result(
            "load",
            per_second=round(sum(item.achieved_changes_per_second for item in loads)),
            max_delay=max(item.max_delay_seconds for item in loads),
            sample_count=len(runner.samples),
        )
        environment.remove_servers()  # The oracle needs their memory and disk space.
        environment.views |= OTHER_VIEWS
        with environment.open_oracle() as oracle:
            mismatches = list(filter(None, map(oracle.find_mismatch, runner.samples)))
        sys.stderr.writelines(f"{mismatch}\n" for mismatch in mismatches)
        runner.timer.report_verdict(not mismatches)


@app.command("shape")
def measure_shape(
    case: Annotated[str, typer.Argument(help="wide, used-first, used-last or one-row.")],
    rows: int = 1_000_000,
    rate: Annotated[int, typer.Option(help="The steady load's changes per second.")] = 40_000,
    seconds: Annotated[int, typer.Option(help="The duration of the steady load.")] = 0,
    backlog: Annotated[int, typer.Option(help="The changes to write during a cut.")] = 0,
    billed: Annotated[bool, typer.Option(help="Set a price on egress.")] = False,
    workers: int = 4,
    checkout: Checkout = None,
) -> None:
    """Measure egress and catch-up over TLS, for other shapes of rows and transactions."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        server = stack.enter_context(PostgresServer(directory / "postgres", POSTGRES_SETTINGS))
        restart_with_tls(server)
        database = ShapeDatabase(dataclasses.replace(SHAPES[case], row_count=rows), server.url, directory)
        proxy = stack.enter_context(Proxy(server.port))
        proxy.set_delay(ROUND_TRIP_SECONDS)
        source = {"type": "postgres", "urls": [f"{proxy.rewrite_url(server.url)}?sslmode=require"]}
        price = {"egress_cost_per_gb": EGRESS_COST_PER_GB} if billed else {}
        config_path = write_config(directory, {"erp": source | price}, database.views)
        pipeline = start_pipeline(stack, config_path, workers, checkout)
        timer = PhaseTimer(stack, f"{case} {checkout or ''}".strip(), pipeline, {"erp": server.url}, proxy)
        timer.measure_backfill(database.views, rows)
        timer.measure_load("warm-up", lambda: database.write_changes(rate, rate))
        if seconds:
            timer.measure_load("steady", lambda: database.write_changes(rate * seconds, rate))
        if backlog:
            proxy.cut()
            change_counts = database.write_changes(backlog)
            with timer.measure_phase("backlog", change_counts), timer.create_lag_probe() as probe:
                proxy.restore()
                probe.summarize_lag(0, time.monotonic())
        timer.report_verdict(database.check_views(pipeline))


@app.command("large-values")
def measure_large_values(
    source_type: Annotated[str, typer.Argument(help=f"One of: {', '.join(_LARGE_VALUE_TABLES)}.")],
    count: int = 2_500,
    workers: int = 2,
) -> None:
    """Backfill values of 1 MiB that compress well."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        url = _load_large_values(stack, directory / "source", source_type, count)
        source = {"type": source_type, "urls": [url], "tables": {"items": _LARGE_VALUE_TABLES[source_type]}}
        views = {"bodies": "SELECT id, body FROM store.items"}
        pipeline = start_pipeline(stack, write_config(directory, {"store": source}, views), workers, None)
        timer = PhaseTimer(stack, source_type, pipeline, {})
        timer.measure_backfill(views, count)
        with pipeline.connect() as connection:
            digests = connection.execute("SELECT id, md5(body) FROM bodies").fetchall()
        rows = _generate_large_values(count)
        expected = [(row["id"], hashlib.md5(row["body"].encode()).hexdigest()) for row in rows]
        timer.report_verdict(sorted(digests) == expected)


def _generate_large_values(count: int) -> Iterator[dict[str, Any]]:
    for key in range(count):
        yield {"id": key, "body": hashlib.shake_128(str(key).encode()).hexdigest(512) * 1024}


def _load_large_values(stack: ExitStack, directory: Path, source_type: str, count: int) -> str:
    """Return the URL of a source with the table `items`."""
    rows = _generate_large_values(count)
    if source_type == "delta":
        schema = pa.schema({"id": pa.int64(), "body": pa.string()})
        batches = pa.RecordBatchReader.from_batches(
            schema, (pa.RecordBatch.from_pylist([row]) for row in rows)
        )
        write_deltalake(directory / "items", batches, configuration={"delta.enableChangeDataFeed": "true"})
        return str(directory)
    server_type = {"postgres": PostgresServer, "mongodb": MongoServer, "valkey": ValkeyServer}[source_type]
    server = stack.enter_context(server_type(directory))
    if source_type == "postgres":
        with psycopg.connect(server.url, autocommit=True) as connection:
            connection.execute("CREATE TABLE items (id bigint PRIMARY KEY, body text)")
            for row in rows:
                connection.execute("INSERT INTO items VALUES (%(id)s, %(body)s)", row)
    elif source_type == "mongodb":
        with pymongo.MongoClient[dict](server.url) as mongo_client:
            for row in rows:
                mongo_client.get_default_database().items.insert_one(row)
    else:
        with valkey.Valkey(server.host, server.port) as client:
            for row in rows:
                client.hset(f"item:{row['id']}", "body", row["body"])
    return server.url


if __name__ == "__main__":
    app()
