"""One side of a signed delta as a version of its own, which any query can read.

    rows of new = rows of old - rows of (old without new) + rows of (new without old)

So the two sides are ordinary queries, with the types, the encoding and the row filters of `SELECT *`, also on
query nodes. Each side depends on the layout of the segments, and only their difference does not. Both must
therefore come from the same pair of `TableVersion` objects, and not from different replicas of a shard.
"""

import secrets
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from crossfeed.model.status import SnapshotId
from crossfeed.serving.scan.deltas import compute_delta
from crossfeed.serving.scan.pruning import RowSubset
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE, DeletedRows
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.view_state import ViewState

_PROCESS_ID = secrets.token_hex(8)


@dataclass(frozen=True)
class DifferenceState(ViewState):
    """It has only some rows of its snapshot. Query nodes leave out those of `subtracted_id`."""

    subtracted_id: SnapshotId | None = None


class VersionPair(NamedTuple):
    """What a query node's writer passes to a reader in place of a version."""

    version: TableVersion
    subtracted: TableVersion

    def get_layout_id(self) -> str:
        """Return what is equal only for the same two objects, in either order."""
        return f"{_PROCESS_ID} {sorted((item.sequence, id(item)) for item in self)}"


FragmentInput = TableVersion | VersionPair


def get_subtracted_id(state: ViewState) -> SnapshotId | None:
    return state.subtracted_id if isinstance(state, DifferenceState) else None


def resolve_version(version: FragmentInput) -> TableVersion:
    if not isinstance(version, VersionPair):
        return version
    if version.version.sequence < version.subtracted.sequence:
        return subtract_versions(version.version, version.subtracted)[0]
    return subtract_versions(version.subtracted, version.version)[1]


def subtract_versions(old: TableVersion, new: TableVersion) -> tuple[TableVersion, TableVersion]:
    """Return `old` without `new`, and `new` without `old`. Versions of different tables share no rows."""
    if old.results is None or old.results is not new.results or old.view != new.view:
        return old, new
    delta = compute_delta(old, new, max_slot_share=1)  # Finding a row costs far less than canceling it.
    return _restrict_version(old, delta.removed), _restrict_version(new, delta.added)


def _restrict_version(version: TableVersion, rows: RowSubset) -> TableVersion:
    blocks, (page_table, pages) = rows.selection.blocks, rows.deleted_rows
    used_count = int(page_table.max(initial=0)) + 1
    restricted_table = np.full_like(page_table, used_count)
    restricted_table[blocks] = page_table[blocks]
    restricted_pages = np.concatenate([pages[:used_count], np.full((1, PAGE_SIZE), 255, np.uint8)])
    fact = replace(
        version.fact,
        segments=tuple(rows.selection.segments),
        deleted_rows=DeletedRows(restricted_table, restricted_pages),
        row_count=rows.max_row_count,
    )
    return replace(version, fact=fact, results=None)
