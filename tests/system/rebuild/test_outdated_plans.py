"""A view that an earlier release may have computed wrongly is rebuilt from its mirrors, and no other is."""

import pytest
from msgspec.structs import replace

from crossfeed.catalog.digests import compute_sql_digest
from crossfeed.catalog.outdated_plans import PLANNER_VERSION, has_outdated_plan
from crossfeed.catalog.reconciliation import reconcile_catalog
from crossfeed.cluster.coordinator.builds.upgrades import describe_outdated_plan
from crossfeed.config.loader import load_config
from crossfeed.model.types import SourceType
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, ViewDefinition, ViewSnapshot
from crossfeed.testbed.servers import PostgresServer
from tests.planner.catalog import build_table, plan_sql
from tests.system.rebuild.support import ObservedPipeline, Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

OUTDATED_VIEWS = {
    "prices": "SELECT id, details->>'price' AS price FROM shop.orders",
    "codes": "SELECT id FROM shop.orders WHERE coalesce(code, 'c') LIKE 'c'",
    "counts": "SELECT ref, count(*) AS n FROM shop.orders GROUP BY ref HAVING count(*) > 1",
    "pairs": "SELECT a.id, b.id AS other FROM shop.orders a "
    "LEFT JOIN shop.orders b ON b.ref = a.id AND b.id > a.ref",
}


