"""Events in the freight view's sources, which `events.py` runs one after another under load.

An event changes only rows that are reserved from the load, and adds its changes to the commit record. Each
event's orders are a partition, which takes the lowest order ids that are left.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import bson
import numpy as np
import psycopg
import pymongo
from lag_probe import TIMEOUT_SECONDS
from pipeline import release_postgres_log, start_pipeline
from pipeline_phases import PhaseTimer, sample_peaks

from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, FreightEnvironment
from crossfeed.testbed.freight.dataset import TableState
from crossfeed.testbed.freight.tables import ORDERS, SHIPMENTS, TABLES
from crossfeed.testbed.oracle import ViewSample, read_sample
from crossfeed.testbed.record import annotate_rows
from crossfeed.testbed.runner.resources import measure_directory_bytes
from crossfeed.testbed.servers import PostgresServer

ROUND_TRIP_SECONDS = 0.002
EGRESS_COST_PER_GB = 0.09
MODES = ("tls", "plaintext", "billed")
DEFAULT_SIZES = {
    "steady": 30,
    "bad-value": 3,
    "partitions": 2_000_000,
    "transactions": 3_000_000,
    "cut": 65,
    "late-log": 600,
    "backfill": 1,
}
# Each reads a table that gets a bad value, but not that column.
OTHER_VIEWS = {
    "cities": "SELECT _id, city FROM tms.shipments",
    "customer_orders": "SELECT order_id FROM erp.orders WHERE customer_id = 1",
}

_FIXED_ORDER_COUNT = 2_000  # Includes the orders of the first shipments.
_FRESH_LAG_SECONDS = 2.0
_WINDOW_SECONDS = 4.0
# The load reads exactly the rows that it updates or deletes.
_ORDER_COUNTERS_SQL = """
SELECT sum(n_tup_ins + n_tup_upd + n_tup_del)::int8,
    sum(seq_tup_read + idx_tup_fetch - n_tup_upd - n_tup_del)::int8
