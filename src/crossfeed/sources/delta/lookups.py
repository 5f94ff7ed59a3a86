"""Lookups and pages as of a position, which is a table version.

A page cannot be a range of keys, because every file may have keys of every range. Nor can it be a file of the
position's version, because a rewrite moves rows between files. So a scan reads the files of the version
at which it began, and corrects each page with the change feed from there to the page's position.
"""

from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Mask, assign_group_ids, get_array, get_arrays
from crossfeed.model.changes import Operation
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.backfill import group_ranges
from crossfeed.sources.delta.consolidation import read_net_changes
from crossfeed.sources.delta.data_files import DataFileReader
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.delta.table_log import TableLog
from crossfeed.sources.lake.pruning import build_conditions
from crossfeed.sources.reads import Page
from crossfeed.sources.warehouse import normalize_floats


class _PageToken(msgspec.Struct, frozen=True, array_like=True):
    """The next page starts at row `start` of the file `path` of `version`."""

    version: int
    path: str = ""
    start: int = 0


def scan_rows(snapshot: Snapshot, table: TableSchema, keys: pa.Table | None = None) -> Iterator[pa.Table]:
    """Yield at least the rows that pass `table.predicate` and have one of `keys`."""
    conditions = build_conditions(table, keys)
    reader = DataFileReader(snapshot.directory, table, snapshot.columns, conditions)
    for rows in reader.read_files(snapshot.list_files(conditions)):
        for field in () if keys is None else keys.schema:
            # `is_in` compares bits.
            operands = [normalize_floats(get_array(part, field.name)) for part in (rows, keys)]
            rows = rows.filter(pc.is_in(*operands))
        yield rows


def read_page(log: TableLog, table: TableSchema, token: bytes, version: int, page_row_count: int) -> Page:
    """Implements `SourceSession.read_page`."""
    start = msgspec.msgpack.decode(token, type=_PageToken) if token else _PageToken(version)
    base, snapshot = log.load_snapshot(start.version), log.load_snapshot(version)
    groups = group_ranges(base, table, page_row_count, (start.path, start.start))
    rows = log.chunk_reader.read_ranges(table, next(groups))
    next_token = None
    if following := next(groups, None):
        next_token = msgspec.msgpack.encode(
            _PageToken(base.version, following[0].file.path, following[0].start)
        )
    # A row that has begun to pass the predicate was left out of the scan.
    keeps_all_upserts = next_token is None and bool(table.predicate)
    upserts = []
    for changes in read_net_changes(
        base, snapshot, table, log.commit_files.read_commits(base.version, version), checks_keys=False
    ):
        is_changed, is_in_page = _match_keys(table, rows, changes.rows)
        rows = rows.filter(~is_changed)
        upserts.append(
            changes.rows.filter((changes.operations == Operation.UPSERT) & (is_in_page | keeps_all_upserts))
        )
    return Page(pa.concat_tables([rows, *upserts]), next_token)


def _match_keys(table: TableSchema, left: pa.Table, right: pa.Table) -> tuple[Mask, Mask]:
    """Return which rows of each side have a primary key that the other side has too."""
    key_ids, _ = assign_group_ids(get_arrays(pa.concat_tables([left, right]), table.key_names))
    left_ids, right_ids = np.split(key_ids, [left.num_rows])
    return np.isin(left_ids, right_ids), np.isin(right_ids, left_ids)
