"""Capture records from the objects, beside a backup of the metadata or the views of another moment."""

import msgspec
import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.retention import abandon_log, assign_next_writer
from crossfeed.cluster.runtime.restoration import catch_up_capture_record
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.record_copies import RecordCopier
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.storage.segments import Stream, write_segment

SHARD_ID = ShardId("east", 0)
EMPTY_RECORD = CaptureRecord(0, Stream(f"{SHARD_ID.key}/log"), Stream(f"{SHARD_ID.key}/state"))


@pytest.fixture
def objects(tmp_path):
    return LocalObjectStore(tmp_path)


def append_segment(objects, record):
    sequence = record.log.next_sequence
    checkpoint = Checkpoint(Position(record.first_generation, sequence + 1))
    record = replace(record, log=replace(record.log, next_sequence=sequence + 1), checkpoint=checkpoint)
    write_segment(objects, record.log.get_name(sequence), {}, record=msgspec.msgpack.encode(record))
    return record


def take_over(objects, stored):
    return catch_up_capture_record(objects, SHARD_ID, replace(stored, writer=stored.writer + 1))


@pytest.mark.parametrize("lost_session_count", [0, 1, 3])
@pytest.mark.parametrize("ends_with_copy", [False, True])
def test_takeover_from_a_backup_keeps_the_log_and_repeats_no_name(
    objects, lost_session_count, ends_with_copy
):
    backup = append_segment(objects, assign_next_writer(EMPTY_RECORD))
    record = append_segment(objects, backup)
    for _ in range(lost_session_count):
        record = append_segment(objects, assign_next_writer(record))
    if ends_with_copy:
        record = replace(record, checkpoint=Checkpoint(Position(1, 100)))
        RecordCopier(objects, SHARD_ID.key).write_copy(record.writer, record)
    current = take_over(objects, backup)
    assert current.writer > record.writer and replace(current, writer=record.writer) == record


@pytest.mark.parametrize("advance_record", [assign_next_writer, lambda record: abandon_log(record, "a gap")])
def test_takeover_ignores_a_segment_that_the_metadata_has_passed(objects, advance_record):
    record = append_segment(objects, assign_next_writer(EMPTY_RECORD))
    append_segment(objects, record)
    stored = advance_record(record)
    assert take_over(objects, stored) == replace(stored, writer=stored.writer + 1)
