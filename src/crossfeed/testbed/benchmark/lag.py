"""Freshness lag: the time from a commit until a SQL client first sees a position that includes it."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.record import CommitRecord


class Observation(NamedTuple):
    """A position, and the Unix time at which a client first saw it."""

    position: int
    seen_at: float


class Latencies(msgspec.Struct, frozen=True):
    count: int
    p50_seconds: float
    p99_seconds: float
    max_seconds: float


class SourceLag(msgspec.Struct, frozen=True):
    """The lag of a source's commits. `commits` includes the fan-outs and the unseen commits."""

    commits: Latencies
    unseen_commit_count: int
    fanout_seconds: list[float]


def summarize_latencies(seconds: Sequence[float] | np.ndarray) -> Latencies:
    percentiles = np.percentile(seconds, [50, 99, 100], method="higher") if len(seconds) else np.zeros(3)
    return Latencies(len(seconds), *percentiles.tolist())


def compute_lags(
    record: CommitRecord,
    observations: Mapping[SourceShard, Sequence[Observation]],
    start_time: float,
    end_time: float,
) -> dict[str, SourceLag]:
    """Return, by source, the lag of the commits since `start_time`. An unseen commit lags until `end_time`.

    Each shard's `observations` are in ascending order.
    """
    lags = {}
    with record.connect() as connection:
        for table in TABLES.values():
            commits = connection.execute(
                f"SELECT DISTINCT _shard, _position, _committed_at, _is_fanout FROM history.{table.name} "
                "WHERE _sequence > 0 AND _committed_at >= ? ORDER BY _committed_at",
                [start_time],
            ).fetchnumpy()
            shards, positions, commit_times, is_fanout = map(np.asarray, commits.values())
            seen_times = np.full(len(shards), np.inf)
            for shard in np.unique(shards).tolist():
                seen = observations.get((table.source, shard), [])
                indexes = np.searchsorted([item.position for item in seen], positions[shards == shard])
                seen_times[shards == shard] = np.take([*(item.seen_at for item in seen), np.inf], indexes)
            # A version can be served before the writer has read its commit's acknowledgment.
            seconds = np.maximum(0, np.minimum(seen_times, end_time) - commit_times)
            lags[table.source] = SourceLag(
                summarize_latencies(seconds), int(np.isinf(seen_times).sum()), seconds[is_fanout].tolist()
            )
    return lags
