"""Random views in PostgreSQL's dialect equal PostgreSQL at every version, across restarts and resizes."""

import re
from random import Random

import pytest

from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import ConfigError
from crossfeed.model.operations import Unnest
from crossfeed.planner.planner import plan_view
from tests.engine import random_windows
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, create_describer
from tests.seeds import FIRST_SEED
from tests.serving.sql.dialect.defined_views import format_view_rows
from tests.serving.sql.dialect.reference import Verdict, compare_answers, copy_relation, fetch_answer

pytestmark = [pytest.mark.integration, pytest.mark.slow]

# The generators write DuckDB's dialect. These pairs give the nearest construct that PostgreSQL has.
_REPLACEMENTS = {
    r" IGNORE NULLS": "",
    r"FILTER \(": "FILTER (WHERE ",
    r"count\(DISTINCT ": "count(",
    r"median\(": "avg(",
    r"INTERVAL (\d+)": r"INTERVAL '\1'",
    r"\(FROM": "(SELECT FROM",
    r"\[(sum.*?)\]": r"concat(\1)",
    r"FULL JOIN": "RIGHT JOIN",
}


def generate_group_view(random, has_ties):
    key, other = random.sample(["k", "tiny", "name", "day"], 2)
    value = random.choice(["n", "d", "f"])
    call = random.choice(
        [
            "string_agg(name, '-' ORDER BY n DESC, id)",
            f"array_agg({random.choice(['n', 'name'])} ORDER BY day, id)",
            f"percentile_cont(0.25) WITHIN GROUP (ORDER BY {value})",
            f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {value})",
            f"mode() WITHIN GROUP (ORDER BY {random.choice(['n', 'd'])})",
            "stddev(f)",
            f"avg({value})",
        ]
    )
    grouping = random.choice(["{}, {}", "ROLLUP ({}, {})", "CUBE ({}, {})", "GROUPING SETS ({}, {})"])
    return f"SELECT {key}, {other}, {call} AS x FROM db.a GROUP BY {grouping.format(key, other)}"


def generate_combined_view(random, has_ties):
    key, value = random.choice(["k", "tiny", "name"]), random.choice(["n", "d", "day"])
    operator = random.choice(["EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"])
    return random.choice(
        [
            f"SELECT {key}, {value} FROM db.a {operator} SELECT {key}, {value} FROM db.b",
            f"SELECT a.id, s.x FROM db.a LEFT JOIN LATERAL (SELECT b.id AS x FROM db.b "
            f"WHERE b.{key} = a.{key} ORDER BY b.{value} DESC, b.id LIMIT 2) s ON true",
            "SELECT id, number FROM db.a, generate_series(0, k) number",
            f"SELECT label, max({value}) FROM (VALUES (0, 'x'), (2, 'y')) v(k, label) "
            "LEFT JOIN db.a USING (k) GROUP BY label",
        ]
    )


def plan_random_view(generate_view, random, tables, connection):
    """Skip the views that PostgreSQL rejects, as with `ASOF JOIN`, and range joins of mixed types."""
    for _ in range(100):
        sql = generate_view(random, has_ties=False)
        for pattern, replacement in _REPLACEMENTS.items():
            sql = re.sub(pattern, replacement, sql)
        if fetch_answer(connection, sql).error:
            continue
        print(sql)
        try:
            return sql, plan_view(
                "report", {"report": PostgresSql(sql)}, create_describer(tables.descriptions)
            )
        except ConfigError as error:
            if "a join with no equality" not in str(error):
                raise
    pytest.fail(f"every view of {generate_view.__name__} is rejected")


def copy_tables(tables, connection):
    connection.execute("DROP SCHEMA IF EXISTS db CASCADE; CREATE SCHEMA db")
    for name in ("db.a", "db.b"):
        copy_relation(tables.database.sql(f"FROM {name}"), connection, name)


def test_range_join_on_integers_of_two_widths_is_accepted():
    sql = "SELECT a.id FROM db.a JOIN db.b ON b.n BETWEEN coalesce(a.k, a.id) AND a.n"
    tables = [build_table(name, "id BIGINT; k INTEGER; n BIGINT", 10**8) for name in ("db.a", "db.b")]
    plan = plan_view("report", {"report": PostgresSql(sql)}, create_describer(tables))
    assert any(isinstance(stage, Unnest) for stage in plan.stages)


@pytest.mark.parametrize(
    "generate_view",
    [
        random_windows.generate_window_view,
        random_windows.generate_as_of_view,
        random_windows.generate_band_view,
        random_windows.generate_range_view,
        generate_group_view,
        generate_combined_view,
    ],
)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 4))
def test_random_view_equals_postgres_at_every_version(seed, generate_view, reference):
    random = Random(f"{seed} {generate_view.__name__}")
    tables = random_windows.ChangingTables(random)
    with reference.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        copy_tables(tables, connection)
        sql, plan = plan_random_view(generate_view, random, tables, connection)
        cluster = RestartableCluster(plan, random.randint(1, 3), random)
        tables.upsert_tables(cluster)
        for version in range(7):
            changes = tables.change_tables(plan)
            if version % 3 == 1:
                cluster.run_step(dict(changes))
                cluster.roll_back()
            if version % 3 == 2:
                cluster.restart_workers(random.randint(1, 4))
            cluster.apply(changes)
            assert cluster.errors.describe_blocking() is None
            copy_tables(tables, connection)
            expected = fetch_answer(connection, sql)
            actual = format_view_rows(cluster, sql, expected, tables.database, connection)
            comparison = compare_answers(sql, expected, actual, is_ordered=False)
            assert comparison.verdict is Verdict.EQUAL, str(comparison)
