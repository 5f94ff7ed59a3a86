"""Padding, input order, frames, percentiles and guards have the effect that they have in PostgreSQL."""

import pytest

from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType
from tests.serving.gateway import build_status, compute_view_rows, load_view, replace_view
from tests.serving.sql.dialect.random_clauses import CODES_SQL, MOMENTS_SQL, SALES_SQL, generate_queries
from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture(scope="module")
def codes_gateway(reference, unsharded_gateway):
    reference.load_view("codes", CODES_SQL)
    with reference.connect() as connection:
        connection.execute("ALTER TABLE codes ALTER code TYPE char(4), ALTER wide TYPE char(6)")
    columns = [
        Column("id", "BIGINT"),
        Column("code", "VARCHAR", SourceType("char", length=4)),
        Column("wide", "VARCHAR", SourceType("char", length=6)),
    ]
    rows = compute_view_rows(CODES_SQL)[1]
    replace_view(unsharded_gateway.database, build_status("codes"), columns, 2, [rows])
    return unsharded_gateway


@pytest.fixture(scope="module")
def moments_gateways(reference, unsharded_gateway, sharded_gateway):
    reference.load_view("moments", MOMENTS_SQL)
    load_view(unsharded_gateway.database, "moments", MOMENTS_SQL)
    sharded_gateway.load_view("moments", MOMENTS_SQL)
    return unsharded_gateway, sharded_gateway


def test_patterns_see_the_padding_of_a_char_column(reference, codes_gateway):
    check_equal_answers(reference, codes_gateway, generate_queries("padding", 150))


def test_input_order_reaches_distinct_on_and_windows(reference, unsharded_gateway):
    reference.load_view("sales", SALES_SQL)
    load_view(unsharded_gateway.database, "sales", SALES_SQL)
    check_equal_answers(reference, unsharded_gateway, generate_queries("order", 16))


def test_input_order_changes_no_peers_of_a_window(reference, any_gateway):
    calls = ["row_number()", "rank()", "sum(id)", "lag(n2)", "array_agg(id)", "json_agg(id)"]
    calls += ["first_value(n2)", "last_value(n2)", "nth_value(t, 2)", "string_agg(t, ',')"]
    queries = [
        f"SELECT id, {', '.join(f'{call} OVER w' for call in calls)} "
        f"FROM (SELECT * FROM typed ORDER BY i2, id DESC) s WINDOW w AS ({window})"
        for window in (
            *("", "PARTITION BY i2", "ORDER BY i2", "ORDER BY i2 ROWS 2 PRECEDING"),
            *("ORDER BY i2 GROUPS 1 PRECEDING", "ORDER BY i2 RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING"),
            "PARTITION BY i2 RANGE CURRENT ROW EXCLUDE CURRENT ROW",
            "ORDER BY i2 GROUPS 1 PRECEDING EXCLUDE GROUP",
            "ORDER BY i2 RANGE UNBOUNDED PRECEDING EXCLUDE TIES",
        )
    ]
    check_equal_answers(reference, any_gateway, queries)


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York", "Europe/Dublin"])
def test_range_frame_never_moves_backward(reference, moments_gateways, time_zone):
    for gateway in moments_gateways:
        check_equal_answers(
            reference, gateway, [f"SET TimeZone = '{time_zone}'", *generate_queries("frame", 20)]
        )


def test_percentile_selects_the_row_that_postgres_does(reference, any_gateway):
    check_equal_answers(reference, any_gateway, generate_queries("percentile", 60))


def test_guarded_expression_causes_no_error(reference, any_gateway):
    check_equal_answers(reference, any_gateway, generate_queries("guard", 80))
