"""Which of a build's tables need a repair. Pure functions of records.

Invariant: no version includes a table's gap, unless it also has a comparison of that table which began at or
after the gap. The build's other tables replay the log from their cursor, as in any version.
"""

from typing import NamedTuple

from crossfeed.model.plan import Mirror
from crossfeed.model.positions import LogOffset, Position
from crossfeed.storage.records import CaptureRecord, Cursor, ShardId, ViewDefinition, ViewRecord


class Gap(NamedTuple):
    """A repair of one shard, which replaces any that is pending. `table_names` is None for all tables."""

    cause: str
    table_names: frozenset[str] | None = None


class ReplayStart(NamedTuple):
    """Where the replay over one table's chunks begins, and where the table becomes exact, if known."""

    sequence: int
    position: Position
    exact_from: LogOffset | None

    @staticmethod
    def from_cursor(cursor: Cursor) -> "ReplayStart":
        return ReplayStart(cursor.sequence, cursor.position, cursor.position.log_offset)


def find_replay_start(
    record: ViewRecord, mirror: Mirror, shard_id: ShardId, capture: CaptureRecord
) -> ReplayStart | None:
    """Return where `mirror` goes on in the shard's log, or None if its backfill or repair has not begun."""

    def find_backfill_start(repair_number: int) -> ReplayStart | None:
        item = capture.find_backfill(record.build, mirror.table.name, repair_number)
        return ReplayStart(item.start_sequence, item.start.position, item.exact_from) if item else None

    if record.is_in_repair(shard_id, mirror.table.name):
        return find_backfill_start(record.repair_counts[shard_id.key])
    if not record.is_in_first_load(shard_id):
        return ReplayStart.from_cursor(record.get_cursor(shard_id))
    start = find_backfill_start(0)
    if (initial_copy := record.initial_copies.get(mirror.name)) and initial_copy.cursors:
        start = ReplayStart.from_cursor(
            next(item for item in initial_copy.cursors if item.shard_id == shard_id)
        )
    if start is None or not record.cursors:
        return start
    cursor = record.get_cursor(shard_id)
    if (cursor.position.log_offset, cursor.sequence) <= (start.position.log_offset, start.sequence):
        return start
    return ReplayStart(cursor.sequence, cursor.position, start.exact_from)


def find_gap(
    definition: ViewDefinition, record: ViewRecord, cursor: Cursor, capture: CaptureRecord
) -> Gap | None:
    """Return the repair that the log after `cursor` needs, unless the pending one covers it."""
    shard_id, causes = cursor.shard_id, {}
    if cursor.position.generation >= capture.first_generation and not capture.table_gaps:
        return None
    for mirror in definition.get_captured_mirrors(shard_id):
        name, start = mirror.table.name, find_replay_start(record, mirror, shard_id, capture)
        if start is None and record.is_in_repair(shard_id, name):
            continue
        position = (start or cursor).position
        if position.generation == 0:
            causes[name] = "the rows were copied from a view that had stopped"
        elif position.generation < capture.first_generation:
            return Gap(capture.gap_cause)
        elif (gap := capture.table_gaps.get(name)) and position.log_offset < gap.offset:
            causes[name] = gap.cause
    if not causes:
        return None
    key, cause = shard_id.key, causes[min(causes)]
    pending_names = record.repair_tables.get(key) if key in record.repair_causes else frozenset()
    # A second repair would release the other tables' backfills, before their replay has become exact.
    is_loading = record.version is None and (key in record.repair_causes or key in record.previewed_sequences)
    return Gap(cause) if pending_names is None or is_loading else Gap(cause, pending_names.union(causes))
