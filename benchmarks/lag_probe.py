"""Measures lag at a SQL client while the load is still running."""

import bisect
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Self

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.runner.lag import Latencies, Observation, summarize_latencies

TIMEOUT_SECONDS = 900
_POLL_INTERVAL_SECONDS = 0.05


@contextmanager
def repeat_in_thread(function: Callable[[], None], interval_seconds: float) -> Iterator[Future[None]]:
    """Call `function` now, and then in a thread until the block ends."""

    def call_repeatedly() -> None:
        while not stop_event.wait(interval_seconds):
            function()

    function()
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(call_repeatedly)
        try:
            yield future
        finally:
            stop_event.set()
    future.result()


class LagProbe(ExitStack):
    """Lag runs from a poll that finds a source's log advanced, until a query of a view's positions has it.

    `read_heads` returns the position of each source's last commit. All times are monotonic.
    """

    def __init__(self, pipeline: Pipeline, read_heads: Callable[[], Mapping[str, int]]) -> None:
        super().__init__()
        self._pipeline = pipeline
        self._read_heads = read_heads
        self._heads: dict[str, list[Observation]] = defaultdict(list)
        # By view and source, the lag of each of the source's heads that the view has reached.
        self._lags: dict[tuple[str, str], list[float]] = {}

    def __enter__(self) -> Self:
        self._connection = self.enter_context(self._pipeline.connect())
        self._poller = self.enter_context(repeat_in_thread(self._poll_positions, _POLL_INTERVAL_SECONDS))
        return self

    def summarize_lag(self, start: float, end: float, view: str = "", source: str = "") -> Latencies:
        """Wait for the commits from `start` to `end`, and return their lag. The default is all views."""
        if end > self._polled_at:  # Only the next poll finds the last of those commits.
            self._wait_until(lambda: self._polled_at > end)
            end = self._polled_at
        self._wait_until(lambda: self._find_oldest_unserved_time(view, source) > end)
        selected = []
        for (_, name), lags in self._select_lags(view, source).items():
            times = [head.seen_at for head in self._heads[name]]
            selected += lags[bisect.bisect_left(times, start) : bisect.bisect_right(times, end)]
        return summarize_latencies(selected)

    def wait_until_fresh(self, max_lag_seconds: float) -> None:
        self._wait_until(lambda: self._find_oldest_unserved_time("", "") > time.monotonic() - max_lag_seconds)

    def _select_lags(self, view: str, source: str) -> dict[tuple[str, str], list[float]]:
        return {key: lags for key, lags in self._lags.items() if key == (view or key[0], source or key[1])}

    def _find_oldest_unserved_time(self, view: str, source: str) -> float:
        oldest_time = self._polled_at + _POLL_INTERVAL_SECONDS
        for (_, name), lags in self._select_lags(view, source).items():
            if (served_count := len(lags)) < len(self._heads[name]):
                oldest_time = min(oldest_time, self._heads[name][served_count].seen_at)
        return oldest_time

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            if self._poller.done():
                self._poller.result()
            if time.monotonic() > deadline:
                raise TimeoutError(f"a commit was not served within {TIMEOUT_SECONDS} s")
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _poll_positions(self) -> None:
        polled_at = time.monotonic()
        for source, position in self._read_heads().items():
            if not (heads := self._heads[source]) or position > heads[-1].position:
                heads.append(Observation(position, polled_at))
        rows = self._connection.execute("SELECT view_name, source, position FROM crossfeed.positions")
        now, current_lags = time.monotonic(), {}
        for view, source, text in rows:
            lags = current_lags[view, source] = self._lags.get((view, source), [])
            heads, position = self._heads[source], parse_position(source, text)
            while len(lags) < len(heads) and heads[len(lags)].position <= position:
                lags.append(now - heads[len(lags)].seen_at)
        self._lags, self._polled_at = current_lags, polled_at
