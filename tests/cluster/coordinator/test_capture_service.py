"""Captures register their batches through the coordinator, which may lose, delay or repeat a request."""

import asyncio
from contextlib import nullcontext
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.retention import assign_next_writer
from crossfeed.cluster.coordinator.nodes.capture_service import CaptureService, SilenceDetector
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.transport.messages import CaptureReport, ReadViews, RecordStored, RegisterBatch
from crossfeed.cluster.transport.record_relay import get_batch_duration, request_swap
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.metadata_store import MAX_TRANSACTION_KEY_COUNT, SqliteMetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.storage.segments import Stream

LEASE_TICK_COUNT = 12


class CountingStore(SqliteMetadataStore):
    """With `loses_reply`, a transaction takes effect and then fails."""

    transaction_count = 0
    loses_reply = False

    def commit_transaction(self, expected_revisions, writes):
        self.transaction_count += 1
        revisions = super().commit_transaction(expected_revisions, writes)
        if self.loses_reply:
            raise TransientError("timeout")
        return revisions


class Capture:
    """Construction takes over the shard."""

    def __init__(self, metadata, shard=0):
        self.shard_id = ShardId("erp", shard)
        empty = CaptureRecord(0, Stream("log"), Stream("state"), locations=frozenset("abcdefgh"))
        self.record = OwnedRecord.acquire(
            metadata, self.shard_id.key, CaptureRecord, lambda stored: assign_next_writer(stored or empty)
        )

    def build_report(self):
        return CaptureReport(self.shard_id, self.record.value, None, revision=self.record.revision)

    def build_request(self):
        value = self.record.value
        log = replace(value.log, next_sequence=value.log.next_sequence + 1)
        return RegisterBatch(replace(self.build_report(), record=replace(value, log=log)))


class Coordinator:
    def __init__(self, metadata):
        self.membership = Membership(1, 0, 0.0)
        self._service = CaptureService(metadata, MagicMock(), 0.2)

    def handle_messages(self, *messages):
        async def handle_all():
            return await asyncio.gather(
                *(self._service.handle_message(self.membership, MagicMock(), item) for item in messages)
            )

        return asyncio.run(handle_all())

    def get_sequences(self):
        return {key.shard: item.record.log.next_sequence for key, item in self.membership.captures.items()}


@pytest.fixture
def metadata(tmp_path):
    return CountingStore(tmp_path / "metadata")


def read_stored(metadata, capture):
    return read_record(metadata, capture.shard_id.key, CaptureRecord)


def test_batches_of_many_shards_share_transactions(metadata):
    captures = [Capture(metadata, shard) for shard in range(2 * MAX_TRANSACTION_KEY_COUNT + 1)]
    coordinator, requests = Coordinator(metadata), [capture.build_request() for capture in captures]
    metadata.transaction_count = 0
    replies = coordinator.handle_messages(*requests)
    assert metadata.transaction_count == 3
    for capture, request, reply in zip(captures, requests, replies, strict=True):
        assert metadata.get(capture.shard_id.key).revision == reply.revision
        assert read_stored(metadata, capture) == request.report.record
    assert coordinator.get_sequences() == dict.fromkeys(range(len(captures)), 1)


def test_deposed_capture_registers_nothing_and_blocks_no_other_shard(metadata):
    deposed, other, coordinator = Capture(metadata), Capture(metadata, 1), Coordinator(metadata)
    successor, requests = Capture(metadata), [deposed.build_request(), other.build_request()]
    replies = coordinator.handle_messages(*requests)
    assert [reply.revision for reply in replies] == [None, metadata.get(other.shard_id.key).revision]
    assert coordinator.get_sequences() == {1: 1}
    with pytest.raises(FencedError):
        deposed.record.finish_relayed_write(requests[0].report.record, None)
    assert read_stored(metadata, successor) == successor.record.value
    assert read_stored(metadata, other).log.next_sequence == 1


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("lost_message", ["request", "reply", "reply of the store"])
def test_batch_is_registered_once_after_a_lost_message_and_a_failover(metadata, lost_message, is_repeated):
    capture = Capture(metadata)
    request = capture.build_request()
    if lost_message != "request":
        metadata.loses_reply = lost_message == "reply of the store"
        with pytest.raises(TransientError) if metadata.loses_reply else nullcontext():
            Coordinator(metadata).handle_messages(request)
        metadata.loses_reply = False
    successor = Coordinator(metadata)
    revision = successor.handle_messages(request)[0].revision if is_repeated else None
    assert bool(revision) == is_repeated
    capture.record.finish_relayed_write(request.report.record, revision)
    assert capture.record.revision == metadata.get(capture.shard_id.key).revision
    assert successor.handle_messages(capture.build_request())[0].revision
    assert read_stored(metadata, capture).log.next_sequence == 2


