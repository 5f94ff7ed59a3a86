"""`crossfeed drop`: removes the state of a stopped pipeline, or of one of its views.

Every step can be repeated, and a record is deleted only after the things that it leads to. The catalog is
rewritten first, so no view is ever served from deleted objects. A shard's capture record exists before
anything is created in its source, and loses its checkpoint after that has been removed. The pipeline's
record goes last, because it holds the id that is in the names of all slots, publications and objects.
"""

import dataclasses
import re
import shutil
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import DAMAGED_BUILDS_KEY
from crossfeed.catalog.position_scopes import assign_position_scopes
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.cluster.capture.identity import create_previous_source, drop_logs
from crossfeed.cluster.capture.previous_logs import PreviousLogs
from crossfeed.cluster.capture.retention import abandon_log
from crossfeed.cluster.capture.url_files import UrlFiles
from crossfeed.cluster.configuration.settings_check import SETTINGS_CHECK_KEY
from crossfeed.cluster.coordinator.builds.upgrades import UPGRADE_REPAIRS_KEY
from crossfeed.cluster.runtime.clock import CLOCK_KEY
from crossfeed.cluster.runtime.lease import COORDINATOR_FENCE_KEY, LEASE_PREFIX, check_leases_are_idle
from crossfeed.cluster.runtime.recovery import recover_if_outdated
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.model.names import match_name
from crossfeed.monitoring.report import STATUS_KEY
from crossfeed.sources.shared_budget import QUERY_BUDGET_PREFIX
from crossfeed.storage.definition_records import (
    DEFINITIONS_PREFIX,
    REQUEST_FENCE_KEY,
    DefinitionRequest,
    accept_request,
)
from crossfeed.storage.export_record import EXPORT_RECORD_PREFIX
from crossfeed.storage.file_lock import acquire_file_lock
from crossfeed.storage.history import HISTORY_KEYS
from crossfeed.storage.marker import has_object, list_lost_pipelines
from crossfeed.storage.object_store import MARKER_NAME
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.ownership import check_no_coordinator, read_last_restore
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_id_file import delete_id_files, read_id_files
from crossfeed.storage.pipeline_storage import (
    PipelineStorage,
    format_metadata_location,
    open_each_bucket,
    open_existing_storage,
    open_pipeline_objects,
)
from crossfeed.storage.record_copies import RecordCopier
from crossfeed.storage.records import (
    CAPTURE_RECORD_PREFIX,
    CATALOG_KEY,
    PIPELINE_KEY,
    CaptureRecord,
    Catalog,
    ShardId,
    get_view_key,
    read_capture_records,
    read_catalog,
    read_view_snapshot,
)
from crossfeed.storage.serving_records import SERVING_PREFIX
from crossfeed.storage.subscription_records import SUBSCRIPTION_PREFIX
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore
from crossfeed.storage.verification_record import VERIFICATION_KEY

_STARTED_DROP_NAME = "drop-started"  # Identifies a lost pipeline once its reachable slots are gone.
# Another pipeline's metadata.prefix may be below this one's, so only these keys are deleted.
_KEY_PREFIXES = (
    "views/",
    DEFINITIONS_PREFIX,
    SERVING_PREFIX,
    SUBSCRIPTION_PREFIX,
    CAPTURE_RECORD_PREFIX,
    EXPORT_RECORD_PREFIX,
    QUERY_BUDGET_PREFIX,
    LEASE_PREFIX,
)
_SINGLE_KEYS = (
    CLOCK_KEY,
    DAMAGED_BUILDS_KEY,
    REQUEST_FENCE_KEY,
    SETTINGS_CHECK_KEY,
    STATUS_KEY,
    UPGRADE_REPAIRS_KEY,
    VERIFICATION_KEY,
)
_LOCAL_FILE_PATTERN = re.compile(
    r"metadata\.sqlite3(-wal|-shm|-revision)?|(run|gateway(-\d+)?|query-\d+)\.lock"
)
_CACHE_DIRECTORY_PATTERN = re.compile(r"gateway(-\d+)?|query-\d+")


