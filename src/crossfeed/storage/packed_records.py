"""The encoded form of a group's records, whose size grows with the views plus the shards, not their product.

The mirrors and views of a group normally have equal cursors in each source, so those are encoded once.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, groupby
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from crossfeed.storage.build_records import Cursor, ViewRecord
from crossfeed.storage.group_record import Frozen, GroupRecord

_get_source = attrgetter("shard_id.source")


class _CursorTable(msgspec.Struct, frozen=True, array_like=True):
    """A sequence of tuples of cursors. Each is the concatenation of the `runs` at its item of `indexes`."""

    runs: list[tuple[Cursor, ...]]
    indexes: list[list[int]]

    @staticmethod
    def from_tuples(tuples: Iterable[tuple[Cursor, ...]]) -> "_CursorTable":
        runs: list[tuple[Cursor, ...]] = []
        candidates: dict[tuple[str, int], list[int]] = defaultdict(list)

        def add_run(source: str, run: tuple[Cursor, ...]) -> int:
            indexes = candidates[source, run[0].position.offset]
            if (index := next((item for item in indexes if runs[item] == run), None)) is None:
                indexes.append(index := len(runs))
                runs.append(run)
            return index

        return _CursorTable(
            runs, [[add_run(key, tuple(run)) for key, run in groupby(item, _get_source)] for item in tuples]
        )

    def iterate_tuples(self) -> Iterator[tuple[Cursor, ...]]:
        return (tuple(chain.from_iterable(self.runs[index] for index in item)) for item in self.indexes)


def _list_cursor_tuples(record: ViewRecord) -> list[tuple[Cursor, ...]]:
    return [record.cursors, *(_list_cursor_tuples(record.unpublished) if record.unpublished else ())]


def _set_cursors(record: ViewRecord, tuples: Iterator[tuple[Cursor, ...]]) -> ViewRecord:
    """Take the next of `tuples` in the order of `_list_cursor_tuples`, or none if it is exhausted."""
    cursors = next(tuples, ())
    unpublished = record.unpublished and _set_cursors(record.unpublished, tuples)
    return replace(record, cursors=cursors, unpublished=unpublished)


class PackedRecords(msgspec.Struct, frozen=True, array_like=True):
    """`records` lack their cursors, so read them with `unpack`."""

    records: list[ViewRecord]
    cursors: _CursorTable

    @staticmethod
    def pack(records: Iterable[ViewRecord]) -> "PackedRecords":
        records = list(records)
        cursors = _CursorTable.from_tuples(chain.from_iterable(map(_list_cursor_tuples, records)))
        return PackedRecords([_set_cursors(record, iter(())) for record in records], cursors)

    def unpack(self) -> list[ViewRecord]:
        tuples = self.cursors.iterate_tuples()
        return [_set_cursors(record, tuples) for record in self.records]


def _set_group_cursors(record: GroupRecord, tuples: Iterator[tuple[Cursor, ...]]) -> GroupRecord:
    mirror_sets = {build: _set_cursors(item, tuples) for build, item in record.mirror_sets.items()}
    outputs = {
        build: replace(phase, cursors=next(tuples, ())) if isinstance(phase, Frozen) else phase
        for build, phase in record.outputs.items()
    }
    return replace(record, mirror_sets=mirror_sets, outputs=outputs)


class PackedGroupRecord(msgspec.Struct, frozen=True, tag=True):
    """`record` lacks its cursors, so read it with `unpack`."""

    record: GroupRecord
    cursors: _CursorTable

    def unpack(self) -> GroupRecord:
        return _set_group_cursors(self.record, self.cursors.iterate_tuples())


def encode_group_record(record: GroupRecord) -> bytes:
    """A view that runs alone repeats no cursor while it is live, and is stored as it is."""
    if len(record.mirror_sets) + len(record.outputs) <= 2:
        return msgspec.msgpack.encode(record)
    tuples = [cursors for item in record.mirror_sets.values() for cursors in _list_cursor_tuples(item)]
    tuples += [phase.cursors for phase in record.outputs.values() if isinstance(phase, Frozen)]
    packed = PackedGroupRecord(_set_group_cursors(record, iter(())), _CursorTable.from_tuples(tuples))
    return msgspec.msgpack.encode(packed)
