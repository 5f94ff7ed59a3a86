"""A serving node that outlives its pipeline."""

import asyncio
import sqlite3
from contextlib import closing
from functools import partial

import pytest

from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.sharding.served_views import ServedViews
from crossfeed.serving.store.follower import Follower
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    FORMAT_VERSION,
    PIPELINE_KEY,
    Catalog,
    PipelineRecord,
    read_view_snapshot,
)
from crossfeed.storage.serving_records import DIRECTORY_KEY, ServingDirectory
from tests.serving.gateway import store_record

pytestmark = pytest.mark.integration


def store_pipeline(metadata, pipeline_id):
    store_record(metadata, PIPELINE_KEY, PipelineRecord(FORMAT_VERSION, pipeline_id, "", []))
    store_record(metadata, CATALOG_KEY, Catalog())
    store_record(metadata, DIRECTORY_KEY, ServingDirectory(1, {}, (), {}))


@pytest.fixture
def storage(tmp_path):
    store_pipeline(metadata := SqliteMetadataStore(tmp_path / "metadata"), "first")
    return PipelineStorage("first", metadata, LocalObjectStore(tmp_path / "objects"))


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("repeats_revisions", [False, True])
def test_gateway_confirms_no_version_of_another_pipeline(
    gateway, storage, tmp_path, is_sharded, repeats_revisions
):
    metadata, guard = storage.metadata, PipelineGuard(storage)

    async def check_confirmations():
        if is_sharded:
            client = QueryNodeClient(Network(ClusterConfig(secret="0123456789abcdef"), "first"))
            views = ServedViews(gateway.database, metadata, client, read_view_snapshot(metadata), guard)
            confirm_version = views.confirm_version
        else:
            follower = Follower(gateway.database, storage.objects, False, guard=guard)
            confirm_version = partial(follower.wait_for_committed_versions, metadata)
        await confirm_version()
        if repeats_revisions:
            with closing(sqlite3.connect(tmp_path / "metadata")) as connection:
                connection.executescript("DELETE FROM entries; DELETE FROM sqlite_sequence")
        store_pipeline(metadata, "second")
        for _ in range(2):
            with pytest.raises(TransientError, match="pipeline first is not in the metadata store"):
                await confirm_version()

    asyncio.run(check_confirmations())


def test_node_exits_only_once_another_pipeline_exists(storage):
    async def replace_pipeline():
        storage.metadata.delete(PIPELINE_KEY)
        task = asyncio.create_task(PipelineGuard(storage).raise_on_replacement(0.01))
        await asyncio.wait([task], timeout=0.2)
        assert not task.done()
        store_pipeline(storage.metadata, "second")
        await task

    with pytest.raises(ConfigError, match="pipeline second has replaced pipeline first"):
        asyncio.run(replace_pipeline())
