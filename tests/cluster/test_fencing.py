import asyncio

import pytest

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.query_nodes import QueryNodeCoordinator
from crossfeed.cluster.runtime.lease import COORDINATOR_FENCE_KEY
from crossfeed.cluster.transport.messages import QueryNodeReport
from crossfeed.model.addresses import Address
from crossfeed.model.errors import FencedError
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.records import Catalog
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX, get_served_key


class TakenOverStore(SqliteMetadataStore):
    """A successor takes over and serves a new view just before the served records are listed."""

    def get_changes(self, prefix, after_revision):
        if prefix == SERVED_RECORD_PREFIX:
            successor = FencedMetadataStore.acquire(self, COORDINATOR_FENCE_KEY, 2)
            successor.compare_and_swap(get_served_key("added"), ABSENT, b"served")
        return super().get_changes(prefix, after_revision)


class SilentConnection:
    def notify(self, message):
        pass


def test_deposed_coordinator_cannot_delete_the_served_record_of_a_later_view(tmp_path):
    metadata, membership = TakenOverStore(tmp_path / "metadata"), Membership(1, 0, 0.0)
    membership.handle_message(SilentConnection(), QueryNodeReport(Address("127.0.0.1", 1), 1))
    fenced = FencedMetadataStore.acquire(metadata, COORDINATOR_FENCE_KEY, 1)
    with pytest.raises(FencedError):
        asyncio.run(QueryNodeCoordinator(membership, fenced, 1, Catalog).run())
    assert metadata.get(get_served_key("added")).value == b"served"
