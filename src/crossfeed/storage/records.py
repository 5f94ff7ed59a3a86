"""The records in the metadata store, and their keys.

| Key | Value | Writer |
|---|---|---|
| `pipeline` | `PipelineRecord` | The first process to start |
| `views/catalog` | `Catalog` | The coordinator |
| `views/builds/BUILD` | `ViewRecord` | The coordinator |
| `captures/SOURCE/SHARD` | `CaptureRecord` | That shard's capture |
| `status` | `PipelineStatus`, compressed | The active coordinator's monitoring |
| `leases/ROLE` | `LeaseRecord` | The role's active process |
"""

from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.model.deltas import OverlayColumns
from crossfeed.model.plan import Plan
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import Column, TableSchema
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.segments import Stream

FORMAT_VERSION = 1
"""The version of all records and objects, including the hash of keys."""

PIPELINE_KEY = "pipeline"
CATALOG_KEY = "views/catalog"
VIEW_RECORD_PREFIX = "views/builds/"
CAPTURE_RECORD_PREFIX = "captures/"


class ShardId(NamedTuple):
    source: str
    shard: int

    @property
    def key(self) -> str:
        """The key of the shard's `CaptureRecord`, and the prefix of its objects."""
        return f"{CAPTURE_RECORD_PREFIX}{self.source}/{self.shard}"


def get_view_key(build: int) -> str:
    """Return the key of a build's `ViewRecord`, which is also the prefix of its objects."""
    return f"{VIEW_RECORD_PREFIX}{build}"


class LeaseRecord(msgspec.Struct, frozen=True):
    """The active process of a role. `epoch` rises with each holder, and `renewal_count` while it lives."""

    epoch: int
    holder_id: str
    address: Address | None
    renewal_count: int = 0


class PipelineRecord(msgspec.Struct, frozen=True):
    format_version: int
    pipeline_id: str
    storage_url: str


class ViewDefinition(msgspec.Struct, frozen=True):
    """One build of a view. Editing a view makes a new build, which replaces the old one once it is ready.

    Attributes:
        build: Unique in the pipeline, and greater than that of every earlier build.
        sql_digest: Covers the view's SQL and that of the views it reads.
        table_digests: Covers the configuration of each mirror's table, in the plan's order.
        is_frozen: The configuration of one of its tables has changed, so it can be read but not updated.
    """

    name: str
    build: int
    sql_digest: str
    table_digests: tuple[str, ...]
    plan: Plan
    is_frozen: bool = False

    def get_tables_by_shard(self) -> dict[ShardId, list[TableSchema]]:
        tables: dict[ShardId, list[TableSchema]] = {}
        for mirror in self.plan.mirrors:
            for shard in range(mirror.shard_count):
                tables.setdefault(ShardId(mirror.table.source, shard), []).append(mirror.table)
        return tables


class Catalog(msgspec.Struct, frozen=True):
    """The builds of all views, oldest first. `epoch` is the coordinator that owns the record."""

    definitions: tuple[ViewDefinition, ...] = ()
    next_build: int = 1
    epoch: int = 0


class Cursor(msgspec.Struct, frozen=True):
    """How far a view has read one shard's log.

    Attributes:
        sequence: The first segment that the view does not include.
        text: The position as `crossfeed.positions` shows it.
        complete_at: A Unix time such that `position` includes every commit made before it.
    """

    shard_id: ShardId
    sequence: int
    position: Position
    text: str
    complete_at: float


class ViewRecord(msgspec.Struct, frozen=True):
    """The committed state of one build. Writing it commits a version.

    Attributes:
        epoch: The coordinator that owns the record.
        relation: The view's name among the relations in its layers.
        version: None until the backfill is exact.
        loaded_chunk_counts: By `"MIRROR/SHARD"`, while chunks are being loaded.
        cursors: Empty while chunks are being loaded.
    """

    name: str
    build: int
    epoch: int
    relation: str
    columns: tuple[Column, ...]
    key_count: int
    overlay_columns: OverlayColumns
    version: int | None = None
    manifest: ManifestRef = ManifestRef()
    next_row_id: int = 1
    loaded_chunk_counts: dict[str, int] = {}
    cursors: tuple[Cursor, ...] = ()


class Backfill(msgspec.Struct, frozen=True):
    """One scan of a table, shared by the `builds` that started together.

    Attributes:
        start: The checkpoint from which the log must be replayed, which is just before `start_sequence`.
        stream: Object 0 holds the chunk descriptors, and the following ones are the chunks.
        chunk_count: None until the scan has been planned.
        exact_from: Where the replayed table becomes exact. None until that is known.
    """

    table: TableSchema
    builds: tuple[int, ...]
    start: Checkpoint
    start_sequence: int
    stream: Stream
    chunk_count: int | None = None
    row_count: int = 0
    exact_from: LogOffset | None = None

    @property
    def stored_chunk_count(self) -> int:
        return max(self.stream.next_sequence - 1, 0)


class CaptureRecord(msgspec.Struct, frozen=True):
    """The durable state of one shard's capture. The source is acknowledged only up to `checkpoint`.

    Attributes:
        writer: Rises with every session.
        log: Segments, the last of which ends at or before `checkpoint` with no change in between.
        state: The connector's state updates, from its last snapshot.
    """

    writer: int
    log: Stream
    state: Stream
    checkpoint: Checkpoint | None = None
    complete_at: float = 0.0
    backfills: tuple[Backfill, ...] = ()

    def find_backfill(self, build: int, table_name: str) -> Backfill | None:
        return next((b for b in self.backfills if build in b.builds and b.table.name == table_name), None)


@dataclass(frozen=True)
class ViewSnapshot:
    """The catalog and the view records by build, as they were at one moment."""

    catalog: Catalog
    records: dict[int, ViewRecord]

    def is_published(self, build: int) -> bool:
        return build in self.records and self.records[build].version is not None


def read_view_snapshot(metadata: MetadataStore) -> ViewSnapshot:
    entries = metadata.get_prefix("views/")
    catalog_entry = entries.pop(CATALOG_KEY, None)
    records = [msgspec.msgpack.decode(entry.value, type=ViewRecord) for entry in entries.values()]
    return ViewSnapshot(
        msgspec.msgpack.decode(catalog_entry.value, type=Catalog) if catalog_entry else Catalog(),
        {record.build: record for record in records},
    )
