"""Runs the steps of the migration in order, through crashes and concurrent starts.

The pipeline's record first gets the new format number, so that the old release refuses to start, and then
counts the completed steps. `open_storage` refuses it until the last one, so no node reads a partial result.

A step must be idempotent: after a crash it runs again over its own partial result. It writes objects under
unique names, and records only by compare-and-swap on a revision that it has read.

A lease keeps concurrent starts from repeating work, but safety does not depend on it. Every write of a step
requires that the step is still pending, so a paused process cannot overwrite what a later step or a node has
written.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import replace

import msgspec

from crossfeed.cluster.lease import Lease
from crossfeed.config.pipeline import Config
from crossfeed.migration.plans import upgrade_plans
from crossfeed.migration.views import recompute_views
from crossfeed.model.errors import CrossfeedError
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.pipeline_storage import PipelineStorage, open_storage, open_unmigrated_storage
from crossfeed.storage.records import FORMAT_VERSION, PIPELINE_KEY, PipelineRecord

MigrationStep = Callable[[Config, PipelineStorage], None]

STEPS: tuple[MigrationStep, ...] = (
    upgrade_plans,
    recompute_views,
)

_LEASE_KEY = "leases/migration"
_logger = logging.getLogger(__name__)


def open_migrated_storage(config: Config, steps: Sequence[MigrationStep] = STEPS) -> PipelineStorage:
    """Like `open_storage`, but first migrate the storage if it has format 1."""
    if storage := open_unmigrated_storage(config):
        _logger.info("migrating the storage to format %d", FORMAT_VERSION)
        lease = Lease(storage.metadata, _LEASE_KEY)
        try:
            while _run_next_step(config, storage, steps):
                pass
        finally:
            lease.abandon()
    return open_storage(config)


def _run_next_step(config: Config, storage: PipelineStorage, steps: Sequence[MigrationStep]) -> bool:
    """Return false if the migration has ended."""
    entry = storage.metadata.get(PIPELINE_KEY)
    assert entry is not None
    record = msgspec.msgpack.decode(entry.value, type=PipelineRecord)
    if not record.needs_migration:
        return False
    next_index = 0
    if (index := record.migration_step_index) is not None:
        metadata = FencedMetadataStore(storage.metadata, PIPELINE_KEY, entry.revision)
        try:
            steps[index](config, replace(storage, metadata=metadata))
        except (CrossfeedError, msgspec.DecodeError):
            if metadata.is_fenced():  # The step may have read what its successors have written or deleted.
                return True
            raise
        next_index = index + 1
    record = msgspec.structs.replace(
        record,
        format_version=FORMAT_VERSION,
        migration_step_index=next_index if next_index < len(steps) else None,
    )
    storage.metadata.compare_and_swap(PIPELINE_KEY, entry.revision, msgspec.msgpack.encode(record))
    return True
