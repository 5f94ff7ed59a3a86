"""Row changes as a source's log reports them: by primary key, with no before-images."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from itertools import accumulate

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.model.cell_errors import get_value_column_name, is_error_column
from crossfeed.model.errors import DataError
from crossfeed.model.predicates import Predicate
from crossfeed.model.schema import TableSchema


class Operation(IntEnum):
    UPSERT = 0
    """Insert the row, or overwrite the row that has its primary key."""
    DELETE = 1
    """Remove the row that has this primary key, if there is one. Non-key values are ignored."""
    MOVE = 2
    """Remove the row that has the old key, then upsert. Unchanged columns come from the removed row."""


class RangeDelete(msgspec.Struct, frozen=True):
    """Removes the shard's rows whose primary key passes `predicate`, before the change at `change_index`.

    The only error that its columns can have is a timestamp past the type's range. It counts as the last one.
    """

    change_index: int
    predicate: Predicate


@dataclass(frozen=True)
class Changes:
    """A sequence of changes to one table of one shard, in log order.

    Every change is a blind write: its effect never depends on the value that it replaces. Backfill
    relies on this, because it replays the log over rows that may already contain its effects.

    A keyless table is the exception. Its `UPSERT` adds one copy of a complete row, and its `DELETE` removes
    one.

    Attributes:
        rows: One row per change, with exactly the table's `TableSchema.arrow_schema`.
        operations: The `Operation` of each row.
        unchanged: Per non-key column, true where the change keeps the stored value and the value in
            `rows` is ignored. A column that every change sets is omitted.
        old_keys: The columns `TableSchema.key_names`, as long as `rows`, read where the operation is `MOVE`.
            None if there is no such row.
        truncate: Whether all of the shard's rows are removed before the first change.
        range_deletes: Further deletes, which follow the truncation.
    """

    rows: pa.Table
    operations: NDArray[np.uint8]
    unchanged: dict[str, NDArray[np.bool_]] = field(default_factory=dict)
    old_keys: pa.Table | None = None
    truncate: bool = False
    range_deletes: tuple[RangeDelete, ...] = ()

    def __len__(self) -> int:
        return len(self.operations)

    @staticmethod
    def from_rows(rows: pa.Table, operation: Operation = Operation.UPSERT) -> "Changes":
        """Return changes that apply `operation` to each of the complete `rows`."""
        return Changes(rows, np.full(rows.num_rows, operation, np.uint8))

    @property
    def has_partial_moves(self) -> bool:
        """Whether collapsing these changes with others may leave a `MOVE` that reads its old key's row."""
        is_move = self.operations == Operation.MOVE
        return any((mask & is_move).any() for mask in self.unchanged.values())

    def take(self, indexes: NDArray[np.integer]) -> "Changes":
        """Return the changes at `indexes`, which must ascend if there are range deletes."""
        return Changes(
            self.rows.take(indexes),
            self.operations[indexes],
            {name: mask[indexes] for name, mask in self.unchanged.items()},
            None if self.old_keys is None else self.old_keys.take(indexes),
            self.truncate,
            tuple(
                RangeDelete(int(np.searchsorted(indexes, item.change_index)), item.predicate)
                for item in self.range_deletes
            ),
        )

    def select_columns(self, names: Sequence[str]) -> "Changes":
        """Return the same changes with only the columns in `names`, which include the primary key."""
        unchanged = {name: mask for name, mask in self.unchanged.items() if name in names}
        return replace(self, rows=self.rows.select(names), unchanged=unchanged)

    def conform_to(self, table: TableSchema) -> "Changes":
        """Return the changes with the columns of `table`. The two may differ in their error columns."""
        rows, unchanged = self.rows, dict(self.unchanged)
        names, present = [column.name for column in table.columns], self.rows.column_names
        for name in filter(is_error_column, {*names} ^ {*present}):
            value_name = get_value_column_name(name)
            if name in names:  # A connector that has no error column raises instead, so there are no errors.
                rows = rows.append_column(name, pa.nulls(rows.num_rows, table.arrow_schema.field(name).type))
                unchanged |= {name: unchanged[value_name]} if value_name in unchanged else {}
            elif value_name in names and rows[name].null_count < rows.num_rows:
                raise DataError(f"a value of column {value_name!r} of {table.label} does not fit its type")
        old_keys = self.old_keys
        if old_keys is not None:
            old_keys = add_null_columns(old_keys, table.arrow_schema).select(table.key_names)
        return replace(self, rows=rows, unchanged=unchanged, old_keys=old_keys).select_columns(names)


