"""The benchmark's measurements, on inputs whose answer is known."""

import subprocess
import sys

import pyarrow as pa
import pytest
import typer

from crossfeed.cli.testbed import parse_cpu_list
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.record import CommitRecord, annotate_rows
from crossfeed.testbed.runner.lag import Latencies, Observation, SourceLag, compute_lags


@pytest.fixture
def record(tmp_path):
    record = CommitRecord(tmp_path)
    record.append_commit_lsns(0, [])
    for table in TABLES.values():
        record.append_rows(table.name, annotate_rows(pa.table({table.key_column: [0]}), shard=0))
    return record


def append_tier_changes(record, token, committed_at, shard=0, is_fanout=False):
    rows = pa.table({"customer_id": range(len(token))})
    rows = annotate_rows(rows, shard, sequence=1, is_fanout=is_fanout, token=token, committed_at=committed_at)
    record.append_rows("tiers", rows)


def measure_lags(record, observations, start_time, end_time):
    with Oracle(record, {}) as oracle:
        commits = [items.select_since(start_time) for items in oracle.commits.values()]
    return compute_lags(commits, observations, end_time)


def test_lag_ends_at_the_first_position_of_the_same_shard_that_includes_the_commit(record):
    append_tier_changes(record, token=[5, 10, 10], committed_at=[99.0, 101.0, 101.0])
    append_tier_changes(record, token=[11], committed_at=102.0, is_fanout=True)
    append_tier_changes(record, token=[10], committed_at=100.0, shard=1)
    observations = {
        ("crm", 0): [Observation(9, 101.5), Observation(10, 103.0), Observation(20, 109.0)],
        ("crm", 1): [Observation(50, 104.0)],
    }
    lags = measure_lags(record, observations, start_time=100.0, end_time=200.0)
    assert lags["crm"] == SourceLag(
        Latencies(3, 4.0, 7.0, 7.0, 7.0),
        unseen_commit_count=0,
        fanout_seconds=[7.0],
        max_seconds_by_fanout={"crm": 7.0, "none": 4.0},
        rise_seconds_by_fanout={"crm": [7.0]},
    )
    assert lags["erp"].commits.count == 0


def test_rise_in_lag_compares_each_fanout_with_the_time_just_before_it(record):
    times, lags = [50.0, 95.0, 100.0, 105.0, 195.0, 200.0], [9, 2, 1, 5, 3, 1]
    append_tier_changes(record, range(6), times, is_fanout=[time % 100 == 0 for time in times])
    observations = {("crm", 0): [Observation(index, times[index] + lag) for index, lag in enumerate(lags)]}
    assert measure_lags(record, observations, 0.0, 300.0)["crm"].rise_seconds_by_fanout == {"crm": [3, -2]}


def test_commit_that_is_never_seen_lags_until_the_end(record):
    append_tier_changes(record, token=[10, 11], committed_at=[101.0, 102.0])
    append_tier_changes(record, token=[1], committed_at=150.0, shard=1)
    lag = measure_lags(record, {("crm", 0): [Observation(10, 103.0)]}, 100.0, 200.0)["crm"]
    assert lag == SourceLag(
        Latencies(3, 50.0, 98.0, 98.0, 98.0),
        unseen_commit_count=2,
        fanout_seconds=[],
        max_seconds_by_fanout={"none": 98.0},
        rise_seconds_by_fanout={},
    )


def test_cpu_list_accepts_ranges_and_spaces():
    assert parse_cpu_list("0-2, 5,7 - 8") == {0, 1, 2, 5, 7, 8}


@pytest.mark.parametrize("text", ["", "3-1", "a", "1,", "-1", "0-99999999999"])
def test_invalid_cpu_list_is_refused(text):
    with pytest.raises(typer.BadParameter):
        parse_cpu_list(text)


def test_reserved_cpu_is_used_only_by_its_process():
    script = """
import os, subprocess
from crossfeed.testbed.runner.resources import reserve_cpus
owner, other = (subprocess.Popen("cat", stdin=subprocess.PIPE) for _ in range(2))
first, *rest = os.sched_getaffinity(0)
reserve_cpus({owner.pid}, {first})
assert os.sched_getaffinity(owner.pid) == {first}
assert os.sched_getaffinity(other.pid) == os.sched_getaffinity(0) == set(rest or [first])
"""
    subprocess.run([sys.executable, "-c", script], check=True)
