"""Opening of a pipeline's metadata store and object store."""

import re
import secrets
import socket
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from crossfeed.config.pipeline import METADATA_FILE_NAME, Config, StorageConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.etcd_client import Credentials, create_tls_context
from crossfeed.storage.history import HISTORY_KEYS, OUTDATED_KEY, RESTORE_KEY, HistoryRecord, read_history
from crossfeed.storage.metadata_store import ABSENT, MetadataStore, SqliteMetadataStore
from crossfeed.storage.object_store import MARKER_NAME, LocalObjectStore, ObjectNotFoundError, ObjectStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_id_file import read_id_files, write_id_file
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX, FORMAT_VERSION, PIPELINE_KEY, PipelineRecord
from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.storage.sharded_store import ShardedObjectStore

_PIPELINE_ID_SIZE = 6


@dataclass(frozen=True)
class PipelineStorage:
    """Object names are relative to a directory named `pipeline_id`, so pipelines never share objects.

    `metadata_location` tells the metadata stores of different pipelines apart. `era` and `first_epoch` are
    those of the `HistoryRecord`.
    """

    pipeline_id: str
    metadata: MetadataStore
    objects: ObjectStore
    metadata_location: str = ""
    era: int = 0
    first_epoch: int = 0


def create_pipeline_id() -> str:
    return secrets.token_hex(_PIPELINE_ID_SIZE)


def open_storage(config: Config) -> PipelineStorage:
    """Open the pipeline's storage, and create the pipeline if it is new."""
    if not has_pipeline(config):
        _check_not_lost(config)
    metadata = _open_metadata(config)
    while (record := read_record(metadata, PIPELINE_KEY, PipelineRecord)) is None:
        new_record = PipelineRecord(
            FORMAT_VERSION, create_pipeline_id(), config.storage.url, _list_extra_bucket_urls(config)
        )
        writes = {PIPELINE_KEY: msgspec.msgpack.encode(new_record), **dict.fromkeys(HISTORY_KEYS)}
        metadata.commit_transaction({PIPELINE_KEY: ABSENT}, writes)
    _check_migrated(record)
    storage = _open_objects(config, metadata, record)
    write_id_file(config, storage.pipeline_id, storage.metadata_location)
    return storage


def recreate_pipeline(config: Config, record: PipelineRecord) -> PipelineStorage:
    """Store `record` in a metadata store that has lost it, as outdated. It may be of a copy of the bucket."""
    metadata = _open_metadata(config)
    record = replace(
        record, storage_url=config.storage.url, extra_bucket_urls=_list_extra_bucket_urls(config)
    )
    writes = {
        **dict.fromkeys(HISTORY_KEYS),
        PIPELINE_KEY: msgspec.msgpack.encode(record),
        OUTDATED_KEY: msgspec.msgpack.encode(HistoryRecord()),
        RESTORE_KEY: b"1",
    }
    if metadata.commit_transaction({PIPELINE_KEY: ABSENT}, writes) is None:
        raise ConfigError("another process has created a pipeline in the metadata store")
    return _open_objects(config, metadata, record)


def open_existing_storage(config: Config) -> PipelineStorage | None:
    """Open the pipeline's storage. Return None, and create nothing, if the pipeline has never run."""
    if (found := _find_pipeline(config)) is None:
        with suppress(TransientError):  # `open_storage` repeats the check.
            _check_not_lost(config)
        return None
    _check_migrated(found[1])
    return _open_objects(config, *found)


def open_unmigrated_storage(config: Config) -> PipelineStorage | None:
    """Open the pipeline's storage if it needs migration, and otherwise return None."""
    found = _find_pipeline(config)
    return _open_objects(config, *found) if found and found[1].needs_migration else None


def has_pipeline(config: Config) -> bool:
    return _find_pipeline(config) is not None


def find_compaction_problem(config: Config) -> str | None:
    metadata = _open_metadata(config) if config.metadata else None
    return metadata.find_compaction_problem() if isinstance(metadata, EtcdMetadataStore) else None


def format_metadata_location(config: Config) -> str:
    if etcd := config.metadata:
        return f"{etcd.prefix} in {' '.join(sorted(etcd.urls))}"
    return f"{config.local_directory / METADATA_FILE_NAME} on {socket.gethostname()}"


def list_pipeline_ids(config: StorageConfig) -> list[str]:
    """Return the ids of the pipelines that have a directory in `config.url`."""
    if config.is_local:
        names = [path.name for path in Path(config.url).glob("*/")]
    else:
        names = S3ObjectStore(config.url, config.options).list_directories()
    return sorted(name for name in names if re.fullmatch(f"[0-9a-f]{{{2 * _PIPELINE_ID_SIZE}}}", name))


def read_marker_locations(config: StorageConfig) -> dict[str, str]:
    """Return the `metadata_location` in the marker of each pipeline in `config.url`, by its id."""
    locations = {}
    for pipeline_id in list_pipeline_ids(config):
        with suppress(ObjectNotFoundError):
            marker = open_pipeline_objects(config, pipeline_id).get(MARKER_NAME)
            locations[pipeline_id] = marker.decode(errors="replace")
    return locations


def open_pipeline_objects(config: StorageConfig, pipeline_id: str) -> ObjectStore:
    if config.is_local:
        return LocalObjectStore(Path(config.url) / pipeline_id)
    return open_buckets(config, pipeline_id)


def open_buckets(config: StorageConfig, pipeline_id: str) -> ObjectStore:
    stores = open_each_bucket(config, pipeline_id)
    return ShardedObjectStore(stores) if config.extra_buckets else stores[0]