def drop_stored_state(
    config: Config,
    view_name: str | None,
    abandoned_sources: Collection[str],
    confirm_removal: Callable[[str], None],
) -> None:
    """Drop `view_name`, or everything if it is None. `confirm_removal` raises to cancel."""
    if view_name is None and _try_drop_lost_pipelines(config, abandoned_sources, confirm_removal):
        return
    storage = open_existing_storage(config)
    if storage is None:
        print("Nothing to drop: this configuration has no stored pipeline.")
        return
    catalog = read_catalog(storage.metadata)
    stored_names = sorted({item.name for item in catalog.definitions} | catalog.list_defined_views())
    if view_name is None:
        confirm_removal(
            f"This removes pipeline {storage.pipeline_id}: its views ({', '.join(stored_names) or 'none'}), "
            f"its objects in {config.storage.url}, and its replication slots and publications."
        )
    else:
        view_name = _resolve_view_name(config, storage, view_name, stored_names)
        confirm_removal(
            f"This removes view {view_name!r}, and releases the sources that no other view reads."
        )
    _check_stopped(config, storage)
    if view_name is None:
        _delete_caches(config)  # On a full disk, the metadata file needs that space.
        with suppress(TransientError):  # Outdated metadata may lack a shard that has a slot.
            recover_if_outdated(storage)
    else:
        storage = _open_copied_storage(recover_if_outdated(storage))
    _drop_views(config, storage, view_name)
    _release_shards(config, storage, _list_unread_shards(storage), abandoned_sources)
    if view_name is None:
        _delete_pipeline(config, storage)
        print(f"Dropped pipeline {storage.pipeline_id}.")
        for export in config.exports.values():
            print(f"The table in {export.url} is kept. Delete it before a new pipeline exports there.")
        return
    print(f"Dropped view {view_name!r}.")
    if view_name in config.views:
        print(
            "It is still in the configuration, so the next start loads it again from its sources. "
            f"To remove it permanently, delete [views.{view_name}]."
        )
    elif _is_sql_view(read_view_snapshot(storage.metadata).catalog, view_name):
        print(
            "A statement has defined it, so the next start loads it again from its sources. "
            "To remove it permanently, run DROP MATERIALIZED VIEW."
        )


def _try_drop_lost_pipelines(
    config: Config, abandoned_sources: Collection[str], confirm_removal: Callable[[str], None]
) -> bool:
    """Another metadata store can have the same address, so an id file or a source's slot must also match."""
    has_dropped = False
    shard_ids = [
        ShardId(name, shard)
        for name, item in sorted(config.sources.items())
        for shard in range(len(item.urls))
    ]
    for pipeline_id in list_lost_pipelines(config):
        catalog = SourceCatalog(config, pipeline_id)
        abandoned_ids = [
            item for item in shard_ids if _is_abandoned(config, catalog, item, abandoned_sources)
        ]
        sources, failures, has_slot = [], [], False
        for source in (catalog.create_source(item) for item in shard_ids if item not in abandoned_ids):
            try:
                has_slot |= bool(source.list_shards_with_logs())
                sources.append(source)
            except CrossfeedError as error:
                failures.append(error.message)
        objects = open_pipeline_objects(config.storage, pipeline_id)
        has_id_file = any(item.pipeline_id == pipeline_id for item in read_id_files(config).values())
        if not (has_slot or has_id_file or has_object(objects, _STARTED_DROP_NAME)):
            _raise_release_failures(failures)
            continue
        confirm_removal(
            f"The metadata store has lost pipeline {pipeline_id}. This removes its objects in "
            f"{config.storage.url}, and its replication slots and publications."
        )
        if not has_dropped:
            acquire_file_lock(config.local_directory / "run.lock", "`crossfeed run`")
        with suppress(TransientError):  # A full disk must not keep the slots.
            _check_not_in_use(config, pipeline_id)
            objects.put(_STARTED_DROP_NAME, b"1")
        for source in sources:
            source.drop()
            drop_logs(source, lambda shard_id: True)
        _raise_release_failures(failures)
        for shard_id in abandoned_ids:
            _print_abandoned_shard(pipeline_id, shard_id)
        for shard_id in shard_ids:
            UrlFiles(config.local_directory, pipeline_id, shard_id).delete_all()
        _delete_objects(config, pipeline_id)
        delete_id_files(config, pipeline_id)
        print(f"Dropped pipeline {pipeline_id}.")
        has_dropped = True
    return has_dropped


def _check_not_in_use(config: Config, pipeline_id: str) -> None:
    """Raise `ConfigError` if the pipeline continues with another metadata store."""
    objects = open_pipeline_objects(config.storage, pipeline_id)
    last_restore = read_last_restore(objects)
    if last_restore and last_restore.metadata_location != format_metadata_location(config):
        raise last_restore.build_error(pipeline_id)
    if has_object(objects, MARKER_NAME):
        check_no_coordinator(objects, pipeline_id)


