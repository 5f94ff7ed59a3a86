"""Subqueries see their own outer row, and keep the order that PostgreSQL gives their input."""

import psycopg
import pytest

from tests.serving.gateway import load_view
from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = [pytest.mark.integration, pytest.mark.slow]

TERMS_SQL = """
    SELECT i AS id, ['1 month', '30 days', '720 hours', '-9000000 hours', NULL][i % 5 + 1]::INTERVAL AS term,
        [term] AS terms, ['0.0', '-0.0', '0.1'][i % 3 + 1]::DOUBLE AS zero
    FROM range(30) t(i)
"""
SCANS_SQL = "SELECT i * 7919 % 400009 AS scan_id, i % 997 AS shipment_id FROM range(400000) t(i)"
DUE_DATE = "(SELECT min(d + o.term) FROM typed WHERE d > '2024-01-01')"


@pytest.fixture(scope="module")
def check_queries(reference, unsharded_gateway):
    for name, sql in (("terms", TERMS_SQL), ("scans", SCANS_SQL)):
        reference.load_view(name, sql)
        load_view(unsharded_gateway.database, name, sql)
    return lambda *queries: check_equal_answers(reference, unsharded_gateway, queries)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id, {DUE_DATE} FROM terms o",
        f"SELECT id, {DUE_DATE} FROM (SELECT id, -term AS term FROM terms) o",
        f"WITH o AS (SELECT * FROM terms) SELECT id, {DUE_DATE} FROM o",
        f"SELECT id, {DUE_DATE} FROM terms o GROUP BY id, term",
        f"SELECT id, {DUE_DATE}, rank() OVER (ORDER BY id % 2) FROM terms o",
        f"SELECT {DUE_DATE} FROM (VALUES (interval '1 month'), ('30 days')) o(term)",
        f"SELECT id, {DUE_DATE} FROM terms t, unnest(t.terms) o(term)",
        f"SELECT t.id, {DUE_DATE} FROM typed t LEFT JOIN terms o ON o.id = t.id",
        "SELECT id, (SELECT date '2024-02-01' + max(o.term) FROM typed LIMIT 1) FROM terms o GROUP BY id",
        "SELECT id, due FROM terms o, LATERAL (SELECT max(d + o.term) AS due FROM typed) s",
        "SELECT id, x FROM terms, unnest(terms) x",
        "SELECT id, (SELECT max(i2 * o.zero)::text FROM typed WHERE i2 = 1) FROM terms o",
        "SELECT id FROM terms o WHERE EXISTS (SELECT FROM typed WHERE d = date '2024-01-31' + o.term)",
    ],
)
def test_subquery_tells_apart_outer_values_that_compare_as_equal(check_queries, sql):
    check_queries(sql)


