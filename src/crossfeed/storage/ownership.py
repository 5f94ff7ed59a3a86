"""Keeps two metadata stores from using the objects of one pipeline.

Leases and fences work only within one metadata store. So a command that takes the objects over, or deletes
them, first writes a *probe* object, which an idle coordinator answers with a commit. `crossfeed restore` also
records itself in the objects, and no node recovers a metadata store from before that record.
"""

import time

import msgspec

from crossfeed.model.errors import ConfigError
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.history import HistoryRecord, read_history_copy
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore

PROBE_NAME = "liveness-probe"
PROBE_POLL_INTERVAL = 1.0
_PROBE_TIMEOUT = 5.0
_LAST_RESTORE_NAME = "last-restore"


class LastRestore(msgspec.Struct, frozen=True):
    """`record` is the first of the history that `crossfeed restore` has started in `metadata_location`."""

    record: HistoryRecord
    metadata_location: str

    def build_error(self, pipeline_id: str) -> ConfigError:
        return ConfigError(
            f"`crossfeed restore` has moved pipeline {pipeline_id} to the metadata store "
            f"{self.metadata_location}, and this one is from before that",
            "If this machine has been replaced, delete only its storage.local_directory and its id file. "
            "To continue the pipeline here, stop all of its nodes, and run `crossfeed restore`.",
        )


def write_last_restore(objects: ObjectStore, restore: LastRestore) -> None:
    objects.put(_LAST_RESTORE_NAME, encode_header(restore))


def read_last_restore(objects: ObjectStore) -> LastRestore | None:
    try:
        return read_header(objects, _LAST_RESTORE_NAME, LastRestore)[0]
    except ObjectNotFoundError:
        return None


def check_no_coordinator(objects: ObjectStore, pipeline_id: str) -> None:
    """Raise `ConfigError` if a coordinator with any metadata store commits to `objects`."""
    copy = read_history_copy(objects)
    objects.put(PROBE_NAME, b"1")
    time.sleep(_PROBE_TIMEOUT)
    if read_history_copy(objects) != copy:
        raise ConfigError(
            f"pipeline {pipeline_id} is running: it commits to storage.url",
            "Stop every node, and run the command again. A second pipeline must start with empty storage.",
        )
