"""The rows that a set-returning call gives for one row of a view stay together and in order."""

import re

import pytest

from tests.serving.gateway import load_view
from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ROUTES_SQL = "SELECT i AS id, i % 5 AS lane, [3 * i, i, -1, i % 7] AS stops FROM range(3000) t(i)"
# Each has the columns `id` and `stop`.
SOURCES = [
    "routes, unnest(stops) stop",
    "routes LEFT JOIN unnest(stops) WITH ORDINALITY s(stop, number) ON number < 4",
    "routes, LATERAL (SELECT unnest(stops) + 1 AS stop) s",
    "routes, LATERAL (SELECT item AS stop FROM unnest(stops) item WHERE item <> 3) s",
    "routes, unnest(stops) a, generate_series(a, a + 1) stop",
    "routes CROSS JOIN unnest(stops) WITH ORDINALITY s(stop, number)",
    "routes, unnest(ARRAY[lane + 9, id, -1]) stop",
    "routes, generate_series(id + lane + 2, id, -1) stop",
    "routes, json_array_elements_text(to_json(stops)) stop",
    "routes, unnest(ARRAY(SELECT item FROM unnest(stops) item)) stop",
    "routes, LATERAL (VALUES (lane + 9), (id), (-1)) s(stop)",
    "(SELECT id, unnest(stops) AS stop FROM routes) s",
    "(SELECT id, stop FROM routes, unnest(stops) stop WHERE lane = 2) s",
    "(SELECT * FROM routes ORDER BY lane) r, unnest(stops) stop",
    "(SELECT id, stops FROM routes UNION ALL SELECT -1 - id, stops FROM routes) r, unnest(stops) stop",
]


@pytest.fixture(scope="module")
def gateways(reference, unsharded_gateway, sharded_gateway):
    reference.load_view("routes", ROUTES_SQL)
    load_view(unsharded_gateway.database, "routes", ROUTES_SQL)
    sharded_gateway.load_view("routes", ROUTES_SQL)
    return unsharded_gateway, sharded_gateway


@pytest.mark.parametrize("source", SOURCES)
def test_order_reaches_windows_and_aggregates(reference, gateways, source):
    queries = [
        f"SELECT id, array_agg(stop), string_agg(stop::text, ',') FROM {source} GROUP BY id",
        f"SELECT array_agg(stop) FROM {source} WHERE id = 7",
        f"SELECT stop, row_number() OVER (), lag(stop) OVER () FROM {source} WHERE id = 7",
        f"SELECT ARRAY(SELECT stop FROM {source} WHERE id = 7)",
        f"SELECT stop FROM {source} WHERE id = 7 LIMIT 1",
        f"SELECT stop FROM {source} WHERE id = 7 LIMIT 2 OFFSET 1",
        f"SELECT o.id, (SELECT stop FROM {source} WHERE id = o.id LIMIT 1 OFFSET 1) "
        "FROM (SELECT id FROM routes WHERE id < 60) o",
        f"SELECT count(*) FROM (SELECT id <> lag(id) OVER () AS is_first FROM {source}) t WHERE is_first",
    ]
    for gateway in gateways:
        check_equal_answers(reference, gateway, queries)


def test_order_reaches_partitions_and_correlated_limits(reference, gateways):
    queries = [
        "SELECT id, (SELECT unnest(stops) FROM routes WHERE id = r.id LIMIT 1) FROM routes r",
        "SELECT id, ARRAY(SELECT unnest(stops) FROM routes WHERE id = r.id) FROM routes r WHERE lane = 1",
        "SELECT id, stop, row_number() OVER (PARTITION BY id) FROM routes, unnest(stops) stop",
        "SELECT id, stop, lead(stop) OVER (ORDER BY id) FROM routes, unnest(stops) stop",
        "SELECT stop FROM routes, unnest(stops) stop WHERE id = 9 AND stop <> id LIMIT 2",
        "SELECT stop FROM routes, unnest(stops) stop WHERE id = 9 AND stop < id LIMIT 1",
        "SELECT stop FROM routes, unnest(stops || lane) stop WHERE id = 9 LIMIT 2",
        "SELECT stop FROM (SELECT id, unnest(stops) AS stop FROM routes) s "
        "JOIN routes USING (id) WHERE id = 9 LIMIT 1",
        "SELECT DISTINCT ON (id) id, stop FROM routes, unnest(stops) stop",
        "WITH r AS (SELECT * FROM routes) SELECT id, json_agg(stop) FROM r, unnest(stops) stop GROUP BY id",
    ]
    for gateway in gateways:
        check_equal_answers(reference, gateway, queries)


@pytest.mark.parametrize(
    "source",
    [
        "routes, unnest(stops) stop",
        "routes CROSS JOIN unnest(stops || lane) WITH ORDINALITY s(stop, number)",
        "routes, unnest(ARRAY[id, lane, 3]) stop",
        "routes, generate_series(lane, id) stop",
        "routes JOIN json_array_elements_text(to_json(stops)) stop ON true",
        "(SELECT id, stop FROM routes, unnest(stops) stop) s",
    ],
)
def test_limit_over_one_call_needs_no_sort_and_no_join(gateways, source):
    with gateways[0].connect() as connection:
        plan = str(connection.execute(f"EXPLAIN SELECT * FROM {source} WHERE id > 9 LIMIT 5").fetchall())
    assert "Unnest" in plan and not re.search("Top N|Order By|Join", plan)
