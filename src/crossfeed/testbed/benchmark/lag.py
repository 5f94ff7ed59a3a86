"""Freshness lag: the time from a commit until a SQL client first sees a position that includes it."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import duckdb
import msgspec
import numpy as np

from crossfeed.testbed.freight.tables import TABLES, FreightTable
from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.record import CommitRecord

_FANOUT_MARGINS = (2.0, 10.0)
"""The seconds before a fan-out's commit, and after it is seen, in which it may delay other commits."""


class Observation(NamedTuple):
    """A position, and the Unix time at which a client first saw it."""

    position: int
    seen_at: float


class Commits(NamedTuple):
    """One source's commits as parallel arrays, in the order of their Unix `times`."""

    source: str
    shards: np.ndarray
    positions: np.ndarray
    times: np.ndarray
    is_fanout: np.ndarray


class Latencies(msgspec.Struct, frozen=True):
    count: int
    p50_seconds: float
    p99_seconds: float
    max_seconds: float


class SourceLag(msgspec.Struct, frozen=True):
    """The lag of a source's commits. `commits` includes the fan-outs and the unseen commits.

    `max_seconds_by_fanout` is the maximum around each source's fan-outs, and under `none` at other times.
    `rise_seconds_by_fanout` has, for each fan-out, that maximum minus that of an equally long time before it.
    """

    commits: Latencies
    unseen_commit_count: int
    fanout_seconds: list[float]
    max_seconds_by_fanout: dict[str, float]
    rise_seconds_by_fanout: dict[str, list[float]]


def summarize_latencies(seconds: Sequence[float] | np.ndarray) -> Latencies:
    percentiles = np.percentile(seconds, [50, 99, 100], method="higher") if len(seconds) else np.zeros(3)
    return Latencies(len(seconds), *percentiles.tolist())


def read_commits(connection: duckdb.DuckDBPyConnection, table: FreightTable, start_time: float) -> Commits:
    """Return the commits to `table` since `start_time`. `connection` is from `CommitRecord.connect`."""
    columns = connection.execute(
        f"SELECT DISTINCT _shard, _position, _committed_at, _is_fanout FROM history.{table.name} "
        "WHERE _sequence > 0 AND _committed_at >= ? ORDER BY _committed_at",
        [start_time],
    ).fetchnumpy()
    return Commits(table.source, *map(np.asarray, columns.values()))


def find_seen_times(
    commits: Commits, observations: Mapping[SourceShard, Sequence[Observation]]
) -> np.ndarray:
    """Return when each commit was first seen, or infinity. Each shard's `observations` are ascending."""
    seen_times = np.full(len(commits.shards), np.inf)
    for shard in np.unique(commits.shards).tolist():
        seen, is_in_shard = observations.get((commits.source, shard), []), commits.shards == shard
        indexes = np.searchsorted([item.position for item in seen], commits.positions[is_in_shard])
        seen_times[is_in_shard] = np.take([*(item.seen_at for item in seen), np.inf], indexes)
    return seen_times


def compute_lag_seconds(commits: Commits, seen_times: np.ndarray, end_time: float) -> np.ndarray:
    # A version can be served before the writer has read its commit's acknowledgment.
    return np.maximum(0, np.minimum(seen_times, end_time) - commits.times)


def compute_lags(
    record: CommitRecord,
    observations: Mapping[SourceShard, Sequence[Observation]],
    start_time: float,
    end_time: float,
) -> dict[str, SourceLag]:
    """Return, by source, the lag of the commits since `start_time`. Unseen ones lag until `end_time`."""
    with record.connect() as connection:
        all_commits = [read_commits(connection, table, start_time) for table in TABLES.values()]
    seen_times = {commits.source: find_seen_times(commits, observations) for commits in all_commits}
    windows = {
        commits.source: _find_fanout_windows(commits, seen_times[commits.source])
        for commits in all_commits
        if commits.is_fanout.any()
    }
    lags = {}
    for commits in all_commits:
        seconds = compute_lag_seconds(commits, seen_times[commits.source], end_time)
        masks = {
            source: np.searchsorted(starts, commits.times) > np.searchsorted(ends, commits.times)
            for source, (starts, ends) in windows.items()
        }
        masks["none"] = ~np.any([np.zeros(len(seconds), np.bool_), *masks.values()], axis=0)
        lags[commits.source] = SourceLag(
            summarize_latencies(seconds),
            int(np.isinf(seen_times[commits.source]).sum()),
            seconds[commits.is_fanout].tolist(),
            {name: float(seconds[mask].max(initial=0)) for name, mask in masks.items()},
            {name: compute_lag_rises(commits.times, seconds, *bounds) for name, bounds in windows.items()},
        )
    return lags


def compute_lag_rises(
    times: np.ndarray, lags: np.ndarray, starts: np.ndarray, ends: np.ndarray
) -> list[float]:
    """Return the maximum of `lags` in each window of `times`, minus that in the window just before it."""

    def find_max_lag(start: float, end: float) -> float:
        return float(lags[np.searchsorted(times, start) : np.searchsorted(times, end)].max(initial=0))

    return [
        find_max_lag(start, end) - find_max_lag(2 * start - end, start)
        for start, end in zip(starts, ends, strict=True)
    ]


def _find_fanout_windows(commits: Commits, seen_times: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    starts = commits.times[commits.is_fanout] - _FANOUT_MARGINS[0]
    return starts, np.sort(seen_times[commits.is_fanout]) + _FANOUT_MARGINS[1]
