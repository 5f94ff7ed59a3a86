"""Seeded simulations of a group whose source `tms` has a backlog, while `erp` has steady traffic."""

import random
from collections import deque
from dataclasses import dataclass

import pytest

from crossfeed.cluster.coordinator.steps.version_budget import LogCursor, LogSpan, PendingLog, VersionBudget
from crossfeed.storage.records import ShardId

BATCH_SECONDS, BACKLOG_AT = 0.2, 60.0


@dataclass
class Group:
    """A version takes `fixed_seconds`, and a second for each `bytes_per_second`, within 20%.

    `backlog_fixed_seconds` is added if it reads the backlog, or with `is_rising` the share of that which has
    been read. From `BACKLOG_AT` on, `late_fixed_seconds` is added.
    """

    range_count: int
    shard_count: int
    bytes_per_second: float
    steady_share: float
    fixed_seconds: float
    backlog_fixed_seconds: float = 0.0
    late_fixed_seconds: float = 0.0
    is_rising: bool = False

    def measure_lags(self, seed, backlog_seconds, span_seconds=0.1, end=240.0):
        """Return each source's highest lag. The backlog's bytes take `backlog_seconds`, in equal spans."""
        generator, budget, lags = random.Random(seed), VersionBudget(), {"erp": 0.0, "tms": 0.0}
        steady_size = round(self.steady_share * self.bytes_per_second * BATCH_SECONDS / self.shard_count)
        logs = {ShardId(name, shard): deque() for name in lags for shard in range(self.shard_count)}
        sequences, now, batch_count = dict.fromkeys(logs, 0), 0.0, 0
        for index in range(round(backlog_seconds / span_seconds)):
            size = round(span_seconds * self.bytes_per_second)
            logs[ShardId("tms", index % self.shard_count)].append((BACKLOG_AT, size))
        while now < end:
            while batch_count * BATCH_SECONDS <= now:
                for shard in range(self.shard_count):
                    logs[ShardId("erp", shard)].append((batch_count * BATCH_SECONDS, steady_size))
                batch_count += 1
            pending = {
                LogCursor(key, sequences[key]): PendingLog(
                    [LogSpan(sequences[key] + i + 1, size) for i, (at, size) in enumerate(log) if at <= now]
                )
                for key, log in logs.items()
            }
            ends, read = budget.choose_ends(pending, self.range_count, now), []
            for cursor, log in pending.items():
                count = ends.get(cursor, cursor.sequence + len(log.spans)) - cursor.sequence
                sequences[cursor.shard_id] += count
                read += [(cursor.shard_id.source, *logs[cursor.shard_id].popleft()) for _ in range(count)]
            seconds = self.fixed_seconds + sum(size for _, _, size in read) / self.bytes_per_second
            if any(name == "tms" for name, _, _ in read):
                read_share = sequences[ShardId("tms", 0)] * span_seconds / backlog_seconds
                seconds += self.backlog_fixed_seconds * (read_share if self.is_rising else 1)
            seconds = (seconds + self.late_fixed_seconds * (now >= BACKLOG_AT)) * generator.uniform(0.8, 1.2)
            budget.record_version(seconds)
            for name, registered_at, _ in read:
                lags[name] = max(lags[name], now + seconds - registered_at)
            now += max(seconds, BATCH_SECONDS)
        for key, log in logs.items():
            lags[key.source] = max(lags[key.source], now - log[0][0] if log else 0.0)
        return lags


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("backlog_seconds", [15, 100])
@pytest.mark.parametrize(
    "group",
    [
        pytest.param(Group(3, 1, 4e6, 0.001, 0.05), id="3 workers"),
        pytest.param(Group(3, 2, 40e6, 0.1, 0.1), id="cheap views"),
        pytest.param(Group(128, 122, 30e6, 0.05, 0.35), id="128 workers"),
    ],
)
def test_backlog_delays_no_other_source_and_drains_at_nearly_full_speed(seed, backlog_seconds, group):
    lags = group.measure_lags(seed, backlog_seconds)
    assert lags["erp"] < (5 if backlog_seconds < 30 else 10), "versions grow near the deadline"
    assert lags["tms"] < 1.5 * backlog_seconds / (1 - group.steady_share) + 2


def test_one_slow_version_does_not_lift_the_limit():
    budget, spans = VersionBudget(), [LogSpan(index + 1, 4 << 20) for index in range(100)]
    first, second = (LogCursor(ShardId("tms", 0), sequence) for sequence in (0, 1))
    assert budget.choose_ends({first: PendingLog(spans)}, 128, 0.0) == {first: 1}
    budget.record_version(5.0)
    assert budget.choose_ends({second: PendingLog(spans[1:])}, 128, 5.0)[second] <= 4


def test_shards_take_turns_if_one_span_of_each_would_be_too_much():
    lags = Group(128, 60, 30e6, 0.05, 0.35).measure_lags(0, backlog_seconds=30, span_seconds=0.5)
    assert lags["erp"] < 6 and lags["tms"] < 50


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fixed_seconds", [1, 2, 4])
def test_backlog_whose_versions_have_a_high_fixed_cost_ends_within_the_promise(seed, fixed_seconds):
    assert Group(3, 1, 4e6, 0.001, 0.05, fixed_seconds).measure_lags(seed, 25)["tms"] < 60


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("fixed_seconds", "backlog_seconds"), [(3, 3), (6, 6), (9, 10), (13, 15)])
def test_backlog_whose_fixed_cost_rises_ends_within_the_promise(seed, fixed_seconds, backlog_seconds):
    group = Group(3, 1, 60e6 / backlog_seconds, 0.001, 0.05, fixed_seconds, is_rising=True)
    assert group.measure_lags(seed, backlog_seconds, backlog_seconds / 19)["tms"] < 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step is common to all views of its group")
def test_backlog_whose_every_part_takes_six_seconds_delays_no_other_source():
    assert Group(3, 1, 10e6, 0.001, 0.05, backlog_fixed_seconds=6).measure_lags(0, 6)["erp"] < 5


@pytest.mark.parametrize("steady_share", [0.1, 0.5])
def test_store_that_becomes_slow_creates_no_backlog(steady_share):
    lags = Group(3, 1, 8e6, steady_share, 0.1, late_fixed_seconds=3).measure_lags(0, 0)
    assert lags["erp"] < 2.6 * 3.1 / (1 - steady_share)


@pytest.mark.parametrize("steady_share", [0.1, 0.5, 0.7])
def test_group_whose_versions_always_exceed_the_target_keeps_up(steady_share):
    assert Group(3, 1, 8e6, steady_share, 3).measure_lags(0, 0, end=900)["erp"] < 45


def test_retry_reads_less_than_the_attempt_before_it():
    cursor, budget = LogCursor(ShardId("tms", 0), 0), VersionBudget()
    logs = {cursor: PendingLog([LogSpan(index + 1, 10_000) for index in range(500)])}
    assert [budget.choose_ends(logs, 4, 0.0, count)[cursor] for count in range(3)] == [104, 52, 26]
