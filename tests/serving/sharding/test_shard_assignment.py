"""The coordinator's choice of shards and served versions, with reports that the test writes."""

import asyncio

import pytest

from crossfeed.cluster.coordinator.nodes import query_nodes
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.transport.messages import QueryNodeReport, ShardAssignment, ViewReport
from crossfeed.model.addresses import Address
from crossfeed.model.plan import Plan
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.records import Catalog, ViewDefinition, ViewRecord
from crossfeed.storage.serving_records import (
    DIRECTORY_KEY,
    QueryNodeEntry,
    QueryShard,
    ServingDirectory,
    get_served_key,
)
from tests.serving.gateway import store_record

EPOCH = 2
CATALOG = Catalog(tuple(ViewDefinition("freight", build, "", (), Plan((), ())) for build in (1, 2)), 3)


class RecordingConnection:
    shard_index = None

    def notify(self, message):
        if isinstance(message, ShardAssignment):
            self.shard_index = message.shard.shard_index


@pytest.fixture
def metadata(tmp_path):
    return SqliteMetadataStore(tmp_path / "metadata")


def connect_node(membership, *report_fields):
    connection, address = RecordingConnection(), Address("127.0.0.1", len(membership.query_nodes))
    membership.handle_message(connection, QueryNodeReport(address, *report_fields))
    return connection


def run_coordinator(metadata, membership, *steps):
    """Call each of `steps` until it returns a true value, while a new coordinator runs."""

    async def run_steps():
        coordinator = query_nodes.QueryNodeCoordinator(membership, metadata, EPOCH, lambda: CATALOG)
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(coordinator.run())
            for step in steps:
                while not step():
                    await asyncio.sleep(0.01)
            task.cancel()

    asyncio.run(run_steps())


def test_empty_node_that_reaches_a_new_coordinator_first_replaces_the_lost_replica(metadata, monkeypatch):
    for name in ("_RECONNECTION_TIMEOUT", "_REBALANCE_DELAY"):
        monkeypatch.setattr(query_nodes, name, float("inf"))
    entries = tuple(QueryNodeEntry(Address("127.0.0.1", port), QueryShard(port % 2, 2)) for port in range(4))
    store_record(metadata, DIRECTORY_KEY, ServingDirectory(EPOCH - 1, {}, entries, {}))
    membership = Membership(1, 0, 0.0)
    restarted_node = connect_node(membership, 2)
    run_coordinator(
        metadata,
        membership,
        lambda: read_record(metadata, DIRECTORY_KEY, ServingDirectory).epoch == EPOCH,
        lambda: [connect_node(membership, 2, shard_index) for shard_index in (0, 0, 1)],
        lambda: restarted_node.shard_index is not None,
    )
    assert restarted_node.shard_index == 1


def test_new_coordinator_does_not_serve_an_earlier_build_from_a_node_that_is_behind(metadata):
    def build_record(build, epoch):
        return ViewRecord(
            "freight",
            build,
            epoch,
            StoredView.from_flat_relation("view", 1, ()),
            version=5,
            manifest=ManifestRef(),
        )

    key, membership = get_served_key("freight"), Membership(1, 0, 0.0)
    store_record(metadata, key, build_record(2, EPOCH - 1))
    for build in (1, 2):
        membership.publish(ViewReport(build_record(build, EPOCH), "", False))
    connect_node(membership, 1, 0, {1: ManifestRef().sequence})
    run_coordinator(metadata, membership, lambda: read_record(metadata, key, ViewRecord).epoch == EPOCH)
    assert read_record(metadata, key, ViewRecord).build == 2


def test_new_coordinator_reports_that_no_query_node_is_running(metadata, monkeypatch):
    monkeypatch.setattr(query_nodes, "_PROBLEM_REPORT_DELAY", 0)
    store_record(metadata, DIRECTORY_KEY, ServingDirectory(EPOCH - 1, {1: "freight"}, (), {}))
    membership = Membership(1, 0, 0)
    view = StoredView.from_flat_relation("view", 1, ())
    membership.publish(ViewReport(ViewRecord("freight", 1, EPOCH, view, 1), "", False))
    expected = {"freight": "no query node is running"}
    run_coordinator(
        metadata,
        membership,
        lambda: read_record(metadata, DIRECTORY_KEY, ServingDirectory).problems == expected,
    )
