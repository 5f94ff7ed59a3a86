"""The comparison of logged rows with the source, for a log whose rows capture computes from its own copy.

There a write does not correct a wrong value: the increment of a wrong counter is wrong too. A read of the
source cannot show that, because it has another position than any logged row. A `RowReplay` has the same one.

Every key is replayed. A wrong value can equal the source's during a read, and then change back before a
checkpoint, so neither a read nor the log selects the keys that may be wrong.

Two values that differ are conclusive. A NULL or an absent row is not, because a read on either side omits an
expired field before the log deletes it. Such a key, and one that the replay cannot compute, is replayed again
until several replays in a row have cleared no further key.
"""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, get_arrays
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.model.changes import Changes, Operation, concatenate_changes
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.comparison import RowDifferences
from crossfeed.storage.records import Cursor
from crossfeed.verification.log_copy import LogCopy

NET_LOG_CONFIRMATION_COUNT = 4
_ROW_INDEX = f"{HIDDEN_COLUMN_PREFIX}row_index"


def find_wrong_logged_rows(
    source: Source,
    table: TableSchema,
    keys: pa.Table,
    mirror_rows: pa.Table,
    cursor: Cursor,
    log: LogCopy,
    stall_timeout: float,
) -> Iterator[RowDifferences]:
    """Compare the source with the `mirror_rows` of `keys`, after the changes since `cursor`."""
    names, no_rows, confirmation_count = table.arrow_schema.names, mirror_rows[:0], 0
    while keys.num_rows:
        with source.open_replay(table, keys) as replay:
            _, end_sequence = log.wait_until(cursor, replay.try_reach, stall_timeout)
            replayed = replay.build_changes().conform_to(table)
        logged = _apply_changes(table, keys, mirror_rows, log.read_changes(cursor, table.name, end_sequence))
        logged_indexes, replayed_indexes = _match_keys(table, logged, _index_keys(table, replayed.rows))
        rows, replayed = logged.take(logged_indexes), replayed.take(replayed_indexes)
        pairs = list(zip(get_arrays(replayed.rows, names), get_arrays(rows, names), strict=True))
        differs = ~np.array([compare_arrays(*pair) for pair in pairs])
        has_values = np.array(
            [np.logical_and(first.is_valid(), second.is_valid()) for first, second in pairs]
        )
        is_absent = replayed.operations == Operation.DELETE
        is_wrong = (differs & has_values).any(axis=0)
        is_suspect = ~is_wrong & (differs.any(axis=0) | is_absent)
        mirror_rows = logged.take(np.delete(np.arange(len(logged)), logged_indexes[~is_suspect]))
        previous_count, keys = len(keys), mirror_rows.select(table.primary_key).drop_null()
        confirmation_count = confirmation_count + 1 if len(keys) == previous_count else 0
        is_confirmed = confirmation_count > NET_LOG_CONFIRMATION_COUNT
        is_changed = is_wrong | (is_suspect & ~is_absent & is_confirmed)
        yield RowDifferences(
            missing=no_rows,
            extra=rows.filter(is_absent & is_confirmed),
            changed=replayed.rows.filter(is_changed),
            changed_stored=rows.filter(is_changed),
        )
        if is_confirmed:
            return


def _apply_changes(table: TableSchema, keys: pa.Table, rows: pa.Table, log: Iterator[Changes]) -> pa.Table:
    """Return the rows with `keys` after `log`. `rows` may already include some of its changes."""
    index, result = _index_keys(table, keys), Changes.from_rows(rows)
    for changes in log:
        part = changes.conform_to(table)
        part = part.take(np.sort(_match_keys(table, part.rows, index)[0]))
        result = collapse_changes(concatenate_changes([result, part]), table.key_names)
    return result.rows.filter(result.operations == Operation.UPSERT)


def _index_keys(table: TableSchema, rows: pa.Table) -> IndexedTable:
    keys = rows.select(table.primary_key).append_column(_ROW_INDEX, pa.array(np.arange(len(rows))))
    index = IndexedTable(keys.schema)
    index.insert(keys, 1)
    return index


def _match_keys(table: TableSchema, rows: pa.Table, index: IndexedTable) -> tuple[np.ndarray, np.ndarray]:
    """Return the indexes, in `rows` and in the rows of `index`, of each pair with one key."""
    row_indexes, slots = index.probe(table.primary_key, get_arrays(rows, table.primary_key), ANY_STATE)
    return row_indexes, index.read_rows([_ROW_INDEX], slots)[_ROW_INDEX].to_numpy()