def add_null_columns(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """Return `rows` with `schema`. The columns that they lack are NULL."""
    names = rows.column_names
    columns = [rows[f.name] if f.name in names else pa.nulls(rows.num_rows, f.type) for f in schema]
    return pa.table(columns, schema=schema)


def build_deletes(keys: pa.Table, table: TableSchema) -> Changes:
    """Return changes that delete `keys`, which has the columns `table.key_names`."""
    rows = add_null_columns(keys.select(table.key_names), table.arrow_schema)
    return Changes.from_rows(rows, Operation.DELETE)


def concatenate_changes(parts: Sequence[Changes]) -> Changes:
    """Return the non-empty sequence `parts` as one `Changes`, without what a truncation supersedes."""
    parts = parts[max((index for index, part in enumerate(parts) if part.truncate), default=0) :]
    if len(parts) == 1:
        return parts[0]
    unchanged = {
        name: np.concatenate([part.unchanged.get(name, np.zeros(len(part), np.bool_)) for part in parts])
        for name in {name for part in parts for name in part.unchanged}
    }
    key_names = next((part.old_keys.column_names for part in parts if part.old_keys is not None), None)
    old_keys = None
    if key_names is not None:
        old_keys = pa.concat_tables(
            part.rows.select(key_names) if part.old_keys is None else part.old_keys for part in parts
        )
    return Changes(
        pa.concat_tables(part.rows for part in parts),
        np.concatenate([part.operations for part in parts]),
        unchanged,
        old_keys,
        parts[0].truncate,
        tuple(
            RangeDelete(start + item.change_index, item.predicate)
            for part, start in zip(parts, accumulate(map(len, parts), initial=0), strict=False)
            for item in part.range_deletes
        ),
    )


def encode_changes(changes: Changes) -> pa.Table:
    """Return `changes` as one table. A prefix on each name keeps users' columns apart from the others."""
    columns = {"operation": pa.array(changes.operations)}
    columns |= {f"value:{name}": changes.rows.column(name) for name in changes.rows.column_names}
    columns |= {f"unchanged:{name}": pa.array(mask) for name, mask in changes.unchanged.items()}
    if changes.old_keys is not None:
        columns |= {f"old:{name}": changes.old_keys.column(name) for name in changes.old_keys.column_names}
    metadata = {"truncate": b"true"} if changes.truncate else {}
    if changes.range_deletes:
        metadata["range_deletes"] = msgspec.json.encode(changes.range_deletes)
    return pa.table(columns, metadata=metadata or None)


def decode_changes(table: pa.Table) -> Changes:
    """The inverse of `encode_changes`."""
    groups: dict[str, dict[str, pa.ChunkedArray]] = {"operation": {}, "value": {}, "unchanged": {}, "old": {}}
    for prefixed_name, column in zip(table.column_names, table.columns, strict=True):
        prefix, _, name = prefixed_name.partition(":")
        groups[prefix][name] = column
    metadata = table.schema.metadata or {}
    range_deletes = metadata.get(b"range_deletes")
    return Changes(
        pa.table(groups["value"]),
        groups["operation"][""].to_numpy(),
        {name: column.to_numpy() for name, column in groups["unchanged"].items()},
        pa.table(groups["old"]) if groups["old"] else None,
        b"truncate" in metadata,
        msgspec.json.decode(range_deletes, type=tuple[RangeDelete, ...]) if range_deletes else (),
    )
