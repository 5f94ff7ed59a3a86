"""A dataflow, tied to the stored versions of its group."""

import dataclasses
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import contextmanager
from typing import Any
from uuid import uuid4

import numpy as np
from msgspec.structs import replace

from crossfeed.cluster.transport.messages import (
    MAX_REVERSIBLE_STEP_COUNT,
    Attempt,
    MirrorActivity,
    ReplicaId,
    RunStep,
    StageInputs,
    StepDone,
)
from crossfeed.cluster.worker.lookups import Request, StepLookups
from crossfeed.cluster.worker.segment_reader import SegmentReader
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.distribution.routing import Channel, Received, Round
from crossfeed.model.changes import Changes, add_null_columns, concatenate_changes
from crossfeed.model.concurrency import prefetch_items
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import CacheCorruptionError, CrossfeedError, DataError, TransientError
from crossfeed.model.partitions import split_partitions
from crossfeed.model.plan import Plan
from crossfeed.model.row_errors import NO_ERRORS
from crossfeed.model.spans import record_wait
from crossfeed.storage.layers import Layer, LayerFold, LayerWriter, group_by_relation, prefetch_layers
from crossfeed.storage.manifest import ManifestRef, read_added_layers, read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore

_MAX_REPETITION_DISTANCE = 2
"""The attempts after an internal error within which another one counts as its repetition."""
_logger = logging.getLogger(__name__)


def _skip_pause() -> None:
    pass


