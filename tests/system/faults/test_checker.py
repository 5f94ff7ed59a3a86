"""The checker on small histories, each with one known violation or one known near miss."""

import numpy as np
import pytest

from crossfeed.model.errors import ConfigError
from crossfeed.testbed.checks.definitions import check_definitions
from crossfeed.testbed.checks.freshness import check_delays, check_reported_lags, check_statuses, measure_lags
from crossfeed.testbed.checks.reads import check_final_reads, check_monotonic_reads, check_versions
from crossfeed.testbed.checks.subscriptions import check_subscriptions
from crossfeed.testbed.faults.matrix import FaultSpec
from crossfeed.testbed.oracle import BaseOracle
from crossfeed.testbed.record import Commits
from crossfeed.testbed.runner.history import (
    FAILOVER_CLIENT,
    FINAL_CLIENT,
    Contents,
    Definition,
    Fault,
    PositionRow,
    Read,
    SubscribedVersion,
    Subscription,
)

WARNING = 'source "erp" is 50 seconds behind'


def build_read(times, position, *, version=None, generation=1, lag=0, status="fresh", **fields):
    row = PositionRow("freight", version or position, "erp", 0, generation, position, lag, status)
    return Read(fields.pop("client", FAILOVER_CLIENT), 0, *times, [row], **fields)


def build_commits(times):
    """The commit at `times[index]` has the position `index + 1`."""
    count = len(times)
    arrays = np.zeros(count, int), np.arange(1, count + 1), np.array(times, float), np.zeros(count, bool)
    return {"erp": Commits("erp", *arrays, np.ones(count, int))}


def count_violations(violations):
    return len(list(violations))


def test_only_reads_that_do_not_overlap_are_ordered():
    newer = build_read((0, 2), 9)
    assert count_violations(check_monotonic_reads([newer, build_read((1, 3), 8)])) == 0
    assert count_violations(check_monotonic_reads([newer, build_read((2.5, 3), 8)])) == 1


def test_position_may_restart_only_in_a_later_generation():
    first = build_read((0, 1), 9, generation=2)
    for generation, expected_count in ((3, 0), (2, 1)):
        second = build_read((2, 3), 1, version=10, generation=generation)
        assert count_violations(check_monotonic_reads([first, second])) == expected_count


def test_version_must_not_change_in_a_transaction_or_have_two_positions():
    torn = build_read((0, 1), 5, contents=Contents("freight", 6, 0, "0", []))
    assert count_violations(check_versions([torn])) == 1
    assert count_violations(check_versions([build_read((0, 1), 5), build_read((2, 3), 6, version=5)])) == 1


def test_history_must_end_at_the_last_commit():
    final = build_read((0, 1), 5, client=FINAL_CLIENT)
    assert count_violations(check_final_reads([final], {("erp", 0): 5})) == 0
    assert count_violations(check_final_reads([final], {("erp", 0): 6})) == 1
    assert count_violations(check_final_reads([build_read((0, 1), 5)], {("erp", 0): 5})) == 1


@pytest.mark.parametrize(
    ("fault", "expected_lag", "expected_count"),
    [
        (Fault("kill", 10, 12, 10), 11, 1),
        (Fault("kill", 10, 12, 60), 11, 0),
        (Fault("kill", 3, 5, 10, recovery_seconds=5), 11, 1),
        (Fault("cut", 10, 12, 10, unreachable_source="erp"), 8, 0),
        (Fault("cut", 10, 12, 10, unreachable_source="tms"), 11, 1),
    ],
)
def test_commit_just_before_a_fault_counts_against_its_limit(fault, expected_lag, expected_count):
    reads = [build_read((1, 2), 1), build_read((19, 20), 2)]
    lags, violations = measure_lags(reads, [fault], build_commits([0, 9]))
    assert (lags[0].max_seconds, len(violations)) == (expected_lag, expected_count)


@pytest.mark.parametrize("text", ["cut:erp", "blackhole:erp", "kill:all-minio", "delay-log:erp"])
@pytest.mark.parametrize(("committed_at", "deadline"), [(200, 760), (710, 770)])
def test_backlog_must_be_served_within_a_minute_of_the_repair(text, committed_at, deadline):
    faults = FaultSpec.parse(text, 600).build_faults(100, 700, 900)
    for seen_at, expected_count in ((deadline - 1, 0), (deadline + 1, 1)):
        reads = [build_read((1, 2), 1), build_read((seen_at, seen_at), 2)]
        lags, violations = measure_lags(reads, faults, build_commits([0, committed_at]))
        assert min(len(violations), 1) == expected_count
        assert max(lag.max_seconds for lag in lags) == seen_at - deadline + 60


@pytest.mark.parametrize(("seen_at", "expected_count"), [(769, 0), (771, 1)])
def test_delayed_commit_must_be_served_within_a_minute_of_its_delivery(seen_at, expected_count):
    faults = FaultSpec("delay-log", "erp", 600).build_faults(100, 790, 800)
    reads = [build_read((1, 2), 1), build_read((seen_at, seen_at), 2)]
    assert len(measure_lags(reads, faults, build_commits([0, 110]))[1]) == expected_count


def test_commit_that_waits_for_the_next_fault_does_not_count_against_a_recovery():
    faults = [Fault("first", 3, 5, recovery_seconds=5), Fault("second", 10, 12)]
    lags, _ = measure_lags([build_read((1, 2), 1), build_read((19, 20), 2)], faults, build_commits([0, 9]))
    assert [lag.max_seconds for lag in lags] == [0, 11, 0]


