"""Views that read the clock, against DuckDB with the time of each version as a constant."""

import re
from random import Random

import duckdb
import pytest

from crossfeed.engine.joins.bounds import TermBounds
from crossfeed.engine.operators.threshold import ThresholdOperator
from crossfeed.model.changes import Changes
from crossfeed.model.clock import CLOCK_DESCRIPTION, CLOCK_SOURCE
from crossfeed.model.errors import ConfigError
from crossfeed.model.operations import Threshold
from crossfeed.planner.rules import join_clock
from crossfeed.sources.clock import build_clock_rows
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_windows import ChangingTables
from tests.engine.reference import assert_verification_passes
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import create_describer, plan_sql

pytestmark = pytest.mark.slow

HOUR = 3600 * 10**6
START_TIME = 1_706_572_800 * 10**6  # 2024-01-30, the first time in `ChangingTables`.

CONDITIONS = [
    "{t}.moment {op} now()",
    "now() - INTERVAL 3 DAY {op} {t}.day",
    "{t}.day {op} (now() - INTERVAL 5 DAY)::DATE",
    "{t}.moment::DATE + 2 {op} current_date",
    "current_date - {t}.day {op} 3",
    "-6 {op} {t}.day - today()",
    "now() - {t}.moment {op} INTERVAL 34 HOUR",
    "{t}.moment - current_timestamp {op} INTERVAL '1 month -13 days'",
    "{t}.moment - now() {op} INTERVAL '1 year -343 days'",
    "localtimestamp - {t}.day {op} INTERVAL '-2 days'",
    "date_diff('day', {t}.moment, now()) {op} 4",
    "date_diff('hour', now(), {t}.moment) {op} 17",
    "date_diff('month', {t}.day, current_date) {op} 0",
    "{t}.moment BETWEEN now() - INTERVAL 1 WEEK AND now()",
    "current_date NOT BETWEEN {t}.day AND {t}.moment",
    "{t}.n {op} nullif(day(now()) % 7, 3)",
    "{t}.d {op} hour(now()) / 10",
    "{t}.name {op} strftime(now(), '%a')",
    "{t}.day + {t}.k {op} greatest({t}.day, current_date)",
    "len(list_filter({t}.tags, lambda x: x {op} day(now()))) > 0",
    "TRY(({t}.tiny + 200::UTINYINT) {op} 200 + day(now()))",
    "dayofweek(current_date) {op} 3",
]
VIEWS = [
    "SELECT id FROM db.a WHERE {a}",
    "SELECT id, {a} AS x, now(), current_date, now() - moment AS age FROM db.a WHERE k < 2",
    "SELECT a.id, b.id AS x FROM db.a, db.b WHERE ({a} OR {b}) AND a.n = b.n",
    "SELECT a.id, b.id AS x, {b} AS y FROM db.a LEFT JOIN db.b ON a.n = b.id AND {a} AND {b2}",
    "SELECT a.id, b.id AS x FROM db.a FULL JOIN (FROM db.b WHERE {b}) b ON a.n = b.n AND {a}",
    "SELECT a.id FROM db.a JOIN db.b ON a.n = b.id WHERE greatest(a.moment, b.moment) < now() AND {b}",
    "SELECT a.id, b.id AS x FROM db.a {kind} JOIN db.b ON least(a.day, current_date) = b.day AND {b}",
    "SELECT CASE WHEN {a} THEN 1 WHEN {a2} THEN 2 END AS x, count(*) AS c FROM db.a GROUP BY 1",
    "SELECT k, sum(d) FILTER ({a}) AS x, max(now()) - max(moment) AS y FROM db.a GROUP BY k",
    "SELECT count(*) AS c, today() FROM db.a WHERE {a} HAVING max(moment) > now()",
    "SELECT id FROM db.a WHERE NOT EXISTS (FROM db.b WHERE b.n = a.n AND {b})",
    "SELECT id, (SELECT max(b.n) FROM db.b WHERE b.k = a.k AND ({b} OR {a})) AS x FROM db.a",
    "SELECT id, lag(day, 1, current_date) OVER (PARTITION BY {a} ORDER BY id) AS x FROM db.a",
    "SELECT id, sum(n) OVER (ORDER BY id ROWS day(now()) PRECEDING) AS x FROM db.a WHERE {a}",
    "SELECT id FROM db.a WHERE {a} ORDER BY abs(day - current_date), id LIMIT 4",
    "SELECT id FROM (SELECT *, now() - moment AS age FROM db.a) a WHERE age > INTERVAL 1 DAY OR {a}",
    "SELECT id, now() AS x FROM db.a WHERE {a} UNION SELECT id, moment FROM db.b WHERE {b}",
    "SELECT s.d, a.id FROM generate_series(DATE '2024-01-20', current_date, INTERVAL 1 DAY) s(d) "
    "LEFT JOIN db.a ON a.day = s.d AND {a}",
]


