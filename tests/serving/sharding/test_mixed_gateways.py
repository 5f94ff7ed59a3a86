"""A gateway that holds all rows beside one that asks query nodes, as in a rolling restart."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.catalog.outdated_plans import PLANNER_VERSION
from crossfeed.model.plan import Plan
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.sharding import served_views
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.store.version_bounds import UpperBoundCache, UpperBoundWriter
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    ViewDefinition,
    ViewRecord,
    get_view_key,
    read_view_snapshot,
)
from crossfeed.storage.serving_records import DIRECTORY_KEY, ServingDirectory, get_served_key
from tests.serving.gateway import Gateway, build_status, store_record
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

VERSION_SQL = "SELECT version FROM crossfeed.views"


class CountingStore(SqliteMetadataStore):
    read_count = 0

    def get_prefix(self, prefix):
        self.read_count += 1
        return super().get_prefix(prefix)

    def set_versions(self, committed, served):
        for key, version in ((get_view_key(1), committed), (get_served_key("freight"), served)):
            columns = (Column("order_id", "BIGINT"),)
            store_record(
                self,
                key,
                ViewRecord(
                    "freight", 1, 1, StoredView.from_flat_relation("view", 1, columns), version=version
                ),
            )


@pytest.fixture
def metadata(tmp_path):
    metadata = CountingStore(tmp_path / "metadata")
    store_record(
        metadata,
        CATALOG_KEY,
        Catalog((ViewDefinition("freight", 1, "", (), Plan((), ()), planner_version=PLANNER_VERSION),), 2),
    )
    store_record(metadata, DIRECTORY_KEY, ServingDirectory(1, {1: "freight"}, (), {}))
    metadata.set_versions(committed=1, served=1)
    return metadata


@pytest.fixture
def connection(gateway, metadata, tmp_path):
    """A session of the sharded gateway. The other has shown version 2, which is not served yet."""

    async def confirm_version(scope):
        return UpperBoundCache(UpperBoundWriter(metadata).cover_ranks).cover_snapshot

    gateway.confirm_version = confirm_version
    with (
        Gateway(tmp_path / "sharded") as sharded,
        sharded.connect() as connection,
        gateway.connect() as other,
    ):
        views = served_views.ServedViews(
            sharded.database, metadata, QueryNodeClient(None), read_view_snapshot(metadata)
        )
        sharded.confirm_version = views.confirm_version
        metadata.set_versions(committed=2, served=1)
        gateway.database.set_status(build_status(version=2))
        assert connection.execute(VERSION_SQL).fetchone() == (1,)
        assert other.execute(VERSION_SQL).fetchone() == (2,)
        yield connection


def test_query_waits_for_the_version_that_the_other_gateway_showed(connection, metadata, monkeypatch):
    monkeypatch.setattr(served_views, "UNAVAILABLE_TIMEOUT", float("inf"))
    with ThreadPoolExecutor() as pool:
        metadata.read_count = 0
        query = pool.submit(connection.execute, VERSION_SQL)
        wait_until(lambda: metadata.read_count > 3 or query.done())
        metadata.set_versions(committed=3, served=2)
        assert query.result().fetchone() == (2,)
    # The other gateway has shown nothing since, so queries stop waiting.
    metadata.set_versions(committed=1001, served=1000)
    assert connection.execute(VERSION_SQL).fetchone() == (1000,)


def test_view_that_stays_behind_is_an_error(connection, monkeypatch):
    monkeypatch.setattr(served_views, "UNAVAILABLE_TIMEOUT", 0.0)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="behind a gateway"):
        connection.execute("TABLE freight")
    assert connection.execute(VERSION_SQL).fetchone() == (None,)