def test_capture_is_fenced_by_a_takeover_that_follows_its_lost_reply(metadata):
    capture = Capture(metadata)
    Coordinator(metadata).handle_messages(request := capture.build_request())
    assert Capture(metadata).record.value.log.next_sequence == 1
    with pytest.raises(FencedError):
        capture.record.finish_relayed_write(request.report.record, None)


def test_request_that_a_paused_coordinator_handles_late_has_no_effect(metadata):
    capture = Capture(metadata)
    late_request = capture.build_request()
    capture.record.finish_relayed_write(late_request.report.record, None)
    capture.record.write(capture.build_request().report.record)
    assert Coordinator(metadata).handle_messages(late_request)[0].revision is None
    assert read_stored(metadata, capture).log.next_sequence == 2


def test_report_that_was_sent_during_a_registration_does_not_replace_its_record(metadata):
    capture, coordinator = Capture(metadata), Coordinator(metadata)
    coordinator.handle_messages(capture.build_request())
    coordinator.handle_messages(capture.build_report())
    assert coordinator.get_sequences() == {0: 1}


def test_only_an_awaited_shard_is_told_to_read_the_other_records(metadata):
    record = Capture(metadata).record
    record.write(replace(record.value, awaited_shards=frozenset([1])))
    coordinator, shard_ids = Coordinator(metadata), [ShardId("erp", 1), ShardId("erp", 2), ShardId("tms", 1)]
    replies = [coordinator.handle_messages(ReadViews(shard_id, 0))[0] for shard_id in shard_ids]
    assert [reply.is_awaited for reply in replies] == [True, False, False]


@pytest.mark.parametrize(("retry_seconds", "expected_revision"), [(0, None), (3600, 7)])
def test_capture_of_one_of_many_shards_waits_for_the_next_coordinator(retry_seconds, expected_revision):
    send_request = MagicMock(side_effect=[TransientError("no connection"), RecordStored(7)])
    assert request_swap(send_request, retry_seconds) == expected_revision


@pytest.mark.parametrize(
    ("silent_count", "tick_count", "expected_count"),
    [(2, LEASE_TICK_COUNT, 0), (2, LEASE_TICK_COUNT + 1, 2), (3, 10 * LEASE_TICK_COUNT, 0)],
)
def test_standby_is_told_of_a_silence_unless_most_shards_are_silent(silent_count, tick_count, expected_count):
    async def list_lost_shards():
        detector, shard_ids = SilenceDetector(), [ShardId("erp", shard) for shard in range(5)]
        waits = [asyncio.create_task(detector.wait_for_loss(shard_id)) for shard_id in shard_ids]
        await asyncio.sleep(0)
        for tick_index in range(tick_count):
            for shard_id in shard_ids[silent_count:] if tick_index else shard_ids:
                detector.record_message(shard_id)
            detector.count_tick()
        await asyncio.sleep(0)
        return [shard for shard, wait in enumerate(waits) if wait.done()]

    assert asyncio.run(list_lost_shards()) == list(range(expected_count))


@pytest.mark.parametrize(
    ("shard_count", "range_count", "expected"),
    [(40, 1, 0.2), (126, 2, 0.63), (244, 128, 0.2), (1000, 300, 0.8)],
)
def test_batches_lengthen_only_beyond_the_capacity_of_their_readers(shard_count, range_count, expected):
    source = {"type": "postgres", "urls": [f"postgresql://host/db{index}" for index in range(shard_count)]}
    config = Config(
        storage={"url": "data"}, sources={"erp": source}, views={"ids": {"sql": "FROM erp.orders"}}
    )
    assert get_batch_duration(config, range_count) == pytest.approx(expected)
