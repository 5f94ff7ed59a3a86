"""`crossfeed restore`: rebuilds lost or outdated metadata from the objects."""

from collections.abc import Callable

import msgspec

from crossfeed.cluster.runtime.lease import check_leases_are_idle
from crossfeed.cluster.runtime.recovery import recover_if_outdated
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.sources.registry import create_source
from crossfeed.storage.file_lock import acquire_file_lock
from crossfeed.storage.history import RESTORE_KEY, find_copied_value, read_history, read_history_copy
from crossfeed.storage.object_store import MARKER_NAME
from crossfeed.storage.ownership import check_no_coordinator
from crossfeed.storage.pipeline_storage import (
    format_metadata_location,
    has_pipeline,
    list_pipeline_ids,
    open_pipeline_objects,
    open_storage,
    read_marker_locations,
    recreate_pipeline,
)
from crossfeed.storage.records import CATALOG_KEY, FORMAT_VERSION, PIPELINE_KEY, Catalog, PipelineRecord

_RUNNING_HINT = "Stop every node, and run the command again. A second pipeline must start with empty storage."


def restore_metadata(config: Config, pipeline_id: str | None, confirm_restore: Callable[[str], None]) -> None:
    """`pipeline_id` chooses among the pipelines in `storage.url`. `confirm_restore` raises to cancel."""
    acquire_file_lock(config.local_directory / "run.lock", "`crossfeed run`")
    storage, locations = (
        open_storage(config) if has_pipeline(config) else None,
        read_marker_locations(config.storage),
    )
    if storage and pipeline_id not in (None, storage.pipeline_id):
        raise ConfigError(f"the metadata store has pipeline {storage.pipeline_id}", "Use an empty one.")
    pipeline_id = storage.pipeline_id if storage else _choose_pipeline(config, pipeline_id, locations)
    objects = open_pipeline_objects(config.storage, pipeline_id)
    copy = read_history_copy(objects)
    if storage and not read_history(storage.metadata, copy).needs_recovery:
        print(f"Nothing to restore: the metadata of pipeline {pipeline_id} is current.")
        return
    encoded = find_copied_value(objects, PIPELINE_KEY)
    record = msgspec.msgpack.decode(encoded, type=PipelineRecord) if encoded else None
    if record is None or record.format_version != FORMAT_VERSION:
        raise ConfigError(
            f"{config.storage.url} has no copy of the records of pipeline {pipeline_id} in this format",
            "Restore a backup of the metadata store, or run `crossfeed drop`.",
        )
    if len(record.extra_bucket_urls) != len(config.storage.extra_buckets):
        raise ConfigError(
            f"pipeline {pipeline_id} has {len(record.extra_bucket_urls)} storage.extra_buckets",
            f"List them, or their copies, in this order: {record.extra_bucket_urls}.",
        )
    confirm_restore(_describe_pipeline(pipeline_id, find_copied_value(objects, CATALOG_KEY)))
    if storage:
        check_leases_are_idle(storage.metadata)
    check_no_coordinator(objects, pipeline_id)
    location = format_metadata_location(config)
    _check_logs_are_unread(config, pipeline_id, has_moved=locations.get(pipeline_id) != location)
    if storage:
        storage.metadata.commit_transaction({}, {RESTORE_KEY: b"1"})
    restored = recover_if_outdated(storage or recreate_pipeline(config, record))
    objects.put(MARKER_NAME, location.encode())
    if restored.first_epoch:
        print(f"Restored pipeline {pipeline_id}. Each view is served once it has caught up with its sources.")
    else:
        print(f"The objects of pipeline {pipeline_id} are incomplete, so its nodes load every view again.")


def _choose_pipeline(config: Config, pipeline_id: str | None, locations: dict[str, str]) -> str:
    own_ids = [key for key, location in locations.items() if location == format_metadata_location(config)]
    candidates = (
        [key for key in locations if key == pipeline_id] if pipeline_id else own_ids or list(locations)
    )
    if len(candidates) == 1:
        return candidates[0]
    if not locations and (pipeline_ids := list_pipeline_ids(config.storage)):
        raise ConfigError(
            f"{config.storage.url} has only a part of the objects of pipeline {', '.join(pipeline_ids)}",
            "List all storage.extra_buckets in their original order. A backup needs a copy of each of them.",
        )
    if not locations:
        raise ConfigError(
            f"{config.storage.url} has no pipeline", "Mount its volume, or correct storage.url."
        )
    choices = ", ".join(f"{key} (metadata: {location})" for key, location in locations.items())
    raise ConfigError(f"{config.storage.url} has these pipelines: {choices}", "Choose one with --pipeline.")


def _describe_pipeline(pipeline_id: str, encoded_catalog: bytes | None) -> str:
    applied = msgspec.msgpack.decode(encoded_catalog, type=Catalog).applied if encoded_catalog else None
    sources, views = (applied.definitions.sources, applied.definitions.views) if applied else ({}, {})
    views = views | {name: {"sql": view.sql} for name, view in (applied.sql_views if applied else {}).items()}
    return "\n".join(
        [
            f"This restores pipeline {pipeline_id}, with these definitions:",
            *(f"  source {name}: {section.get('type')}" for name, section in sources.items()),
            *(
                f"  view {name}: {' '.join(section.get('sql', '').split())}"
                for name, section in views.items()
            ),
        ]
    )


def _check_logs_are_unread(config: Config, pipeline_id: str, has_moved: bool) -> None:
    """A pipeline that is restored from a copy of the objects would take the slots of the original."""
    for name, section in config.sources.items():
        for shard in range(len(section.urls)):
            source = create_source(name, shard, section, pipeline_id)
            try:
                is_in_use = source.is_log_in_use()
            except CrossfeedError:
                if has_moved:
                    raise
                continue
            if is_in_use:
                message = f"pipeline {pipeline_id} is running: it reads the log of {source.context.label}"
                raise ConfigError(message, _RUNNING_HINT)
