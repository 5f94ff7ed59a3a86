"""A shard's URL leads to a database that has restarted since another shard last read it."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.identity import (
    compute_url_digests,
    drop_logs_of_moved_shards,
    store_database_id,
    verify_identity,
)
from crossfeed.cluster.capture.retention import abandon_log
from crossfeed.config.definitions import UNKNOWN_URL
from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.sources.identity import SourceIdentity
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.storage.segments import Stream


def create_source(urls, shard, database_id, shards_with_logs=()):
    config = SimpleNamespace(urls=urls, type="")
    return SimpleNamespace(
        context=SimpleNamespace(config=config, source_name="erp", shard=shard, url=urls[shard], label="erp"),
        fetch_identity=lambda *arguments: SourceIdentity(frozenset(["after the restart"]), database_id),
        list_shards_with_logs=lambda: shards_with_logs,
        has_replication_slots=bool(database_id),
    )


@pytest.fixture(autouse=True)
def other_source(monkeypatch):
    """What another shard's URL leads to: by default, another server."""
    source = Mock(context=SimpleNamespace(url="b"))
    source.fetch_identity.return_value = SourceIdentity(frozenset(["clone"]), "id")
    monkeypatch.setattr("crossfeed.cluster.capture.identity.create_source_at", lambda *arguments: source)
    return source


def record_session(source, record):
    store_database_id(source, source.fetch_identity().database_id, record)
    record.write(replace(record.value, url_digests=compute_url_digests(source)))


def create_records(metadata):
    empty = CaptureRecord(1, Stream("log"), Stream("state"))
    return [
        OwnedRecord.acquire(metadata, ShardId("erp", n).key, CaptureRecord, lambda _: empty) for n in (0, 1)
    ]


