"""Tables of patches. The first column is the reference."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import get_array

PATCH_SEQUENCE_COLUMN = "sequence"
TAG_COLUMN = "tag"
OverlayColumns = tuple[tuple[int, ...], ...]


def is_deletion_patch(patches: pa.Table) -> bool:
    """Return whether `patches` deletes the old rows of staged fan-outs, instead of setting values."""
    return patches.column_names[0] == TAG_COLUMN


def get_patched_names(patches: pa.Table) -> list[str]:
    return [name for name in patches.column_names[1:] if name != PATCH_SEQUENCE_COLUMN]


def keep_last_patches(patches: pa.Table) -> pa.Table:
    """Return the last row of each reference."""
    _, indexes_from_end = np.unique(patches.column(0).to_numpy()[::-1], return_index=True)
    return patches.take(patches.num_rows - 1 - indexes_from_end)


def find_patches(rows: pa.Table, patches: pa.Table) -> pa.Array:
    """Return the index in `patches` of each row's reference, or NULL."""
    name = patches.column_names[0]
    return pc.index_in(get_array(rows, name), value_set=get_array(patches, name))


def apply_patches(rows: pa.Table, patches: pa.Table) -> pa.Table:
    """Return `rows` with the values of `patches`, whose references are distinct."""
    indexes = find_patches(rows, patches)
    if indexes.null_count < len(indexes):
        if is_deletion_patch(patches):
            return rows.filter(indexes.is_null())
        for name in get_patched_names(patches):
            patched = pc.if_else(
                indexes.is_valid(), get_array(patches, name).take(indexes), get_array(rows, name)
            )
            rows = rows.set_column(rows.column_names.index(name), name, patched)
    return rows
