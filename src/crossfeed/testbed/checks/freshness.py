"""The promises about time: the lag of each commit, and what `lag_seconds` and `status` say about it."""

import math
import re
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from crossfeed.testbed.record import Commits
from crossfeed.testbed.runner.history import MAX_LAG_SECONDS, Fault, Read, Violation, sum_clock_skews
from crossfeed.testbed.runner.lag import collect_observations, find_seen_times

STALE_DETECTION_SECONDS = 30.0
"""How long after the storage fails every view must be stale: half of the promised lag."""

_SOURCE_DETECTION_SECONDS = 15.0
"""The same for an unreachable source, for which the manual says about 10 s."""

_LAG_TOLERANCE_SECONDS = 1.0
_MAX_FRESH_LAG_SECONDS = 10.0


class FaultLag(msgspec.Struct, frozen=True):
    """The largest lag during a fault, over the views and sources that `limit_seconds` applies to."""

    name: str
    duration_seconds: float
    recovery_seconds: float
    max_seconds: float
    limit_seconds: float


def measure_lags(
    reads: Sequence[Read], faults: Sequence[Fault], commits: Mapping[str, Commits]
) -> tuple[list[FaultLag], list[Violation]]:
    """Return the lag of each fault and then of the time between faults, and the limits that were exceeded.

    A commit belongs to the faults with the loosest limit among those during which it waited to be seen.
    A commit from before a view's first version lags from that version on, and one that an outage or a
    delay has withheld lags from the end of that.
    """
    periods = [*faults, Fault("no fault", 0, 0)]
    maxima = [0.0] * len(periods)
    violations = []
    for view_name, observations in collect_observations(reads).items():
        sources = {source for source, _ in observations}
        published_at = min(items[0].seen_at for items in observations.values())
        for source in sorted(sources):
            starts = np.maximum(commits[source].times, published_at)
            ends = np.minimum(find_seen_times(commits[source], observations), reads[-1].completed_at)
            masks, limits = _assign_commits(starts, ends, faults), np.zeros(len(starts))
            offers = [
                np.where(mask, _compute_offer_times(starts, fault, source, sources), starts)
                for fault, mask in zip(faults, masks, strict=False)
                if fault.affects_status
            ]
            lags = ends - np.max([starts, *offers], axis=0)
            period_limits = [
                MAX_LAG_SECONDS if period.delayed_source == source else period.max_lag_seconds
                for period in periods
            ]
            for mask, limit in zip(masks, period_limits, strict=True):
                limits[mask] = np.maximum(limits[mask], limit)
            for index, period in enumerate(periods):
                lag = float(lags[masks[index] & (limits == period_limits[index])].max(initial=0))
                if period.delayed_source != source:
                    maxima[index] = max(maxima[index], lag)
                if lag > period_limits[index]:
                    message = f"{period.name}: {view_name} trailed {source} by {lag:.1f} s"
                    violations.append(Violation("freshness", message))
    return [
        FaultLag(
            period.name,
            period.ended_at - period.started_at,
            period.recovery_seconds,
            maximum,
            period.max_lag_seconds,
        )
        for period, maximum in zip(periods, maxima, strict=True)
    ], violations


def check_reported_lags(
    reads: Sequence[Read], commits: Mapping[str, Commits], faults: Sequence[Fault]
) -> Iterator[Violation]:
    indexes = {
        (source, shard): _index_commit_times(source_commits, shard)
        for source, source_commits in commits.items()
        for shard in np.unique(source_commits.shards).tolist()
    }
    for read in reads:
        tolerance = _LAG_TOLERANCE_SECONDS + sum_clock_skews(faults, read.invoked_at, read.completed_at)
        for row in read.rows:
            if row.source_shard not in indexes:
                continue
            positions, oldest_times = indexes[row.source_shard]
            true_lag = read.invoked_at - oldest_times[positions.searchsorted(row.position, "right")]
            claimed_lag = min(row.lag_seconds, _MAX_FRESH_LAG_SECONDS if row.status == "fresh" else math.inf)
            if true_lag > claimed_lag + tolerance:
                yield Violation.from_read("true_lag", read, f"{row} lacks a commit {true_lag:.1f} s old")