FROM pg_stat_user_tables WHERE relname <> ALL(%s)
"""
_TEMPORARY_BYTES_SQL = """
SELECT coalesce(sum(size), 0)::int8 FROM pg_ls_tmpdir()
JOIN pg_stat_activity ON starts_with(name, 'pgsql_tmp' || pid || '.') AND datname = current_database()
"""
_SENDER_TLS_SQL = "SELECT ssl FROM pg_stat_replication JOIN pg_stat_ssl USING (pid)"


class Event(NamedTuple):
    """`size` is in rows for `partitions` and `transactions`, and otherwise in seconds or repetitions."""

    kind: str
    size: int
    mode: str

    def __str__(self) -> str:
        return f"{self.kind}={self.size}:{self.mode}"

    @property
    def has_partition(self) -> bool:
        return self.kind in ("partitions", "transactions")


def compute_partition_bounds(events: Sequence[Event]) -> tuple[int, ...]:
    """Partition 0 is empty, 1 never changes, the last has the load, and the others belong to `events`."""
    sizes = [event.size for event in events if event.has_partition]
    return tuple(np.cumsum([0, _FIXED_ORDER_COUNT, *sizes]).tolist())


def restart_with_tls(server: PostgresServer) -> None:
    server.stop()
    server.enable_tls()
    server.start()


class EventRunner(ExitStack):
    """Create it before the load starts. As a context manager, it kills its pipeline on exit.

    Attributes:
        samples: The versions for the oracle to check.
    """

    def __init__(
        self,
        environment: FreightEnvironment,
        worker_count: int,
        cgroup: Path | None,
        synced_directory: Path | None,
        checkout: Path | None,
    ) -> None:
        super().__init__()
        self.samples: list[ViewSample] = []
        self._environment = environment
        self._worker_count = worker_count
        self._cgroup = cgroup
        self._checkout = checkout
        [self._server], [self._proxy] = environment.servers["erp"], environment.proxies["erp"]
        assert isinstance(self._server, PostgresServer)
        directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=synced_directory)))
        directory.chmod(0o711)  # The server may run as another user.
        self.callback(self._server.discard)
        environment.storage_directory = directory / "storage"
        self._server.stop()
        wal_directory = self._server.data_directory / "pg_wal"
        subprocess.run(["mv", wal_directory, directory], check=True)  # Unlike shutil, it keeps the owner.
        wal_directory.symlink_to(directory / "pg_wal")
        restart_with_tls(self._server)
        os.environ["PGSSLMODE"] = "disable"  # For the load. The pipeline's URL has its own mode.
        self._proxy.set_delay(ROUND_TRIP_SECONDS)
        dataset = environment.dataset
        self._urls = {source: url for source, [url] in dataset.urls.items()}
        self._postgres = self.enter_context(psycopg.connect(self._urls["erp"], autocommit=True))
        mongo = self.enter_context(pymongo.MongoClient[dict](self._urls["tms"]))
        self._shipments = mongo.get_default_database().shipments
        self._bounds, self._partition_index = dataset.order_partition_bounds, 1
        self._order_codes = TableState(dataset, ORDERS).reserve_rows(np.arange(self._bounds[-1]))
        keys = np.arange(1)
        codes = TableState(dataset, SHIPMENTS).reserve_rows(keys)
        [self._shipment] = dataset.render_rows(SHIPMENTS, keys, codes).to_pylist()
        self._pipeline_stack = self.enter_context(ExitStack())
        self._write_config(MODES[0])

    def start_backfill(self) -> None:
        """Replace the pipeline with a new one, and wait until it serves the view."""
        environment, stack = self._environment, self._pipeline_stack
        stack.close()
        stack.callback(shutil.rmtree, environment.storage_directory)
        stack.callback(environment.config_path.with_suffix(".pipeline").unlink, missing_ok=True)
        stack.callback(release_postgres_log, self._urls["erp"])
        self._pipeline = start_pipeline(stack, environment.config_path, self._worker_count, self._checkout)
        self.timer = PhaseTimer(stack, "freight", self._pipeline, self._urls, self._proxy)
        if self._cgroup:
            self.timer.move_workers(self._cgroup)
        self.timer.measure_backfill(environment.views, sum(map(environment.size.get_row_count, TABLES)))
        self._probe = stack.enter_context(self.timer.create_lag_probe())

    def run_event(self, event: Event) -> None:
        run_kind: Callable[[int], None] = getattr(self, f"_run_{event.kind.replace('-', '_')}")
        if event.mode != self._mode:
            self._reload_config(event.mode)
        if event.kind == "backfill":
            run_kind(event.size)
            return
        self._partition_index += event.has_partition
        baseline_start = self._wait_for_baseline()
        started_at, initial = time.monotonic(), self._read_source_counters()
        change_counts: dict[str, int] = {}
        with (
            self.timer.measure_phase(str(event), change_counts) as figures,
            sample_peaks(self._measure_temporary_files) as peaks,
        ):
            run_kind(event.size)
            ended_at, counters = time.monotonic(), self._read_source_counters() - initial
            change_counts |= {source: counters[source] for source in ("erp", "tms")}
            lag = self._probe.summarize_lag(started_at, ended_at, FREIGHT_VIEW_NAME, "erp")
            figures |= {
                "max_lag_before": self._probe.summarize_lag(
                    baseline_start, started_at - _FRESH_LAG_SECONDS
                ).max_seconds,
                "order_lag_p50_p99_max": [lag.p50_seconds, lag.p99_seconds, lag.max_seconds],
                "rows_read_from_other_partitions": counters["read_rows"],
                "shipment_queries": counters["queries"],
                "wal_mb": counters["wal_bytes"] // 10**6,
                "peak_source_files_mb": peaks,
            }
        self._sample_view()

    def _run_steady(self, seconds: int) -> None:
        time.sleep(seconds)

    def _run_backfill(self, repeat_count: int) -> None:
        for _ in range(repeat_count):
            self.start_backfill()
            self._sample_view()

    def _run_bad_value(self, repeat_count: int) -> None:
        order_id, shipment_id = self._shipment["order_id"], bson.ObjectId(self._shipment["_id"])
        [(amount,)] = self._postgres.execute("SELECT amount FROM orders WHERE order_id = %s", [order_id])

        def set_amount(value: object) -> None:
            self._postgres.execute("UPDATE orders SET amount = %s WHERE order_id = %s", [value, order_id])

        def set_carrier(value: object) -> None:
            self._shipments.update_one({"_id": shipment_id}, {"$set": {"carrier_id": value}})

        self._reload_config(self._mode, **OTHER_VIEWS)
        for _ in range(repeat_count):
            self._measure_bad_value("tms", "cities", set_carrier, "12 kg", self._shipment["carrier_id"])
            self._measure_bad_value("erp", "customer_orders", set_amount, "NaN", amount)
        for name in OTHER_VIEWS:
            self._sample_view(name)
        self._reload_config(self._mode)

    def _measure_bad_value(
        self, source: str, other_view: str, set_value: Callable[[object], None], bad_value: str, value: object
    ) -> None:
        baseline_start = self._wait_for_baseline()
        started_at = time.monotonic()
        set_value(bad_value)
        with self._pipeline.connect() as connection:
            while not connection.execute("SELECT 1 FROM crossfeed.errors WHERE is_blocking").fetchall():
                assert time.monotonic() - started_at < 60, f"{bad_value!r} is not in crossfeed.errors"
                time.sleep(0.1)
        time.sleep(_WINDOW_SECONDS / 2)
        set_value(value)
        correction_seconds = self._measure_commit_lag(source)
        time.sleep(1)
        lag_rise = self._measure_lag_rise(baseline_start, started_at, other_view)
        self.timer.print_result(f"bad value in {source}", served_after=correction_seconds, lag_rise=lag_rise)

    def _run_partitions(self, row_count: int) -> None:
        name, keys = self._get_partition()
        bound = f"FOR VALUES FROM ({keys[0]}) TO ({keys[0] + row_count})"
        self._measure_statement("drop empty", "DROP TABLE orders_0", keys[:0])
        self._measure_statement(
            "detach", f"ALTER TABLE orders DETACH PARTITION {name}", keys, is_deleted=True
        )
        self._measure_statement("attach", f"ALTER TABLE orders ATTACH PARTITION {name} {bound}", keys)
        self._sample_view()
        self._postgres.execute("CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (MINVALUE) TO (0)")
        self._measure_statement("drop", f"DROP TABLE {name}", keys, is_deleted=True)

    def _run_transactions(self, row_count: int) -> None:
        name, keys = self._get_partition()
        self._order_codes[keys, ORDERS.code_names.index("amount")] += 100
        self._measure_statement("update", f"UPDATE {name} SET amount = amount + 1", keys)
        self._sample_view()
        self._measure_statement("delete", f"DELETE FROM {name}", keys, is_deleted=True)

    def _run_cut(self, seconds: int) -> None:
        self._proxy.cut()
        time.sleep(seconds)
        self._proxy.restore()
        self._measure_recovery()

    def _run_late_log(self, seconds: int) -> None:
        """The server answers queries, but withholds its log for a standby that is not receiving."""
        self._postgres.execute("SELECT pg_create_physical_replication_slot('standby', true)")
        self._postgres.execute("ALTER SYSTEM SET synchronized_standby_slots = 'standby'")
        self._postgres.execute("SELECT pg_reload_conf()")
        time.sleep(seconds)
        self._postgres.execute("ALTER SYSTEM RESET synchronized_standby_slots")
        self._postgres.execute("SELECT pg_reload_conf(), pg_drop_replication_slot('standby')")
        self._measure_recovery()

    def _measure_recovery(self) -> None:
        repaired_at = time.monotonic()
        self._probe.wait_until_fresh(_FRESH_LAG_SECONDS)
        self.timer.print_result("recovery", fresh_after=time.monotonic() - repaired_at)

    def _measure_statement(self, label: str, sql: str, keys: np.ndarray, is_deleted: bool = False) -> None:
        """Commit `sql`, which deletes the orders `keys` or gives them their current codes."""
        baseline_start = self._wait_for_baseline()
        started_at = time.monotonic()
        with self._postgres.transaction():
            self._postgres.execute(sql.encode())
            [(xid,)] = self._postgres.execute("SELECT pg_current_xact_id()::xid::text::bigint")
        seconds, served_after = time.monotonic() - started_at, self._measure_commit_lag("erp")
        time.sleep(_WINDOW_SECONDS / 2)
        lag_rise = self._measure_lag_rise(baseline_start, started_at, FREIGHT_VIEW_NAME)
        self.timer.print_result(label, seconds=seconds, served_after=served_after, lag_rise=lag_rise)
        rows = self._environment.dataset.render_rows(ORDERS, keys, self._order_codes[keys])
        # The xid also orders the images of one key.
        self._environment.record.append_rows(ORDERS.name, annotate_rows(rows, 0, xid, is_deleted, token=xid))

    def _measure_commit_lag(self, source: str) -> float:
        """Return the seconds until the view has all that `source` has committed so far."""
        committed_at = time.monotonic()
        self._probe.summarize_lag(committed_at, committed_at, FREIGHT_VIEW_NAME, source)
        return time.monotonic() - committed_at

    def _wait_for_baseline(self) -> float:
        """Let the views be fresh for `_WINDOW_SECONDS`, and return the start of that time."""
        self._probe.wait_until_fresh(_FRESH_LAG_SECONDS)
        time.sleep(_FRESH_LAG_SECONDS + _WINDOW_SECONDS)
        return time.monotonic() - _WINDOW_SECONDS

    def _measure_lag_rise(self, baseline_start: float, started_at: float, view: str) -> float:
        """Return the view's maximum lag around the time since `started_at`, less that of the baseline."""
        boundary = started_at - 1  # An event also delays the commits just before it.
        during = self._probe.summarize_lag(boundary, time.monotonic(), view)
        return during.max_seconds - self._probe.summarize_lag(baseline_start, boundary, view).max_seconds

    def _get_partition(self) -> tuple[str, np.ndarray]:
        """Return the name and the keys of the last partition that was given to an event."""
        index = self._partition_index
        return f"orders_{index}", np.arange(self._bounds[index - 1], self._bounds[index])

    def _sample_view(self, name: str = FREIGHT_VIEW_NAME) -> None:
        with self._pipeline.connect() as connection:
            self.samples.append(read_sample(connection, name, fetch_rows=False))

    def _write_config(self, mode: str, **other_views: str) -> None:
        environment, self._mode = self._environment, mode
        url = self._proxy.rewrite_url(self._urls["erp"])
        environment.source_settings["erp"] = {
            "urls": [f"{url}?sslmode={'disable' if mode == 'plaintext' else 'require'}"],
            "egress_cost_per_gb": EGRESS_COST_PER_GB if mode == "billed" else None,
        }
        environment.views = {FREIGHT_VIEW_NAME: environment.views[FREIGHT_VIEW_NAME], **other_views}
        environment.write_config()

    def _reload_config(self, mode: str, **other_views: str) -> None:
        self._write_config(mode, **other_views)
        self._pipeline.get_role_processes()["supervisor"][0].send_signal(signal.SIGHUP)
        time.sleep(_WINDOW_SECONDS)
        for name in other_views:
            self._pipeline.wait_until_served(name, timeout_seconds=TIMEOUT_SECONDS)
        while self._postgres.execute(_SENDER_TLS_SQL).fetchall() == [(mode == "plaintext",)]:
            self._pipeline.check_running()
            time.sleep(0.1)

    def _read_source_counters(self) -> Counter[str]:
        excluded_names = [self._get_partition()[0]]
        [(order_count, read_count)] = self._postgres.execute(_ORDER_COUNTERS_SQL, [excluded_names])
        [(wal_bytes,)] = self._postgres.execute("SELECT (pg_current_wal_lsn() - '0/0')::int8")
        documents = self._shipments.database.command("serverStatus")["metrics"]["document"]
        [statistics] = self._shipments.aggregate([{"$collStats": {"latencyStats": {}}}])
        return Counter(
            erp=order_count,
            tms=documents["inserted"] + documents["updated"] + documents["deleted"],
            read_rows=read_count,
            queries=statistics["latencyStats"]["reads"]["ops"],
            wal_bytes=wal_bytes,
        )

    def _measure_temporary_files(self) -> Counter[str]:
        [(call_bytes,)] = self._postgres.execute(_TEMPORARY_BYTES_SQL)
        spill_bytes = measure_directory_bytes(self._server.data_directory / "pg_replslot")
        return Counter(calls=call_bytes // 10**6, spills=spill_bytes // 10**6)
