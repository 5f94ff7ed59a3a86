"""The coordinator's hold on one group's durable state: commits, compaction and garbage collection."""

import asyncio
import itertools
import logging
import math
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

from msgspec.structs import replace

from crossfeed.cluster.coordinator.commits.garbage import GarbageTracker
from crossfeed.cluster.coordinator.commits.merging import run_merges, split_merge
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.cluster.transport.messages import Attempt, MergeLayers
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import CrossfeedError, TransientError, UnreadableObjectError
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.storage.compaction import choose_layers_to_merge
from crossfeed.storage.export_record import read_export_pins
from crossfeed.storage.group_record import Frozen, GroupRecord
from crossfeed.storage.layers import Layer
from crossfeed.storage.manifest import Manifest, ManifestRef, MergedLayers, choose_part_count, read_manifest
from crossfeed.storage.metadata_store import ABSENT
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.packed_records import encode_group_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewSnapshot, get_view_key
from crossfeed.storage.subscription_records import read_subscription_pins

_GARBAGE_COLLECTION_INTERVAL = 3.0
_LISTING_DELAYS = (2.0, 600.0)
_MERGE_CHECK_INTERVAL = 0.5
_MERGE_RETRY_DELAY = 2.0
_MAX_MERGE_COUNT = 3
_MAX_FROZEN_PIN_DISTANCE = 3000
_MAX_BACKGROUND_SHARE = 0.02
"""The share of time that listings may take, and likewise the choice of merges."""
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Merge:
    """A merge of `layers[start:end]`. `layer` is its durable result, once there is one."""

    start: int
    end: int
    layer: Layer | None = None
    finished_at: float = math.inf
    is_committed: asyncio.Event = field(default_factory=asyncio.Event)


def open_group_record(
    storage: PipelineStorage, views: ViewSnapshot, group: int, epoch: int
) -> OwnedRecord[GroupRecord]:
    """Continue the group's record in `views`, which was read after the fencing.

    A new group's first commit creates it. A write here would block the catalog while the bucket is full.
    After a restore it is withheld like the others, since it may start from their rows, or from their logs.
    """
    if (record := views.groups.get(group)) is None:
        withheld_until = max((item.withheld_until for item in views.groups.values()), default=0.0)
        record = GroupRecord(group, epoch, withheld_until=withheld_until)
    record = replace(record, epoch=epoch)
    revision = views.record_revisions.get(group, ABSENT)
    return OwnedRecord(storage.metadata, get_view_key(group), record, revision, encode_group_record)