def check_statuses(reads: Sequence[Read], faults: Sequence[Fault]) -> Iterator[Violation]:
    """Check each fault of a source or the storage, once it must have been detected. None may overlap."""
    for fault in faults:
        delay = _SOURCE_DETECTION_SECONDS if fault.unreachable_source else STALE_DETECTION_SECONDS
        start_time = fault.started_at + delay
        if not fault.affects_status or start_time >= fault.ended_at:
            continue
        selected = [r for r in reads if r.invoked_at >= start_time and r.completed_at <= fault.ended_at]
        if not any(read.contents for read in selected):
            yield Violation("staleness", f"{fault.name}: no query of a view was answered")
        stopped_versions: dict[str, int] = {}
        for read in selected:
            for message in _find_status_errors(read, fault, stopped_versions):
                yield Violation.from_read("staleness", read, f"{fault.name}: {message}")


def check_delays(
    reads: Sequence[Read], faults: Sequence[Fault], commits: Mapping[str, Commits]
) -> Iterator[Violation]:
    """A run proves nothing about a late log if the pipeline has got the commits in another way."""
    for fault in (item for item in faults if item.delayed_source):
        source_commits = commits[fault.delayed_source or ""]
        starts, lags = source_commits.times, []
        is_delayed = (starts > fault.started_at) & (starts < fault.ended_at - fault.delay_seconds)
        for observations in collect_observations(reads).values():
            if is_delayed.any() and any(source == fault.delayed_source for source, _ in observations):
                lags.append(float((find_seen_times(source_commits, observations) - starts)[is_delayed].max()))
        if lags and max(lags) < fault.delay_seconds - _LAG_TOLERANCE_SECONDS:
            yield Violation("fault_effect", f"{fault.name}: the log was at most {max(lags):.1f} s late")


def _compute_offer_times(starts: np.ndarray, fault: Fault, source: str, view_sources: set[str]) -> np.ndarray:
    """Return from when a view of `view_sources` can apply the commits that waited during `fault`."""
    if fault.stops_all_views or fault.unreachable_source in view_sources:
        return np.full(len(starts), fault.ended_at)
    return np.minimum(starts + fault.delay_seconds * (fault.delayed_source == source), fault.ended_at)


def _assign_commits(starts: np.ndarray, ends: np.ndarray, faults: Sequence[Fault]) -> list[np.ndarray]:
    """Return a mask of each fault's commits, and one of the rest. A recovery gets those of no other fault."""
    no_commits = np.zeros(len(starts), bool)
    masks = [(starts <= fault.ended_at) & (ends >= fault.started_at) for fault in faults]
    is_unassigned = ~np.any([no_commits, *masks], axis=0)
    for mask, fault in zip(masks, faults, strict=True):
        mask |= is_unassigned & (starts > fault.ended_at) & (starts <= fault.recovered_at)
    return [*masks, ~np.any([no_commits, *masks], axis=0)]


def _find_status_errors(read: Read, fault: Fault, stopped_versions: dict[str, int]) -> Iterator[str]:
    for view_name, rows in read.group_rows_by_view().items():
        cut_rows = [row for row in rows if fault.stops_all_views or row.source == fault.unreachable_source]
        if not cut_rows:
            yield from (f"{row} must not be stale" for row in rows if row.status == "stale")
            continue
        yield from (f"{row} must be stale" for row in cut_rows if row.status != "stale")
        if rows[0].version != (version := stopped_versions.setdefault(view_name, rows[0].version)):
            yield f"{view_name} advanced from version {version} to {rows[0].version}"
        contents, source = read.contents, cut_rows[0].source
        if contents and contents.view_name == view_name:
            match = re.search(rf'"{source}".*? (\d+) seconds', "\n".join(contents.warnings))
            min_age = read.invoked_at - fault.started_at - _MAX_FRESH_LAG_SECONDS
            if not match or int(match[1]) < min_age:
                yield f"the warnings {contents.warnings} do not name {source} and its age"


def _index_commit_times(commits: Commits, shard: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the shard's sorted positions, and for each index the oldest commit time from there on."""
    positions, times = commits.positions[commits.shards == shard], commits.times[commits.shards == shard]
    order = positions.argsort()
    return positions[order], np.minimum.accumulate(np.append(times[order], np.inf)[::-1])[::-1]
