"""The host of the load generator and the readers. All its state is in one directory."""

import os
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.faults.checker import CheckResult, check_history
from crossfeed.testbed.faults.history import Fault, History
from crossfeed.testbed.faults.recorder import HistoryRecorder
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME, FREIGHT_VIEW_SQL
from crossfeed.testbed.freight.loader import load_dataset
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadGenerator, LoadRates
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.remote.egress import EgressSample, format_egress
from crossfeed.testbed.remote.sources import (
    LOAD_PORT_OFFSET,
    build_urls,
    build_warehouse_options,
    fetch_egress_bytes,
)

VIEWS = {FREIGHT_VIEW_NAME: FREIGHT_VIEW_SQL}

_SETUP_FILE_NAME = "setup.json"
_RECORDING_FILE_NAME = "recording.json"
_EGRESS_INTERVAL_SECONDS = 0.25
_CATCH_UP_TIMEOUT_SECONDS = 300


class _Setup(msgspec.Struct, frozen=True):
    dataset: Dataset
    addresses: dict[str, Address]

    def configure_writers(self) -> None:
        os.environ.update(build_warehouse_options(self.addresses["warehouse"], LOAD_PORT_OFFSET))

    def sample_egress(self) -> EgressSample:
        return EgressSample(time.time(), {name: fetch_egress_bytes(a) for name, a in self.addresses.items()})


class _Recording(msgspec.Struct, frozen=True):
    history: History
    egress: list[EgressSample]


def load_sources(
    directory: Path,
    addresses: dict[str, Address],
    size: FreightSize,
    seed: int,
    report_progress: Callable[[str], None],
) -> None:
    """Load the initial rows into the empty sources at `addresses`."""
    directory.mkdir(parents=True, exist_ok=True)
    urls = build_urls(addresses, LOAD_PORT_OFFSET)
    setup = _Setup(Dataset(str(directory.resolve()), seed, size, urls), addresses)
    setup.configure_writers()
    load_dataset(setup.dataset, report_progress)
    (directory / _SETUP_FILE_NAME).write_bytes(msgspec.json.encode(setup))


def record_history(
    directory: Path,
    gateway_urls: Sequence[str],
    rates: LoadRates,
    sample_interval_seconds: float,
    stop_event: threading.Event,
    report_progress: Callable[[str], None],
) -> None:
    """Wait for the backfill, apply load and read until `stop_event` is set, and save the recording."""
    setup = msgspec.json.decode((directory / _SETUP_FILE_NAME).read_bytes(), type=_Setup)
    setup.configure_writers()
    with HistoryRecorder(gateway_urls, [*VIEWS], sample_interval_seconds) as recorder:
        while not recorder.wait_until_fresh(timeout_seconds=10):
            if stop_event.is_set():
                raise CrossfeedError("Stopped before every gateway served a fresh version.")
            report_progress("Waiting until every gateway serves a fresh version")
        egress = [setup.sample_egress()]
        with LoadGenerator(setup.dataset, rates) as load:
            while not stop_event.wait(_EGRESS_INTERVAL_SECONDS) and load.is_running():
                egress.append(setup.sample_egress())
                report_progress(f"Applying load. {_describe_gateways(recorder.history)}")
            loads = load.stop()
        with Oracle(CommitRecord(setup.dataset.record_directory), VIEWS) as oracle:
            last_positions = oracle.get_last_positions()
        recorder.record_final_samples(last_positions, _CATCH_UP_TIMEOUT_SECONDS)
    egress.append(setup.sample_egress())
    (directory / _RECORDING_FILE_NAME).write_bytes(msgspec.json.encode(_Recording(recorder.history, egress)))
    print(*(f"{name}: {table_load}" for name, table_load in loads.items()), sep="\n")


def check_recording(directory: Path, faults: list[Fault]) -> tuple[CheckResult, str]:
    """Return the result of the history checker, and the table of `format_egress`."""
    dataset = msgspec.json.decode((directory / _SETUP_FILE_NAME).read_bytes(), type=_Setup).dataset
    recording = msgspec.json.decode((directory / _RECORDING_FILE_NAME).read_bytes(), type=_Recording)
    record = CommitRecord(dataset.record_directory)
    result = check_history(History(recording.history.reads, faults), record, VIEWS)
    return result, format_egress(recording.egress, faults, record)


def _describe_gateways(history: History) -> str:
    """Return the lag that each gateway reported in its last read."""
    last_reads = {read.gateway_index: read for read in history.reads[-100:]}
    lags = [
        f"{index}: {max(row.lag_seconds for row in read.rows):.1f} s" if read.rows else f"{index}: no version"
        for index, read in sorted(last_reads.items())
    ]
    return f"Reported lag by gateway: {', '.join(lags)}"
