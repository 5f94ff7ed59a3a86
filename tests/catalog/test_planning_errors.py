"""A view that cannot be planned refuses only the change that defines it or breaks it."""

import itertools

import pytest

from crossfeed.catalog.reconciliation import store_catalog
from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError
from crossfeed.monitoring.report import BuildStatus
from crossfeed.monitoring.sampler import add_unreported_views
from crossfeed.storage.records import ShardId
from tests.catalog.support import StoredCatalog, build_create_statement, build_drop_statement
from tests.cli.support import execute_sql, write_config

pytestmark = pytest.mark.integration

VIEWS = {"amounts": "SELECT id, amount FROM east.orders"}
UNREACHABLE_URL = "postgresql://postgres@/none?host=/nonexistent"
EAST, WEST = ShardId("east", 0), ShardId("west", 0)


@pytest.fixture
def catalog(tmp_path, create_database):
    return StoredCatalog(tmp_path, {"east": create_database(), "west": create_database()}, VIEWS)


def build_staging_statement(source, column):
    return build_create_statement(f"{source}_orders", f"SELECT id, {column} AS total FROM {source}.orders")


def create_mart(catalog):
    sql = "SELECT e.total + w.total AS total FROM east_orders e JOIN west_orders w USING (id)"
    statements = [build_staging_statement(source, "amount") for source in catalog.sources]
    statements.append(build_create_statement("mart", sql, "east_orders", "west_orders"))
    assert catalog.execute_statements(*statements) == [None] * 3


@pytest.mark.parametrize(
    ("order", "is_noticed"), [*itertools.product([("east", "west"), ("west", "east")], [False, True])]
)
def test_inputs_that_one_migration_has_broken_are_corrected_in_any_order(catalog, order, is_noticed):
    create_mart(catalog)
    for url in catalog.sources.values():
        execute_sql(url, "ALTER TABLE orders RENAME amount TO cents")
    if is_noticed:
        catalog.reconcile_sources(EAST, WEST)
    assert catalog.execute_statements(build_staging_statement(order[0], "cents")) == [None]
    assert "amount" in catalog.read_catalog().planning_errors["mart"]
    fresh_build = BuildStatus("mart", 1, 1, "fresh", None, None, ())
    statuses = add_unreported_views([fresh_build], catalog.read_catalog())
    assert any(item.name == "mart" and "amount" in (item.error or "") for item in statuses)
    assert catalog.execute_statements(build_staging_statement(order[1], "cents")) == [None]
    assert catalog.read_catalog().planning_errors.keys() <= {"amounts"}


def test_edit_that_breaks_a_valid_reader_or_is_itself_invalid_is_refused(catalog):
    create_mart(catalog)
    before = catalog.read_catalog()
    for sql in ("SELECT id FROM east.orders", "SELECT id, missing AS total FROM east.orders", "SELECT FROM"):
        [error] = catalog.execute_statements(build_create_statement("east_orders", sql))
        assert error[0] == "42P17"
    with pytest.raises(ConfigError, match="missing"):
        catalog.apply_file({"amounts": "SELECT missing FROM east.orders"})
    assert catalog.read_catalog() == before


def test_view_without_a_build_keeps_its_cause_until_it_is_planned_or_dropped(catalog):
    statement = build_staging_statement("west", "amount")
    catalog.execute_statements(statement)
    execute_sql(catalog.sources["west"], "ALTER TABLE orders RENAME TO archive")
    catalog.drop_view("west_orders")
    catalog.apply_file(VIEWS | {"ids": "SELECT id FROM east.orders"})
    assert catalog.list_view_names() == ["amounts", "ids"]
    assert "does not exist" in catalog.read_catalog().collect_unbuilt_views()["west_orders"]
    assert catalog.read_catalog().reloaded_views == ("west_orders",)
    assert catalog.execute_statements(statement)[0][0] == "55000"
    assert catalog.execute_statements(build_staging_statement("west", "id"))[0][0] == "42P17"

    assert catalog.execute_statements(build_drop_statement("west_orders")) == [None]
    assert not (catalog.read_catalog().planning_errors or catalog.read_catalog().reloaded_views)


def test_unreachable_source_holds_no_rebuild_of_another(catalog):
    catalog.apply_file(views := VIEWS | {"other": "SELECT id FROM west.orders"})
    catalog.sources["west"] = UNREACHABLE_URL
    catalog.apply_file(views)
    execute_sql(catalog.sources["east"], "ALTER TABLE orders ALTER amount TYPE bigint")
    catalog.reconcile_sources(EAST, WEST)
    builds = catalog.read_catalog().list_active_builds()
    assert [(item.name, item.is_frozen) for item in builds] == [("other", False), ("amounts", False)]


def test_reader_of_a_view_that_drop_has_removed_from_the_file_stops_no_start(catalog):
    catalog.apply_file(VIEWS | {"ids": "SELECT id FROM east.orders"})
    catalog.execute_statements(build_create_statement("total", "SELECT count(*) AS total FROM ids", "ids"))
    catalog.config = catalog.config.model_copy(update={"views": {"amounts": catalog.config.views["amounts"]}})
    catalog.drop_view("ids")
    catalog.apply_file(VIEWS)
    assert "ids" in catalog.read_catalog().planning_errors["total"]
    assert catalog.execute_statements(build_drop_statement("total")) == [None]
    assert not catalog.read_catalog().planning_errors


def test_drop_and_create_in_one_batch_are_no_edit(catalog):
    catalog.execute_statements(build_staging_statement("west", "amount"))
    build = catalog.read_catalog().definitions[-1].build
    catalog.execute_statements(build_drop_statement("west_orders"), build_staging_statement("west", "amount"))
    assert catalog.read_catalog().last_dropped_builds == {"west_orders": build}
    assert catalog.read_catalog().definitions[-1].drop_count == 1


def test_invalid_edit_of_an_unserved_view_is_refused_although_its_reader_is_broken(catalog):
    def apply_views(**staging_sql):
        views = "".join(
            f'[views.{name}]\nserved = false\nsql = "{sql}"\n' for name, sql in staging_sql.items()
        )
        mart = {"mart": "SELECT e.total + w.total AS total FROM e JOIN w USING (id)"}
        path = write_config(catalog.directory, catalog.sources, VIEWS | mart)
        path.write_text(f"{path.read_text()}\n{views}")
        store_catalog(load_config(path), catalog.storage)

    west_sql = "SELECT id, amount AS total FROM west.orders"
    apply_views(e="SELECT id, amount AS total FROM east.orders", w=west_sql)
    for url in catalog.sources.values():
        execute_sql(url, "ALTER TABLE orders RENAME amount TO cents")
    apply_views(e="SELECT id, cents AS total FROM east.orders", w=west_sql)
    assert "amount" in catalog.read_catalog().planning_errors["mart"]
    for views in ({"e": "SELECT id, cent AS total FROM east.orders"}, {"e": "SELEC id"}, {}):
        with pytest.raises(ConfigError, match='"e"'):
            apply_views(**views, w=west_sql)
