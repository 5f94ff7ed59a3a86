"""What the deployments on one machine share."""

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.load.generator import LoadGenerator, LoadRates
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.runner.deployment import Deployment
from crossfeed.testbed.runner.history import Usage
from crossfeed.testbed.runner.resources import ResourceMonitor


class LocalDeployment(Deployment):
    """The sources of `environment`, and a pipeline whose processes `monitor` samples."""

    def __init__(self, environment: FreightEnvironment, rates: LoadRates, monitor: ResourceMonitor) -> None:
        self.postgres_url = environment.dataset.urls["erp"][0]
        self._environment = environment
        self._rates = rates
        self._monitor = monitor

    def create_load(self, duration_seconds: float | None) -> LoadGenerator:
        return self._environment.create_load(self._rates, duration_seconds)

    def open_oracle(self) -> Oracle:
        return self._environment.open_oracle()

    def read_usage(self) -> Usage:
        return self._monitor.read_usage(self._environment.proxies)
