"""The further checks of a run on separate machines, each with one known violation and one near miss."""

import msgspec
import numpy as np
import pytest

from crossfeed.testbed.faults.history import Fault, PositionRow, Read
from crossfeed.testbed.faults.wal_retention import WalSample, check_log_release
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.record import CommitRecord, annotate_rows
from crossfeed.testbed.remote.analysts import Answer, Wait, check_answers, check_waits
from crossfeed.testbed.remote.clients import VIEWS
from crossfeed.testbed.remote.egress import EgressSample, check_egress
from crossfeed.testbed.remote.report import check_availability, check_generations
from tests.faults.test_checker import build_commits, build_read, count_violations


@pytest.fixture
def record(tmp_path):
    """Each table gets row N at position N and time N, for N from 1 to 300."""
    record, numbers = CommitRecord(tmp_path), np.arange(1, 301)
    record.append_commit_lsns(0, [(number, number) for number in numbers])
    for name, table in TABLES.items():
        rows = table.render_rows(numbers, np.zeros((len(numbers), len(table.code_names))))
        record.append_rows(name, annotate_rows(rows, 0, numbers, token=numbers, committed_at=numbers * 1.0))
    return record


def test_fault_file_cannot_raise_the_promised_lag():
    text = '{"name": "kill", "started_at": 0, "ended_at": 1, "max_lag_seconds": 61}'
    with pytest.raises(msgspec.ValidationError, match="max_lag_seconds"):
        msgspec.json.decode(text, type=Fault)


@pytest.mark.parametrize(("row_count", "expected_count"), [("7", 0), ("8", 1)])
def test_answer_must_match_its_positions(record, row_count, expected_count):
    rows = [PositionRow("freight", 1, table.source, 0, 1, 7, 0, "fresh") for table in TABLES.values()]
    answer = Answer(
        "count", "SELECT count(*) FROM freight", 0, Read("analyst", 0, 8, 9, rows), [(row_count,)]
    )
    assert count_violations(check_answers([answer], record, VIEWS)) == expected_count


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
def test_recovery_may_catch_up_but_not_reread(record, megabytes, expected_count):
    samples = [
        EgressSample(sampled_at, {"erp": size * 10**6, "tms": 0})
        for sampled_at, size in zip((1, 100, 200, 300), (1, 100, *megabytes), strict=True)
    ]
    _, violations = check_egress(samples, [Fault("first", 100, 110), Fault("second", 200, 210)], record)
    assert len(violations) == expected_count


@pytest.mark.parametrize(("ended_at", "expected_count"), [(100, 1), (250, 0)])
def test_outage_excuses_only_the_wal_from_before_its_end(ended_at, expected_count):
    samples = [WalSample(seconds, seconds, retained_bytes=seconds) for seconds in range(300)]
    faults = [Fault("outage", 50, ended_at, stops_all_views=True)]
    assert count_violations(check_log_release(samples, faults)) == expected_count
