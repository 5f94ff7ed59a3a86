"""Changes to validity periods beyond all stored times visit no left row, and views stay exact."""

from random import Random

import pytest

from crossfeed.engine.joins import period_changes
from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.model.changes import Changes, Operation
from crossfeed.planner.periods import find_period_join
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.planner.catalog import plan_sql

pytestmark = pytest.mark.slow

CONDITIONS = [
    "o.at_time::DATE BETWEEN r.first_day AND r.last_day",
    "o.at_time >= r.first_day AND (r.last_day IS NULL OR o.at_time < r.last_day)",
    "o.amount > 1 AND r.first_day <= o.at_time AND coalesce(r.last_day, '9999-12-31') > o.at_time",
    "(o.at_time >= r.first_day OR r.rate = 2) AND o.at_time <= r.last_day AND r.rate < 4",
]
VIEWS = [
    "SELECT o.id, o.amount * r.rate AS cost FROM db.o JOIN db.r ON r.k = o.k AND {}",
    "SELECT o.id, r.rate FROM db.o LEFT JOIN db.r ON r.k = o.k AND {}",
    "SELECT o.id, r.last_day FROM db.o LEFT JOIN db.r ON r.k = o.k AND {}",
    "SELECT o.id FROM db.o LEFT JOIN db.r ON r.k = o.k AND {} WHERE r.last_day IS NULL",
    "SELECT t.v, sum(r.rate) AS total FROM db.o JOIN db.r ON r.k = o.k JOIN db.t ON t.k = r.rate "
    "WHERE {} GROUP BY ALL",
]


def create_tables():
    return LiteralTables(
        o=(
            "id BIGINT; k BIGINT; at_time TIMESTAMP; amount BIGINT",
            10_000,
            "SELECT range, range % 3, TIMESTAMP '2020-01-10' + INTERVAL (range * 5) HOUR, range % 5 "
            "FROM range(40)",
        ),
        r=(
            "id BIGINT; k BIGINT; first_day DATE; last_day DATE; rate BIGINT",
            100,
            "SELECT range, range, '2020-01-01', '2030-01-01', 1 FROM range(2)",
        ),
        t=("id BIGINT; k BIGINT; v BIGINT", 10, "SELECT range, range % 4, range FROM range(6)"),
    )


def generate_day(random):
    return random.choice(["NULL", *(f"'2020-01-{day:02d}'" for day in (1, 5, 10, 14, 18, 19, 25, 30))])


def write_tables(tables, cluster):
    """Replace all rows of each mirror, of which the equal ones have no effect."""
    rows = {(mirror.name, 0): tables.read_rows(mirror) for mirror in cluster.plan.mirrors}
    cluster.apply(
        {
            key: Changes(item, Changes.from_rows(item, Operation.UPSERT).operations, truncate=True)
            for key, item in rows.items()
        }
    )


@pytest.mark.parametrize("condition", CONDITIONS)
@pytest.mark.parametrize("view", VIEWS)
def test_view_is_exact_while_periods_change(view, condition):
    random, tables, sql = Random(view + condition), create_tables(), view.format(condition)
    cluster = tables.load_view(sql, random.randint(1, 2))
    for step in range(25):
        statements = [
            f"INSERT INTO db.r VALUES ({step + 2}, {step % 3}, {generate_day(random)}, "
            f"{generate_day(random)}, {step % 5})",
            f"UPDATE db.r SET last_day = {generate_day(random)} WHERE id % 3 = {step % 3}",
            f"UPDATE db.r SET first_day = {generate_day(random)} WHERE id % 4 = {step % 4}",
            f"UPDATE db.r SET rate = {step % 5} WHERE id % 4 = {step % 4}",
            f"DELETE FROM db.r WHERE id % 5 = {step % 5}",
            f"UPDATE db.o SET at_time = {generate_day(random) if step > 15 else 'NULL'} WHERE id = {step}",
            f"UPDATE db.o SET amount = {step % 4} WHERE id % 7 = {step % 7}",
            f"UPDATE db.t SET v = {step} WHERE id = {step % 6}",
        ]
        for statement in random.sample(statements, 3):
            tables.database.execute(statement)
        write_tables(tables, cluster)
        assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize("is_enabled", [True, False])
@pytest.mark.parametrize("condition", CONDITIONS[:3])
@pytest.mark.parametrize("view", [*VIEWS[:2], VIEWS[-1]])
def test_future_rate_card_visits_no_order(view, condition, is_enabled, monkeypatch):
    tables, sql, probes = create_tables(), view.format(condition), []
    cluster, probe_left = tables.load_view(sql), DeltaJoin._probe_left
    monkeypatch.setattr(period_changes, "IS_ENABLED", is_enabled)
    monkeypatch.setattr(DeltaJoin, "_probe_left", lambda *a, **k: probes.append(1) or probe_left(*a, **k))
    tables.database.execute("UPDATE db.r SET last_day = '2020-01-31'")
    tables.database.execute("INSERT INTO db.r SELECT id + 10, k, '2020-02-01', '2030-01-01', 3 FROM db.r")
    write_tables(tables, cluster)
    assert bool(probes) != is_enabled
    tables.database.execute("UPDATE db.o SET at_time = '2020-02-05' WHERE id < 5")
    write_tables(tables, cluster)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)


@pytest.mark.parametrize(
    "condition",
    [
        "o.at_time::DATE <> r.first_day",
        "day(o.at_time) < r.rate",
        "o.at_time::TIME < r.first_day::TIMESTAMP::TIME",
        "o.at_time::VARCHAR < r.first_day::VARCHAR",
        "o.at_time NOT BETWEEN r.first_day AND r.last_day",
        "(o.at_time < r.first_day OR o.at_time > r.last_day)",
        "o.amount * r.rate > 0 AND o.at_time + INTERVAL 1 DAY < r.first_day",
    ],
)
def test_condition_that_is_not_monotone_has_no_tests(condition):
    plan = plan_sql(VIEWS[1].format(condition), create_tables().descriptions)
    assert find_period_join(plan, plan.view) is None
