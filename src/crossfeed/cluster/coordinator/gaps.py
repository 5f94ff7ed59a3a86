"""Which of a build's tables need a repair. Pure functions of records.

Invariant: no version includes a table's gap, unless it also has a comparison of that table which began at or
after the gap. The build's other tables replay the log from their cursor, as in any version.
"""

from typing import NamedTuple

from crossfeed.storage.records import CaptureRecord, Cursor, ViewDefinition, ViewRecord


class Gap(NamedTuple):
    """A repair of one shard, which replaces any that is pending. `table_names` is None for all tables."""

    cause: str
    table_names: frozenset[str] | None = None


def find_gap(
    definition: ViewDefinition, record: ViewRecord, cursor: Cursor, capture: CaptureRecord
) -> Gap | None:
    """Return the repair that the log after `cursor` needs, unless the pending one covers it."""
    key, generation = cursor.shard_id.key, cursor.position.generation
    pending_names = record.repair_tables.get(key) if key in record.repair_causes else frozenset()
    if generation < capture.first_generation and pending_names is not None:
        return Gap(capture.gap_cause if generation else "the rows were copied from a view that had stopped")

    def has_gap(name: str) -> bool:
        start = cursor.position
        if record.is_in_repair(cursor.shard_id, name):
            if (comparison := capture.find_backfill(record.build, name, record.repair_counts[key])) is None:
                return False
            start = comparison.start.position
        return start.log_offset < capture.table_gaps[name].offset

    names = {mirror.table.name for mirror in definition.get_captured_mirrors(cursor.shard_id)}
    if not (affected := frozenset(filter(has_gap, names & capture.table_gaps.keys()))):
        return None
    cause = capture.table_gaps[min(affected)].cause
    # Before the first version, the other tables are not exact at the cursor either.
    if pending_names is None or record.version is None:
        return Gap(cause)
    return Gap(cause, affected | pending_names)