class GroupStore:
    """Construction reads the manifest, and blocks. One task calls the `commit_*` methods.

    Attributes:
        name: That of the group, for messages.
        relations: Whether each relation of the group is replicated, by its name. Merges drop all others.
        load_error: Why the manifests could not be read. Until it is None, nothing may be committed or run.
        unreadable_object_names: The objects that a merge has found missing or corrupt, until one reads them.
    """

    def __init__(
        self,
        storage: PipelineStorage,
        record: OwnedRecord[GroupRecord],
        name: str,
        membership: Membership,
        known_manifest: Manifest | None = None,
    ) -> None:
        self._objects = storage.objects
        self._metadata = storage.metadata
        self._record = record
        self.name = name
        self._membership = membership
        self._group = record.value.group
        self.load_error: TransientError | None = None
        self.unreadable_object_names: set[str] = set()
        self.try_load_manifests(known_manifest)
        # Epochs and attempts repeat after a backup is restored, and readers identify rows by their manifest.
        self._manifest_suffix = f"{secrets.token_hex(8)}-manifest"
        self._attempt_numbers = itertools.count(1)
        self._running_attempts: set[Attempt] = set()
        self._merges: list[_Merge] = []
        self.relations: Mapping[str, bool] | None = None
        self._garbage = GarbageTracker(record.value.epoch)
        self._listing_backoff = Backoff(*_LISTING_DELAYS)
        self._pins: list[int] = []

    @property
    def record(self) -> GroupRecord:
        return self._record.value

    def try_load_manifests(self, known_manifest: Manifest | None = None) -> None:
        record = self._record.value
        try:
            self._manifest: Manifest = read_manifest(self._objects, record.manifest, known=known_manifest)
            self._kept_manifests = {
                head: read_manifest(self._objects, head) for head in record.list_kept_manifests()
            }
        except TransientError as error:
            self.load_error = error
        else:
            self.load_error = None

    @contextmanager
    def start_attempt(self) -> Iterator[Attempt]:
        """Name a set of new objects, and keep them from garbage collection until the block ends."""
        attempt = Attempt(self.record.epoch, next(self._attempt_numbers))
        self._running_attempts.add(attempt)
        try:
            yield attempt
        except CrossfeedError:
            self._listing_backoff.reset()
            raise
        finally:
            self._running_attempts.discard(attempt)

    @contextmanager
    def pin_manifest(self, manifest: ManifestRef) -> Iterator[None]:
        """Keep the objects of a manifest that was just read from garbage collection until the block ends."""
        self._pins.append(manifest.sequence)
        try:
            yield
        finally:
            self._pins.remove(manifest.sequence)

    def get_target(
        self, attempt: Attempt, range_count: int, parent: ManifestRef | None = None
    ) -> ManifestRef:
        """Return the manifest that `attempt` will commit after `parent`, by default the committed one."""
        name = attempt.get_object_name(self._group, self._manifest_suffix)
        return ManifestRef((parent or self._manifest.head).sequence + 1, name, choose_part_count(range_count))

    async def commit_record(self, record: GroupRecord, waits_for_copy: bool = True) -> None:
        """Commit a version whose rows have not changed."""
        await asyncio.to_thread(self._record.write, record, waits_for_copy)
        self._update_kept_manifests()

    async def commit_layers(
        self,
        record: GroupRecord,
        target: ManifestRef,
        layers: Sequence[Layer],
        objects: Mapping[str, bytes] | None = None,
    ) -> None:
        """`objects` are those of `layers` that have yet to be written. A finished merge is committed too."""
        merge = next((item for item in self._merges if item.layer is not None), None)
        merged = MergedLayers(merge.start, merge.end, merge.layer or ()) if merge else None
        arguments = (self._objects, target.name, layers, target.part_count, objects, merged)
        await self._commit_manifest(record, lambda: self._manifest.append_layers(*arguments))
        if merge:
            self._remove_merge(merge)

    async def commit_finished_merge(self, min_age: float = 0.0) -> None:
        """Commit a result of compaction by itself, if it has waited `min_age` seconds for a version.

        Every replica must then synchronize before the next step.
        """
        if any(time.monotonic() - item.finished_at >= min_age for item in self._merges):
            with self.start_attempt() as attempt:
                target = self.get_target(attempt, self._membership.range_count)
                await self.commit_layers(self.record, target, ())

    def _remove_merge(self, merge: _Merge) -> None:
        removed_count = merge.end - merge.start - 1
        for later in self._merges[self._merges.index(merge) + 1 :]:
            later.start, later.end = later.start - removed_count, later.end - removed_count
        self._merges.remove(merge)
        merge.is_committed.set()

    async def compact_continuously(self) -> None:
        """While one merge runs, another may start on the layers after it."""
        checked_state, delay = None, 0.0
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(max(delay, _MERGE_CHECK_INTERVAL))
                state, started_at = (self._manifest.head, len(self._merges)), time.thread_time()
                if state == checked_state or not self._membership.compactors:
                    continue
                first_index = self._merges[-1].end if self._merges else 0
                bounds = choose_layers_to_merge(
                    self._manifest.layers[first_index:], first_index > 0, self.relations
                )
                if bounds and len(self._merges) < _MAX_MERGE_COUNT:
                    self._merges.append(_Merge(first_index + bounds[0], first_index + bounds[1]))
                    tasks.create_task(self._run_merge(self._merges[-1]))
                checked_state = (self._manifest.head, len(self._merges))
                delay = (time.thread_time() - started_at) / _MAX_BACKGROUND_SHARE

    async def collect_garbage_continuously(
        self, get_replica_pins: Callable[[], Iterable[int]], get_config: Callable[[], Config]
    ) -> None:
        while True:
            await asyncio.sleep(_GARBAGE_COLLECTION_INTERVAL)
            try:
                if self._listing_backoff.is_due():
                    await self._list_objects()
                if not self._garbage.has_dead_objects:
                    continue
                builds = self.record.outputs.keys()
                arguments = (self._metadata, get_config(), builds, time.time())
                pins = await asyncio.to_thread(read_export_pins, *arguments)
                pins += await asyncio.to_thread(read_subscription_pins, self._metadata, builds, time.time())
                pins += [*self._pins, *get_replica_pins()]
                pins += self._list_reader_pins()
                kept_names = {n for item in self._kept_manifests.values() for n in item.get_object_names()}
                if garbage := self._garbage.pop_garbage(pins, time.monotonic(), kept_names):
                    await asyncio.to_thread(self._objects.delete, garbage)
            except TransientError as error:
                self._listing_backoff.reset()
                _logger.warning("garbage collection of view %r failed: %s", self.name, error)

    def _list_reader_pins(self) -> Iterator[int]:
        """A view that stays frozen would keep the group's garbage. Its readers load it again instead."""
        oldest_sequence = self.record.manifest.sequence - _MAX_FROZEN_PIN_DISTANCE
        for build, phase in self.record.outputs.items():
            for pin in self._membership.get_gateway_pins(build):
                if not (isinstance(phase, Frozen) and pin == phase.manifest.sequence < oldest_sequence):
                    yield pin

    async def _list_objects(self) -> None:
        started_at = time.monotonic()
        names = await asyncio.to_thread(self._objects.list_names, get_view_key(self._group))
        loading = [item for item in self.record.mirror_sets.values() if not item.cursors]
        initial_copies = [copy for item in loading for copy in item.initial_copies.values()]
        attempts = self._running_attempts | {
            Attempt.parse_object_name(initial_copy.name_prefix) for initial_copy in initial_copies
        }
        self._garbage.add_listing(names, self._manifest, attempts, time.monotonic())
        self._listing_backoff.record_attempt((time.monotonic() - started_at) / _MAX_BACKGROUND_SHARE)

    async def _commit_manifest(self, record: GroupRecord, write_manifest: Callable[[], Manifest]) -> None:
        def commit() -> tuple[Manifest, set[str]]:
            previous, manifest = self._manifest, write_manifest()
            self._write_record(replace(record, manifest=manifest.head))
            if manifest.chain_names[:1] == previous.chain_names[:1]:
                return manifest, set()  # Only a node with a snapshot removes objects.
            return manifest, previous.get_object_names() - manifest.get_object_names()

        previous = self._manifest
        self._manifest, dead_names = await asyncio.to_thread(commit)
        self._update_kept_manifests(previous)
        self._garbage.add_dead_objects(dead_names, self._manifest.head.sequence, time.monotonic())

    def _update_kept_manifests(self, *earlier: Manifest) -> None:
        """A view freezes, and a repair begins, at the manifest of the previous commit."""
        known = self._kept_manifests | {item.head: item for item in earlier}
        self._kept_manifests = {head: known[head] for head in self.record.list_kept_manifests()}

    def _write_record(self, record: GroupRecord) -> None:
        if any(item.initial_copies for item in self.record.mirror_sets.values()):
            self._listing_backoff.reset()  # No manifest has their objects, so only a listing finds them.
        self._record.write(record)

    async def _run_merge(self, merge: _Merge) -> None:
        try:
            with self.start_attempt() as attempt:
                layers = self._manifest.layers[merge.start : merge.end]
                name_prefix = attempt.get_object_name(self._group, "merged")
                relations = self.relations
                live_layers = tuple(
                    tuple(piece for piece in layer if relations is None or piece.relation in relations)
                    for layer in layers
                )
                replicated_names = {
                    name for name, is_replicated in (relations or {}).items() if is_replicated
                }
                whole = MergeLayers(live_layers, ALL_PARTITIONS, name_prefix)
                range_count = self._membership.range_count
                parts = await asyncio.to_thread(split_merge, whole, range_count, replicated_names)
                merge.layer = await run_merges(parts, self._membership)
                merge.finished_at = time.monotonic()
                self.unreadable_object_names -= {
                    piece.extent.object_name for layer in layers for piece in layer
                }
                await merge.is_committed.wait()
        except CrossfeedError as error:
            _logger.warning("compaction of view %r failed: %s", self.name, error)
            if isinstance(error, UnreadableObjectError):
                self.unreadable_object_names.add(error.object_name)
            await asyncio.sleep(_MERGE_RETRY_DELAY)
            self._merges.remove(merge)
