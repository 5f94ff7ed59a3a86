"""A cluster that the operator starts and disturbs. This host has the load and the clients."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import parse_qsl

from crossfeed.model.addresses import Address
from crossfeed.testbed.deployments.source_server import (
    LOAD_PORT_OFFSET,
    build_urls,
    build_warehouse_options,
    fetch_usage,
)
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.load.generator import LoadGenerator
from crossfeed.testbed.load.loader import load_dataset
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.runner.deployment import Deployment, Export
from crossfeed.testbed.runner.history import Usage
from crossfeed.testbed.runner.recorder import FRESH_LAG_SECONDS
from crossfeed.testbed.runner.scenario import Scenario

_EXPORT_SAMPLE_INTERVAL_FACTOR = 3  # A sample downloads the whole table.


class ExternalScenario(Scenario, frozen=True, kw_only=True):
    """`addresses` are those of `serve_source`. The query string of `export_url` has the storage options."""

    addresses: dict[str, Address]
    gateway_urls: list[str] = []
    export_url: str | None = None


class ExternalDeployment(Deployment):
    """`directory` holds the commit record."""

    max_start_lag_seconds = FRESH_LAG_SECONDS

    def __init__(self, scenario: ExternalScenario, directory: Path) -> None:
        urls = build_urls(scenario.addresses, LOAD_PORT_OFFSET)
        self._scenario = scenario
        self._dataset = Dataset(str(directory.resolve()), scenario.seed, scenario.size, urls)
        self.gateway_urls = scenario.gateway_urls
        self.postgres_url = urls["erp"][0]
        if scenario.export_url:
            url, _, query = scenario.export_url.partition("?")
            interval_seconds = _EXPORT_SAMPLE_INTERVAL_FACTOR * scenario.sample_interval_seconds
            self.export = Export(url, dict(parse_qsl(query)), interval_seconds)
        # The writers' processes inherit these.
        os.environ.update(build_warehouse_options(scenario.addresses["warehouse"], LOAD_PORT_OFFSET))

    def load_sources(self, report_progress: Callable[[str], None]) -> None:
        load_dataset(self._dataset, report_progress)

    def create_load(self, duration_seconds: float | None) -> LoadGenerator:
        return LoadGenerator(self._dataset, self._scenario.load, duration_seconds)

    def open_oracle(self) -> Oracle:
        return Oracle(CommitRecord(self._dataset.record_directory), self._scenario.views)

    def read_usage(self) -> Usage:
        return sum(map(fetch_usage, self._scenario.addresses.values()), Usage(time.time()))
