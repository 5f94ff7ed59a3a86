"""A repair and other new builds, which could copy the wrong rows, coincide."""

import pytest
from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import replace_damaged_builds, report_damaged_build
from crossfeed.cli.verify import verify_views
from crossfeed.config.loader import load_config
from crossfeed.model.errors import TransientError
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, OriginBuild, read_catalog
from crossfeed.testbed.servers import PostgresServer
from crossfeed.verification.repair import repair_view
from tests.system.pipeline.damage import StoredRows, run_verify
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_builds_that_have_copied_a_damaged_mirror_start_again(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 1)")
        shop.views, pipeline = {"freight": "SELECT id, amount FROM shop.orders"}, shop.pipeline
        shop.write_config()
        with pipeline:
            shop.wait_until_exact()
        [definition] = pipeline.read_views().catalog.definitions
        stored = StoredRows(pipeline.config_path, "shop_orders")
        stored.commit_layer([stored.rows], [stored.set_column(stored.rows, "amount", [-1])])
        with pipeline:
            shop.wait_until_exact()
            for worker in pipeline.get_role_processes()["worker"]:
                worker.suspend()
            shop.set_views(
                freight="SELECT amount, id FROM shop.orders", other="SELECT amount FROM shop.orders"
            )
            pipeline.wait_for(
                lambda: sum(bool(r.initial_copies) for r in pipeline.read_views().records.values()) == 2
            )
        with pytest.raises(TransientError, match="no coordinator is running"):
            repair_view(open_storage(load_config(pipeline.config_path)).metadata, definition, 0)
        with pipeline:
            shop.wait_until_exact()


@pytest.fixture
def shop(tmp_path):
    """A stopped pipeline with two views, in which the newer build has a wrong mirror."""
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int, city text)")
        shop.execute("INSERT INTO orders VALUES (1, 1, 'Oslo')")
        shop.views = {"first": "SELECT id, amount FROM shop.orders", "freight": "SELECT * FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
        stored = StoredRows(shop.pipeline.config_path, "shop_orders")
        stored.commit_layer([stored.rows], [stored.set_column(stored.rows, "amount", [-1])])
        yield shop


@pytest.mark.parametrize(
    ("repair_state", "column_name"), [("none", "id"), ("requested", "city"), ("started", "city")]
)
def test_edited_view_does_not_copy_the_wrong_mirror_of_another(shop, repair_state, column_name):
    metadata = open_storage(load_config(shop.pipeline.config_path)).metadata
    if repair_state != "none":
        report_damaged_build(metadata, 1)
    if repair_state == "started":
        catalog = replace_damaged_builds(shop.pipeline.read_views(), {1})
        OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, lambda stored: catalog)
        with pytest.raises(TransientError, match=r"until it has been rebuilt, because .* --repair"):
            verify_views(shop.pipeline.config_path, "first")
    shop.views["first"] = f"SELECT amount, {column_name} FROM shop.orders"
    shop.write_config()
    with shop.pipeline as pipeline:
        pipeline.wait_for(lambda: 1 not in pipeline.list_builds("first"))
        pipeline.wait_for_status("first", "fresh")
        first_output, _, freight_output = run_verify(pipeline.config_path)[1].partition("freight")
        assert first_output.count("equal") == 2 and "DIFFERS" in freight_output, first_output


def test_repair_compares_a_view_again_if_it_was_rebuilt_from_a_wrong_mirror_meanwhile(shop, monkeypatch):
    def publish_copy_and_repair(metadata, definition, *options):
        """The copy stands for a rebuild with the same SQL, as after an upgrade."""
        if definition.build == 2:
            shop.pipeline.kill()
            catalog = read_catalog(metadata)
            first, freight = catalog.definitions
            copy = replace(first, build=3, origin_builds={"shop_orders": (OriginBuild(2, ("amount",)),)})
            catalog = replace(
                catalog, definitions=(replace(first, is_outdated=True), freight, copy), next_build=4
            )
            OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, lambda stored: catalog)
            shop.pipeline.start()
            shop.pipeline.wait_for(lambda: shop.read_rows("first") == {(1, -1): 1})
        repair_view(metadata, definition, *options)

    monkeypatch.setattr("crossfeed.verification.repair.repair_view", publish_copy_and_repair)
    with shop.pipeline as pipeline:
        verify_views(pipeline.config_path, is_repairing=True)
        assert pipeline.list_builds("first")[-1] > 3
        shop.wait_until_exact()
