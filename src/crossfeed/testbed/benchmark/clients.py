"""The benchmark's SQL clients. Each runs in a thread until its stop event is set."""

import random
import threading
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from typing import NamedTuple, Protocol

import psycopg

from crossfeed.testbed.benchmark.lag import Observation
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.mixes import Query, QueryMix
from crossfeed.testbed.oracle import SourceShard, ViewSample, read_sample
from crossfeed.testbed.record import parse_position

_POLL_INTERVAL_SECONDS = 0.05


class Gateway(Protocol):
    def connect(self) -> psycopg.Connection: ...


class SqlClient(ABC):
    """Repeats a request on one connection. After an error it records the message and reconnects."""

    def __init__(self, pipeline: Gateway) -> None:
        self.errors: list[str] = []
        self._pipeline = pipeline

    def run_requests(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            try:
                with self._pipeline.connect() as connection:
                    while not stop_event.wait(self._get_wait_seconds()):
                        self._send_request(connection)
            except psycopg.Error as error:
                self.errors.append(str(error))
                stop_event.wait(_POLL_INTERVAL_SECONDS)

    def _get_wait_seconds(self) -> float:
        return _POLL_INTERVAL_SECONDS

    @abstractmethod
    def _send_request(self, connection: psycopg.Connection) -> None: ...


class PositionPoller(SqlClient):
    """Records when each position was first seen, and each time that a position went back."""

    def __init__(self, pipeline: Gateway) -> None:
        super().__init__(pipeline)
        self.observations: dict[SourceShard, list[Observation]] = defaultdict(list)
        self.regressions: list[str] = []
        self.versions: set[int] = set()
        self._last_positions: dict[SourceShard, tuple[int, int]] = {}

    def observe_position(self, source_shard: SourceShard, generation: int, position: int) -> None:
        last_position = self._last_positions.get(source_shard, (0, -1))
        self._last_positions[source_shard] = (generation, position)
        if (generation, position) < last_position:
            self.regressions.append(f"{source_shard} went from {last_position} to {(generation, position)}")
        observations = self.observations[source_shard]
        if not observations or position > observations[-1].position:
            observations.append(Observation(position, time.time()))

    def _send_request(self, connection: psycopg.Connection) -> None:
        rows = connection.execute(
            "SELECT version, source, shard, generation, position "
            "FROM crossfeed.positions WHERE view_name = %s",
            [FREIGHT_VIEW_NAME],
        )
        for version, source, shard, generation, text in rows:
            self.versions.add(version)
            self.observe_position((source, shard), generation, parse_position(source, text))


class VersionSampler(SqlClient):
    """Reads `sample_count` distinct versions, spread evenly over `duration_seconds` from now."""

    def __init__(
        self, pipeline: Gateway, sample_count: int, duration_seconds: float, fetch_rows: bool
    ) -> None:
        super().__init__(pipeline)
        self.samples: list[ViewSample] = []
        self._fetch_rows = fetch_rows
        self._sample_count = sample_count
        self._interval_seconds = duration_seconds / (sample_count + 1)
        self._start_time = time.monotonic()

    def _send_request(self, connection: psycopg.Connection) -> None:
        due_time = self._start_time + (len(self.samples) + 1) * self._interval_seconds
        if len(self.samples) == self._sample_count or time.monotonic() < due_time:
            return
        [(version,)] = connection.execute(
            "SELECT max(version) FROM crossfeed.positions WHERE view_name = %s", [FREIGHT_VIEW_NAME]
        )
        if not self.samples or version != self.samples[-1].version:
            self.samples.append(read_sample(connection, FREIGHT_VIEW_NAME, self._fetch_rows))


class ScheduledClient(SqlClient):
    """Sends requests at seeded random times, which a slow answer does not move. 300 send 20 a second."""

    interval_seconds = 15.0

    def __init__(self, pipeline: Gateway, seed: str) -> None:
        super().__init__(pipeline)
        self._random = random.Random(seed)
        self._due_time = time.monotonic()

    def _get_wait_seconds(self) -> float:
        self._due_time += self._random.expovariate(1 / self.interval_seconds)
        return self._due_time - time.monotonic()


class TimedQuery(NamedTuple):
    """`ended_at` is a Unix time. The latency counts from the time at which the query was due."""

    query: Query
    ended_at: float
    latency_seconds: float


class Analyst(ScheduledClient):
    def __init__(self, pipeline: Gateway, seed: str, mix: QueryMix) -> None:
        super().__init__(pipeline, seed)
        self.answered_queries: list[TimedQuery] = []
        self._mix = mix

    def _send_request(self, connection: psycopg.Connection) -> None:
        query = self._mix.generate_query(self._random)
        connection.execute(query.sql.encode())
        self.answered_queries.append(TimedQuery(query, time.time(), time.monotonic() - self._due_time))