SORTED = "SELECT shipment_id, scan_id FROM scans ORDER BY scan_id DESC"
ROUTES = "(SELECT scan_id, ARRAY[scan_id, 0, -1] AS stops FROM scans WHERE scan_id <= 3000) routes"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT shipment_id, (array_agg(scan_id))[1] FROM ({SORTED}) s GROUP BY 1",
        f"WITH s AS ({SORTED}) SELECT shipment_id, md5(string_agg(scan_id::text, ',')) FROM s GROUP BY 1",
        f"SELECT (array_agg(x))[1:3] FROM (SELECT scan_id + 1 AS x FROM ({SORTED}) s) t",
        "SELECT json_agg(id) FROM (SELECT id FROM typed ORDER BY n2 DESC, id) s",
        f"SELECT scan_id, (SELECT stop FROM unnest(stops) stop LIMIT 1) FROM {ROUTES}",
        f"SELECT scan_id, (SELECT unnest(stops) OFFSET 2) FROM {ROUTES}",
        f"SELECT scan_id, ARRAY(SELECT stop + 1 FROM unnest(stops) stop) FROM {ROUTES}",
        f"SELECT scan_id, array_agg(stop) FROM {ROUTES}, unnest(stops) stop GROUP BY 1",
        f"SELECT * FROM ({SORTED}) s LIMIT 5",
        "SELECT array_agg(id) FROM (SELECT id FROM typed ORDER BY (i4, id) DESC) s",
        "SELECT * FROM (SELECT id FROM typed ORDER BY (t, (i4, id))) s LIMIT 9",
        f"SELECT id, (SELECT scan_id FROM ({SORTED}) s WHERE shipment_id = id LIMIT 1) FROM terms",
    ],
)
def test_input_order_reaches_aggregates_and_limits(check_queries, sql):
    check_queries(sql)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT scan_id, (SELECT unnest(stops)::text || 'x' LIMIT 1) FROM {ROUTES}",
        f"SELECT * FROM {ROUTES}, LATERAL (SELECT unnest(stops), generate_series(1, 4), 1 OFFSET 2) s",
        f"SELECT scan_id, (SELECT x FROM (VALUES (scan_id), (-scan_id), (7)) v(x) LIMIT 1) FROM {ROUTES}",
        f"SELECT scan_id, unnest(stops) FROM {ROUTES} ORDER BY scan_id",
        "SELECT id, generate_series(1, 10) FROM terms ORDER BY id DESC LIMIT 15",
        "SELECT generate_series(1, 10) FROM terms ORDER BY id % 2",
        "SELECT id, (SELECT generate_series(id, id + 9) + 1 LIMIT 1) FROM terms",
        "SELECT id, (SELECT array_agg(x) FROM (VALUES (id), (-id), (7)) v(x)) FROM terms",
        "SELECT id % 3, unnest(array_agg(id ORDER BY id DESC)) FROM terms GROUP BY 1 ORDER BY 1",
        f"SELECT string_agg(x::text, ',') FROM (SELECT unnest(stops) x FROM {ROUTES} ORDER BY scan_id) s",
    ],
)
def test_rows_of_a_select_list_call_or_of_values_keep_their_order(check_queries, sql):
    check_queries(sql)


def test_ordinality_splits_no_ties_of_a_limit(check_queries):
    rows = "SELECT generate_series(1, 3) FROM terms ORDER BY id % 2 FETCH FIRST 1 ROW WITH TIES"
    check_queries(f"SELECT count(*) FROM ({rows}) t")


@pytest.mark.parametrize(
    "call",
    [
        "string_agg(DISTINCT initcap(tier), ', ')",
        "string_agg(DISTINCT initcap(tier), ', ') FILTER (WHERE tier IS NULL)",
        "array_agg(DISTINCT initcap(tier) ORDER BY initcap(tier) DESC)",
        "array_agg(DISTINCT right(order_id::text, 2)::int)",
    ],
)
def test_distinct_aggregate_sorts_an_argument_that_can_fail(reference, any_gateway, call):
    check_equal_answers(reference, any_gateway, [f"SELECT {call} FROM freight"])


LATEST_FIRST = "(SELECT * FROM scans ORDER BY shipment_id, scan_id DESC) s"


@pytest.mark.parametrize("order", ["", "ORDER BY shipment_id", "LIMIT 900"])
def test_input_order_reaches_distinct_on(check_queries, order):
    check_queries(f"SELECT DISTINCT ON (shipment_id) shipment_id, scan_id FROM {LATEST_FIRST} {order}")


def test_input_order_splits_no_ties_of_a_limit(check_queries):
    source = "(SELECT * FROM typed ORDER BY i2, b, id DESC) s"
    rows = f"SELECT DISTINCT ON (i2, b) id FROM {source} ORDER BY i2 FETCH FIRST 1 ROW WITH TIES"
    check_queries(f"SELECT * FROM ({rows}) t")