class Replica:
    """One partition range of a group. For use by one thread at a time.

    The coordinator never announces a commit. The replica keeps the results of attempts as uncommitted
    versions, numbered like their manifests, and learns their outcome from the manifest that it must next
    start from.
    """

    def __init__(
        self,
        replica_id: ReplicaId,
        plans: Sequence[Plan],
        store: ObjectStore,
        segments: SegmentReader | None = None,
    ) -> None:
        self._segments = segments or SegmentReader(store)
        self._id = replica_id
        self._plans, self._plan_revision = plans, 0
        self._has_new_plans = False
        self._store = store
        self._ranges = split_partitions(replica_id.range_count)
        self._range = self._ranges[replica_id.range_index]
        self._dataflow = self._create_dataflow()
        self._versions = [ManifestRef()]  # Those that the dataflow can return to, oldest first.
        self._open_version: ManifestRef | None = None  # Its steps so far have succeeded, and more may follow.
        self._probe_prefix: str | None = None
        self._attempts_since_error = math.inf
        self._failed_view_names: tuple[str, ...] = ()
        self.has_run_last_version = False

    def synchronize(
        self,
        head: ManifestRef,
        plans: Sequence[Plan] = (),
        plan_revision: int = 0,
        pause: Callable[[], None] = _skip_pause,
    ) -> None:
        """Reach the committed `head`: by commit or rollback, by reading newer layers, or by a full load.

        The replica's own versions have no rows of the relations that `plans` add, since the coordinator
        commits a `plan_revision` before it sends its first step. `pause` is called between relations.
        """
        if plans and (plan_revision != self._plan_revision or not self._plans):
            self._plans, self._plan_revision, self._has_new_plans = plans, plan_revision, True
        if plan_revision != self._plan_revision or not self._plans:
            raise TransientError(f"the replica lacks the plans of revision {plan_revision}")
        with self._clear_after_internal_error():
            self._probe_store()
            self._reach_manifest(head, head.sequence, pause)

    def run_step(
        self, request: RunStep, staged: Received | None = None, unwritten: dict[str, bytes] | None = None
    ) -> Generator[Request, Any, StepDone]:
        """Read the inputs, run the dataflow's rounds of exchange, and store the deltas.

        With `unwritten`, the last object is added to that, for the caller to pass to `write_objects`.
        """
        self._attempts_since_error += request.step_index == 0
        with (
            self._report_repeated_error(),
            self._clear_after_internal_error(),
            self._probe_after_error(request.attempt),
        ):
            return (yield from self._run_rounds(request, staged, unwritten))

    def stage_inputs(self, request: StageInputs) -> Generator[Round, Any, Received]:
        """Return the `staged` rows of a later step. Any thread may call it at any time."""
        with self._probe_after_error(request.attempt):
            dataflow, inputs = self._dataflow, self._read_inputs(request)
        return (yield from dataflow.stage_inputs(inputs, request.filtered_mirrors))

    def write_objects(self, attempt: Attempt, objects: dict[str, bytes]) -> None:
        """Any thread may call it at any time."""
        with self._probe_after_error(attempt):
            for name, data in objects.items():
                self._store.put(name, data)

    @contextmanager
    def _probe_after_error(self, attempt: Attempt) -> Iterator[None]:
        try:
            yield
        except TransientError:
            self._probe_prefix = attempt.get_object_name(self._id.build, f"probe-{self._id.range_index}")
            raise

    def _probe_store(self) -> None:
        """After a step has failed here, raise until the object store works, so that a standby runs the range.

        A rollback needs no request. Without this check the replica would be chosen, and fail, indefinitely.
        """
        if self._probe_prefix:
            name = f"{self._probe_prefix}-{uuid4().hex}"
            self._store.put(name, b"1")
            self._store.get(name)
            self._probe_prefix = None

    @contextmanager
    def _report_repeated_error(self) -> Iterator[None]:
        """An internal error that a reload has not cured depends on the rows, so it stops only their views."""
        try:
            yield
        except CrossfeedError:
            raise
        except Exception as error:
            is_repeated, self._attempts_since_error = (
                self._attempts_since_error <= _MAX_REPETITION_DISTANCE,
                0,
            )
            if not is_repeated:
                raise
            _logger.exception("a step has failed again")
            cause = f"{type(error).__name__}: {error}".splitlines()[0]
            raise DataError(
                f"a worker cannot compute a step: {cause}", None, self._failed_view_names
            ) from None

    @contextmanager
    def _clear_after_internal_error(self) -> Iterator[None]:
        """An error such as `MemoryError` can leave added slots unrecorded, which no rollback would undo."""
        try:
            yield
        except Exception as error:
            if isinstance(error, CacheCorruptionError) or not isinstance(error, CrossfeedError):
                self._failed_view_names = self._dataflow.failed_view_names
                self._clear()
            raise

    def _clear(self) -> None:
        self._versions, self._open_version = [ManifestRef()], None
        self._dataflow = self._create_dataflow()

    def _reach_manifest(
        self, head: ManifestRef, committed_sequence: int, pause: Callable[[], None] = _skip_pause
    ) -> None:
        if self._open_version:
            self._end_version(self._open_version)
        try:
            if self._versions[0].sequence == 0 and head not in self._versions:
                raise ObjectNotFoundError("an empty replica starts from the last snapshot")
            start, layers = read_added_layers(self._store, head, self._versions, self._range)
            self._dataflow.roll_back(start.sequence)
            del self._versions[self._versions.index(start) + 1 :]
            if self._has_new_plans:
                self._commit_versions(start.sequence)
                self._dataflow.set_plans(self._plans)
                self._has_new_plans = False
            if layers:
                self._apply_layers(layers, pause)
            if head != start:
                self._end_version(head)
        except ObjectNotFoundError:
            self._load_layers(read_manifest(self._store, head, self._range).layers)
            self._versions = [head]
        self._commit_versions(committed_sequence)

    def _end_version(self, manifest: ManifestRef) -> None:
        self._dataflow.end_version(manifest.sequence)
        self._versions.append(manifest)
        self._open_version = None

    def _commit_versions(self, sequence: int) -> None:
        self._dataflow.commit(sequence)
        while len(self._versions) > 1 and self._versions[1].sequence <= sequence:
            del self._versions[0]

    def _run_rounds(
        self, request: RunStep, staged: Received | None, unwritten: dict[str, bytes] | None
    ) -> Generator[Request, Any, StepDone]:
        if request.plan_revision != self._plan_revision or self._has_new_plans:
            raise TransientError(f"the replica lacks the plans of revision {request.plan_revision}")
        if request.step_index == 0:
            committed = request.committed_sequence
            self._reach_manifest(request.base, request.base.sequence if committed is None else committed)
        elif self._open_version != request.target:
            raise TransientError("the replica has missed an earlier step of this version")
        elif request.step_index >= MAX_REVERSIBLE_STEP_COUNT:
            # Free the rows that a large transaction has replaced. No manifest has the resulting state, so
            # if the version fails now, the replica is loaded again.
            self._end_version(ManifestRef(request.target.sequence, ""))
            self._commit_versions(request.target.sequence)
        self._open_version = None
        name = request.attempt.get_object_name(self._id.build, f"{request.step_index}-{self._id.range_index}")
        replicated_names = [name for name, item in self._dataflow.layouts.items() if item.is_replicated]
        writer_index = request.attempt.number + self._id.range_index
        writer = LayerWriter(self._store, name, self._range, replicated_names, writer_index)
        lookups = StepLookups(request.lookup_targets)
        totals: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(3, np.int64))

        def write_delta(name: str, delta: Delta) -> None:
            writer.add_deltas({name: delta})
            if self._dataflow.layouts[name].table:
                totals[name] += delta.inserted.num_rows, delta.inserted.nbytes, delta.deleted.num_rows

        run = self._dataflow.run_step(request.step, self._read_inputs(request), write_delta, staged)
        result = yield from lookups.serve(run)
        mirrors = {
            name: MirrorActivity(
                inserted_count,
                inserted_size,
                deleted_count,
                result.lookups[name] + lookups.totals[name] if name in result.lookups else None,
                lookups.next_page_tokens[name],
            )
            for name in {*totals, *result.lookups}
            for inserted_count, inserted_size, deleted_count in [totals[name].tolist()]
        }
        if unwritten is None or writer.can_defer(request.max_deferred_size):
            with record_wait("object writes"):
                share, data = writer.finish_or_defer(request.max_deferred_size)
        else:
            (share, objects), data = writer.finish_unwritten(), b""
            unwritten |= objects
        pieces = [replace(p, partitions=self._dataflow.get_held_range(p.relation)) for p in share]
        done = StepDone(
            tuple(pieces),
            result.next_row_id,
            mirrors,
            result.hot_key_reports,
            {name: errors for name, errors in result.errors.items() if errors != NO_ERRORS},
            data,
            result.watermarks,
        )
        self._open_version, self.has_run_last_version = request.target, True
        return done

    def _create_dataflow(self) -> Dataflow:
        self._has_new_plans = False
        return Dataflow(self._plans, self._ranges, self._id.range_index)

    def _read_inputs(self, request: RunStep | StageInputs) -> dict[Channel, Changes]:
        parts = defaultdict(list)
        extents = [extent for _, extent in request.reads]
        with record_wait("object reads"):
            all_changes = self._segments.read_parts(extents)
        for (channel, _), changes in zip(request.reads, all_changes, strict=True):
            if not (layout := self._dataflow.layouts.get(channel[0])) or not (table := layout.table):
                raise TransientError(f"the replica lacks the mirror {channel[0]}")
            if narrowed := request.narrowed_tables.get(channel[0]):
                changes = changes.conform_to(narrowed)
                changes = dataclasses.replace(
                    changes, rows=add_null_columns(changes.rows, table.arrow_schema)
                )
            parts[channel].append(changes.conform_to(table))
        return {channel: concatenate_changes(channel_parts) for channel, channel_parts in parts.items()}

    def _fold_layers(self, layers: Sequence[Layer]) -> Iterator[tuple[str, LayerFold]]:
        ranges = {name: self._dataflow.get_held_range(name) for name in self._dataflow.relations}
        prefetched = prefetch_layers(self._store, layers, ranges)
        pieces = list(map(group_by_relation, layers))
        for name, partitions in ranges.items():
            if own_layers := [tuple(item[name]) for item in pieces if name in item]:
                yield name, LayerFold(self._store, own_layers, name, partitions, prefetched)

    def _load_layers(self, layers: Sequence[Layer]) -> None:
        self._clear()
        try:
            for name, fold in self._fold_layers(layers):
                for rows in prefetch_items(fold.read_all_rows()):
                    self._dataflow.relations[name].load_rows(rows)
        except CrossfeedError:
            self._clear()
            raise

    def _apply_layers(self, layers: Sequence[Layer], pause: Callable[[], None]) -> None:
        self.has_run_last_version = False
        for name, fold in self._fold_layers(layers):
            pause()
            inserted = list(fold.read_inserted())
            if delta := Delta.from_tables(list(fold.read_deleted()), inserted):
                pause()
                self._dataflow.apply_delta(name, delta)
