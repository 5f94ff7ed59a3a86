"""The comparison of logged rows with the source, for a log whose rows capture computes from its own copy.

There a write does not correct a wrong value: the increment of a wrong counter is wrong too. A read of the
source cannot show that, because it has another position than any logged row. A `RowReplay` has the same one.

Every key is replayed. A wrong value can equal the source's during a read, and then change back before a
checkpoint, so neither a read nor the log selects the keys that may be wrong.
"""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, get_arrays
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.model.changes import Changes, Operation, concatenate_changes
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Source
from crossfeed.storage.records import Cursor
from crossfeed.verification.log_copy import LogCopy


def find_wrong_logged_rows(
    source: Source,
    table: TableSchema,
    keys: pa.Table,
    mirror_rows: pa.Table,
    cursor: Cursor,
    log: LogCopy,
    stall_timeout: float,
) -> tuple[pa.Table, pa.Table]:
    """Return the source's rows and the log's rows, in one order, for the `keys` at which they differ.

    The log's rows are the `mirror_rows` of those keys, with the changes after `cursor`.
    """
    with source.open_replay(table, keys) as replay:
        _, end_sequence = log.wait_until(cursor, replay.try_reach, stall_timeout)
        source_rows = Changes.from_rows(replay.build_rows()).conform_to(table).rows
    index = IndexedTable(table.arrow_schema)
    index.insert(source_rows, 1)

    def match_keys(rows: pa.Table) -> tuple[np.ndarray, np.ndarray]:
        return index.probe(table.primary_key, get_arrays(rows, table.primary_key), ANY_STATE)

    logged = Changes.from_rows(mirror_rows)
    for changes in log.read_changes(cursor, table.name, end_sequence):
        part = changes.conform_to(table)
        part = part.take(np.sort(match_keys(part.rows)[0]))
        logged = collapse_changes(concatenate_changes([logged, part]), table.key_names)
    logged_rows, names = logged.rows.filter(logged.operations == Operation.UPSERT), table.arrow_schema.names
    row_indexes, slots = match_keys(logged_rows)
    source_rows, logged_rows = index.read_rows(names, slots), logged_rows.take(row_indexes)
    pairs = zip(get_arrays(source_rows, names), get_arrays(logged_rows, names), strict=True)
    # A NULL proves nothing, because a read on either side omits an expired field before the log deletes it.
    masks = [
        np.logical_and(values.is_valid(), others.is_valid()) & ~compare_arrays(values, others)
        for values, others in pairs
    ]
    differs = np.any(masks, axis=0)
    return source_rows.filter(differs), logged_rows.filter(differs)
