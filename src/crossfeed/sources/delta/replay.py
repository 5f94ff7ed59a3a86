"""The replay of a table's log, from a checkpoint to a version.

The `deltalake` library can do this too, but outside the query budget, and from the checkpoint every time.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

import msgspec
import pyarrow as pa

from crossfeed.model.concurrency import map_in_threads
from crossfeed.sources.delta.actions import Action, Commit, DataFile, decode_actions
from crossfeed.sources.delta.commit_files import CommitFiles
from crossfeed.sources.delta.data_files import open_parquet_file
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.lake.parquet import READ_THREAD_COUNT

_COMMIT_PATTERN = re.compile(r"\d{20}\.json")
_CHECKPOINT_PATTERN = re.compile(
    r"\d{20}\.checkpoint\.(?:parquet|\d{10}\.(?P<part_count>\d{10})\.parquet|[\da-f-]{36}\.(?:json|parquet))"
)
_CHECKPOINT_COLUMNS = ("add", "metaData", "protocol", "sidecar")


class NoLogError(FileNotFoundError):
    """The directory is not a Delta table."""


class _CheckpointPointer(msgspec.Struct, rename="camel"):
    """The file `_last_checkpoint`. It is only a hint."""

    version: int
    parts: int | None = None
    v2_checkpoint: DataFile | None = None

    def list_names(self) -> list[str]:
        if self.v2_checkpoint:
            return [self.v2_checkpoint.path]
        count = self.parts or 1
        infixes = [f".{part + 1:010}.{count:010}" for part in range(count)] if count > 1 else [""]
        return [f"{self.version:020}.checkpoint{infix}.parquet" for infix in infixes]


def load_snapshot(directory: TableDirectory, version: int | None = None) -> Snapshot:
    """Return the table at `version`, or at its head. Raises `FileNotFoundError` if the log lacks a file."""
    commit_files = CommitFiles(directory)
    with suppress(FileNotFoundError):
        pointer = _read_pointer(directory)
        if pointer and (version is None or pointer.version <= version):
            end_version = commit_files.find_last_version(pointer.version) if version is None else version
            # Log cleanup keeps the commits from the latest checkpoint on. An outdated hint lacks its own.
            if commit_files.has_commit(pointer.version):
                checkpoint = _read_checkpoint(directory, pointer.list_names())
                return Snapshot(
                    directory, [checkpoint, *commit_files.read_commits(pointer.version, end_version)]
                )
    names = directory.list_log()
    versions = [
        int(name[:20])
        for name in names
        if _COMMIT_PATTERN.fullmatch(name) or _CHECKPOINT_PATTERN.fullmatch(name)
    ]
    if not versions:
        raise NoLogError(f"{directory.url}/_delta_log has no commit")
    end_version = max(versions) if version is None else version
    start = [_read_checkpoint(directory, parts) for parts in _list_checkpoints(names, end_version)[-1:]]
    return Snapshot(
        directory, start + commit_files.read_commits(start[0].version if start else -1, end_version)
    )


def fetch_checkpoint_version(directory: TableDirectory) -> int:
    """Return the version of the latest checkpoint, or -1. Lists the log if the hint is being replaced."""
    try:
        pointer = _read_pointer(directory)
    except FileNotFoundError:
        return -1
    if pointer:
        return pointer.version
    return max(
        (int(name[:20]) for name in filter(_CHECKPOINT_PATTERN.fullmatch, directory.list_log())), default=-1
    )


def _read_pointer(directory: TableDirectory) -> _CheckpointPointer | None:
    try:
        return msgspec.json.decode(
            directory.open_file("_delta_log/_last_checkpoint").read(), type=_CheckpointPointer
        )
    except msgspec.DecodeError:  # A writer is replacing the file.
        return None


def _list_checkpoints(names: list[str], max_version: int) -> list[list[str]]:
    """Return the file names of each checkpoint that has all its parts, oldest first."""
    checkpoints = defaultdict(list)
    for name in sorted(names):
        if (match := _CHECKPOINT_PATTERN.fullmatch(name)) and int(name[:20]) <= max_version:
            part_count = int(match["part_count"] or 1)
            checkpoints[name[:20] if part_count > 1 else name, part_count].append(name)
    return [parts for (_, part_count), parts in checkpoints.items() if len(parts) == part_count]


def _read_checkpoint(directory: TableDirectory, names: list[str]) -> Commit:
    """Return a checkpoint as one commit that creates the table."""

    def read_files(names: list[str]) -> list[Action]:
        parts = map_in_threads(
            lambda name: _read_actions(directory, f"_delta_log/{name}"), names, READ_THREAD_COUNT
        )
        return [action for part in parts for action in part]

    actions = read_files(names)
    sidecars = [f"_sidecars/{action.sidecar.path.rpartition('/')[2]}" for action in actions if action.sidecar]
    return Commit(int(names[0][:20]), actions + read_files(sidecars))


def _read_actions(directory: TableDirectory, path: str) -> list[Action]:
    if path.endswith(".json"):
        return decode_actions(directory.open_file(path).read())
    file = open_parquet_file(directory, DataFile(path))
    columns = [name for name in _CHECKPOINT_COLUMNS if name in file.schema_arrow.names]
    batches = file.iter_batches(columns=columns, use_threads=False)
    return [action for batch in batches for action in _convert_actions(batch)]


def _convert_actions(batch: pa.RecordBatch) -> Iterator[Action]:
    """The `_parsed` fields of `add` have the table's own types, whose values Python cannot always hold."""
    statistics = pa.nulls(batch.num_rows)
    if "add" in batch.column_names:
        add = batch["add"]
        fields = {field.name: add.field(field.name) for field in add.type}
        statistics = fields.pop("stats_parsed", statistics)
        fields.pop("partitionValues_parsed", None)
        add = pa.StructArray.from_arrays(list(fields.values()), list(fields), mask=add.is_null())
        batch = batch.drop_columns("add").append_column("add", add)
    for row, parsed in zip(batch.to_pylist(maps_as_pydicts="lossy"), statistics, strict=True):
        # A checkpoint may have a file's statistics only as a struct, where a commit has JSON.
        if row.get("add") and not row["add"].get("stats") and parsed.is_valid:
            with suppress(OverflowError, ValueError):  # An extreme date, or a cut UTF-8 sequence.
                row["add"]["stats"] = msgspec.json.encode(parsed.as_py(), enc_hook=str).decode()
        yield msgspec.convert(row, Action)