def test_plans_of_an_earlier_release_are_replaced(tmp_path):
    def read_definitions():
        return {item.name: item for item in shop.pipeline.read_views().catalog.definitions}

    def remove_versions(catalog):
        return replace(catalog, definitions=tuple(replace(d, planner_version=0) for d in catalog.definitions))

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE orders (id int PRIMARY KEY, ref int, code char(3), details jsonb);
            INSERT INTO orders VALUES (1, 1, 'c', '{"price": 19.90}'), (2, 1, NULL, '{}')
        """)
        shop.views = OUTDATED_VIEWS | {"unaffected": "SELECT id, ref FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            old = read_definitions()
        metadata = open_storage(load_config(shop.pipeline.config_path)).metadata
        OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, remove_versions)
        shop.pipeline = ObservedPipeline(shop.pipeline.config_path)
        with shop.pipeline:
            shop.pipeline.wait_for(
                lambda: all(min(shop.pipeline.list_builds(name)) > old[name].build for name in OUTDATED_VIEWS)
            )
            shop.wait_until_exact()
            new = read_definitions()
        assert new["unaffected"].build == old["unaffected"].build
        for name in OUTDATED_VIEWS:
            assert not any(map(new[name].get_scanned_table, new[name].plan.mirrors))


def test_outdated_plan_stops_only_if_its_sql_is_refused(tmp_path):
    def store_earlier_plans(catalog):
        definitions = (
            replace(item, planner_version=0, sql_digest=compute_sql_digest(config, item.name))
            for item in catalog.definitions
        )
        return replace(catalog, definitions=tuple(definitions))

    template = "SELECT id, (SELECT sum({}.ref) FROM shop.orders b WHERE b.id = a.id) AS n FROM shop.orders a"
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, ref int); INSERT INTO orders VALUES (1, 1)")
        shop.views = {"totals": template.format("b"), "other": "SELECT max(ref) AS n FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
        shop.views["totals"] = template.format("a")
        shop.write_config()
        config = load_config(shop.pipeline.config_path)
        storage = open_storage(config)
        OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, store_earlier_plans)
        stored = shop.pipeline.read_views()
        shop.pipeline = ObservedPipeline(shop.pipeline.config_path)
        with shop.pipeline:
            shop.pipeline.wait_for_status("totals", "stale", "only the enclosing query's columns")
            shop.execute("INSERT INTO orders VALUES (2, 2)")
            shop.wait_until_exact("other")
            assert shop.read_rows("totals") == {(1, 1): 1}
            shop.set_views(**shop.views | {"totals": template.format("b")})
            shop.wait_until_exact()
    without_source = reconcile_catalog(config, storage.pipeline_id, stored).definitions
    assert [(bool(item.planning_error), item.is_frozen) for item in without_source] == [(True, False)] * 2


@pytest.mark.parametrize(("condition", "is_outdated"), [("WHERE p.ref < s.ref", True), ("", False)])
def test_plan_that_may_have_misrouted_deletes_is_outdated(condition, is_outdated):
    tables = [build_table(f"db.{name}", "id BIGINT; ref BIGINT", 10**8) for name in "ospd"]
    sql = f"""SELECT o.id, d.ref FROM db.o
        LEFT JOIN (SELECT s.* FROM db.s JOIN db.p USING (id) {condition}) s ON s.ref = o.id
        LEFT JOIN db.d ON d.id = s.id"""
    assert has_outdated_plan(ViewDefinition("v", 1, "", (), plan_sql(sql, tables))) == is_outdated


@pytest.mark.parametrize(
    ("suffix", "is_outdated"), [(' AND code < upper(code) COLLATE "C"', True), ("", False)]
)
def test_plan_with_collate_and_a_sort_key_is_outdated(suffix, is_outdated):
    table = build_table("db.t", "id BIGINT; code VARCHAR; tag VARCHAR")
    *others, tag = table.schema.columns
    columns = (*others, replace(tag, source_type=SourceType("collated", "utf8mb4_0900_ai_ci")))
    table = replace(table, schema=replace(table.schema, columns=columns))
    plan = plan_sql(f"SELECT id FROM db.t WHERE tag = 'a'{suffix}", [table])
    assert has_outdated_plan(ViewDefinition("v", 1, "", (), plan, planner_version=2)) == is_outdated
    assert not has_outdated_plan(ViewDefinition("v", 1, "", (), plan, planner_version=PLANNER_VERSION))


@pytest.mark.parametrize(
    ("value", "is_outdated"),
    [
        ("(tags || tags)[1]", True),
        ("(ARRAY[tag] || [tag])[1]", True),
        ("{x: tag}.x", True),
        ("row(tag)[1]", True),
        ("tag", False),
    ],
)
def test_plan_with_a_list_of_a_source_type_is_outdated(value, is_outdated):
    table = build_table("db.t", "id BIGINT; tag VARCHAR; tags VARCHAR[]")
    key, *others = table.schema.columns
    columns = (key, *(replace(column, source_type=SourceType("citext")) for column in others))
    table = replace(table, schema=replace(table.schema, columns=columns))
    plan = plan_sql(f"SELECT id FROM db.t WHERE {value} = 'a'", [table])
    assert has_outdated_plan(ViewDefinition("v", 1, "", (), plan)) == is_outdated


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, (item->'n')::BIGINT AS n FROM db.orders, unnest(items::JSON::JSON[]) AS t(item)",
        "SELECT id, (items->'n')::BIGINT AS n FROM db.orders",
    ],
)
def test_plan_that_reads_text_as_json_is_outdated(sql):
    plan = plan_sql(sql, [build_table("db.orders", "id BIGINT; items VARCHAR", 1000)])
    assert has_outdated_plan(ViewDefinition("v", 1, "", (), plan))


def test_plan_that_tests_a_partition_key_only_in_a_condition_is_outdated():
    tables = [build_table(f"db.{name}", "id BIGINT; ref BIGINT; x BIGINT", 10**8) for name in "osr"]
    sql = "SELECT r.x FROM db.o LEFT JOIN db.s ON s.ref = o.id LEFT JOIN db.r ON r.id = s.x AND r.ref = o.id"
    plan = plan_sql(f"{sql} AND r.x > s.x", tables)
    [join] = plan.view.joins
    view = replace(plan.view, joins=(replace(join, left_columns=("x",), right_columns=("id",)),))
    definition = ViewDefinition("v", 1, "", (), plan, planner_version=PLANNER_VERSION)
    assert not describe_outdated_plan(definition)
    assert describe_outdated_plan(replace(definition, plan=replace(plan, stages=(*plan.stages[:-1], view))))


def test_blocking_error_of_an_earlier_release_is_evaluated_again(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, amount numeric(6, 2))")
        shop.views = {"ids": "SELECT id FROM shop.orders", "amounts": "SELECT id, amount FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            shop.execute("INSERT INTO orders VALUES (1, 'NaN')")
            shop.pipeline.wait_for_status("amounts", "stale", "correction")
        config, stored = load_config(shop.pipeline.config_path), shop.pipeline.read_views()
        old = tuple(replace(item, planner_version=0) for item in stored.catalog.definitions)
        catalog = replace(stored.catalog, definitions=old)
        for _ in range(2):
            views = ViewSnapshot(catalog, stored.records)
            catalog = reconcile_catalog(config, open_storage(config).pipeline_id, views, upgrades_plans=True)
            assert [(item.name, item.build) for item in catalog.definitions[2:]] == [("amounts", 3)]
