"""Runs the steps of the migration in order, through crashes and concurrent starts.

The pipeline's record first gets the new format number, so that the old release refuses to start, and then
counts the completed steps. Only the last step takes long, and readers do not wait for it: the earlier ones
leave every view readable at its last version. No view commits until the last one has ended.

A step must be idempotent: after a crash it runs again over its own partial result. It writes objects under
unique names, and records only by compare-and-swap on a revision that it has read.

A lease keeps concurrent starts from repeating work, but safety does not depend on it. Every write of a step
requires that the step is still pending, so a paused process cannot overwrite what a later step or a node has
written.
"""

import logging
import time
from collections.abc import Callable, Sequence
from dataclasses import replace

import msgspec

from crossfeed.cluster.runtime.lease import Lease
from crossfeed.cluster.runtime.recovery import discard_outdated_builds, recover_if_outdated
from crossfeed.config.pipeline import Config
from crossfeed.migration.flat_rows import publish_flat_rows
from crossfeed.migration.plans import upgrade_plans
from crossfeed.migration.views import recompute_views
from crossfeed.model.errors import CrossfeedError
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.pipeline_storage import PipelineStorage, open_storage, open_unmigrated_storage
from crossfeed.storage.records import FORMAT_VERSION, PIPELINE_KEY, PipelineRecord, is_migration_pending

MigrationStep = Callable[[Config, PipelineStorage], None]

STEPS: tuple[MigrationStep, ...] = (upgrade_plans, publish_flat_rows, recompute_views)

_POLL_INTERVAL = 0.5
_logger = logging.getLogger(__name__)


def open_migrated_storage(config: Config, steps: Sequence[MigrationStep] = STEPS) -> PipelineStorage:
    """Like `open_storage`, but first migrate the storage if it has format 1. That needs a worker's disk."""
    return _run_steps(config, steps, len(steps))


def open_readable_storage(config: Config) -> PipelineStorage:
    """Like `open_migrated_storage`, but leave the last step to a worker, and return before it."""
    return _run_steps(config, STEPS, len(STEPS) - 1)


def wait_for_migrated_storage(config: Config) -> PipelineStorage:
    """Like `open_migrated_storage`, but leave the last step to a worker."""
    storage = open_readable_storage(config)
    while is_migration_pending(storage.metadata):
        time.sleep(_POLL_INTERVAL * config.polling_scale)
    return storage


def _run_steps(config: Config, steps: Sequence[MigrationStep], end_index: int) -> PipelineStorage:
    if (storage := open_unmigrated_storage(config)) is None:
        return recover_if_outdated(open_storage(config))
    _logger.info("migrating the storage to format %d", FORMAT_VERSION)
    discard_outdated_builds(storage)
    while _run_next_step(config, storage, steps, end_index):
        pass
    return recover_if_outdated(storage)


def _run_next_step(
    config: Config, storage: PipelineStorage, steps: Sequence[MigrationStep], end_index: int
) -> bool:
    """Return false if all steps before `end_index` have ended."""
    entry = storage.metadata.get(PIPELINE_KEY)
    assert entry is not None
    record = msgspec.msgpack.decode(entry.value, type=PipelineRecord)
    index, next_index = record.migration_step_index, 0
    if not record.needs_migration or index == end_index:
        return False
    if index is not None:
        metadata = FencedMetadataStore(storage.metadata, PIPELINE_KEY, entry.revision)
        lease = Lease(
            storage.metadata, f"leases/migration-{index}", has_exited=lambda _: metadata.is_fenced()
        )
        try:
            if not metadata.is_fenced():
                steps[index](config, replace(storage, metadata=metadata))
        except (CrossfeedError, msgspec.DecodeError):
            if metadata.is_fenced():  # The step may have read what its successors have written or deleted.
                return True
            raise
        finally:
            lease.abandon()
        next_index = index + 1
    elif record.format_version > 1:
        next_index = len(steps)  # Format 3 reads the records of format 2, and replaces each when it commits.
    record = msgspec.structs.replace(
        record,
        format_version=FORMAT_VERSION,
        migration_step_index=next_index if next_index < len(steps) else None,
    )
    storage.metadata.compare_and_swap(PIPELINE_KEY, entry.revision, msgspec.msgpack.encode(record))
    return True
