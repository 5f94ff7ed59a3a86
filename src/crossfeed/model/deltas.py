"""Changes to a relation whose rows have hidden keys.

The columns of a stored relation are `PARTITION_COLUMN`, then the int64 key columns `id0`, `id1`, ...,
then its data columns. Users' names never appear: data columns are named `c0`, `c1`, ... by position.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import pyarrow as pa


def get_key_names(schema: pa.Schema) -> list[str]:
    """Return the names of the key columns of a stored relation's `schema`."""
    return [name for name in schema.names if name.startswith("id")]


def get_data_name(column_index: int) -> str:
    return f"c{column_index}"


@dataclass(frozen=True)
class Delta:
    """Remove the rows with the `deleted` keys, then add `inserted`.

    `deleted` has only the partition and key columns. Each of its keys exists, and occurs once.
    """

    deleted: pa.Table
    inserted: pa.Table

    def __len__(self) -> int:
        return self.deleted.num_rows + self.inserted.num_rows

    @staticmethod
    def from_tables(deleted: Sequence[pa.Table], inserted: Sequence[pa.Table]) -> "Delta":
        """Concatenate the parts of a delta. An empty sequence becomes a table with no columns."""
        return Delta(*(pa.concat_tables(parts or [pa.table({})]) for parts in (deleted, inserted)))
