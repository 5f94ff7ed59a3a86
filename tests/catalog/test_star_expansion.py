"""A view with `*` and its readers take up a new source column together."""

import pytest

from crossfeed.cluster.coordinator.builds.swaps import is_disagreeing
from crossfeed.storage.records import ShardId
from tests.catalog.support import StoredCatalog, build_create_statement
from tests.cli.support import execute_sql

pytestmark = pytest.mark.integration

STAGING_STATEMENT = build_create_statement("staging", "SELECT DISTINCT * EXCLUDE (id) FROM east.orders")
READER_SQL = "SELECT count(amount) AS total FROM staging"


@pytest.mark.parametrize("trigger", ["same statement", "new reader", "rebuild"])
def test_view_and_its_readers_get_the_new_column(tmp_path, create_database, trigger):
    catalog = StoredCatalog(
        tmp_path, {"east": (url := create_database())}, {"ids": "SELECT id FROM east.orders"}
    )
    catalog.execute_statements(STAGING_STATEMENT, build_create_statement("total", READER_SQL, "staging"))
    catalog.publish_builds()
    before = catalog.read_catalog()
    catalog.execute_statements(STAGING_STATEMENT)
    assert catalog.read_catalog() == before

    execute_sql(url, "ALTER TABLE orders ADD city text")
    if trigger == "rebuild":
        execute_sql(url, "ALTER TABLE orders ALTER amount TYPE bigint")
        catalog.reconcile_sources(ShardId("east", 0))
    else:
        reader = build_create_statement("other", READER_SQL, "staging")
        catalog.execute_statements(reader if trigger == "new reader" else STAGING_STATEMENT)
    catalog.reconcile_sources()  # The unpublished builds must outlast it.
    newest = {item.name: item for item in catalog.read_catalog().list_active_builds()}
    assert newest.pop("ids") == before.definitions[0]
    assert all("city" in item.list_read_mirrors()[0].table.value_names for item in newest.values())
    old = {item.name: item for item in before.definitions}
    assert is_disagreeing(old["total"], newest["staging"]) and is_disagreeing(newest["total"], old["staging"])
    assert not is_disagreeing(newest["total"], newest["staging"])
