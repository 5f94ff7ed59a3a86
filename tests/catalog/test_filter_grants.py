"""A changed row filter applies to the builds that have the SQL which came with it, and to no earlier one."""

import pytest

from crossfeed.config.gateway import UserConfig
from crossfeed.serving.definitions.filter_changes import GrantStore
from tests.catalog.support import StoredCatalog

pytestmark = pytest.mark.integration

ALL_SQL = "SELECT id, amount FROM east.orders"
FILTER = "amount < 5"
FILTERED_SQL = f"{ALL_SQL} WHERE {FILTER}"


class Gateway:
    """Its only user is `user_name`."""

    def __init__(self, catalog, user_name="emea"):
        self._catalog, self._user_name = catalog, user_name
        self._store = GrantStore(catalog.storage.metadata)

    def can_read(self, build, row_filter, config=None):
        """Adopt the file `config`, by default the applied one, with `row_filter` for the user."""
        config = config or self._catalog.config
        user = UserConfig(password="x", row_filters={"sales": row_filter} if row_filter else {})
        gateway = config.gateway.model_copy(update={"users": {self._user_name: user}})
        grants = self._store.update_grants(
            config.model_copy(update={"gateway": gateway}), self._catalog.read_catalog()
        )
        grant = grants.get(self._user_name, {}).get("sales")
        return not grant or (grant.row_filter == row_filter and grant.min_build <= build)


@pytest.fixture
def catalog(tmp_path, create_database):
    return StoredCatalog(tmp_path, {"east": create_database()}, {"sales": ALL_SQL})


def apply_sql(catalog, sql):
    """Return the newest build."""
    catalog.apply_file({"sales": sql})
    return catalog.read_catalog().list_active_builds()[-1].build


def test_rollback_to_a_file_with_the_filter_in_its_sql_denies_the_unfiltered_build(catalog):
    apply_sql(catalog, FILTERED_SQL)
    earlier_config, gateway = catalog.config, Gateway(catalog)
    build = apply_sql(catalog, ALL_SQL)
    catalog.publish_builds()
    assert gateway.can_read(build, FILTER)
    assert not gateway.can_read(build, "", earlier_config)
    new_build = apply_sql(catalog, FILTERED_SQL)
    assert not gateway.can_read(build, "") and gateway.can_read(new_build, "")


def test_gateway_with_an_outdated_file_adopts_a_changed_filter(catalog):
    outdated_config, gateway = catalog.config, Gateway(catalog)
    assert gateway.can_read(apply_sql(catalog, ALL_SQL), FILTER)
    build = apply_sql(catalog, FILTERED_SQL)
    catalog.publish_builds()
    assert gateway.can_read(build, "amount < 3", outdated_config)


def test_filter_that_changed_during_an_undone_edit_applies_to_the_served_build(catalog):
    build = apply_sql(catalog, ALL_SQL)
    catalog.publish_builds()
    assert (gateway := Gateway(catalog)).can_read(build, FILTER)
    apply_sql(catalog, FILTERED_SQL)
    assert not gateway.can_read(build, "amount < 9")
    assert apply_sql(catalog, ALL_SQL) == build
    assert gateway.can_read(build, "amount < 9") and Gateway(catalog).can_read(build, "amount < 9")


def test_rebuild_with_the_same_sql_denies_nothing(catalog):
    build = apply_sql(catalog, ALL_SQL)
    catalog.publish_builds()
    assert (gateway := Gateway(catalog)).can_read(build, FILTER)
    catalog.config.views["sales"] = catalog.config.views["sales"].model_copy(update={"group": "finance"})
    catalog.reconcile_sources()
    assert len(catalog.read_catalog().list_active_builds()) == 2
    assert gateway.can_read(build, "amount < 9")


def test_gateway_with_other_users_keeps_the_stored_filters(catalog):
    build = apply_sql(catalog, ALL_SQL)
    catalog.publish_builds()
    assert Gateway(catalog).can_read(build, FILTER) and Gateway(catalog, "apac").can_read(build, FILTER)
    apply_sql(catalog, FILTERED_SQL)
    assert not Gateway(catalog).can_read(build, "")
