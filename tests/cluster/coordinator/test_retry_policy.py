"""Seeded simulations of one version on hundreds of workers, whose attempts `retry_policy` abandons."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import pytest

from crossfeed.cluster.coordinator.steps.retry_policy import (
    AttemptProgress,
    estimate_reload_seconds,
    get_retry_delay,
    get_sample_interval,
    get_straggler_timeout,
    is_demotion_useful,
)
from crossfeed.cluster.transport.messages import ReplicaActivity

WORKER_COUNT, TICK_SECONDS, ROUND_COUNT = 256, 0.05, 4
PROBE_SECONDS, DEMOTION_SECONDS, TYPICAL_DELAY, MAX_SECONDS = 1.5, 20.0, 0.05, 1000.0
SEEDS = range(5)


@dataclass
class Simulation:
    """Range `i` has its primary on worker `i`, and its standby on the next one.

    Attributes:
        get_speeds: Returns each worker's share of its CPU at a time.
        work_seconds: The CPU time of each range, in `ROUND_COUNT` rounds that wait for all ranges.
        wait_seconds: The time in which no range computes, as while the object store is slow.
        can_probe: Whether probes see a low speed.
    """

    seed: int
    get_speeds: Callable[[float], np.ndarray]
    work_seconds: np.ndarray
    wait_seconds: float = 0.0
    has_standbys: bool = True
    can_probe: bool = True
    now: float = 0.0
    abandoned_count: int = 0

    def run_version(self):
        self.random = np.random.default_rng(self.seed)
        self.demoted_until, self.delays = np.full(WORKER_COUNT, -1.0), np.ones(WORKER_COUNT)
        while not self.run_attempt():
            self.abandoned_count += 1
            self.now += get_retry_delay(self.abandoned_count) + 0.3
        return self.now

    def run_attempt(self):
        """A tenth of the samples is lost, and a tenth is overtaken by a later one."""
        indexes, started_at, searched_at = np.arange(WORKER_COUNT), self.now, None
        hosts = (indexes + (self.demoted_until > self.now)) % WORKER_COUNT
        progress, interval = AttemptProgress(self.abandoned_count), get_sample_interval(WORKER_COUNT)
        progress.start_step(WORKER_COUNT)
        times, samples, sampled_at = np.zeros((2, WORKER_COUNT)), [np.zeros((2, WORKER_COUNT))], self.now
        for _ in range(ROUND_COUNT):
            remaining, waiting = self.work_seconds / ROUND_COUNT, self.wait_seconds / ROUND_COUNT
            while (is_busy := remaining > 0).any() or (waiting := waiting - TICK_SECONDS) > 0:
                speeds = self.get_speeds(self.now)
                cpu_seconds = TICK_SECONDS * speeds[hosts] * is_busy
                range_counts = np.bincount(hosts, is_busy, WORKER_COUNT)[hosts]
                remaining = remaining - cpu_seconds / np.maximum(range_counts, 1)
                times += TICK_SECONDS * is_busy, cpu_seconds
                self.now += TICK_SECONDS
                assert self.now < MAX_SECONDS
                if searched_at is not None and self.now >= searched_at + PROBE_SECONDS:
                    self.demote_workers(np.maximum(speeds, self.get_speeds(searched_at)))
                    searched_at = None
                if not self.has_standbys or self.now < sampled_at + interval:
                    continue
                samples, sampled_at = [samples[-1], times.copy()], self.now
                draws = self.random.random(WORKER_COUNT)
                busy_times, cpu_times = np.where(draws > 0.9, *samples).tolist()
                activities = [
                    ReplicaActivity(busy, cpu_seconds=cpu) if draw > 0.1 else None
                    for busy, cpu, draw in zip(busy_times, cpu_times, draws, strict=True)
                ]
                progress.record_sample(self.now - started_at, activities)
                if progress.excess_seconds and searched_at is None:
                    searched_at = self.now
                demoted = hosts[self.demoted_until[hosts] > self.now]
                if any(progress.is_retry_faster(delay) for delay in self.delays[demoted]):
                    return False
                stalled = progress.find_stalled_range(get_straggler_timeout(0, self.abandoned_count))
                if stalled is not None:
                    self.demoted_until[hosts[stalled]] = self.now + DEMOTION_SECONDS
                    return False
        return True

    def demote_workers(self, speeds):
        delays = 1 - speeds + TYPICAL_DELAY + self.random.uniform(-0.05, 0.15, WORKER_COUNT)
        for index in np.flatnonzero(speeds < 1) if self.can_probe else ():
            if is_demotion_useful(delays[index], float(np.median(delays))):
                self.demoted_until[index], self.delays[index] = self.now + DEMOTION_SECONDS, delays[index]


def create_noise(seed, lost_share, noisy_count=8, burst_seconds=4.0):
    draws = np.random.default_rng(seed).random((round(MAX_SECONDS / burst_seconds), WORKER_COUNT))
    speeds = 1 - lost_share * (draws < noisy_count / WORKER_COUNT)
    return lambda now: speeds[int(now / burst_seconds)]


def create_fault(speed, start=0.0):
    return lambda now: np.where((np.arange(WORKER_COUNT) == 7) & (now >= start), speed, 1.0)


def create_work(seed, seconds):
    return seconds * np.random.default_rng(seed).uniform(0.8, 1.2, WORKER_COUNT)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("lost_share", [0.4, 0.5])
@pytest.mark.parametrize(("work_seconds", "wait_seconds"), [(0.3, 0), (8, 0), (30, 0), (1, 7)])
def test_moderate_noise_abandons_nothing(seed, lost_share, work_seconds, wait_seconds):
    simulation = Simulation(
        seed, create_noise(seed, lost_share), create_work(seed, work_seconds), wait_seconds
    )
    simulation.run_version()
    assert simulation.abandoned_count == 0


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("lost_share", [0.7, 0.9, 1.0])
@pytest.mark.parametrize("work_seconds", [0.3, 2, 8, 30])
def test_severe_noise_that_never_ends_causes_few_retries(seed, lost_share, work_seconds):
    arguments = (seed, create_noise(seed, lost_share), create_work(seed, work_seconds))
    simulation = Simulation(*arguments)
    assert simulation.run_version() < 2 * Simulation(*arguments, has_standbys=False).run_version() + 10
    assert simulation.abandoned_count <= 3


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("can_probe", [True, False])
@pytest.mark.parametrize("speed", [0.0, 0.02])
def test_stopped_worker_costs_under_ten_seconds(seed, can_probe, speed):
    simulation = Simulation(seed, create_fault(speed), create_work(seed, 0.3), can_probe=can_probe)
    assert simulation.run_version() < 10 and simulation.abandoned_count == 1


@pytest.mark.parametrize(("start", "expected_count"), [(0, 1), (19, 0)])
def test_slow_worker_is_left_early_in_a_large_step_but_not_near_its_end(start, expected_count):
    simulation = Simulation(0, create_fault(0.1, start), np.full(WORKER_COUNT, 20.0))
    assert simulation.run_version() < 60 and simulation.abandoned_count == expected_count


def test_worker_that_stops_late_in_a_large_step_is_left():
    assert Simulation(0, create_fault(0.0, 19), np.full(WORKER_COUNT, 20.0)).run_version() < 100


@pytest.mark.parametrize("speed", [1.0, 0.6])
def test_range_with_all_the_work_is_not_left(speed):
    simulation = Simulation(0, create_fault(speed), np.where(np.arange(WORKER_COUNT) == 7, 60.0, 0.05))
    simulation.run_version()
    assert simulation.abandoned_count == 0 and simulation.demoted_until.max() < 0


def test_earlier_steps_and_a_reload_count_in_the_cost_of_a_retry():
    def find_abandonment_time(earlier_seconds, reload_seconds):
        progress = AttemptProgress()
        progress.start_step(2)
        progress.finish_step(earlier_seconds)
        progress.start_step(2, reload_seconds)
        for seconds in range(1, 1000):
            progress.record_sample(seconds, [None, None])
            if progress.is_retry_faster(probe_delay=1.0):
                break
        return seconds

    assert find_abandonment_time(0, 0) == 1
    assert 10 < find_abandonment_time(10, 0) < find_abandonment_time(10, estimate_reload_seconds(10**7)) < 60


def test_retries_are_ever_later_up_to_a_limit():
    assert [get_retry_delay(count) for count in (1, 2, 3, 4, 10**6)] == [0.1, 0.2, 0.4, 0.8, 0.8]
