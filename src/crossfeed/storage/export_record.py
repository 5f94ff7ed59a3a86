"""The metadata record of one exported Delta Lake table, at `exports/DIGEST`. The exporter writes it."""

import hashlib
from collections.abc import Collection

import msgspec

from crossfeed.config.pipeline import Config
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import MetadataStore

EXPORT_RECORD_PREFIX = "exports/"
_MAX_MISSING_TABLE_COUNT = 16


class ExportedVersion(msgspec.Struct, frozen=True):
    """A version of the table, which has the rows of `manifest` in `build`.

    Attributes:
        state_name: The object in the table's location that holds the commit and the list of files.
    """

    table_version: int
    state_name: str
    build: int
    view_version: int
    manifest: ManifestRef


class ExportRecord(msgspec.Struct, frozen=True):
    """Writing a new `head` commits a version of the table.

    Attributes:
        epoch: The exporter that owns the record.
        table_id: The UUID in the table's metadata.
        pins: By build, the oldest manifest sequence number whose objects the next export reads.
        pinned_at: The Unix time at which `head` last moved `pins`.
        complete_at: A Unix time such that the table includes every view version committed before it.
        error: Why the last attempt failed.
        missing_heads: By table id, the last version of each table that has disappeared from the location.
            Its volume may only have been unmounted.
        retention_time: The clock by which versions expire. It starts as a Unix time, and advances by the
            monotonic time for which an exporter runs, so no wrong system clock can shorten the retention.
    """

    epoch: int
    table_id: str
    head: ExportedVersion | None = None
    pins: dict[int, int] = {}
    pinned_at: float = 0.0
    complete_at: float | None = None
    error: str | None = None
    missing_heads: dict[str, ExportedVersion] = {}
    retention_time: float = 0.0

    def list_table_ids(self) -> list[str]:
        return [self.table_id, *self.missing_heads]

    def switch_table(self, table_id: str) -> "ExportRecord":
        """Return the record of a new or missing table. The missing tables with the most versions are kept."""
        heads = dict(self.missing_heads)
        head = heads.pop(table_id, None)
        if self.head:
            if len(heads) >= _MAX_MISSING_TABLE_COUNT:
                del heads[min(heads, key=lambda key: heads[key].table_version)]
            heads[self.table_id] = self.head
        return ExportRecord(
            self.epoch, table_id, head, missing_heads=heads, retention_time=self.retention_time
        )


def get_export_key(url: str) -> str:
    """A record belongs to a location, so a table continues when its view is renamed."""
    return EXPORT_RECORD_PREFIX + hashlib.sha256(url.encode()).hexdigest()[:16]


def read_export_records(metadata: MetadataStore, config: Config) -> dict[str, ExportRecord]:
    """Return the records of the configured exports that have started, by view name."""
    entries = metadata.get_prefix(EXPORT_RECORD_PREFIX) if config.exports else {}
    return {
        name: msgspec.msgpack.decode(entry.value, type=ExportRecord)
        for name, export in config.exports.items()
        if (entry := entries.get(get_export_key(export.url)))
    }


def read_export_pins(
    metadata: MetadataStore, config: Config, builds: Collection[int], now: float
) -> list[int]:
    """Return the pins on `builds` that count at the Unix time `now`, even if no exporter is running."""
    return [
        record.pins[build]
        for name, record in read_export_records(metadata, config).items()
        for export in [config.exports[name]]
        for build in record.pins
        if build in builds and now < record.pinned_at + export.interval_seconds + export.max_outage_seconds
    ]