def _resolve_view_name(config: Config, storage: PipelineStorage, name: str, stored: Sequence[str]) -> str:
    if known_name := match_name(name, {*stored, *config.views}):
        if known_name not in stored and known_name not in config.served_views:
            raise ConfigError(
                f"view {known_name!r} has `served = false`, so it has no rows of its own to load again",
                "Drop the served views that read it.",
            )
        return known_name
    # An interrupted drop has removed the view from the catalog, but has not released its sources.
    records = [
        read_record(storage.metadata, item.key, CaptureRecord) for item in _list_unread_shards(storage)
    ]
    if any(record and record.checkpoint for record in records):
        return name
    raise ConfigError(f"there is no view named {name!r}", f"Stored views: {', '.join(stored) or 'none'}.")


def _check_stopped(config: Config, storage: PipelineStorage) -> None:
    acquire_file_lock(config.local_directory / "run.lock", "`crossfeed run`")
    check_leases_are_idle(storage.metadata)


def _open_copied_storage(storage: PipelineStorage) -> PipelineStorage:
    """Commit in the last coordinator's epoch, so that no restore returns a view whose objects are deleted."""
    PipelineGuard(storage).check_pipeline()
    epoch = read_record(storage.metadata, COORDINATOR_FENCE_KEY, int) or 0
    return dataclasses.replace(storage, metadata=TwoPhaseMetadataStore(storage, COORDINATOR_FENCE_KEY, epoch))


def _is_sql_view(catalog: Catalog, view_name: str | None) -> bool:
    return catalog.applied is not None and view_name in catalog.applied.sql_views


def _drop_views(config: Config, storage: PipelineStorage, view_name: str | None) -> None:
    def remove_definitions(stored: Catalog | None) -> Catalog:
        catalog = assign_position_scopes(stored or Catalog(), config)
        is_permanent = view_name not in config.views and not _is_sql_view(catalog, view_name)
        kept = tuple(item for item in catalog.definitions if view_name not in (None, item.name))
        applied = catalog.applied if view_name else None
        if applied and is_permanent:
            views = {name: item for name, item in applied.definitions.views.items() if name != view_name}
            request = DefinitionRequest(replace(applied.definitions, views=views), "`crossfeed drop`")
            applied = accept_request(applied, request)
        reloaded = (view_name,) if view_name and not is_permanent else ()
        imported = {build for item in kept for build in item.imports.values()}
        catalog = catalog.replace_builds([*kept, *(m for m in catalog.shared_mirrors if m.build in imported)])
        return replace(catalog, applied=applied, reloaded_views=catalog.reloaded_views + reloaded)

    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, remove_definitions)
    views = read_view_snapshot(storage.metadata)
    for group in views.groups.keys() - views.catalog.collect_groups().keys():
        _delete_record(storage, get_view_key(group))


def _delete_record(storage: PipelineStorage, key: str) -> None:
    storage.objects.delete(storage.objects.list_names(key))
    storage.metadata.delete(key)


def _list_unread_shards(storage: PipelineStorage) -> list[ShardId]:
    definitions = read_view_snapshot(storage.metadata).catalog.definitions
    read_shards = {shard_id for item in definitions for shard_id in item.get_tables_by_shard()}
    return sorted(read_capture_records(storage.metadata).keys() - read_shards)


def _release_shards(
    config: Config, storage: PipelineStorage, shard_ids: Sequence[ShardId], abandoned_sources: Collection[str]
) -> None:
    records = read_capture_records(storage.metadata)
    # No file declares the clock, and its readers may be views of statements, or already removed.
    config = config.add_clock_source(any(record.source_type == "clock" for record in records.values()))
    sources = SourceCatalog(config, storage.pipeline_id)
    failures = []
    for shard_id in shard_ids:
        source, record = config.sources.get(shard_id.source), records.get(shard_id)
        url_files = UrlFiles(config.local_directory, storage.pipeline_id, shard_id)
        try:
            if _is_abandoned(config, sources, shard_id, abandoned_sources):
                _print_abandoned_shard(storage.pipeline_id, shard_id)
            elif source and shard_id.shard < len(source.urls):
                connector = sources.create_source(shard_id)
                drop_logs(connector, shard_ids.__contains__)
                connector.drop()
                if record and (previous := create_previous_source(connector, record)):
                    previous.drop()
                if messages := PreviousLogs(url_files, connector).release_all(connector, record):
                    raise TransientError("\n  ".join(messages))
            elif record and record.checkpoint:
                raise ConfigError(
                    f"source {shard_id.source!r} shard {shard_id.shard} was captured, but is no longer in "
                    "the configuration"
                )
        except CrossfeedError as error:
            if shard_id.source not in abandoned_sources:
                failures.append(error.message)
                continue
            _print_abandoned_shard(storage.pipeline_id, shard_id)
        url_files.delete_all()
        _clear_capture_record(storage, shard_id)
    _raise_release_failures(failures)


