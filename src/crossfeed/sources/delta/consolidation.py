"""The net changes of a range of commits, from its change feed."""

from collections.abc import Iterator, Sequence

import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import Commit
from crossfeed.sources.delta.data_files import DataFileReader
from crossfeed.sources.delta.snapshot import Snapshot, list_changed_files
from crossfeed.sources.lake.consolidation import KeySource, check_all_keys, consolidate_feed
from crossfeed.sources.lake.parquet import read_ahead
from crossfeed.sources.lake.pruning import Conditions


def check_snapshot_keys(snapshot: Snapshot, table: TableSchema) -> None:
    """Raise `DataError` unless all of the snapshot's primary keys are unique and not NULL."""
    check_all_keys(_build_key_source(snapshot), table)


def read_net_changes(
    base: Snapshot,
    snapshot: Snapshot,
    table: TableSchema,
    commits: Sequence[Commit],
    checks_keys: bool = True,
) -> Iterator[Changes]:
    """Yield the net deletes, then the net upserts, of the `commits` that lead from `base` to `snapshot`."""
    feed = _read_feed(base, snapshot, table, commits)
    yield from consolidate_feed(table, feed, _build_key_source(snapshot) if checks_keys else None)


def _read_feed(
    base: Snapshot, snapshot: Snapshot, table: TableSchema, commits: Sequence[Commit]
) -> Iterator[tuple[pa.Table, object]]:
    directory = snapshot.directory
    reader = DataFileReader(directory, table, snapshot.columns)
    reads = []
    for file, weight in list_changed_files(base, commits):
        if file.partition_values is None and snapshot.partition_columns:
            raise DataError(f"{directory.label}: the log omits the partition of {file.path}")
        reads.append(reader.read_weighted_rows(file, weight))
    return read_ahead(reads)


def _build_key_source(snapshot: Snapshot) -> KeySource:
    def read_keys(key_table: TableSchema, conditions: Conditions) -> Iterator[pa.Table]:
        reader = DataFileReader(snapshot.directory, key_table, snapshot.columns, conditions)
        return reader.read_files(snapshot.list_files(conditions))

    return KeySource(f"{snapshot.directory.label} at version {snapshot.version}", read_keys)
