"""Copies of checkpoints in the object store, from which a node with an empty disk starts.

They are caches under `serving/BUILD/PARTITIONS`, to which no record refers. Of the nodes with the same
partitions, one uploads, and another takes over when its descriptions stop changing. Nothing fences them: a
copy from which a second uploader has deleted a file costs its reader a load from the layers.
"""

import math
import secrets
import threading
from collections.abc import Callable, Collection, Container, Mapping
from pathlib import Path

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.serving.store.buffers import BufferFile
from crossfeed.storage.object_store import ObjectStore

_PREFIX = "serving"
_DESCRIPTION_PREFIX = "description-2-"  # With the format's number.
_UPLOAD_THREAD_COUNT, _DOWNLOAD_THREAD_COUNT = 4, 16
_MAX_UNCHANGED_COUNT = 3


def delete_copies(objects: ObjectStore, builds: Container[int]) -> None:
    paths = (name.split("/") for name in objects.list_names(_PREFIX))
    objects.delete(["/".join(path) for path in paths if path[1].isdecimal() and int(path[1]) in builds])


class CheckpointCopy:
    """For one thread at a time. Methods raise TransientError, and OSError for the local disk.

    Attributes:
        is_canceled: Another thread sets it to make an upload fail.
    """

    def __init__(self, objects: ObjectStore, build: int, partitions: PartitionRange) -> None:
        self.objects = objects
        self._directory = f"{_PREFIX}/{build}/{partitions.start}-{partitions.end}"
        self._node_id = secrets.token_hex(8)
        self._last_description, self._unchanged_count = "", 0
        self._uploaded_names: set[str] = set()
        self.is_canceled = False

    def find_description(self, max_sequence: int) -> str | None:
        """Return the object name of the newest description that is not past `max_sequence`."""
        limit = f"{_DESCRIPTION_PREFIX}{max_sequence + 1:020}"
        name = max((name for name in _select_descriptions(self._list_names()) if name < limit), default=None)
        return name and f"{self._directory}/{name}"

    def download_files(self, files: Mapping[str, BufferFile], directory: Path) -> None:
        def download_file(name: str) -> None:
            data = self.objects.get(f"{self._directory}/{name}")
            (directory / name).write_bytes(files[name].check_contents(data))

        self._transfer_files(download_file, files, _DOWNLOAD_THREAD_COUNT)

    def upload_files(
        self, sequence: int, description: bytes, files: Mapping[str, BufferFile], directory: Path
    ) -> None:
        """Do nothing while another node uploads. The previous copy stays, since a node may be reading it."""

        def upload_file(name: str) -> None:
            if self.is_canceled:
                raise TransientError("the checkpoint is being removed")
            self.objects.put(
                f"{self._directory}/{name}", files[name].check_contents((directory / name).read_bytes())
            )

        stored_names = self._list_names()
        latest = max(_select_descriptions(stored_names), default="")
        self._unchanged_count = self._unchanged_count + 1 if latest == self._last_description else 0
        self._last_description = latest
        if latest and not latest.endswith(self._node_id) and self._unchanged_count < _MAX_UNCHANGED_COUNT:
            self._uploaded_names = set()
            return
        self._transfer_files(upload_file, files.keys() - stored_names, _UPLOAD_THREAD_COUNT)
        description_name = f"{_DESCRIPTION_PREFIX}{sequence:020}-{self._node_id}"
        if description_name not in stored_names:
            self.objects.put(f"{self._directory}/{description_name}", description)
        kept_names, self._uploaded_names = self._uploaded_names, {*files, description_name}
        self._delete_names(stored_names - kept_names - self._uploaded_names)

    def delete_own_files(self) -> None:
        names, self._uploaded_names = self._uploaded_names, set()
        if names and max(_select_descriptions(stored_names := self._list_names()), default="") in names:
            self._delete_names(stored_names)

    def _transfer_files(
        self, transfer: Callable[[str], None], names: Collection[str], thread_count: int
    ) -> None:
        """Give each bucket its share of `thread_count`.

        All requests would otherwise queue at the slowest bucket, ahead of the writes that a version awaits.
        """
        buckets = {name: self.objects.get_bucket_index(f"{self._directory}/{name}") for name in names}
        indexes = set(buckets.values())
        slots = {index: threading.Semaphore(math.ceil(thread_count / len(indexes))) for index in indexes}

        def transfer_in_slot(name: str) -> None:
            with slots[buckets[name]]:
                transfer(name)

        list(map_in_threads(transfer_in_slot, names, thread_count, len(names)))

    def _list_names(self) -> set[str]:
        return {name.rpartition("/")[2] for name in self.objects.list_names(self._directory)}

    def _delete_names(self, names: Collection[str]) -> None:
        self.objects.delete([f"{self._directory}/{name}" for name in names])


def _select_descriptions(names: Collection[str]) -> list[str]:
    return [name for name in names if name.startswith(_DESCRIPTION_PREFIX)]
