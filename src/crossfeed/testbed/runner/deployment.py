"""What the runner needs from the sources and the pipeline, wherever they run."""

import math
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, NamedTuple, Protocol

from crossfeed.testbed.load.generator import TableLoad
from crossfeed.testbed.oracle import BaseOracle
from crossfeed.testbed.runner.history import History, Usage
from crossfeed.testbed.runner.recorder import Task

if TYPE_CHECKING:
    from crossfeed.testbed.runner.run import Run


class Export(NamedTuple):
    """A view's Delta Lake table, and how often a client downloads it."""

    url: str
    store_options: Mapping[str, object]
    sample_interval_seconds: float


class Load(Protocol):
    def is_running(self) -> bool: ...

    def stop(self) -> dict[str, TableLoad]:
        """Complete the commit record, and return the load by table name."""


class Deployment(ABC):
    """Sources that hold their initial rows, and a pipeline that may not have started yet.

    Attributes:
        postgres_url: The first shard of orders.
        starts_under_load: Whether the measured load begins before the backfill.
        has_own_analysts: Whether the deployment runs the analysts, and adds their answers to the history.
        max_start_lag_seconds: The lag at which the backfill counts as complete.
    """

    gateway_urls: Sequence[str]
    postgres_url: str
    export: Export | None = None
    starts_under_load = False
    has_own_analysts = False
    max_start_lag_seconds = math.inf

    def run_backfill(self, run: "Run") -> None:
        """Start the pipeline, and return when the measurement can begin."""
        run.wait_until_served()

    def list_clients(self, history: History) -> list[Task]:
        """Return the clients that need this deployment's users."""
        return []

    def inject_faults(self, run: "Run") -> None:
        """Add each fault to `run.history`, and return when the load should stop."""
        run.monitor_load()

    def inspect_pipeline(self, run: "Run") -> None:  # noqa: B027
        """Called a few times a second. Raises, or adds a violation to `run.history`, if a process exited."""

    @abstractmethod
    def create_load(self, duration_seconds: float | None) -> AbstractContextManager[Load]:
        """Return a run of the scenario's load, which starts on entry."""

    @abstractmethod
    def open_oracle(self) -> BaseOracle:
        """Return an oracle for the commits so far. No load may be running."""

    @abstractmethod
    def read_usage(self) -> Usage:
        """Return the totals so far."""
