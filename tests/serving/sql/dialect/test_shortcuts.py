"""Each shortcut of the query path leaves the answers as they are without it, which are PostgreSQL's."""

import dataclasses

import pytest

from crossfeed.serving.scan import joins
from crossfeed.serving.sessions import compiler
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql.postgres.analyzer import Analyzer
from tests.serving.gateway import Gateway, load_view
from tests.serving.sql.dialect.random_joins import generate_join_query
from tests.serving.sql.dialect.random_queries import QueryGenerator
from tests.serving.sql.dialect.random_shapes import ShapeGenerator
from tests.serving.sql.dialect.reference import Verdict, compare_answers, fetch_answer, has_outer_order
from tests.serving.sql.dialect.test_answers import SEEDS, TIME_ZONES, check_queries
from tests.serving.sql.dialect.views import VIEWS

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SWITCH_NAMES = [field.name for field in dataclasses.fields(Shortcuts)]


def is_new_reduction(reducer, match, largest_cost):
    source, target = (reducer._tables[number] for number in (match.source_number, match.target_number))
    key_types = source.scan.get_type(match.source_key), target.scan.get_type(match.target_key)
    return match not in target.reductions and joins._have_same_encoding(*key_types)


def list_repeated_shapes(label, seeds):
    return [sql for seed in seeds for sql in ShapeGenerator(f"{label} {seed}").generate_queries(6)]


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_repeated_shapes_have_the_answers_of_postgres(reference, any_gateway, time_zone):
    check_queries(reference, any_gateway, time_zone, list_repeated_shapes(time_zone, SEEDS[::4]), 0.03)


def test_random_joins_have_the_answers_of_postgres(reference, any_gateway, monkeypatch):
    monkeypatch.setattr(joins, "_MIN_REDUCED_ROW_COUNT", 0)  # These views are too small for reductions.
    monkeypatch.setattr(joins.JoinReducer, "_is_worthwhile", is_new_reduction)
    check_queries(reference, any_gateway, "UTC", list(map(generate_join_query, SEEDS[::2])), 0)


@pytest.mark.parametrize("switch_name", SWITCH_NAMES)
def test_switch_changes_no_answer(unsharded_gateway, tmp_path, switch_name):
    queries = list_repeated_shapes(switch_name, SEEDS[::8])
    queries += [QueryGenerator(f"{switch_name} {seed}").generate_query() for seed in SEEDS[::4]]
    queries += map(generate_join_query, SEEDS[1::20])
    with Gateway(tmp_path) as plain_gateway:
        plain_gateway.context.shortcuts = Shortcuts(**{switch_name: False})
        for name, sql in VIEWS.items():
            load_view(plain_gateway.database, name, sql)
        with plain_gateway.connect() as plain, unsharded_gateway.connect() as fast:
            comparisons = [
                compare_answers(sql, fetch_answer(plain, sql), fetch_answer(fast, sql), has_outer_order(sql))
                for sql in queries
            ]
    # A scan that reads fewer rows may meet no row on which an expression fails.
    verdicts = {Verdict.EQUAL, Verdict.BOTH_FAILED, *[Verdict.MISSED_ERROR] * (switch_name == "pushes_down")}
    assert [str(item) for item in comparisons if item.verdict not in verdicts] == []
    assert sum(item.verdict is Verdict.EQUAL for item in comparisons) > len(queries) / 2


@pytest.mark.parametrize("is_binary", [False, True])
def test_lookup_sends_the_bytes_of_postgres(reference, unsharded_gateway, is_binary):
    def fetch_bytes(connection, sql, row_id):
        result = connection.execute(sql, [row_id], binary=is_binary).pgresult
        return [result.get_value(0, index) for index in range(result.nfields)]

    with reference.connect() as expected, unsharded_gateway.connect() as actual:
        for columns in ("b, i2, i4, i8, t, d, ts, tz", "f8", "n0, n2, n4, n9", "u8"):
            for view_name in ("typed", "variants"):
                sql = f"SELECT {columns} FROM {view_name} WHERE id = %s"
                for row_id in range(48):
                    assert fetch_bytes(actual, sql, row_id) == fetch_bytes(expected, sql, row_id)


def test_known_shape_is_neither_analyzed_nor_planned_again(unsharded_gateway, monkeypatch):
    sql = (
        "SELECT f.tier, count(*) FROM freight f JOIN customers c USING (customer_id) WHERE order_id > {0} "
        "AND c.name <> 'n{0}' AND created_at >= '2024-01-0{0}' AND created_at < now() GROUP BY 1"
    )
    with unsharded_gateway.connect() as connection:
        connection.execute(sql.format(1))
        for owner, name in ((Analyzer, "analyze_query"), (compiler, "plan_query")):
            monkeypatch.setattr(owner, name, None)
        assert len(connection.execute(sql.format(2)).fetchall()) == 4


def test_shape_is_not_reused_for_other_columns_or_settings(gateway):
    sql = "SELECT count(*) FROM events WHERE moment >= '{}'"
    with gateway.connect() as connection:
        for sql_type, zone, expected_counts in [
            ("TIMESTAMPTZ", "UTC", [48, 24]),
            ("TIMESTAMPTZ", "America/New_York", [43, 19]),
            ("TIMESTAMP", "America/New_York", [48, 24]),
        ]:
            rows_sql = f"SELECT {sql_type} '2024-01-01' + to_hours(i) AS moment FROM range(48) t(i)"
            load_view(gateway.database, "events", rows_sql)
            connection.execute(f"SET TimeZone = '{zone}'")
            counts = [
                connection.execute(sql.format(day)).fetchone()[0] for day in ("2024-01-01", "2024-01-02")
            ]
            assert counts == expected_counts