def open_each_bucket(config: StorageConfig, pipeline_id: str) -> list[S3ObjectStore]:
    buckets = [(config.url, config.options), *((item.url, item.options) for item in config.extra_buckets)]
    return [
        S3ObjectStore(f"{url.rstrip('/')}/{pipeline_id}", config.options | options)
        for url, options in buckets
    ]


def _list_extra_bucket_urls(config: Config) -> list[str]:
    return [bucket.url for bucket in config.storage.extra_buckets]


def _open_metadata(config: Config) -> MetadataStore:
    if etcd := config.metadata:
        if not config.cluster.trusted_network:
            etcd.check_protection()
        password = etcd.password.get_secret_value() if etcd.password else ""
        credentials = None if etcd.user is None else Credentials(etcd.user, password)
        return EtcdMetadataStore(etcd.urls, etcd.prefix, credentials, create_tls_context(etcd))
    return SqliteMetadataStore(
        config.local_directory / METADATA_FILE_NAME, {OUTDATED_KEY: msgspec.msgpack.encode(HistoryRecord())}
    )


def _check_not_lost(config: Config) -> None:
    """Refuse to take a pipeline that the metadata store lacks for a new one."""
    _check_metadata_file(config)
    own_location = format_metadata_location(config)
    try:
        marker_locations = read_marker_locations(config.storage)
    except TransientError:
        if config.metadata:
            raise
        marker_locations = {}  # The id file shows a lost metadata file too.
    problems = [
        (
            f"{config.local_directory} has no pipeline, but {path} names pipeline {item.pipeline_id}",
            "Mount its volume, or run `crossfeed restore`. If its objects are lost or were deleted, run "
            f"`crossfeed drop`. If that does not find it, delete {path}",
            item.pipeline_id,
        )
        for path, item in read_id_files(config).items()
    ] + [
        (
            f"the metadata store has no pipeline, but {config.storage.url} has the objects of pipeline "
            f"{pipeline_id}, whose metadata was {location}",
            "Run `crossfeed restore`, or `crossfeed drop`. A second pipeline needs "
            f"another storage.url. If `drop` does not find it, delete {config.storage.url}/{pipeline_id}",
            pipeline_id,
        )
        for pipeline_id, location in marker_locations.items()
        # An etcd that replaces a lost one may have other URLs.
        if location == own_location
        or (config.metadata and location.startswith(f"{config.metadata.prefix} in "))
    ]
    if problems and not has_pipeline(config):  # Another node may have just created it.
        message, hint, pipeline_id = problems[0]
        raise ConfigError(message, f"{hint}, and any slot and publication named crossfeed_{pipeline_id}_*.")


def _check_metadata_file(config: Config) -> None:
    """Refuse to take the pipeline for a new one if its metadata file has been left behind or emptied."""
    path = config.local_directory / METADATA_FILE_NAME
    if config.metadata:
        return
    for pipeline_id in list_pipeline_ids(config.storage) if config.storage.is_local else ():
        if (Path(config.storage.url) / pipeline_id / CAPTURE_RECORD_PREFIX).exists() and not has_pipeline(
            config
        ):
            problem = "has no pipeline" if path.exists() else "does not exist"
            raise ConfigError(
                f"{path} {problem}, but {config.storage.url} has the objects of pipeline {pipeline_id}",
                f"Restore storage.local_directory, or move that pipeline's {METADATA_FILE_NAME}* there. If "
                "that file is lost, run `crossfeed restore`. Or run `crossfeed drop`, and delete any of "
                f"those objects that it leaves, and any slot and publication named crossfeed_{pipeline_id}_*"
                ". A second pipeline needs another storage.url.",
            )


def _find_pipeline(config: Config) -> tuple[MetadataStore, PipelineRecord] | None:
    if config.metadata is None and not (config.local_directory / METADATA_FILE_NAME).exists():
        return None
    metadata = _open_metadata(config)
    record = read_record(metadata, PIPELINE_KEY, PipelineRecord)
    return None if record is None else (metadata, record)


def _check_migrated(record: PipelineRecord) -> None:
    if record.needs_migration:
        raise ConfigError(
            f"the storage has not been migrated to format version {FORMAT_VERSION} yet",
            "Stop the nodes of the previous release. `crossfeed run`, or a worker, then migrates it.",
        )


def _open_objects(config: Config, metadata: MetadataStore, record: PipelineRecord) -> PipelineStorage:
    if record.format_version > FORMAT_VERSION:
        raise ConfigError(
            f"the storage has format version {record.format_version}; this release reads {FORMAT_VERSION}",
            "Upgrade Crossfeed.",
        )
    url = config.storage.url
    if config.metadata and record.storage_url != url:
        raise ConfigError(
            f"metadata.prefix {config.metadata.prefix!r} belongs to the pipeline in {record.storage_url}",
            "Give each pipeline its own metadata.prefix, or restore storage.url.",
        )
    if record.extra_bucket_urls != _list_extra_bucket_urls(config):
        raise ConfigError(
            "storage.extra_buckets has changed since the pipeline's first start",
            f"Restore its URLs, in this order: {record.extra_bucket_urls}.",
        )
    objects = open_pipeline_objects(config.storage, record.pipeline_id)
    history, location = read_history(metadata).record, format_metadata_location(config)
    return PipelineStorage(record.pipeline_id, metadata, objects, location, history.era, history.first_epoch)