def generate_view(random, template):
    conditions = {
        name: f"({random.choice(CONDITIONS)})".format(
            t=name[0], op=random.choice(["<", "<=", ">", ">=", "=", "<>"])
        )
        for name in ("a", "a2", "b", "b2")
    }
    return template.format(kind=random.choice(["", "LEFT", "RIGHT"]), **conditions)


def substitute_time(sql, microseconds):
    now = f"make_timestamptz({microseconds})"
    sql = re.sub(r"current_date|today\(\)", f"{now}::DATE", sql).replace(
        "localtimestamp", f"{now}::TIMESTAMP"
    )
    return re.sub(r"now\(\)|current_timestamp", now, sql)


class ClockedTables:
    """Adds the clock to `tables`."""

    def __init__(self, tables, sql):
        self.tables, self.sql, self.time = tables, sql, START_TIME
        self.descriptions = [*tables.descriptions, CLOCK_DESCRIPTION]
        self.plan = plan_sql(sql, self.descriptions)

    def read_rows(self, mirror, shard=0):
        is_clock = mirror.table.source == CLOCK_SOURCE
        return build_clock_rows(mirror.table, self.time) if is_clock else self.tables.read_rows(mirror)

    def build_upserts(self, source_name=None):
        mirrors = [item for item in self.plan.mirrors if source_name in (None, item.table.source)]
        return {(item.name, 0): Changes.from_rows(self.read_rows(item)) for item in mirrors}

    def compute_expected_rows(self):
        return self.tables.compute_expected_rows(substitute_time(self.sql, self.time))


@pytest.mark.parametrize("seed", range(2 * len(VIEWS)))
def test_random_view_is_exact_at_every_tick(seed, tmp_path, monkeypatch):
    random = Random(seed)
    monkeypatch.setattr(join_clock, "USES_THRESHOLDS", seed % 10 > 0)
    print(sql := generate_view(random, VIEWS[seed % len(VIEWS)]))
    view = ClockedTables(ChangingTables(random, 30), sql)
    cluster = RestartableCluster(view.plan, random.randint(1, 3), random)
    cluster.apply(view.build_upserts())
    for _ in range(10):
        changes = view.tables.change_tables(view.plan) if random.random() < 0.5 else {}
        view.time += random.choice([0, 1, -1, 17 * HOUR, 17 * HOUR, 24 * HOUR, 170 * HOUR, -51 * HOUR])
        changes |= view.build_upserts(CLOCK_SOURCE)
        if random.random() < 0.1:
            cluster.run_step(dict(changes))
            cluster.roll_back()
        if random.random() < 0.1:
            cluster.restart_workers(random.randint(1, 4))
        cluster.apply(changes)
        assert count_view_rows(cluster) == view.compute_expected_rows(), sql
    describe_table = create_describer(view.descriptions)
    assert_verification_passes(cluster, {"report": sql}, describe_table, view.read_rows, tmp_path)


def load_hourly_rows(sql):
    rows = "SELECT range, TIMESTAMPTZ '2024-01-01' + INTERVAL (range) HOUR AS t, t::DATE FROM range(5000)"
    tables = LiteralTables(t=("id BIGINT; moment TIMESTAMP WITH TIME ZONE; day DATE", 10**9, rows))
    view = ClockedTables(tables, sql)
    cluster = LocalCluster(view.plan, 1)
    cluster.apply(view.build_upserts())
    return view, cluster