def _raise_release_failures(failures: Sequence[str]) -> None:
    if failures:
        raise TransientError(
            "these sources may still hold a replication slot:\n  " + "\n  ".join(failures),
            "Make each one reachable through the configuration, and run the same command again. For a "
            "source that no longer exists, add --abandon-source NAME.",
        )


def _is_abandoned(
    config: Config, sources: SourceCatalog, shard_id: ShardId, abandoned_sources: Collection[str]
) -> bool:
    """A source's name does not say which of several shards is gone, so each of those is contacted."""
    if shard_id.source not in abandoned_sources:
        return False
    source = config.sources.get(shard_id.source)
    if source and len(source.urls) > max(shard_id.shard, 1):
        with suppress(CrossfeedError):
            sources.create_source(shard_id).holds_log()
            return False
    return True


def _print_abandoned_shard(pipeline_id: str, shard_id: ShardId) -> None:
    print(
        f"Abandoned source {shard_id.source!r} shard {shard_id.shard}. If it is a PostgreSQL "
        f"server, drop its slot and publication named crossfeed_{pipeline_id}_*."
    )


def _clear_capture_record(storage: PipelineStorage, shard_id: ShardId) -> None:
    """The record stays, so that a later log of the shard has a higher generation."""

    def clear_record(stored: CaptureRecord | None) -> CaptureRecord:
        assert stored is not None
        record = replace(
            stored, writer=stored.writer + 1, backfills=(), locations=frozenset(), database_id=""
        )
        return (
            abandon_log(record, "`crossfeed drop` has released the source") if record.checkpoint else record
        )

    cleared = OwnedRecord.acquire(storage.metadata, shard_id.key, CaptureRecord, clear_record).value
    storage.objects.delete(storage.objects.list_names(shard_id.key))
    with suppress(TransientError):  # A full store must not fail the drop.
        RecordCopier(storage.objects, shard_id.key).write_copy(cleared.writer, cleared)


def _delete_objects(config: Config, pipeline_id: str) -> None:
    if not config.storage.is_local:
        # Each bucket has barriers of its own. All must answer before the marker is deleted.
        buckets = open_each_bucket(config.storage, pipeline_id)
        for bucket, names in [(item, item.list_names("")) for item in buckets]:
            bucket.delete(names)
    elif (object_directory := Path(config.storage.url) / pipeline_id).exists():
        shutil.rmtree(object_directory)


def _delete_pipeline(config: Config, storage: PipelineStorage) -> None:
    _delete_objects(config, storage.pipeline_id)
    for prefix in _KEY_PREFIXES:
        for key in storage.metadata.get_prefix(prefix):
            storage.metadata.delete(key)
    storage.metadata.commit_transaction({}, dict.fromkeys(_SINGLE_KEYS))
    delete_id_files(config, storage.pipeline_id)
    storage.metadata.commit_transaction({}, dict.fromkeys([PIPELINE_KEY, *HISTORY_KEYS]))
    _delete_local_files(config)


def _delete_caches(config: Config) -> None:
    directory = config.local_directory
    for path in directory.glob("cache/*"):
        if _CACHE_DIRECTORY_PATTERN.fullmatch(path.name):
            shutil.rmtree(path)
    with suppress(OSError):
        (directory / "cache").rmdir()


def _delete_local_files(config: Config) -> None:
    """Delete Crossfeed's own files by name, because the directory may also hold the user's."""
    for path in config.local_directory.iterdir():
        # With etcd, a metadata file in this directory belongs to another pipeline.
        if _LOCAL_FILE_PATTERN.fullmatch(path.name) and not (config.metadata and "sqlite3" in path.name):
            path.unlink()