def test_commit_that_is_never_seen_lags_until_the_last_read():
    reads = [build_read((1, 2), 1), build_read((99, 100), 1)]
    lags, violations = measure_lags(reads, [], build_commits([0, 9]))
    assert (lags[-1].max_seconds, len(violations)) == (91, 1)


@pytest.mark.parametrize(
    ("lag", "status", "count"), [(91, "lagging", 0), (5, "lagging", 1), (91, "fresh", 1)]
)
def test_reported_lag_must_cover_the_oldest_missing_commit(lag, status, count):
    read = build_read((100, 101), 1, lag=lag, status=status)
    assert count_violations(check_reported_lags([read], build_commits([0, 9]), [])) == count


@pytest.mark.parametrize(("age", "expected_count"), [(9, 0), (12, 1)])
def test_fresh_means_less_than_ten_seconds(age, expected_count):
    read = build_read((9 + age, 9 + age), 1, lag=age)
    assert count_violations(check_reported_lags([read], build_commits([0, 9]), [])) == expected_count


@pytest.mark.parametrize(("ended_at", "expected_count"), [(110, 0), (50, 1)])
def test_clock_skew_excuses_a_wrong_lag_only_while_it_lasts(ended_at, expected_count):
    reads, faults = [build_read((100, 101), 1)], [Fault("skew", 40, ended_at, clock_skew_seconds=-300)]
    assert count_violations(check_reported_lags(reads, build_commits([0, 9]), faults)) == expected_count


@pytest.mark.parametrize(
    ("position", "status", "warnings", "expected_count"),
    [
        (1, "stale", [WARNING], 0),
        (2, "stale", [WARNING], 1),
        (1, "lagging", [WARNING], 1),
        (1, "stale", [], 1),
        (1, "stale", [WARNING.replace("50", "5")], 1),
    ],
)
def test_view_of_an_unreachable_source_must_stop_and_say_so(position, status, warnings, expected_count):
    sample = build_read((50, 51), position, status=status, contents=Contents("freight", 1, 0, "0", warnings))
    reads = [build_read((40, 41), 1, status="stale"), sample]
    faults = [Fault("cut", 0, 60, unreachable_source="erp")]
    assert count_violations(check_statuses(reads, faults)) == expected_count


@pytest.mark.parametrize("text", ["kill", "kill:erp", "cut:worker", "kill:worker:soon", "kill:worker:1:2"])
def test_invalid_fault_is_refused_with_the_choices(text):
    with pytest.raises(ConfigError, match="KIND:TARGET"):
        FaultSpec.parse(text, 30)


@pytest.mark.parametrize(("seen_at", "expected_count"), [(135, 1), (711, 0)])
def test_delay_without_an_effect_fails_the_run(seen_at, expected_count):
    faults = FaultSpec("delay-log", "erp", 600).build_faults(100, 790, 800)
    reads = [build_read((1, 2), 1), build_read((seen_at, seen_at), 2)]
    assert count_violations(check_delays(reads, faults, build_commits([0, 110]))) == expected_count


def test_view_must_be_stale_within_15_seconds_of_a_silent_source():
    reads = [build_read((16, 17), 1, status="lagging", contents=Contents("freight", 1, 0, "0", [WARNING]))]
    assert count_violations(check_statuses(reads, [Fault("blackhole", 0, 60, unreachable_source="erp")])) == 1


class CountingOracle(BaseOracle):
    """The view has as many rows as its position, which ends at 3."""

    commits, compute_answers = {}, None

    def get_last_positions(self):
        return {("erp", 0): 3}

    def compute_checksum(self, view_name, positions):
        return positions["erp", 0], "0"


@pytest.mark.parametrize(
    ("versions", "fields", "expected_text"),
    [
        ([(2, 2, "0"), (3, 3, "0"), (4, 3, "0")], {}, None),
        ([(3, 3, "1")], {}, "differs from the join"),
        ([(1, 1, "0"), (3, 3, "0")], {}, "version 1 goes back"),
        ([(3, 3, "0"), (3, 3, "0")], {}, "version 3 goes back or repeats"),
        ([(3, 3, "0", False)], {}, "adds a removed row"),
        ([(2, 2, "0")], {}, "has not received the last commit"),
        ([(3, 3, "0")], {"is_refused": True}, "cannot be resumed"),
    ],
)
def test_subscriber_must_receive_exact_versions_in_order(versions, fields, expected_text):
    subscription = Subscription(
        "freight", "freight", 0, 0, 2, [SubscribedVersion(*item) for item in versions], **fields
    )
    reads = [build_read((0, 1), position) for position in (1, 2, 3)]
    violations, _ = check_subscriptions([subscription], reads, CountingOracle())
    assert [expected_text in item.message for item in violations] == [True] * bool(expected_text)


@pytest.mark.parametrize(
    ("statement", "fields", "expected_count"),
    [
        ("DROP", {"completed_at": 1, "absent_gateway_indexes": [0, 1]}, 0),
        ("DROP", {"completed_at": 1, "serving_gateway_indexes": [1]}, 1),
        ("CREATE", {"completed_at": 1, "absent_gateway_indexes": [1]}, 1),
        ("CREATE", {}, 1),
    ],
)
def test_statement_must_succeed_and_affect_every_gateway(statement, fields, expected_count):
    first = Definition("view", "CREATE", 0, 1, serving_gateway_indexes=[0, 1])
    violations = check_definitions([first, Definition("view", statement, 0, **fields)], ended_at=200)
    assert count_violations(violations) == expected_count
