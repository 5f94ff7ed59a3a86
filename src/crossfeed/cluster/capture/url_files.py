"""The URLs at which a shard may have a replication slot, in files that only this user can read.

The metadata store has no URLs, so only these files can lead to a slot whose URL has left the
configuration. A copy of the directory is ignored, because the slots belong to the original pipeline.
"""

import logging
import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from crossfeed.cluster.capture.identity import digest_url
from crossfeed.model.errors import ConfigError
from crossfeed.sources.base import Source
from crossfeed.storage.object_store import sync_directory
from crossfeed.storage.records import ShardId

UrlState = Literal["configured", "captured"]
"""Every capture process, also a standby, stores its configured URL. The active one stores the captured."""
_DIRECTORY_NAME = "source-urls"
_logger = logging.getLogger(__name__)


class StoredUrl(msgspec.Struct, frozen=True):
    """A `Source.redact_url`, and the `SourceIdentity.locations` of its last session, if known."""

    url: str
    locations: frozenset[str] = frozenset()


class UrlFiles:
    """The files of one shard. A failed write is logged, since capture can run without them."""

    def __init__(self, local_directory: Path, pipeline_id: str, shard_id: ShardId) -> None:
        self._root = local_directory / _DIRECTORY_NAME
        self._directory = self._root / f"{pipeline_id}.{shard_id.source}.{shard_id.shard}"

    def get_path(self, digest: str, state: UrlState) -> Path:
        return self._directory / f"{digest}.{state}"

    def read_urls(self, state: UrlState) -> dict[str, StoredUrl]:
        """Return the URLs by digest."""
        urls = {}
        with suppress(PermissionError):  # Another user runs `crossfeed check`.
            for path in sorted(self._directory.glob(f"*.{state}")):
                with suppress(OSError, msgspec.DecodeError):
                    inode, stored = msgspec.json.decode(path.read_bytes(), type=tuple[int, StoredUrl])
                    if inode == self._directory.stat().st_ino:
                        urls[path.stem] = stored
        return urls

    def write_configured_url(self, source: Source) -> None:
        if source.has_replication_slots:
            with suppress(ConfigError):  # An invalid URL leads to no slot.
                self.write_url(digest_url(source.context.url), StoredUrl(source.redact_url()), "configured")

    def write_url(self, digest: str, stored: StoredUrl, state: UrlState) -> None:
        path = self.get_path(digest, state)
        try:
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            with tempfile.NamedTemporaryFile(dir=self._directory, delete=False) as file:  # Has mode 0600.
                file.write(msgspec.json.encode((self._directory.stat().st_ino, stored)))
                file.flush()
                os.fsync(file.fileno())
            Path(file.name).replace(path)
            for directory in (self._directory, self._root, self._root.parent):
                sync_directory(directory)
        except OSError as error:
            _logger.warning("cannot write %s, so a slot may stay if the URL is replaced: %s", path, error)

    def delete_url(self, digest: str, state: UrlState) -> None:
        with suppress(OSError):
            self.get_path(digest, state).unlink()

    def delete_all(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)
        with suppress(OSError):  # Another shard has files.
            self._root.rmdir()