@pytest.mark.parametrize(
    "call",
    [
        *(f"{name} OVER (PARTITION BY shipment_id)" for name in ("row_number()", "rank()", "count(*)")),
        *(f"{name}(scan_id) OVER (PARTITION BY shipment_id)" for name in ("lag", "last_value")),
        "first_value(scan_id) OVER (ORDER BY shipment_id)",
        "sum(scan_id) OVER (PARTITION BY shipment_id ROWS 1 PRECEDING)",
        "count(*) OVER (PARTITION BY shipment_id ROWS 1 PRECEDING EXCLUDE TIES)",
    ],
)
def test_input_order_reaches_windows(check_queries, call):
    check_queries(f"SELECT sum(scan_id % 99 * n) FROM (SELECT scan_id, {call} AS n FROM {LATEST_FIRST}) t")


ASCENDING = "(SELECT *, scan_id % 7 AS lane FROM scans ORDER BY shipment_id, lane, scan_id DESC) s"
GROUPS = f"{ASCENDING} GROUP BY lane, shipment_id"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT shipment_id, (array_agg(scan_id))[1] FROM {ASCENDING} GROUP BY 1 LIMIT 9",
        f"WITH t AS (SELECT * FROM {ASCENDING} WHERE lane > 1) SELECT shipment_id FROM t GROUP BY 1 LIMIT 9",
        f"SELECT sum(scan_id) FROM {GROUPS} HAVING count(*) > 1 ORDER BY shipment_id LIMIT 24",
        f"SELECT DISTINCT ON (shipment_id) shipment_id, lane FROM {GROUPS} ORDER BY 1",
        f"SELECT shipment_id, lane, lag(sum(scan_id)) OVER () FROM {GROUPS}",
        f"SELECT shipment_id, lane, row_number() OVER (PARTITION BY shipment_id) FROM {GROUPS}",
        f"SELECT md5(string_agg(total::text, ',')) FROM (SELECT sum(scan_id) AS total FROM {GROUPS}) t",
        f"SELECT DISTINCT lane, shipment_id FROM {ASCENDING} LIMIT 900",
    ],
)
def test_groups_keep_the_order_of_an_input_that_ascends_by_their_keys(check_queries, sql):
    check_queries(sql)


@pytest.mark.parametrize("fraction", [0.55, 0.56, 0.68, 0.8, 0.95, 0.5000000000000001])
def test_discrete_percentile_has_the_index_of_postgres(check_queries, fraction):
    check_queries(
        f"SELECT n, percentile_disc({fraction}) WITHIN GROUP (ORDER BY order_id) "
        "FROM freight JOIN generate_series(1, 200) n ON order_id < n GROUP BY n"
    )


@pytest.mark.parametrize(
    "expression",
    [
        "count(*) FILTER (WHERE id <> 0 AND 100 / id > 9)",
        "bool_or(id <> 0 AND 100 / id > 9)",
        "id, NOT (id = 0 OR 100 / id > 9), nullif(id, 3) > 0 AND 100 / id > 50 AND 7 / id > 1",
        "id, CASE WHEN 'All'::text = 'All' THEN true ELSE id = 'All'::text::int END",
        "CASE WHEN true THEN ROW(id, 1) ELSE ROW(2, id) END, coalesce(ARRAY[1], ARRAY[id])",
        "CASE WHEN false THEN sum(id) END, CASE 1 WHEN 2 THEN 1.25 WHEN 1 THEN 2.5 ELSE max(id) END",
        "sum(id) * CASE WHEN 0 > 0 THEN 100 / 0 ELSE 0 END",
        "id, coalesce(nullif(id, 1), 1, 1 / 0), true OR 1 / 0 = id, 1 > 2 AND 1 / 0 = id",
    ],
)
def test_operand_that_an_earlier_one_excludes_causes_no_error(check_queries, expression):
    check_queries(f"SELECT {expression} FROM terms")


def test_fraction_from_a_group_key_is_applied(check_queries):
    sql = "SELECT percentile_cont(p) WITHIN GROUP (ORDER BY id) FROM typed, (VALUES (0.5)) v(p) GROUP BY p"
    check_queries(sql)


TIMES = "(SELECT timestamp '2024-01-01' + order_id * interval '5h' AS at FROM freight WHERE order_id < 800)"
MONTH_FRAME_SQL = (
    f"SELECT at, count(*) OVER (ORDER BY at RANGE '1 month' PRECEDING) FROM {TIMES} t ORDER BY 1"
)


