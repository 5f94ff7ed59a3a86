"""When a new build's mirrors are copied from its origin builds, and where the replay over them starts.

- One build supplies every column: the replay starts at its cursor, and capture is not involved.
- The columns have several origins: the log has all of them only from the start of the mirror's backfill, so
  each origin build must first reach that start. Capture ends the backfill only after the copy.
- An origin build has stopped short of that, or its log has not been kept: the rows are copied all the same,
  and repair then fetches those that differ from the source.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.cluster.coordinator.commits.group_store import GroupStore
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.steps.scheduling import Scheduler
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import CopyMirror, MirrorCopied, OriginColumns
from crossfeed.model.errors import TransientError, UnreadableObjectError
from crossfeed.model.partitions import PartitionRange, split_partitions
from crossfeed.model.plan import Mirror
from crossfeed.model.positions import Position
from crossfeed.storage.records import Backfill, Cursor, InitialCopy, ViewDefinition, ViewRecord, list_shards

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class OriginState:
    """`record` is read once, so that the cursors and the manifest belong to one version."""

    definition: ViewDefinition
    store: GroupStore
    record: ViewRecord
    is_stopped: bool

    def get_mirror_name(self, mirror: Mirror) -> str:
        own_mirror = self.definition.find_mirror(mirror.table)
        assert own_mirror is not None
        return own_mirror.name

    def is_continued(self, mirror: Mirror) -> bool:
        """Return whether the build has all rows, and capture keeps the log from its cursors."""
        is_in_repair = any(key.key in self.record.repair_causes for key in list_shards(mirror))
        is_in_repair |= bool(self.record.previewed_sequences)
        incomplete = {*self.definition.invalid_mirrors, *self.record.partial_mirrors}
        return not is_in_repair and self.get_mirror_name(mirror) not in incomplete

    def has_reached(self, mirror: Mirror, backfills: Sequence[Backfill]) -> bool:
        shard_ids = list_shards(mirror)
        cursors = map(self.record.get_cursor, shard_ids)
        return {cursor.shard_id for cursor in self.record.cursors}.issuperset(shard_ids) and all(
            cursor.sequence >= backfill.start_sequence
            and cursor.position.log_offset >= backfill.start.position.log_offset
            for cursor, backfill in zip(cursors, backfills, strict=True)
        )


async def copy_next_mirror(
    definition: ViewDefinition,
    store: GroupStore,
    record: ViewRecord,
    scheduler: Scheduler,
    membership: Membership,
    find_origin_build: Callable[[int], OriginState | None],
    commit_mirror_set: Callable[[ViewRecord], Awaitable[None]],
) -> bool:
    """Commit the initial copy of one mirror whose origins are ready. Return false if there is none."""
    for mirror in definition.plan.mirrors:
        if mirror.name not in definition.origin_builds or mirror.name in record.initial_copies:
            continue
        shard_ids = [] if definition.has_single_origin(mirror) else list_shards(mirror)
        if not scheduler.captures.keys() >= set(list_shards(mirror)):
            continue
        found = [scheduler.find_backfill(record, mirror, shard_id) for shard_id in shard_ids]
        backfills = [backfill for backfill in found if backfill and backfill.is_stored]
        origin_builds = [
            origin
            for item in definition.origin_builds[mirror.name]
            if (origin := find_origin_build(item.build))
        ]
        has_all_origin_builds = len(origin_builds) == len(definition.origin_builds[mirror.name])
        if len(backfills) < len(shard_ids):
            continue
        behind = [
            origin for origin in origin_builds if backfills and not origin.has_reached(mirror, backfills)
        ]
        sliced = [origin for origin in origin_builds if origin.record.previewed_sequences]
        if any(not origin.is_stopped for origin in (*behind, *sliced)):
            continue

        with ExitStack() as resources:
            attempt = resources.enter_context(store.start_attempt())
            for origin in origin_builds:
                resources.enter_context(origin.store.pin_manifest(origin.record.manifest))
            origin_columns = [
                OriginColumns(
                    origin.definition.plan,
                    origin.record.manifest,
                    origin.get_mirror_name(mirror),
                    item.columns,
                    origin.is_continued(mirror),
                )
                for origin, item in zip(origin_builds, definition.origin_builds[mirror.name], strict=False)
            ]
            request = CopyMirror(
                mirror.table,
                origin_columns,
                definition.get_scanned_table(mirror),
                [(shard, name) for shard, item in enumerate(backfills) for name in item.list_chunk_names()],
                PartitionRange(),
                attempt.get_object_name(definition.group, "seed"),
            )
            # If an origin build is dropped or unreadable, the copy is empty, and repair fetches every row.
            counts = await _copy_ranges(request, membership) if has_all_origin_builds else ()
            if behind or not counts or not all(origin.is_continued(mirror) for origin in origin_builds):
                cursors = tuple(Cursor(key, 0, Position(0, 0), "", 0.0) for key in list_shards(mirror))
            else:
                cursors = (
                    () if backfills else tuple(map(origin_builds[0].record.get_cursor, list_shards(mirror)))
                )
            initial_copies = record.initial_copies | {
                mirror.name: InitialCopy(request.name_prefix, counts, cursors)
            }
            await commit_mirror_set(replace(record, initial_copies=initial_copies))
        return True
    return False


async def _copy_ranges(request: CopyMirror, membership: Membership) -> tuple[int, ...]:
    """Return the number of segments that the compactors have written for each partition range.

    Return no numbers if the object store denies an input to every compactor. One that fails is left out of
    the next attempt, which has other names, because its write may still take effect.
    """
    if not membership.compactors:
        raise TransientError("no compactor is running, and one must copy the rows of other views")
    remaining = enumerate(split_partitions(membership.range_count))
    counts = [0] * membership.range_count

    async def copy_remaining(compactor: Connection) -> None:
        for index, partitions in remaining:
            part = replace(request, partitions=partitions, name_prefix=f"{request.name_prefix}-{index}")
            try:
                counts[index] = (await compactor.request(part, MirrorCopied)).segment_count
            except TransientError:
                membership.demote_compactor(compactor)
                raise

    compactors = membership.list_undemoted_compactors() or membership.compactors
    copies = [asyncio.ensure_future(copy_remaining(compactor)) for compactor in compactors]
    try:
        await asyncio.gather(*copies)
    except UnreadableObjectError as error:
        if membership.list_undemoted_compactors():
            raise
        _logger.warning("table %s is read from its source instead: %s", request.table.label, error)
        return ()
    finally:
        for copy in copies:
            copy.cancel()
    return tuple(counts)
