"""Keeps every endpoint of an exported table readable, because a reader may know only one."""

from crossfeed.config.export import ExportConfig
from crossfeed.config.pipeline import Config
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.s3 import S3ObjectStore


class EndpointProber:
    """Probes only tables that have a version, because another location may not be this pipeline's."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._exports: list[ExportConfig] = []
        self._stores: list[S3ObjectStore] = []

    def unblock_endpoints(self, config: Config) -> None:
        records = read_export_records(self._metadata, config)
        exports = [config.exports[name] for name, record in records.items() if record.head]
        if exports != self._exports:
            remote = [item for item in exports if not item.is_local]
            self._stores = [S3ObjectStore(item.url, item.options) for item in remote if item.options]
            self._exports = exports
        for store in self._stores:
            store.unblock_endpoints()
