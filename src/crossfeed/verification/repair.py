"""Requests the repair of a view, and waits for it. `crossfeed.catalog.damaged_builds` has the method."""

import time
from collections.abc import Callable

from crossfeed.catalog.damaged_builds import list_dependent_builds, report_damaged_build
from crossfeed.cluster.runtime.lease import COORDINATOR_LEASE_KEY, LEASE_DURATION
from crossfeed.model.errors import DataError, TransientError
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.records import ViewDefinition, ViewSnapshot, read_capture_records, read_view_snapshot

_POLL_INTERVAL = 0.5


def repair_view(
    metadata: MetadataStore,
    definition: ViewDefinition,
    stall_timeout: float,
    find_outage: Callable[[ViewDefinition], str | None] = lambda definition: None,
) -> None:
    """Return once another build is published. Raise if an error blocks that build.

    Also raise after `stall_timeout` seconds without a coordinator, with an error of a whole table, or with a
    result of `find_outage`.
    """
    builds = list_dependent_builds(read_view_snapshot(metadata), definition)
    report_damaged_build(metadata, *builds)
    lease = None
    renewed_at = error_free_at = available_at = time.monotonic()
    while (served := find_served_build(views := read_view_snapshot(metadata), definition.name)) in builds:
        is_frozen = any(item.is_frozen for item in views.catalog.definitions if item.build == served)
        for record in views.records.values() if is_frozen else ():
            is_successor = record.name == definition.name and record.build > max(builds)
            if is_successor and (cause := record.describe_settled_error()):
                raise DataError(
                    f"view {definition.name!r} is not repaired yet, because {cause}",
                    "The view is stale, and its repair finishes once the row is corrected.",
                )
        if (cause := _find_table_error(metadata, definition)) is None:
            error_free_at = time.monotonic()
        elif time.monotonic() - error_free_at > stall_timeout:
            raise DataError(
                f"view {definition.name!r} is not repaired yet, because: {cause}",
                "The view is stale, and its repair finishes once the table is captured again.",
            )
        if (entry := metadata.get(COORDINATOR_LEASE_KEY)) != lease:
            lease, renewed_at = entry, time.monotonic()
        if time.monotonic() - renewed_at > max(stall_timeout, LEASE_DURATION):
            raise TransientError(
                f"view {definition.name!r} is not repaired yet, because no coordinator is running",
                "The request is stored, and the pipeline repairs the view when it starts.",
            )
        if (cause := find_outage(definition)) is None:
            available_at = time.monotonic()
        elif renewed_at - available_at > stall_timeout:  # A stopped coordinator's last status proves nothing.
            raise TransientError(
                f"view {definition.name!r} is not repaired yet, because: {cause}",
                "The request is stored, and the view is stale until the pipeline has repaired it.",
            )
        time.sleep(_POLL_INTERVAL)


def _find_table_error(metadata: MetadataStore, definition: ViewDefinition) -> str | None:
    errors = (
        record.table_errors.get(mirror.table.name)
        for shard_id, record in read_capture_records(metadata).items()
        for mirror in definition.get_captured_mirrors(shard_id)
    )
    return next(filter(None, errors), None)


def find_served_build(views: ViewSnapshot, view_name: str) -> int | None:
    builds = [item.build for item in views.catalog.list_active_builds() if item.name == view_name]
    return max(filter(views.is_published, builds), default=None)