@pytest.mark.parametrize(
    ("condition", "hour_count", "expected_row_count"),
    [
        ("moment < now()", 3, 3),
        ("now() - moment > INTERVAL 2 DAY", 3, 3),
        ("day >= (now() - INTERVAL 9 DAY)::DATE", 3, 0),
        ("current_date - day <= 10", 25, 24),
        ("(current_date - day)::INT <= 10", 25, 24),
        ("timezone('Asia/Tokyo', now() - INTERVAL 1 DAY) - moment::TIMESTAMP > INTERVAL 2 DAY", 3, 3),
        ("date_diff('day', moment, now()) > 10", 25, 24),
    ],
)
def test_tick_visits_only_the_rows_that_change(condition, hour_count, expected_row_count, monkeypatch):
    view, cluster = load_hourly_rows(f"SELECT {condition} AS x, count(*) AS c FROM db.t GROUP BY 1")
    row_counts, match_rows = [], ThresholdOperator._match_rows

    def count_rows(operator, entries):
        row_counts.append(len(entries))
        return match_rows(operator, entries)

    monkeypatch.setattr(ThresholdOperator, "_match_rows", count_rows)
    view.time += hour_count * HOUR
    cluster.apply(view.build_upserts(CLOCK_SOURCE))
    assert any(isinstance(stage, Threshold) for stage in view.plan.stages)
    assert sum(row_counts) == expected_row_count
    assert count_view_rows(cluster) == view.compute_expected_rows()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, now() AS loaded_at, current_date - day AS age FROM db.t",
        "SELECT date_diff('day', moment, now()) AS age, count(*) AS c FROM db.t GROUP BY 1",
    ],
)
def test_tick_within_a_day_rewrites_no_row_of_the_table(sql):
    view, cluster = load_hourly_rows(sql)
    view.time += HOUR
    results = cluster.run_step(view.build_upserts(CLOCK_SOURCE))
    assert max(delta.inserted.num_rows for result in results for delta in result.deltas.values()) == 1


@pytest.mark.parametrize(
    "value", ["now() - moment", "extract(day FROM now() - moment) + 1", "date_diff('hour', day, now())"]
)
def test_tick_checks_no_row_for_a_difference_of_times(value, monkeypatch):
    view, cluster = load_hourly_rows(f"SELECT id, {value} AS age FROM db.t")
    assert view.plan.binding.safety_condition is not None
    monkeypatch.setattr(TermBounds, "record_checked_rows", lambda *_: pytest.fail("rows were checked"))
    view.time += HOUR
    cluster.apply(view.build_upserts(CLOCK_SOURCE))
    assert count_view_rows(cluster) == view.compute_expected_rows()


def test_difference_from_an_infinite_time_blocks_the_view():
    view, cluster = load_hourly_rows("SELECT id, now() - moment AS age FROM db.t")
    view.tables.database.execute("UPDATE db.t SET moment = 'infinity' WHERE id = 3")
    cluster.apply(view.build_upserts())
    assert "id = 3" in cluster.errors.describe_blocking()


def test_column_hides_the_keyword_of_its_name():
    tables = LiteralTables(t=("id BIGINT; localtime INTEGER", 1, "VALUES (1, 7)"))
    assert count_view_rows(tables.load_view("SELECT localtime FROM db.t")) == {(7,): 1}


@pytest.mark.parametrize(
    "value",
    [
        "quantile_disc(id, day(now()) / 31) OVER ()",
        "age(moment)",
    ],
)
def test_time_is_never_a_constant_of_the_plan(value):
    with pytest.raises(ConfigError, match=r"now\(\)|age\(\)"):
        load_hourly_rows(f"SELECT {value} AS x FROM db.t")


