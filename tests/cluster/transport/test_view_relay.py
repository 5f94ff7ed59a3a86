import asyncio

import msgspec

from crossfeed.cluster.transport.messages import ViewsRead
from crossfeed.cluster.transport.view_relay import ViewFollower, ViewRelay
from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Position
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.records import CATALOG_KEY, Catalog, Cursor, ShardId, ViewRecord, get_view_key

SHARD_ID = ShardId("erp", 7)


def store_value(metadata, key, value):
    entry = metadata.get(key)
    metadata.compare_and_swap(key, entry.revision if entry else ABSENT, msgspec.msgpack.encode(value))


def store_version(metadata, sequence):
    cursors = [Cursor(ShardId("erp", shard), sequence, Position(1, sequence), "", 0) for shard in range(400)]
    store_value(
        metadata,
        get_view_key(1),
        ViewRecord("v", 1, 1, StoredView.from_flat_relation("v", 1, ()), cursors=tuple(cursors)),
    )


def test_capture_gets_only_its_shard_and_never_an_older_snapshot(tmp_path):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    replies, mode = [], "relayed"

    def send_request(request):
        if mode == "unreachable":
            raise TransientError("no connection")
        if mode == "relayed":
            replies.append(msgspec.msgpack.encode(asyncio.run(ViewRelay(metadata).read_views(request))))
        return msgspec.msgpack.decode(replies[-1 if mode == "relayed" else 0], type=ViewsRead)

    follower = ViewFollower(metadata, SHARD_ID, send_request)
    store_value(metadata, CATALOG_KEY, Catalog(next_build=2))
    for sequence, mode in enumerate(["relayed", "relayed", "stale", "unreachable"]):
        store_version(metadata, sequence)
        views = follower.refresh_views()
        assert (views.catalog.next_build, views.records[1].get_cursor(SHARD_ID).sequence) == (2, sequence), (
            mode
        )
    assert len(replies[1]) < 1000 < 30_000 < len(metadata.get(get_view_key(1)).value)
    assert msgspec.msgpack.decode(replies[1], type=ViewsRead).catalog is None
