"""Changes to a relation whose rows have hidden keys.

The columns of a stored relation are `PARTITION_COLUMN`, then the int64 key columns `id0`, `id1`, ...,
then its data columns. Users' names never appear: data columns are named `c0`, `c1`, ... by position.

A view ends in one int64 column `ref0`, `ref1`, ... per *overlay*: the id of the dimension row that
supplied the overlay's data columns, or 0. A *patch* gives new values for those columns in all rows with one
reference, so its size is independent of how many there are. A table of patches has the reference column,
`PATCH_SEQUENCE_COLUMN`, which orders the patches of one reference, and the overlay's data columns.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import pyarrow as pa

PATCH_SEQUENCE_COLUMN = "sequence"

OverlayColumns = tuple[tuple[int, ...], ...]
"""For each overlay of a view, the indexes of its data columns."""


def get_key_names(schema: pa.Schema) -> list[str]:
    """Return the names of the key columns of a stored relation's `schema`."""
    return [name for name in schema.names if name.startswith("id")]


def get_data_name(column_index: int) -> str:
    return f"c{column_index}"


def get_reference_name(overlay_index: int) -> str:
    return f"ref{overlay_index}"


@dataclass(frozen=True)
class Delta:
    """Remove the rows with the `deleted` keys, apply `patches` to the rest, then add `inserted`.

    `deleted` has only the partition and key columns. Each of its keys exists, and occurs once.
    `patches` has at most one table per overlay.
    """

    deleted: pa.Table
    inserted: pa.Table
    patches: Sequence[pa.Table] = ()

    def __len__(self) -> int:
        return self.deleted.num_rows + self.inserted.num_rows + sum(item.num_rows for item in self.patches)

    @staticmethod
    def from_tables(deleted: Sequence[pa.Table], inserted: Sequence[pa.Table]) -> "Delta":
        """Concatenate the parts of a delta. An empty sequence becomes a table with no columns."""
        return Delta(*(pa.concat_tables(parts or [pa.table({})]) for parts in (deleted, inserted)))
