"""Remembers a pipeline outside its storage, so that an unmounted volume is not taken for a first start.

Without `[metadata]`, the objects and the metadata file may be on the same volume. The *id file* is
`NAME.pipeline` beside `NAME.toml`. If that cannot be written, it is in the user's state directory.
"""

import hashlib
import logging
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError

_logger = logging.getLogger(__name__)


class PipelineIdFile(msgspec.Struct, frozen=True):
    pipeline_id: str
    storage_url: str
    local_directory: str
    metadata_location: str


def _list_paths(config: Config) -> list[Path]:
    if config.metadata or config.path is None:
        return []
    # Unlike `Path.home`, this does not raise for a user without a home directory.
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))  # noqa: PTH111
    digest = hashlib.sha256(os.fsencode(config.local_directory)).hexdigest()[:16]
    paths = [
        config.path.parent / f"{config.path.stem}.pipeline",
        state_directory / f"crossfeed/{digest}.pipeline",
    ]
    return [path for path in paths if path.is_absolute() and path != config.path]


def read_id_files(config: Config) -> dict[Path, PipelineIdFile]:
    """Return the id files that were written for the storage of `config`."""
    location = (config.storage.url, str(config.local_directory))
    return {
        path: item
        for path in _list_paths(config)
        if (item := _read_id_file(path)) and (item.storage_url, item.local_directory) == location
    }


def _read_id_file(path: Path) -> PipelineIdFile | None:
    with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(path.read_bytes(), type=PipelineIdFile)
    return None


def write_id_file(config: Config, pipeline_id: str, metadata_location: str) -> None:
    contents = PipelineIdFile(pipeline_id, config.storage.url, str(config.local_directory), metadata_location)
    if not (paths := _list_paths(config)) or contents in read_id_files(config).values():
        return
    for path in paths:
        with suppress(OSError):
            if path.exists() and path.stat().st_size and not _read_id_file(path):
                continue  # The user's own file has that name.
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(msgspec.json.encode(contents) + b"\n")
            return
    _logger.warning(
        "cannot write %s or %s, so a start without the volume of %s would create a second pipeline",
        *paths,
        config.local_directory,
    )


def delete_id_files(config: Config, pipeline_id: str) -> None:
    for path, contents in read_id_files(config).items():
        if contents.pipeline_id == pipeline_id:
            try:
                path.unlink()
            except OSError as error:
                hint = "Delete it, and run the command again."
                raise ConfigError(f"cannot delete the id file {path}: {error.strerror}", hint) from None