def test_frame_of_months_has_the_rows_of_postgres(check_queries):
    check_queries(MONTH_FRAME_SQL)


def test_column_named_like_a_short_alias_is_not_taken_for_the_outer_table(
    reference, unsharded_gateway, check_queries
):
    sql = f"SELECT 1 AS key, {', '.join(f'''json_object('id', 7) AS t{index}''' for index in range(4))}"
    reference.load_view("documents", sql)
    load_view(unsharded_gateway.database, "documents", sql)
    check_queries("SELECT id, (SELECT concat(t0, t1, t2, t3, key + id) FROM documents) FROM terms")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT string_agg(x::text, ',') FROM (SELECT ARRAY[id, id + 1] AS a FROM terms) s, unnest(a) x",
        "SELECT id, array_agg(n) FROM terms, generate_series(1, id) n GROUP BY 1",
        "SELECT n, lag(n) OVER () FROM generate_series(1, (SELECT max(id) FROM terms)) n",
        "SELECT n, row_number() OVER () FROM generate_series(1, 5) n WHERE EXISTS (SELECT FROM terms)",
    ],
)
def test_rows_of_a_function_stay_together_and_in_order(check_queries, sql):
    check_queries(sql)


def test_subquery_computes_no_output_of_a_row_that_limit_drops(unsharded_gateway, check_queries):
    with unsharded_gateway.connect() as connection:
        sql = "SELECT (SELECT 58 / id FROM terms ORDER BY id DESC LIMIT 1)"
        assert connection.execute(sql).fetchone() == (2,)


@pytest.mark.parametrize(
    "key", ["to_hex({})", "(to_timestamp({} * 1000) AT TIME ZONE 'Europe/Dublin')", "initcap('a' || {})"]
)
def test_join_key_may_call_a_function_of_the_gateway(check_queries, key):
    check_queries(f"SELECT scan_id FROM scans ORDER BY {key.format('shipment_id')}, 1 LIMIT 3")
    check_queries(
        f"SELECT count(*) FROM scans JOIN terms ON {key.format('shipment_id')} = {key.format('id')}"
    )


def test_window_over_a_series_that_is_joined_with_a_view_streams(unsharded_gateway, check_queries):
    """A sort of these 1.6 * 10^12 rows could not finish."""
    sql = "SELECT a.scan_id, k, row_number() OVER () FROM generate_series(1, 10) k, scans a, scans b LIMIT 3"
    with unsharded_gateway.connect(options="-c statement_timeout=30s") as connection:
        assert [row[2] for row in connection.execute(sql)] == [1, 2, 3]


@pytest.mark.parametrize("text", ["'abc'::text", "coalesce('abc', t)", "(CASE WHEN 1 > 0 THEN 'abc' END)"])
@pytest.mark.parametrize("type_name", ["date", "timestamptz"])
def test_invalid_constant_date_fails_only_in_a_taken_branch(
    unsharded_gateway, check_queries, text, type_name
):
    sql = f"SELECT id FROM typed WHERE CASE WHEN id {{}} -9 THEN d = {text}::{type_name} ELSE id > 1 END"
    check_queries(sql.format("<"))
    with unsharded_gateway.connect() as connection, pytest.raises(psycopg.errors.InvalidDatetimeFormat):
        connection.execute(sql.format(">"))


@pytest.mark.parametrize(
    ("output", "test"),
    [
        ("i4", "= ANY (ARRAY(SELECT i4 FROM typed WHERE id < o.id))"),
        ("n2 / 3", "> ALL (ARRAY[n2] || ARRAY[0.5])"),
        ("t", "LIKE ANY (string_to_array('%a%,' || id, ','))"),
    ],
)
def test_subquery_is_compared_with_a_computed_array(reference, any_gateway, output, test):
    sql = f"SELECT id, (SELECT {output} FROM typed WHERE id = o.id) {test} FROM typed o"
    check_equal_answers(reference, any_gateway, [sql])
