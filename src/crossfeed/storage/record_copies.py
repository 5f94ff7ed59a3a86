"""Copies of a capture's or an export's record in the object store, from which it is restored.

The record's owner writes a copy before anything outside the metadata store depends on its value: before a
source is acknowledged or a view reads the log, and before a version of an exported table is published.
"""

import itertools
import re
from collections import defaultdict
from contextlib import suppress
from typing import NamedTuple

import msgspec

from crossfeed.model.errors import TransientError
from crossfeed.storage.encoding import encode_header
from crossfeed.storage.object_store import ObjectStore

RECORD_COPY_DIRECTORY = "records"
_NAME_PATTERN = re.compile(rf"{RECORD_COPY_DIRECTORY}/(.+)/(\d+)-(\d+)")
_KEPT_COPY_COUNT, _WRITES_PER_DELETION = 2, 64
_numbers = itertools.count(1)


class RecordCopy(NamedTuple):
    """`writer` is an epoch or a writer number, and `number` rises within one process."""

    writer: int
    number: int
    name: str


class RecordCopier:
    def __init__(self, objects: ObjectStore, key: str) -> None:
        self._objects = objects
        self._key = key
        self._write_count = 0

    def write_copy(self, writer: int, record: msgspec.Struct) -> None:
        self._objects.put(
            f"{RECORD_COPY_DIRECTORY}/{self._key}/{writer}-{next(_numbers)}", encode_header(record)
        )
        if self._write_count % _WRITES_PER_DELETION == 1:
            with suppress(TransientError):
                copies = list_record_copies(self._objects, self._key)[self._key]
                self._objects.delete([item.name for item in copies[:-_KEPT_COPY_COUNT]])
        self._write_count += 1


def list_record_copies(objects: ObjectStore, key_prefix: str) -> dict[str, list[RecordCopy]]:
    """Return the copies of each key in ascending order. `key_prefix` is a key, or a directory of keys."""
    copies = defaultdict(list)
    names = objects.list_names(f"{RECORD_COPY_DIRECTORY}/{key_prefix.rstrip('/')}")
    for match in filter(None, map(_NAME_PATTERN.fullmatch, names)):
        copies[match[1]].append(RecordCopy(int(match[2]), int(match[3]), match[0]))
    return defaultdict(list, {key: sorted(items) for key, items in copies.items()})
