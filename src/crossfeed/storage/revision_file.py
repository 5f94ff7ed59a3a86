"""The highest revision of a SQLite metadata file, stored outside it.

SQLite's recovery takes a damaged frame for the end of its write-ahead log, and a missing log for an empty
one. Both leave an earlier state that passes every checksum. The revision is written after its commit, so a
crash or a failed write can leave it too low, but never too high.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path

_REVISION_SIZE = 8


def _encode_revision(revision: int) -> bytes:
    data = revision.to_bytes(_REVISION_SIZE)
    return data + zlib.crc32(data).to_bytes(4)


class RevisionFile:
    def __init__(self, metadata_path: Path) -> None:
        self._path = metadata_path.with_name(f"{metadata_path.name}-revision")

    def read_revision(self) -> int:
        """Return 0 if the file is missing or damaged."""
        with suppress(OSError):
            data = self._path.read_bytes()
            if data == _encode_revision(revision := int.from_bytes(data[:_REVISION_SIZE])):
                return revision
        return 0

    def write_revision(self, revision: int) -> None:
        """The file is overwritten in place, which also works on a full disk."""
        with suppress(OSError), os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(_encode_revision(revision))
            file.flush()
            os.fdatasync(file.fileno())