@pytest.mark.parametrize(
    "value",
    [
        "TRY(day < make_date(year(now()), 2, day(now())))",
        "TRY(coalesce(id // (day(now()) - 30), 7))",
        "TRY(coalesce(id, 10 // (day(now()) - 30)))",
        "TRY(coalesce(id + nullif(day(now()), 30), 7))",
        "TRY(CAST(current_date - day AS INTEGER) > 3)",
        "list_transform(range(id - 1), lambda x: CAST(text AS DATE) < current_date)",
    ],
)
def test_error_in_try_or_in_an_unused_lambda_does_not_block_the_view(value):
    rows = "VALUES (1, '-infinity', 'unknown'), (2, '2024-02-20', '2024-02-01')"
    tables = LiteralTables(t=("id BIGINT; day DATE; text VARCHAR", 10**6, rows))
    view = ClockedTables(tables, f"SELECT id, ({value})::VARCHAR AS x FROM db.t")
    cluster = LocalCluster(view.plan, 1)
    for day_count in (0, 5, 0):
        view.time = START_TIME + day_count * 24 * HOUR
        cluster.apply(view.build_upserts())
        assert count_view_rows(cluster) == view.compute_expected_rows()


EXTREME_TIMES = {
    "DATE": ["infinity", "-infinity", "5877642-06-25 (BC)", "5881580-07-10", "0001-01-01"],
    "TIMESTAMP": ["infinity", "-infinity", "290309-12-22 (BC) 00:00:00", "294247-01-01", "0001-01-01"],
}


@pytest.mark.parametrize(
    ("time_type", "condition"),
    [
        ("DATE", "(current_date - x)::INT > 3"),
        ("DATE", "(x - current_date)::INT > 3"),
        ("DATE", "current_date - x > 3"),
        ("DATE", "((current_date - 30000) - x)::INT > 3"),
        ("DATE", "(CASE WHEN day(now()) = 30 THEN DATE 'infinity' END) - x >= 3"),
        ("DATE", "date_diff('day', x, now()) > 3"),
        ("DATE", "date_diff('day', x, current_date)::INT > 3"),
        ("DATE", "localtimestamp - x > INTERVAL 1 DAY"),
        ("TIMESTAMP", "localtimestamp - x > INTERVAL 1 DAY"),
        ("TIMESTAMP", "x - (localtimestamp - INTERVAL 99 YEAR) > INTERVAL 1 DAY"),
        ("TIMESTAMP", "date_diff('day', localtimestamp, x) > 3"),
    ],
)
def test_difference_from_an_extreme_time_has_duckdbs_result_or_failure(time_type, condition):
    tables = LiteralTables(t=(f"id BIGINT; x {time_type}", 10**6, "VALUES (1, NULL)"))
    view = ClockedTables(tables, f"SELECT id FROM db.t WHERE {condition}")
    cluster = LocalCluster(view.plan, 1)
    for text in EXTREME_TIMES[time_type]:
        tables.database.execute("UPDATE db.t SET x = ?", [text])
        cluster.apply(view.build_upserts())
        try:
            expected_rows = view.compute_expected_rows()
        except (duckdb.DataError, duckdb.InvalidInputException):
            assert cluster.errors.describe_blocking(), text
        else:
            assert count_view_rows(cluster) == expected_rows, text


def test_clock_value_that_becomes_infinite_in_a_solved_difference_blocks_the_view():
    clock = "CASE WHEN day(now()) = 31 THEN DATE 'infinity' WHEN day(now()) <> 2 THEN current_date END"
    tables = LiteralTables(t=("id BIGINT; x DATE", 10**6, "VALUES (1, 'infinity'), (2, '2000-01-01')"))
    view = ClockedTables(tables, f"SELECT id FROM db.t WHERE ({clock}) - x >= 3")
    cluster = LocalCluster(view.plan, 1)
    for day_count in range(4):
        view.time = START_TIME + day_count * 24 * HOUR
        cluster.apply(view.build_upserts())
        if day_count == 1:
            assert "1971 AND 9998" in cluster.errors.describe_blocking()
        else:
            assert count_view_rows(cluster) == view.compute_expected_rows()
