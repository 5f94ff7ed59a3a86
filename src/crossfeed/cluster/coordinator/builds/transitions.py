"""What a group's maintainer does after failures, as pure functions. Nothing here reads a clock or a socket.

Every failure ends a takeover (see `phases`), so a build that cannot progress never delays its predecessor.

A `DataError` escalates, since a later change may correct the row. The version is first tried again
*consolidated* (see `scheduling`). If the correction is further on than one step holds, a repair skips to the
present.
"""

import dataclasses
from collections.abc import Iterable, Mapping
from typing import Self

from msgspec.structs import replace

from crossfeed.cluster.coordinator.access_paths.controller import abandon_moves
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.model.positions import LogOffset
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.records import Cursor, ShardId, ViewDefinition, ViewRecord

_DATA_ERROR_RETRY_DELAY = 3.0
_MAX_HALVING_COUNT = 4
_DELAY_REPORT_SECONDS = 10.0
_MAX_EXPIRED_HISTORY_COUNT = 3
_FIRST_REPAIR_DELAY, _MAX_REPAIR_DELAY = 60.0, 3600.0


@dataclasses.dataclass(frozen=True)
class BuildState:
    """What a maintainer remembers between attempts. Times are on the caller's monotonic clock.

    Attributes:
        error: Why the build is stopped, as users see it.
        move_count: How often the current version has left a slow worker.
        failure: Why its last attempt failed.
        failure_count: How many of its attempts have had a transient error.
        expired_history_count: How many attempts in a row have taken longer than a source's history lasts.
        lost_worker_count: How many attempts at the current version have lost a worker.
    """

    error: str | None = None
    delayed_since: float | None = None
    is_consolidating: bool = False
    is_taking_over: bool = False
    move_count: int = 0
    repair_delay: float = 0.0
    repair_due_at: float = float("-inf")
    failure: str | None = None
    expired_history_count: int = 0
    lost_worker_count: int = 0
    failure_count: int = 0

    def record_success(self) -> "BuildState":
        return BuildState(is_taking_over=self.is_taking_over)

    def record_stop(self, cause: str | None) -> Self:
        return dataclasses.replace(self, error=cause, is_taking_over=False)

    def record_delay(self, cause: str, now: float) -> Self:
        """A condition that normally passes by itself stops the build only once it has lasted."""
        since = now if self.delayed_since is None else self.delayed_since
        state = dataclasses.replace(self, delayed_since=since)
        return state.record_stop(cause) if now - since >= _DELAY_REPORT_SECONDS else state

    def record_transient_error(self, cause: str, has_left_worker: bool, now: float) -> Self:
        state = dataclasses.replace(
            self, is_taking_over=False, move_count=self.move_count + has_left_worker, failure=cause
        )
        return dataclasses.replace(state, failure_count=self.failure_count + 1).record_delay(cause, now)

    def record_lost_worker(self) -> Self:
        return dataclasses.replace(self, lost_worker_count=self.lost_worker_count + 1)

    def get_step_memory(self, configured_size: int) -> int:
        """A lost worker may have run out of memory, so each retry has half of the last one's."""
        return configured_size >> min(self.lost_worker_count, _MAX_HALVING_COUNT)

    def record_data_error(self, cause: str, attempt_seconds: float) -> tuple[Self, float]:
        """Also return the seconds until the next attempt."""
        if not self.is_consolidating:
            return dataclasses.replace(self, is_consolidating=True, is_taking_over=False), 0.0
        return self.record_stop(cause), max(_DATA_ERROR_RETRY_DELAY, 3 * attempt_seconds)

    def is_repair_due(self, now: float) -> bool:
        """Return whether a repair may follow a `DataError`."""
        return self.is_consolidating and now >= self.repair_due_at

    def record_missing_history(self, is_history_expired: bool) -> Self:
        return dataclasses.replace(
            self, expired_history_count=self.expired_history_count + 1 if is_history_expired else 0
        )

    def is_widening_due(self, now: float) -> bool:
        """Return whether a repair may widen the mirrors whose history expired during the attempts."""
        return self.expired_history_count >= _MAX_EXPIRED_HISTORY_COUNT and now >= self.repair_due_at

    def postpone_next_repair(self, now: float) -> Self:
        delay = min(max(2 * self.repair_delay, _FIRST_REPAIR_DELAY), _MAX_REPAIR_DELAY)
        return dataclasses.replace(self, repair_delay=delay, repair_due_at=now + delay)

    def end_consolidation(self) -> Self:
        return dataclasses.replace(self, is_consolidating=False)

    def set_takeover(self, is_taking_over: bool) -> Self:
        return dataclasses.replace(self, is_taking_over=is_taking_over)


def find_stop_cause(definition: ViewDefinition, capture_errors: Iterable[str | None]) -> str | None:
    if definition.is_frozen:
        return f"{definition.freeze_cause}, and {definition.planning_error or 'the view is being rebuilt'}"
    return next(filter(None, capture_errors), None)


def describe_repair(record: ViewRecord) -> str | None:
    cause = next(iter(record.repair_causes.values()), None)
    return cause and f"repairing the view by comparing it with the source, because: {cause}"


def request_repairs(record: ViewRecord, gaps: Mapping[ShardId, Gap]) -> ViewRecord:
    """Return the record that asks each shard's capture for its differences from the build's mirrors."""
    counts = {key.key: record.repair_counts.get(key.key, 0) + 1 for key in gaps}
    tables = {**record.repair_tables, **{key.key: gap.table_names for key, gap in gaps.items()}}
    previewed = record.previewed_sequences
    if record.version is not None:  # A comparison also covers the slices of a fan-out.
        previewed = {key: previewed[key] for key in previewed.keys() - counts.keys()}
    return replace(
        abandon_moves(record),
        previewed_sequences=previewed,
        repair_counts=record.repair_counts | counts,
        repair_causes=record.repair_causes | {key.key: gap.cause for key, gap in gaps.items()},
        repair_tables={key: names for key, names in tables.items() if names},
    )


def has_changed(record: ViewRecord, previous: ViewRecord) -> bool:
    """Compare two records without `complete_at`, which also advances while the sources are idle."""

    def list_positions(item: ViewRecord) -> list[object]:
        return [(cursor.shard_id, cursor.sequence, cursor.position, cursor.text) for cursor in item.cursors]

    return list_positions(record) != list_positions(previous) or (
        replace(record, cursors=()) != replace(previous, cursors=())
    )


def has_group_changed(record: GroupRecord, previous: GroupRecord) -> bool:
    """Like `has_changed`. Both records must have the same mirror sets."""
    return replace(record, mirror_sets={}) != replace(previous, mirror_sets={}) or any(
        has_changed(item, previous.mirror_sets[build]) for build, item in record.mirror_sets.items()
    )


def has_reached(cursors: Iterable[Cursor], offsets: Mapping[ShardId, LogOffset]) -> bool:
    return all(item.position.log_offset >= offsets.get(item.shard_id, (0, 0)) for item in cursors)


def is_steady(record: ViewRecord) -> bool:
    """Return whether a mirror set only follows its logs, so that its versions may be pipelined.

    Capture acts on committed records for backfills, repairs and lookups.
    """
    return record.version is not None and not (record.repair_causes or record.partial_mirrors)
