"""The coordinator's hold on one build's durable state: commits, compaction and garbage collection."""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.cluster.connection import Connection
from crossfeed.cluster.coordinator.garbage import GarbageTracker
from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.messages import Attempt, LayersMerged, MergeLayers
from crossfeed.engine.layout import build_layouts
from crossfeed.model.errors import CrossfeedError, FencedError, TransientError
from crossfeed.model.partitions import PartitionRange, split_partitions
from crossfeed.storage.compaction import choose_layers_to_merge
from crossfeed.storage.layers import Layer, Piece
from crossfeed.storage.manifest import Manifest, ManifestRef, read_manifest
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import PartialMirror, ViewDefinition, ViewRecord, get_view_key

_GARBAGE_COLLECTION_INTERVAL = 3.0
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Merge:
    """Durable pieces that can replace `layers[start:end]`, and the signal that they have."""

    start: int
    end: int
    layer: Layer
    is_committed: asyncio.Event


def claim_view_record(
    storage: PipelineStorage, definition: ViewDefinition, epoch: int
) -> OwnedRecord[ViewRecord]:
    """Create the build's record, or take it over and so fence every earlier coordinator."""
    relation = definition.plan.stages[-1].name
    layout = build_layouts(definition.plan)[relation]

    def claim(stored: ViewRecord | None) -> ViewRecord:
        if stored is None:
            return ViewRecord(
                definition.name,
                definition.build,
                epoch,
                relation,
                definition.plan.columns,
                layout.key_count,
                layout.overlay_columns,
                partial_mirrors={
                    name: PartialMirror(estimate.path, estimate.needs_lookups(estimate.path))
                    for name, estimate in definition.estimates.items()
                    if estimate.path != "mirror"
                },
            )
        if stored.epoch > epoch:
            raise FencedError(f"a later coordinator owns the view {definition.name!r}")
        return replace(stored, epoch=epoch)

    return OwnedRecord.acquire(storage.metadata, get_view_key(definition.build), ViewRecord, claim)


class ViewStore:
    """Construction reads the manifest, and blocks. One task calls the `commit_*` methods."""

    def __init__(
        self, storage: PipelineStorage, record: OwnedRecord[ViewRecord], membership: Membership
    ) -> None:
        self._objects = storage.objects
        self._record = record
        self._membership = membership
        self._build = record.value.build
        self._manifest: Manifest = read_manifest(storage.objects, record.value.manifest)
        self._attempt_numbers = itertools.count(1)
        self._running_attempts: set[Attempt] = set()
        self._merge: _Merge | None = None
        self._pins: list[int] = []

    @property
    def record(self) -> ViewRecord:
        return self._record.value

    @contextmanager
    def start_attempt(self) -> Iterator[Attempt]:
        """Name a set of new objects, and keep them from garbage collection until the block ends."""
        attempt = Attempt(self.record.epoch, next(self._attempt_numbers))
        self._running_attempts.add(attempt)
        try:
            yield attempt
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

    def get_target(self, attempt: Attempt) -> ManifestRef:
        """Return the manifest that `attempt` will commit if it succeeds."""
        return ManifestRef(self._manifest.head.sequence + 1, attempt.get_object_name(self._build, "manifest"))

    async def commit_record(self, record: ViewRecord) -> None:
        """Commit a version whose rows have not changed."""
        await asyncio.to_thread(self._record.write, record)

    async def commit_layers(self, record: ViewRecord, attempt: Attempt, layers: Sequence[Layer]) -> None:
        name = self.get_target(attempt).name
        await self._commit_manifest(record, lambda: self._manifest.append_layers(self._objects, name, layers))

    async def commit_finished_merge(self) -> None:
        """Put the result of compaction, if there is one, in place of the layers that it merged."""
        # Capture reads the manifest's objects for a repair, and holds no pin.
        if (merge := self._merge) and not self.record.repair_causes:
            with self.start_attempt() as attempt:
                arguments = (
                    self._objects,
                    self.get_target(attempt).name,
                    merge.start,
                    merge.end,
                    merge.layer,
                )
                await self._commit_manifest(self.record, lambda: self._manifest.replace_layers(*arguments))
            self._merge = None
            merge.is_committed.set()

    async def compact_continuously(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            if not self._membership.compactors or not (
                bounds := choose_layers_to_merge(self._manifest.layers)
            ):
                continue
            with self.start_attempt() as attempt:
                try:
                    layer = await self._merge_layers(attempt, *bounds)
                except CrossfeedError as error:
                    _logger.warning("compaction of view %r failed: %s", self.record.name, error)
                    await asyncio.sleep(2.0)
                    continue
                self._merge = merge = _Merge(*bounds, layer, asyncio.Event())
                await merge.is_committed.wait()

    async def collect_garbage_continuously(self, get_replica_pins: Callable[[], Iterable[int]]) -> None:
        tracker = GarbageTracker(self.record.epoch)
        while True:
            await asyncio.sleep(_GARBAGE_COLLECTION_INTERVAL)
            try:
                names = await asyncio.to_thread(self._objects.list_names, get_view_key(self._build))
                pins = [*self._pins, *get_replica_pins(), *self._membership.get_gateway_pins(self._build)]
                seeds = () if self.record.cursors else self.record.seeds.values()
                attempts = self._running_attempts | {Attempt.parse_object_name(s.name_prefix) for s in seeds}
                garbage = tracker.find_garbage(names, self._manifest, attempts, pins, time.monotonic())
                await asyncio.to_thread(self._objects.delete, garbage)
            except TransientError as error:
                _logger.warning("garbage collection of view %r failed: %s", self.record.name, error)

    async def _commit_manifest(self, record: ViewRecord, write_manifest: Callable[[], Manifest]) -> None:
        manifest = await asyncio.to_thread(write_manifest)
        await self.commit_record(replace(record, manifest=manifest.head))
        self._manifest = manifest

    async def _merge_layers(self, attempt: Attempt, start: int, end: int) -> Layer:
        """Merge range by range, so that each worker later reads only its own pieces."""
        layers = self._manifest.layers[start:end]
        remaining = iter(split_partitions(self._membership.range_count))

        async def merge_ranges(compactor: Connection) -> list[Piece]:
            pieces: list[Piece] = []
            for partitions in remaining:
                name_prefix = attempt.get_object_name(self._build, f"merged-{partitions.start}")
                request = MergeLayers(_select_pieces(layers, partitions), partitions, name_prefix, start > 0)
                pieces += (await compactor.request(request, LayersMerged)).pieces
            return pieces

        results = await asyncio.gather(*map(merge_ranges, self._membership.compactors))
        return tuple(piece for pieces in results for piece in pieces)


def _select_pieces(layers: Sequence[Layer], partitions: PartitionRange) -> tuple[Layer, ...]:
    return tuple(tuple(piece for piece in layer if piece.partitions.overlaps(partitions)) for layer in layers)
