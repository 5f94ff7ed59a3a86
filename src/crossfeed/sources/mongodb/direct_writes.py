"""The detection of writes that bypass the routers of a sharded cluster.

The `documentKey` of such a write has no field of the shard key, so its event does not identify a row.
The write is therefore a gap.

A routed write has the same `documentKey` if its document lacks every field of the shard key. `pipeline` tells
the two apart for an insert. Any other event is that of such a document unless one with the same `_id` and a
shard key existed just before it. A snapshot read and the events after that snapshot show which did.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.model.changes import Operation
from crossfeed.model.errors import LogGapError
from crossfeed.sources.mongodb.client import (
    Client,
    SnapshotUnavailableError,
    build_snapshot_concern,
    format_cluster_time,
)
from crossfeed.sources.mongodb.decoder import RowEvents
from crossfeed.sources.mongodb.layout import KEY_COLUMNS, SHARD_KEY_COLUMN, CollectionLayout
from crossfeed.sources.mongodb.pending_reads import read_rows_by_id

_RowKey = tuple[str, int, str]
"""The values of `KEY_COLUMNS` and `SHARD_KEY_COLUMN`."""


def check_document_keys(
    client: Client, layout: CollectionLayout, events: RowEvents, is_selected: NDArray[np.bool_]
) -> None:
    """Raise `LogGapError` if one of the selected `events` may belong to another row than it names."""
    is_routed = events.times != events.cluster_times  # Only a router commits on several shards.
    is_ambiguous = events.lacks_shard_key & is_selected & ~is_routed
    if not is_ambiguous.any():
        return
    first_time = int(events.times[is_ambiguous].min())
    ids = {events.keys.get_encoded(index) for index in np.flatnonzero(is_ambiguous).tolist()}
    try:
        rows = read_rows_by_id(client, layout.select_key(), ids, build_snapshot_concern(first_time - 1))
    except SnapshotUnavailableError:
        raise _build_gap_error(layout, first_time) from None
    shard_keys: dict[tuple[str, int], set[str]] = {}
    for text, id_type, shard_key in _list_row_keys(rows):
        shard_keys.setdefault((text, id_type), set()).add(shard_key)
    indexes = np.flatnonzero(events.times >= first_time)
    changes = events.changes.take(indexes)
    new_keys = _list_row_keys(changes.rows)
    old_keys = new_keys if changes.old_keys is None else _list_row_keys(changes.old_keys)
    for index, operation, old, new in zip(indexes, changes.operations, old_keys, new_keys, strict=True):
        existing = shard_keys.setdefault(new[:2], set())
        if is_ambiguous[index] and existing - {old[2]}:
            raise _build_gap_error(layout, int(events.times[index]))
        existing.discard(old[2])
        if operation != Operation.DELETE:
            existing.add(new[2])


def _list_row_keys(rows: pa.Table) -> list[_RowKey]:
    columns = (rows[column.name].to_pylist() for column in (*KEY_COLUMNS, SHARD_KEY_COLUMN))
    return list(zip(*columns, strict=True))


def _build_gap_error(layout: CollectionLayout, cluster_time: int) -> LogGapError:
    return LogGapError(
        f"{layout.label}: the change at {format_cluster_time(cluster_time)} has no shard key, and may have "
        "been sent directly to a shard",
        "To avoid a repair, send every write through a mongos.",
    )
