"""Freshness lag: the time from a commit until a SQL client first sees a position that includes it."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.record import Commits
from crossfeed.testbed.runner.history import FAILOVER_CLIENT, Read

_FANOUT_MARGINS = (2.0, 10.0)
"""The seconds before a fan-out's commit, and after it is seen, in which it may delay other commits."""


class Observation(NamedTuple):
    """A position, and the Unix time at which a client first saw it."""

    position: int
    seen_at: float


class Latencies(msgspec.Struct, frozen=True):
    count: int
    p50_seconds: float
    p95_seconds: float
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
    percentiles = np.percentile(seconds, [50, 95, 99, 100], method="higher") if len(seconds) else np.zeros(4)
    return Latencies(len(seconds), *percentiles.tolist())


def collect_observations(reads: Sequence[Read]) -> dict[str, dict[SourceShard, list[Observation]]]:
    """Return, by view, when the failover client first saw each position."""
    views: dict[str, dict[SourceShard, list[Observation]]] = defaultdict(lambda: defaultdict(list))
    for read in reads:
        for row in read.rows if read.client == FAILOVER_CLIENT else ():
            observations = views[row.view_name][row.source_shard]
            if not observations or row.position > observations[-1].position:
                observations.append(Observation(row.position, read.completed_at))
    return views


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
    all_commits: Collection[Commits],
    observations: Mapping[SourceShard, Sequence[Observation]],
    end_time: float,
) -> dict[str, SourceLag]:
    """Return the lag of each source's commits. Unseen ones lag until `end_time`."""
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
