"""Catalogs that are larger than a request to a stock etcd."""

import secrets

import msgspec
import pytest
from msgspec.structs import replace

from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import CATALOG_KEY, Catalog, get_view_key, read_view_snapshot
from crossfeed.testbed.proxy import Proxy
from tests.cli.support import execute_sql

pytestmark = [pytest.mark.integration, pytest.mark.slow]

MAX_REQUEST_SIZE = 3 << 19
COLUMN_NAMES = [f"measurement_of_the_consignment_at_the_terminal_{index:03d}" for index in range(100)]


def test_wide_views_run_and_a_thousand_are_read_incrementally(cluster, etcd):
    columns = ", ".join(f"{name} int DEFAULT 7" for name in COLUMN_NAMES)
    execute_sql(cluster.sources["east"], f"CREATE TABLE wide (id int PRIMARY KEY, {columns})")
    execute_sql(cluster.sources["east"], "INSERT INTO wide (id) VALUES (0), (59)")
    cluster.start_all_roles(
        {f"v{index}": f"SELECT * FROM east.wide WHERE id = {index}" for index in range(60)}
    )
    for index in range(60):
        cluster.wait_for_rows(f"v{index}", [(index, *[7] * 100)] if index in (0, 59) else [])
    assert len(cluster.metadata.get(CATALOG_KEY).value) > MAX_REQUEST_SIZE
    cluster.close()

    views, builds = read_view_snapshot(cluster.metadata), range(1, 1001)
    definitions = tuple(
        replace(views.catalog.definitions[0], name=f"v{build}", build=build, sql_digest=secrets.token_hex(16))
        for build in builds
    )
    catalog = replace(views.catalog, definitions=definitions)
    OwnedRecord.acquire(cluster.metadata, CATALOG_KEY, Catalog, lambda _: catalog)

    def store_version(build, version):
        record = replace(views.records[1], build=build, version=version)
        cluster.metadata.commit_transaction({}, {get_view_key(build): msgspec.msgpack.encode(record)})

    for build in builds:
        store_version(build, 1)
    with Proxy(etcd.members[0].port) as proxy:
        reader = EtcdMetadataStore([proxy.rewrite_url(etcd.urls[0])], cluster.directory.name)
        assert read_view_snapshot(reader).catalog == catalog
        first_byte_count = proxy.get_byte_counts().from_server
        store_version(500, 2)
        views = read_view_snapshot(reader)
        assert proxy.get_byte_counts().from_server - first_byte_count < 10_000
    assert [views.records[build].version for build in builds] == [1 + (build == 500) for build in builds]
