"""The checks that need a commit record or analysts, each with one known violation and one near miss."""

from decimal import Decimal

import msgspec
import numpy as np
import pytest

from crossfeed.testbed.checks.answers import are_rows_equal, check_answers, check_waits
from crossfeed.testbed.checks.checker import check_history
from crossfeed.testbed.checks.egress import check_egress
from crossfeed.testbed.checks.reads import check_availability, check_generations
from crossfeed.testbed.checks.wal_retention import check_log_release
from crossfeed.testbed.freight.tables import TABLES, FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.record import CommitRecord, annotate_rows
from crossfeed.testbed.runner.history import (
    FAILOVER_CLIENT,
    FINAL_CLIENT,
    Answer,
    Contents,
    Fault,
    History,
    PositionRow,
    Read,
    Usage,
    Wait,
    WalSample,
)
from crossfeed.testbed.runner.scenario import Scenario
from tests.system.faults.test_checker import build_commits, build_read, count_violations

SCENARIO = Scenario(size=FreightSize(), load=LoadRates())


@pytest.fixture
def oracle(tmp_path):
    """Each table gets row N at position N and time N, for N from 1 to 300."""
    record, numbers = CommitRecord(tmp_path), np.arange(1, 301)
    record.append_commit_lsns(0, [(number, number) for number in numbers])
    for name, table in TABLES.items():
        rows = table.render_rows(numbers, np.zeros((len(numbers), len(table.code_names))))
        record.append_rows(name, annotate_rows(rows, 0, numbers, token=numbers, committed_at=numbers * 1.0))
    with Oracle(record, SCENARIO.views) as oracle:
        yield oracle


def build_rows(position):
    return [
        PositionRow("freight", position, table.source, 0, 1, position, 0, "fresh")
        for table in TABLES.values()
    ]


@pytest.mark.parametrize(
    ("polled_position", "final_position", "contents_position", "expected_promises"),
    [
        (299, 300, 300, set()),
        (299, 300, 299, {"exact_contents"}),
        (301, 300, 300, {"monotonic_reads"}),
        (298, 299, 299, {"durability"}),
    ],
)
def test_each_kind_of_failure_fails_a_measurement(
    oracle, polled_position, final_position, contents_position, expected_promises
):
    positions = {row.source_shard: row.position for row in build_rows(contents_position)}
    contents = Contents("freight", final_position, *oracle.compute_checksum("freight", positions), [])
    reads = [
        Read(FAILOVER_CLIENT, 0, 400, 401, build_rows(polled_position)),
        Read(FINAL_CLIENT, 0, 900, 901, build_rows(final_position), contents),
    ]
    assert check_history(SCENARIO, History(reads), oracle).violated_promises == expected_promises


def test_fault_file_cannot_raise_the_promised_lag():
    text = '{"name": "kill", "started_at": 0, "ended_at": 1, "max_lag_seconds": 61}'
    with pytest.raises(msgspec.ValidationError, match="max_lag_seconds"):
        msgspec.json.decode(text, type=Fault)


@pytest.mark.parametrize(("row_count", "expected_count"), [("7", 0), ("8", 1)])
def test_answer_must_match_its_positions(oracle, row_count, expected_count):
    answer = Answer(
        "count", "SELECT count(*) FROM freight", 0, Read("analyst", 0, 8, 9, build_rows(7)), [(row_count,)]
    )
    assert count_violations(check_answers([answer], oracle)) == expected_count


def test_answer_sorts_nulls_as_postgresql_does(oracle):
    sql = "SELECT nullif(order_id, 3) FROM freight ORDER BY 1 DESC LIMIT 1"
    answer = Answer("top", sql, 0, Read("analyst", 0, 8, 9, build_rows(7)), [(None,)])
    assert count_violations(check_answers([answer], oracle)) == 0


@pytest.mark.parametrize(
    ("row", "is_equal"),
    [
        (("gold", "0", "0.33333333333333333333"), True),
        (("gold", "0.0000000000001", "0.33333333333333333333"), False),
        (("gold", "0", "0.333333"), False),
        (("gold", "0", None), False),
        ((None, "0", "0.33333333333333333333"), False),
    ],
)
def test_answer_may_differ_only_in_scale_and_in_the_rounding_of_doubles(row, is_equal):
    expected = [("gold", Decimal("0.00"), 1 / 3), (None, None, None)]
    assert are_rows_equal(expected, [(None, None, None), row]) == is_equal


@pytest.mark.parametrize(
    ("position", "called_at", "skew_seconds", "expected_count"),
    [(1, 30, 0, 0), (2, 0, 300, 1), (None, 19, 0, 0), (None, 21, 0, 1), (None, 21, 300, 0)],
)
def test_read_after_a_wait_must_have_the_commit(position, called_at, skew_seconds, expected_count):
    wait = Wait("erp", position, called_at, build_read((31, 32), 1))
    faults = [Fault("skew", 0, 40, clock_skew_seconds=skew_seconds)]
    assert count_violations(check_waits([wait], build_commits([10, 20]), faults)) == expected_count


def test_only_a_fault_excuses_an_error_or_a_stale_view():
    reads = [Read("analyst", 0, 10, 11, error="refused"), build_read((10, 11), 1, status="stale")]
    assert count_violations(check_availability(reads, [Fault("kill", 0, 5, recovery_seconds=4)])) == 2
    assert count_violations(check_availability(reads, [Fault("kill", 0, 5, recovery_seconds=6)])) == 0


def test_new_generation_counts_as_a_reload():
    reads = [build_read((1, 2), 1), build_read((3, 4), 2), build_read((5, 6), 3, generation=2)]
    assert [count_violations(check_generations(reads[:count])) for count in (2, 3)] == [0, 1]


@pytest.mark.parametrize(("megabytes", "expected_count"), [((210, 310), 0), ((150, 300), 0), ((220, 320), 1)])
def test_recovery_may_catch_up_but_not_reread(oracle, megabytes, expected_count):
    samples = [
        Usage(sampled_at, {"erp": size * 10**6, "tms": 0})
        for sampled_at, size in zip((1, 100, 200, 300), (1, 100, *megabytes), strict=True)
    ]
    faults = [Fault("first", 100, 110), Fault("second", 200, 210)]
    _, violations = check_egress(samples, faults, oracle.commits)
    assert len(violations) == expected_count


@pytest.mark.parametrize(("ended_at", "expected_count"), [(100, 1), (250, 0)])
def test_outage_excuses_only_the_wal_from_before_its_end(ended_at, expected_count):
    samples = [WalSample(seconds, seconds, retained_bytes=seconds) for seconds in range(300)]
    faults = [Fault("outage", 50, ended_at, stops_all_views=True)]
    assert count_violations(check_log_release(samples, faults)) == expected_count
