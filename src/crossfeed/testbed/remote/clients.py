"""The host of the load generator and the readers. All its state is in one directory."""

import os
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import parse_qsl

import msgspec
import psycopg

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.benchmark.clients import SqlClient
from crossfeed.testbed.faults.export_reader import ExportRecorder
from crossfeed.testbed.faults.history import History
from crossfeed.testbed.faults.recorder import HistoryRecorder
from crossfeed.testbed.faults.wal_retention import WalSample, sample_wal
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME, FREIGHT_VIEW_SQL
from crossfeed.testbed.freight.loader import load_dataset
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.limits import RequestCounts
from crossfeed.testbed.load.generator import LoadGenerator, LoadRates, TableLoad
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.remote.analysts import Answer, GatewayRotation, RecordingAnalyst, Wait, WaitCaller
from crossfeed.testbed.remote.egress import EgressSample
from crossfeed.testbed.remote.sources import (
    LOAD_PORT_OFFSET,
    build_urls,
    build_warehouse_options,
    fetch_usage,
)
from crossfeed.testbed.scale.analysts import run_clients

VIEWS = {FREIGHT_VIEW_NAME: FREIGHT_VIEW_SQL}
EXTRA_VIEWS = {
    "order_tiers": "SELECT o.order_id, o.amount, t.tier "
    "FROM erp.orders o JOIN crm.tiers t ON t.customer_id = o.customer_id",
    "shipment_rates": "SELECT s._id AS shipment_id, s.city, r.rate "
    "FROM tms.shipments s LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id",
    "unshipped_orders": "SELECT o.order_id, o.amount "
    "FROM erp.orders o LEFT JOIN tms.shipments s ON s.order_id = o.order_id WHERE s._id IS NULL",
}

_SETUP_FILE_NAME = "setup.json"
_RECORDING_FILE_NAME = "recording.json"
_EGRESS_INTERVAL_SECONDS = 0.25
_CATCH_UP_TIMEOUT_SECONDS = 300
_EXPORT_SAMPLE_INTERVAL_FACTOR = 3  # A sample downloads the whole table.


class _Setup(msgspec.Struct, frozen=True):
    dataset: Dataset
    addresses: dict[str, Address]
    views: dict[str, str]

    def configure_writers(self) -> None:
        os.environ.update(build_warehouse_options(self.addresses["warehouse"], LOAD_PORT_OFFSET))

    def sample_egress(self) -> EgressSample:
        return EgressSample(
            time.time(), {name: fetch_usage(a).egress_bytes for name, a in self.addresses.items()}
        )


class ClientSettings(msgspec.Struct, frozen=True):
    """The query string of `export_url` has the storage options of the view's Delta Lake table."""

    gateway_urls: Sequence[str]
    sample_interval_seconds: float
    analyst_count: int
    export_url: str | None


class Recording(msgspec.Struct):
    """`request_counts` is by source, and includes the backfill. `loads` is by table."""

    history: History
    egress: list[EgressSample]
    wal: list[WalSample] = []
    answers: list[Answer] = []
    waits: list[Wait] = []
    request_counts: dict[str, RequestCounts] = {}
    loads: dict[str, TableLoad] = {}
    views: dict[str, str] = {}


def load_sources(
    directory: Path,
    addresses: dict[str, Address],
    size: FreightSize,
    seed: int,
    views: dict[str, str],
    report_progress: Callable[[str], None],
) -> None:
    """Load the initial rows into the empty sources at `addresses`."""
    directory.mkdir(parents=True, exist_ok=True)
    urls = build_urls(addresses, LOAD_PORT_OFFSET)
    setup = _Setup(Dataset(str(directory.resolve()), seed, size, urls), addresses, views)
    setup.configure_writers()
    load_dataset(setup.dataset, report_progress)
    (directory / _SETUP_FILE_NAME).write_bytes(msgspec.json.encode(setup))


