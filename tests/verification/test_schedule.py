import random
from types import SimpleNamespace

import pytest

from crossfeed.storage.records import ShardId
from crossfeed.storage.verification_record import CheckState, VerificationRecord
from crossfeed.verification import schedule
from crossfeed.verification.schedule import SECONDS_PER_DAY, Check

START_TIME = 1e9
VIEW = SimpleNamespace(name="view")


def build_check(table_name, shard=0):
    mirror = SimpleNamespace(table=SimpleNamespace(label=table_name))
    return Check(f"{table_name}/{shard}", VIEW, mirror, ShardId("erp", shard))


def add_attempts(record, checks, **fields):
    for check in checks:
        record = schedule.add_attempt(record, check, CheckState(START_TIME, **fields))
    return record


@pytest.mark.parametrize("seed", range(5))
def test_each_shard_keeps_its_budget_and_compares_every_table(seed):
    generator, record, day_count = random.Random(seed), VerificationRecord(), 20
    checks = [build_check(name, shard) for name in "abcd" for shard in range(2)]
    usages = {check.key: generator.choice([0.001, 0.3, 1.0]) for check in checks}
    attempts = []
    for hour in range(24 * day_count):
        now = START_TIME + 3600 * hour
        for check in schedule.list_due_checks(record, checks, 1800, now):
            record = schedule.add_attempt(record, check, CheckState(now, now, usages[check.key]))
            attempts.append(check)
    for shard in range(2):
        keys = [check.key for check in attempts if check.shard_id.shard == shard]
        counts = [keys.count(f"{name}/{shard}") for name in "abcd"]
        assert sum(map(usages.get, keys)) <= day_count + 1
        assert min(counts) >= max(max(counts) - 1, day_count // 5)


def test_only_an_unfinished_comparison_is_repeated_before_the_interval():
    checks = [build_check("a", shard) for shard in range(3)]
    record = add_attempts(VerificationRecord(), checks[:1], verified_at=START_TIME)
    record = add_attempts(add_attempts(record, checks[1:2], error="timeout"), checks[2:], is_running=True)
    for delay, expected in ((599, []), (600, checks[1:]), (SECONDS_PER_DAY, checks)):
        assert schedule.list_due_checks(record, checks, SECONDS_PER_DAY, START_TIME + delay) == expected


def test_repair_waits_for_all_comparisons_is_charged_and_is_not_repeated():
    checks = [build_check("a"), build_check("b")]
    record = add_attempts(VerificationRecord(), checks[:1], difference="1 row", usage=0.25)
    assert not schedule.needs_repair(record, checks)
    assert not schedule.needs_repair(add_attempts(record, checks[1:], error="over the budget"), checks)
    record = add_attempts(record, checks[1:], verified_at=START_TIME, usage=0.5)
    assert schedule.needs_repair(record, checks)
    record = schedule.summarize_checks(schedule.add_repair(record, checks, START_TIME), checks)
    assert record.available_at == {ShardId("erp", 0).key: START_TIME + 1.25 * SECONDS_PER_DAY}
    assert not schedule.needs_repair(record, checks)
    record = schedule.summarize_checks(add_attempts(record, checks, verified_at=START_TIME), checks)
    assert schedule.needs_repair(add_attempts(record, checks[:1], difference="1 row"), checks)


def test_table_is_verified_only_when_every_shard_is():
    checks = [build_check("a", shard) for shard in range(2)]
    record = add_attempts(VerificationRecord(), checks[:1], verified_at=5.0)
    assert [item.verified_at for item in schedule.summarize_checks(record, checks).tables] == [None]
    record = add_attempts(record, checks[1:], verified_at=7.0)
    assert [item.verified_at for item in schedule.summarize_checks(record, checks).tables] == [5.0]
