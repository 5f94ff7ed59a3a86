"""What a build of release 0.4 is taken to have inlined."""

import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds.swaps import is_disagreeing
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import CATALOG_KEY, Catalog
from tests.catalog.support import StoredCatalog

pytestmark = pytest.mark.integration

VIEWS = {"total": "SELECT sum(amount) AS amount FROM sales", "sales": "SELECT id, amount FROM east.orders"}


@pytest.fixture
def catalog(tmp_path, create_database):
    catalog = StoredCatalog(tmp_path, {"east": create_database()}, VIEWS)
    catalog.publish_builds()
    return catalog


def list_builds(catalog, name):
    return [item for item in catalog.read_catalog().list_active_builds() if item.name == name]


def forget_inputs(stored):
    return stored.replace_builds([replace(item, input_digests=None) for item in stored.list_builds()])


def test_edit_that_release_0_4_left_unfinished_can_be_undone(catalog):
    catalog.apply_file(edited := VIEWS | {"total": "SELECT max(amount) AS amount FROM sales"})
    OwnedRecord.acquire(catalog.storage.metadata, CATALOG_KEY, Catalog, forget_inputs)
    catalog.apply_file(edited)
    [sales] = list_builds(catalog, "sales")
    assert [is_disagreeing(item, sales) for item in list_builds(catalog, "total")] == [True, False]
    catalog.apply_file(VIEWS)
    assert [is_disagreeing(item, sales) for item in list_builds(catalog, "total")] == [False]