def record_history(
    directory: Path,
    settings: ClientSettings,
    rates: LoadRates,
    stop_event: threading.Event,
    report_progress: Callable[[str], None],
) -> None:
    """Wait for the backfill, apply load and read until `stop_event` is set, and save the recording."""
    setup = _read_setup(directory)
    setup.configure_writers()
    with ExitStack() as resources:
        recorder = HistoryRecorder(settings.gateway_urls, [*setup.views], settings.sample_interval_seconds)
        resources.enter_context(recorder)
        while not recorder.wait_until_fresh(timeout_seconds=10):
            if stop_event.is_set():
                raise CrossfeedError("Stopped before every gateway served a fresh version.")
            report_progress("Waiting until every gateway serves a fresh version")
        export_recorder = None
        if settings.export_url:
            url, _, query = settings.export_url.partition("?")
            interval_seconds = _EXPORT_SAMPLE_INTERVAL_FACTOR * settings.sample_interval_seconds
            export_recorder = ExportRecorder(url, dict(parse_qsl(query)), recorder.history, interval_seconds)
            resources.callback(export_recorder.close)
        erp = resources.enter_context(psycopg.connect(setup.dataset.urls["erp"][0], autocommit=True))
        with LoadGenerator(setup.dataset, rates) as load:
            recording = Recording(recorder.history, [setup.sample_egress()], views=setup.views)
            resources.enter_context(run_clients(_create_clients(settings, setup, recording, erp)))
            while not stop_event.wait(_EGRESS_INTERVAL_SECONDS) and load.is_running():
                recording.egress.append(setup.sample_egress())
                recording.wal.append(sample_wal(erp, time.time()))
                report_progress(f"Applying load. {_describe_gateways(recorder.history)}")
            recording.loads = load.stop()
        with Oracle(CommitRecord(setup.dataset.record_directory), setup.views) as oracle:
            last_positions = oracle.get_last_positions()
        recorder.record_final_samples(last_positions, _CATCH_UP_TIMEOUT_SECONDS)
        if export_recorder:
            export_recorder.record_final_sample(last_positions, _CATCH_UP_TIMEOUT_SECONDS)
    recording.egress.append(setup.sample_egress())
    recording.request_counts = {name: fetch_usage(a).request_counts for name, a in setup.addresses.items()}
    (directory / _RECORDING_FILE_NAME).write_bytes(msgspec.json.encode(recording))


def read_recording(directory: Path) -> tuple[Recording, CommitRecord]:
    recording = msgspec.json.decode((directory / _RECORDING_FILE_NAME).read_bytes(), type=Recording)
    return recording, CommitRecord(_read_setup(directory).dataset.record_directory)


def _read_setup(directory: Path) -> _Setup:
    return msgspec.json.decode((directory / _SETUP_FILE_NAME).read_bytes(), type=_Setup)


def _create_clients(
    settings: ClientSettings, setup: _Setup, recording: Recording, erp: psycopg.Connection
) -> list[SqlClient]:
    urls, order_count = settings.gateway_urls, setup.dataset.size.orders
    return [
        *(
            RecordingAnalyst(urls, index, order_count, recording.answers)
            for index in range(settings.analyst_count)
        ),
        *(
            WaitCaller(GatewayRotation(urls, index), source, recording.waits)
            for index, source in enumerate(setup.addresses)
        ),
        WaitCaller(GatewayRotation(urls, 1), "erp", recording.waits, erp),
    ]


def _describe_gateways(history: History) -> str:
    """Return the lags that each gateway reported in its last read."""
    last_reads = {read.gateway_index: read for read in history.reads[-100:]}
    lags = [
        f"{index}: {' '.join(f'{row.source}={row.lag_seconds:.1f}' for row in read.rows) or 'no version'}"
        for index, read in sorted(last_reads.items())
    ]
    return f"Reported lag by gateway: {', '.join(lags)}"
