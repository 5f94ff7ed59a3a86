"""Columns and constants follow the same rules of a time zone: PostgreSQL's."""

import psycopg
import pytest

from tests.serving.gateway import load_view
from tests.serving.sql.dialect.reference import Verdict, compare_query
from tests.serving.sql.dialect.test_answers import check_queries

pytestmark = [pytest.mark.integration, pytest.mark.slow]

# DuckDB's rules for these lag behind, or lack old or irregular transitions. Chicago's are the same.
ZONES = ["America/Winnipeg", "Pacific/Norfolk", "America/Havana", "Europe/Riga", "America/Chicago", "CET"]
MOMENTS_SQL = """
    SELECT ts::DATE AS d, ts, ts::TIMESTAMPTZ AS tz FROM (
        SELECT TIMESTAMP '1880-01-01' + to_hours(i * 1571) FROM range(1400) t(i)
        UNION ALL SELECT day + to_minutes(i * 30) FROM range(48) t(i), unnest(
            ['2027-03-14', '2026-11-01', '2027-11-07', '2015-10-03', '2015-10-04', '2900-07-01']::TIMESTAMP[]
        ) days(day)
        UNION ALL SELECT unnest(['0044-03-15 (BC)', NULL]::TIMESTAMP[])
    ) moments(ts)
"""
EXPRESSIONS = [
    "tz, ARRAY[tz], tz::text, tz || '', concat(tz), to_json(tz)",
    "ROW(tz, d), ROW(ARRAY[tz], ROW(tz))::text, moments::text, concat(ROW(tz))",
    "tz::date, tz::time, tz::timestamp, ts::timestamptz, d::timestamptz",
    "tz < ts + interval '5 hours 30 minutes', d <= tz - interval '5 hours', tz = ts",
    "date_trunc('day', tz), date_trunc('hour', tz), date_trunc('month', tz), date_trunc('decade', tz)",
    "extract(hour FROM tz), extract(epoch FROM tz), date_part('day', tz), extract(timezone FROM tz)",
    "to_char(tz, 'YYYY-MM-DD HH24:MI'), to_char(tz, 'HH24 OF')",
    "tz + interval '1 month 2 days 3 hours', tz - (d - date '2000-01-01') % 200 * interval '1 day'",
]


@pytest.fixture(scope="module", params=["unsharded_gateway", "sharded_gateway"])
def gateway(request, reference):
    gateway = request.getfixturevalue(request.param)
    if request.param == "sharded_gateway":
        gateway.load_view("moments", MOMENTS_SQL)
    else:
        load_view(gateway.database, "moments", MOMENTS_SQL)
    with reference.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS moments")
    reference.load_view("moments", MOMENTS_SQL)
    return gateway


def check_in_zone(reference, gateway, zone, queries):
    with reference.connect() as expected, gateway.connect() as actual:
        for connection in (expected, actual):
            connection.execute(f"SET TimeZone = '{zone}'")
        comparisons = [compare_query(expected, actual, sql) for sql in queries]
    assert not [str(item) for item in comparisons if item.verdict is not Verdict.EQUAL]


@pytest.mark.parametrize("zone", [*ZONES, "<+05:30>-05:30"])
def test_session_zone(reference, gateway, zone):
    queries = [f"SELECT ts, {expressions} FROM moments" for expressions in EXPRESSIONS]
    queries += [
        "SELECT tz::date, count(*) FROM moments WHERE tz >= '2027-03-14' GROUP BY 1",
        "SELECT x, x::date, date_trunc('day', x) FROM (SELECT tz + interval 'P0D' FROM moments "
        "UNION ALL SELECT 'infinity') s(x)",
    ]
    check_in_zone(reference, gateway, zone, queries)


@pytest.mark.parametrize(
    "value", ["INTERVAL '+05:45' HOUR TO MINUTE", "INTERVAL '-0:30'", "'+05:30'", "'-3:30'"]
)
def test_offset_with_minutes(reference, gateway, value):
    outputs = "tz, tz::date, to_char(tz, 'HH24:MI TZ OF'), tz > '2027-03-14 05:00'"
    with reference.connect() as expected, gateway.connect() as actual:
        for connection in (expected, actual):
            connection.execute(f"SET TIME ZONE {value}")
        for sql in ("SHOW TimeZone", f"SELECT {outputs} FROM moments WHERE ts > '2027-01-01'"):
            assert (comparison := compare_query(expected, actual, sql)).verdict is Verdict.EQUAL, comparison


@pytest.mark.parametrize(
    "interval",
    [
        *("'+05:30' HOUR", "'-0:30' HOUR", "'5' HOUR TO MINUTE", "'-90' HOUR TO MINUTE", "'0'"),
        *("'5' HOUR", "'-5 hours'", "'5 hours' HOUR TO MINUTE", "'05:00:00' HOUR"),
    ],
)
def test_interval_fields_determine_the_offset(reference, gateway, interval):
    with reference.connect() as expected, gateway.connect() as actual:
        for connection in (expected, actual):
            connection.execute(f"SET TIME ZONE INTERVAL {interval}")
        comparison = compare_query(expected, actual, "SELECT tz FROM moments WHERE ts > '2900-01-01'")
    assert comparison.verdict is Verdict.EQUAL, comparison


def test_offset_in_seconds_is_refused(gateway):
    with gateway.connect() as connection, pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute("SET TIME ZONE INTERVAL '5'")


@pytest.mark.parametrize("zone", ["UTC", "Asia/Dubai", "<+05:30>-05:30"])
def test_offset_that_is_an_abbreviation_of_the_session_zone(reference, gateway, zone):
    outputs = "tz AT TIME ZONE '+04', ts AT TIME ZONE '+04', tz AT TIME ZONE '+05:30'"
    check_in_zone(reference, gateway, zone, [f"SELECT {outputs} FROM moments WHERE ts > '2027-01-01'"])


@pytest.mark.parametrize("zone", ZONES[:-1])
def test_named_zone(reference, gateway, zone):
    outputs = f"tz AT TIME ZONE '{zone}', ts AT TIME ZONE '{zone}', date_trunc('day', tz, '{zone}')"
    check_in_zone(reference, gateway, "UTC", [f"SELECT ts, {outputs} FROM moments"])


def test_kernel_groups_by_the_calendar_of_a_zone_with_other_rules(reference, unsharded_gateway):
    rows_sql = (
        "SELECT TIMESTAMPTZ '2018-01-01 00:00:00+00' + to_seconds(i * 311) AS moment FROM range(120000) t(i)"
    )
    reference.load_view("instants", rows_sql)
    load_view(unsharded_gateway.database, "instants", rows_sql)
    keys = [
        "date_trunc('day', moment)",
        "date_trunc('hour', moment)",
        "moment::date",
        "extract(hour FROM moment)",
    ]
    keys += [
        "to_char(moment, 'YYYY-MM-DD HH24')",
        "date_trunc('week', moment AT TIME ZONE 'America/Sao_Paulo')",
    ]
    queries = [f"SELECT {key}, count(*) FROM instants GROUP BY 1" for key in keys]
    check_queries(reference, unsharded_gateway, "America/Sao_Paulo", queries, max_refused_share=0)
    with unsharded_gateway.connect(options="-c TimeZone=America/Sao_Paulo") as connection:
        for sql in queries:
            assert "aggregated by the kernel" in connection.execute(f"EXPLAIN {sql}").fetchone()[0]
