"""A view with a cast to a bare `numeric` or `float` has PostgreSQL's rows, also for `verify`."""

import msgspec
import pytest
from msgspec.structs import replace

from crossfeed.catalog.outdated_plans import has_outdated_plan
from crossfeed.config.loader import load_config
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ViewDefinition
from crossfeed.testbed.servers import PostgresServer
from crossfeed.verification.verifier import verify_view
from tests.planner.catalog import build_table, plan_sql
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.system

VIEWS = {
    "floats": "SELECT id, amount::float AS value FROM shop.orders",
    "numerics": "SELECT id, rate::numeric AS a, weight::numeric AS b, note::decimal AS c FROM shop.orders",
    "rounded": "SELECT round(avg(weight)::numeric, 2) AS value FROM shop.orders",
    "united": "SELECT rate::numeric AS value FROM shop.orders UNION SELECT note::numeric FROM shop.orders",
}


def test_queries_and_verification_see_the_digits(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE orders (
                id int PRIMARY KEY, rate numeric(10,6), amount numeric(14,2), weight float8, note text);
            INSERT INTO orders VALUES (1, 0.006745, 1234567.89, 0.0049, '0.12345678901234567890123')
        """)
        shop.views = VIEWS
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            shop.execute("INSERT INTO orders VALUES (2, 0.000001, 0.01, 0.00491, '1e-30')")
            shop.wait_until_exact()
            config = load_config(shop.pipeline.config_path)
            for name in VIEWS:
                for result in verify_view(config, open_storage(config), name, 60):
                    assert not result.differences, name


@pytest.mark.parametrize(
    ("stored_type", "is_outdated"),
    [
        *((name, True) for name in ("DECIMAL", "FLOAT", "numeric", "DECIMAL[]", "STRUCT(x DECIMAL)")),
        *((name, False) for name in ("DECIMAL(18, 3)", "DOUBLE", "float8")),
    ],
)
def test_plan_of_version_1_is_outdated_only_with_a_bare_cast(stored_type, is_outdated):
    table = build_table("db.t", "id BIGINT; rate DECIMAL(10,6); weight FLOAT")
    plan = plan_sql("SELECT weight, count(rate::INTEGER) AS n FROM db.t GROUP BY weight", [table])
    encoded = msgspec.json.encode(plan).replace(b"AS INTEGER", f"AS {stored_type}".encode())
    definition = ViewDefinition("v", 1, "", (), msgspec.json.decode(encoded, type=type(plan)))
    assert has_outdated_plan(replace(definition, planner_version=1)) == is_outdated


@pytest.mark.parametrize(
    ("expression", "is_outdated"),
    [("(document->'a')::DECIMAL(18,3)", True), ("amount = '1.005'", True), ("document->>'a'", False)],
)
def test_plan_of_version_1_is_outdated_where_no_cast_shows_the_rounding(expression, is_outdated):
    """Version 1 stored a cast of JSON to a bare `numeric` as the first, and the second as it was written."""
    table = build_table("db.t", "id BIGINT; amount DECIMAL(14,3); document JSON")
    plan = plan_sql(f"SELECT {expression} AS value FROM db.t", [table])
    encoded = msgspec.json.encode(plan).replace(b"1.005", b"'1.005'")
    definition = ViewDefinition("v", 1, "", (), msgspec.json.decode(encoded, type=type(plan)))
    assert has_outdated_plan(replace(definition, planner_version=1)) == is_outdated