@pytest.mark.parametrize(
    ("old_urls", "source", "must_wait"),
    [
        pytest.param("ab", create_source("ba", 1, ""), True, id="swapped in a store without identifiers"),
        pytest.param("ab", create_source("BA", 1, "id", [0]), True, id="swapped and edited"),
        pytest.param("a", create_source("ba", 1, "id", [0]), True, id="inserted before"),
        pytest.param(
            "ab", create_source("BA", 1, ""), True, id="swapped and edited in a store without slots"
        ),
        pytest.param("a", create_source("ba", 1, ""), True, id="inserted before in a store without slots"),
        pytest.param("ab", create_source("aB", 1, ""), False, id="only this shard's URL is edited"),
        pytest.param("ab", create_source("AB", 1, "id"), True, id="the database has no other shard's slot"),
        pytest.param("a", create_source("ab", 1, "id", [0]), False, id="clone with a copy of the slot"),
        pytest.param("a", create_source("ba", 1, "id"), False, id="each node has a local URL for its shard"),
    ],
)
def test_new_log_waits_until_the_previous_reader_has_abandoned_its_own(tmp_path, old_urls, source, must_wait):
    metadata, database_id = SqliteMetadataStore(tmp_path / "metadata"), source.fetch_identity().database_id
    records = create_records(metadata)
    for shard in range(len(old_urls)):
        record_session(create_source(old_urls, shard, database_id), records[shard])
    records[0].write(
        replace(records[0].value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a"))
    )
    if must_wait:
        with pytest.raises(TransientError, match="shard 0"):
            verify_identity(source, [], records[1], metadata)
        records[0].write(abandon_log(records[0].value, "the URL has moved"))
    assert verify_identity(source, [], records[1], metadata) == database_id


@pytest.mark.parametrize(
    ("other_urls", "previous_urls", "urls"),
    [
        pytest.param("lb", "", "al", id="first start"),
        pytest.param("lb", "al", "al", id="gap"),
        pytest.param("lb", "ab", "ab", id="gap, and only the other node has a local URL"),
        pytest.param(["l", UNKNOWN_URL], "", "al", id="appended, and the other file lacks it"),
    ],
)
def test_new_log_does_not_wait_for_a_node_with_a_local_url(tmp_path, other_urls, previous_urls, urls):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    other, own = create_records(metadata)
    record_session(create_source(other_urls, 0, ""), other)
    other.write(replace(other.value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a")))
    if previous_urls:
        record_session(create_source(previous_urls, 1, ""), own)
    assert verify_identity(create_source(urls, 1, ""), [], own, metadata) == ""


@pytest.mark.parametrize(
    ("other_urls", "other_location", "is_dropped"),
    [("ab", "clone", False), ("ba", "clone", True), ("ba", "after the restart", False), ("ba", None, False)],
)
def test_slot_is_dropped_once_its_shard_has_a_log_in_a_clone(
    tmp_path, other_source, other_urls, other_location, is_dropped
):
    other_source.fetch_identity.return_value = SourceIdentity(frozenset([other_location]), "id")
    other_source.fetch_identity.side_effect = None if other_location else TransientError("unreachable")
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    value = replace(
        CaptureRecord(1, Stream("log"), Stream("state")),
        checkpoint=Checkpoint(Position(1, 1)),
        locations=frozenset(other_urls[0]),
    )
    record = OwnedRecord.acquire(metadata, ShardId("erp", 0).key, CaptureRecord, lambda _: value)
    store_database_id(create_source(other_urls, 0, "id"), "id", record)
    drop_logs_of_moved_shards(create_source("ba", 1, "id", [0, 1]), "id", metadata)
    assert other_source.drop.call_count == is_dropped


@pytest.mark.parametrize("database_id", ["", "id"])
def test_edited_url_of_another_shards_restarted_server_is_refused(tmp_path, other_source, database_id):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    other, own = create_records(metadata)
    for shard, record in enumerate((other, own)):
        record_session(create_source("ab", shard, database_id), record)
    other.write(replace(other.value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a")))
    source = create_source("aA", 1, database_id, [0])
    other_source.fetch_identity.return_value = source.fetch_identity()
    with pytest.raises(TransientError, match="same"):
        verify_identity(source, [], own, metadata)
    other_source.fetch_identity.side_effect = TransientError("unreachable")
    with pytest.raises(TransientError, match="shard 0"):
        verify_identity(create_source("aA", 1, database_id), [], own, metadata)


@pytest.mark.parametrize("other_urls", ["ab", "xy"], ids=["same file", "no common URL"])
@pytest.mark.parametrize("database_id", ["id", ""])
def test_edited_url_of_an_unreachable_shards_restarted_server_is_refused(
    tmp_path, other_source, database_id, other_urls
):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    other, own = create_records(metadata)
    record_session(create_source(other_urls, 0, database_id), other)
    record_session(create_source("ab", 1, database_id), own)
    other.write(replace(other.value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a")))
    other_source.fetch_identity.side_effect = TransientError("unreachable")
    with pytest.raises(TransientError, match="shard 0"):
        verify_identity(create_source("aA", 1, database_id, [0] if database_id else []), [], own, metadata)


@pytest.mark.parametrize("database_id", ["", "id"])
@pytest.mark.parametrize("event", [None, "same server", "restart after the answer", "answer after the query"])
def test_new_log_at_an_edited_url_waits_for_a_comparison_by_the_other_capture(tmp_path, database_id, event):
    def verify(shard, location, before_reply=lambda: None):
        """Each node has a local URL for its own shard."""

        def fetch_identity(*arguments):
            before_reply()
            return SourceIdentity(frozenset([location]), database_id)

        source = create_source(("lb", "aL")[shard], shard, database_id)
        source.fetch_identity = fetch_identity
        return verify_identity(source, [], records[shard], metadata)

    metadata = SqliteMetadataStore(tmp_path / "metadata")
    records = create_records(metadata)
    for shard, urls in enumerate(("lb", "al")):
        record_session(create_source(urls, shard, database_id), records[shard])
    records[0].write(
        replace(records[0].value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a"))
    )
    with pytest.raises(TransientError, match="waits until the capture of that shard"):
        verify(1, "b")
    if event == "same server":
        for shard in (0, 1):
            with pytest.raises(TransientError, match="same data"):
                verify(shard, "b")
    elif event == "answer after the query":  # The server may have restarted between the two.
        with pytest.raises(TransientError, match="waits"):
            verify(1, "b", lambda: verify(0, "restarted"))
    else:
        assert verify(0, "a") == database_id
        if event == "restart after the answer":
            with pytest.raises(TransientError, match="waits"):
                verify(1, "restarted")
        else:
            assert verify(1, "b") == database_id


def test_restart_between_the_queries_of_two_urls_does_not_make_two_servers(tmp_path, other_source):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    other, own = create_records(metadata)
    for shard, record in enumerate((other, own)):
        record_session(create_source("ab", shard, ""), record)
    other.write(replace(other.value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a")))
    before, after = (SourceIdentity(frozenset([name])) for name in ("before", "after"))
    source = create_source("aA", 1, "")
    source.fetch_identity, other_source.fetch_identity.return_value = Mock(side_effect=[before, after]), after
    with pytest.raises(TransientError, match="restarted"):
        verify_identity(source, [], own, metadata)


@pytest.mark.parametrize(
    ("urls", "checkpoint", "error"),
    [
        pytest.param("aB", None, None, id="the original answers"),
        pytest.param("aB", Checkpoint(Position(1, 1)), TransientError("unreachable"), id="the log continues"),
        pytest.param("ab", None, TransientError("unreachable"), id="the URL is not edited"),
    ],
)
def test_clone_with_a_copy_of_another_shards_slot_is_captured(
    tmp_path, other_source, urls, checkpoint, error
):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    other, own = create_records(metadata)
    for shard, record in enumerate((other, own)):
        record_session(create_source("ab", shard, "id"), record)
    other.write(replace(other.value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset("a")))
    own.write(replace(own.value, checkpoint=checkpoint))
    other_source.fetch_identity.side_effect = error
    assert verify_identity(create_source(urls, 1, "id", [0, 1]), [], own, metadata) == "id"


@pytest.mark.xfail(strict=True, raises=TransientError, reason="the digest of a URL omits its user")
def test_reordering_of_urls_that_differ_only_by_user_is_a_gap(tmp_path, other_source):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    urls, records = ["postgresql://east@pooler", "postgresql://west@pooler"], create_records(metadata)
    for shard, (record, database_id) in enumerate(zip(records, ("east", "west"), strict=True)):
        record_session(create_source(urls, shard, database_id), record)
        record.write(
            replace(record.value, checkpoint=Checkpoint(Position(1, 1)), locations=frozenset([database_id]))
        )
    other_source.fetch_identity.return_value = SourceIdentity(frozenset(["east"]), "east")
    with pytest.raises(LogGapError):
        verify_identity(create_source(urls[::-1], 0, "west", [1]), [], records[0], metadata)
