"""Removal of the values that no view needs from a log's changes, before they leave capture."""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Mask
from crossfeed.model.cell_errors import get_error_column_name
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.predicates import format_predicate, list_predicate_columns
from crossfeed.model.schema import TableSchema
from crossfeed.sources.error_cells import find_rows_with_errors
from crossfeed.sources.warehouse import open_cursor


def filter_changes(table: TableSchema, changes: Changes, is_insert: Mask) -> Changes:
    """Omit the inserts of rows that fail `table.predicate`, and turn their other writes into deletes."""
    if not table.predicate or not len(changes):
        return changes
    is_failing = _find_failing_writes(table, changes)
    kept_indexes = np.flatnonzero(~(is_failing & is_insert))
    changes, is_failing = changes.take(kept_indexes), is_failing[kept_indexes]
    indexes = np.arange(len(changes))
    keys = changes.rows.select(table.key_names)
    if changes.old_keys is not None:
        is_old_key = is_failing & (changes.operations == Operation.MOVE)
        keys = pa.concat_tables([keys, changes.old_keys]).take(indexes + len(changes) * is_old_key)
    values = changes.rows.take(pa.array(indexes, mask=is_failing))
    columns = [(keys if name in table.key_names else values)[name] for name in values.column_names]
    operations = np.where(is_failing, np.uint8(Operation.DELETE), changes.operations)
    return replace(
        changes,
        rows=pa.table(columns, schema=values.schema),
        operations=operations,
        unchanged={name: mask & ~is_failing for name, mask in changes.unchanged.items()},
        old_keys=changes.old_keys if (operations == Operation.MOVE).any() else None,
    )


def filter_rows(table: TableSchema, rows: pa.Table) -> pa.Table:
    """Return the complete `rows` that pass `table.predicate`."""
    if not table.predicate or not rows.num_rows:
        return rows
    return rows.filter(~_find_failing_writes(table, Changes.from_rows(rows)))


def _find_failing_writes(table: TableSchema, changes: Changes) -> Mask:
    names, types = list_predicate_columns(table.predicate), {c.name: c.type for c in table.columns}
    condition = format_predicate(table.predicate, lambda name: f"c{names.index(name)}::{types[name]}")
    inputs = pa.table({f"c{index}": changes.rows[name] for index, name in enumerate(names)})
    with open_cursor() as cursor:
        [is_failing] = cursor.from_arrow(inputs).project(f"({condition}) IS NOT TRUE").fetchnumpy().values()
    is_unknown = [changes.unchanged[name] for name in names if name in changes.unchanged]
    error_names = set(map(get_error_column_name, names)).intersection(changes.rows.column_names)
    is_unknown.append(find_rows_with_errors(changes.rows.select([*names, *error_names])))
    return np.asarray(is_failing) & ~np.any([changes.operations == Operation.DELETE, *is_unknown], axis=0)
