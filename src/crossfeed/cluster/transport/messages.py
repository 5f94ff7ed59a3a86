"""The messages between nodes. Each is MessagePack, optionally followed by Arrow data."""

import re
from typing import Literal, NamedTuple

import msgspec

from crossfeed.config.sql_views import ViewStatement
from crossfeed.engine.distribution.routing import Channel
from crossfeed.engine.step import Step
from crossfeed.model.access import AccessReport, LookupTotals
from crossfeed.model.addresses import Address
from crossfeed.model.hot_keys import HotKeyReport
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.model.positions import LogOffset, Position
from crossfeed.model.query_statistics import QueryReport
from crossfeed.model.row_errors import ViewErrors
from crossfeed.model.schema import TableSchema
from crossfeed.model.status import EgressTotal, SnapshotId, ViewStatus
from crossfeed.storage.encoding import Extent
from crossfeed.storage.layers import Layer
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.packed_records import PackedRecords
from crossfeed.storage.records import CaptureRecord, Catalog, LeaseRecord, ShardId, ViewRecord, get_view_key
from crossfeed.storage.segments import Segment
from crossfeed.storage.serving_records import QueryShard


class ReplicaId(NamedTuple):
    """One of the `range_count` partition ranges of a group. `build` is the number of the group."""

    build: int
    range_count: int
    range_index: int


class Attempt(NamedTuple):
    """One try at a commit. It names all objects that the try writes, and later tries compare greater."""

    epoch: int
    number: int

    def get_object_name(self, group: int, suffix: str) -> str:
        return f"{get_view_key(group)}/{self.epoch}-{self.number}-{suffix}"

    @staticmethod
    def is_object_name(name: str) -> bool:
        return re.fullmatch("[0-9]+-[0-9]+-.+", name.rpartition("/")[2]) is not None

    @staticmethod
    def parse_object_name(name: str) -> "Attempt":
        epoch, number, _ = name.rpartition("/")[2].split("-", 2)
        return Attempt(int(epoch), int(number))


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Done(_Message, frozen=True):
    """The reply to a request that returns nothing."""


class Failure(_Message, frozen=True):
    """The reply to a request that raised. `unreachable_peer` is a worker that this one could not reach."""

    message: str
    is_data_error: bool
    unreachable_peer: Address | None = None
    unreadable_object_name: str = ""
    is_table_altered: bool = False
    output_names: tuple[str, ...] = ()


class WorkerHello(_Message, frozen=True):
    """A worker's first message. `replicas` says of each replica that it holds whether it last ran steps."""

    address: Address
    replicas: list[tuple[ReplicaId, bool]]


class NodeState(_Message, frozen=True):
    """Precedes a node's first message, and follows it at SIGTERM, unless it has the default values."""

    zone: str = ""
    is_stopping: bool = False


class HandoverDone(_Message, frozen=True):
    """Other nodes have taken over the work of this stopping one, or none can."""


class LeaseOverdue(_Message, frozen=True):
    """The coordinator has not renewed its lease in time, so another one may have taken over."""


class CompactorHello(_Message, frozen=True):
    pass


class CaptureCounters(msgspec.Struct, frozen=True):
    """Totals since the capture process started."""

    change_count: int = 0
    written_byte_count: int = 0
    egress: tuple[EgressTotal, ...] = ()


class CaptureReport(_Message, frozen=True):
    """A capture's durable record with a current `complete_at`, and why it cannot read its source, if so.

    Attributes:
        is_blocked: A retry will not cure `error`. The schema of a table may have changed.
        backfill_errors: By build, why its backfill or repair is suspended while the log goes on.
        history_start: The offset from which lookups are exact, if a build needs them and there is one.
        segments: By name, the headers of the log's segments since the last report.
        wait: What capture has long been waiting for, without an error.
        unreadable_object_names: The objects of views that a repair has found missing or corrupt.
        catalog_revision: No session that has written to `record` followed a later catalog.
        warnings: The previous URLs that may still have a replication slot.
        revision: That of `record` in the metadata store, or an earlier one.
    """

    shard_id: ShardId
    record: CaptureRecord
    error: str | None
    counters: CaptureCounters = CaptureCounters()
    is_blocked: bool = False
    backfill_errors: dict[int, str] = {}
    history_start: LogOffset | None = None
    segments: dict[str, Segment] = {}
    wait: str | None = None
    unreadable_object_names: tuple[str, ...] = ()
    catalog_revision: int = 0
    warnings: tuple[str, ...] = ()
    revision: int = 0


class RegisterBatch(_Message, frozen=True):
    """Store `report.record` in place of the one with `report.revision`, and then adopt `report`."""

    report: CaptureReport


class RenewLease(_Message, frozen=True):
    """Store `lease` in place of the shard's lease with `expected_revision`."""

    shard_id: ShardId
    expected_revision: int
    lease: LeaseRecord


class RecordStored(_Message, frozen=True):
    """`revision` is None after a conflict. `range_count` bounds how many batches the workers can read."""

    revision: int | None
    range_count: int = 0


class CaptureHeartbeat(_Message, frozen=True):
    """The holder of the shard's lease is running, and has nothing to report."""

    shard_id: ShardId


class WaitForCaptureLoss(_Message, frozen=True):
    """A standby's request. The reply comes when the shard's capture has become silent."""

    shard_id: ShardId


class ReadViews(_Message, frozen=True):
    """Capture asks the coordinator for its part of the view records. It has `catalog_revision` already."""

    shard_id: ShardId
    catalog_revision: int


class ViewsRead(_Message, frozen=True):
    """`revision` is the highest among the catalog and the records. `catalog` is None if it is unchanged.

    Attributes:
        is_awaited: Whether another shard's record has this one in its `awaited_shards`.
    """

    revision: int
    catalog_revision: int
    catalog: Catalog | None
    records: list[ViewRecord]
    is_awaited: bool = False


class LookUpRows(_Message, frozen=True):
    """Read rows of `table` as of `position`. A worker sends it, and the coordinator relays it to capture.

    Attributes:
        keys: The compressed argument of `SourceSession.look_up_rows`.
        page_token: If set, the argument of `SourceSession.read_page`, and `keys` is empty.
    """

    shard_id: ShardId
    table: TableSchema
    position: Position
    keys: bytes = b""
    page_token: bytes | None = None


class RowsFound(_Message, frozen=True):
    """Compressed rows, with the source's traffic for them."""

    rows: bytes
    query_count: int
    source_byte_count: int
    next_page_token: bytes | None = None


class ChangeViews(_Message, frozen=True):
    """A gateway's request to the coordinator."""

    statement: ViewStatement
    statement_id: str


class WithdrawChange(_Message, frozen=True):
    """Follows the `ChangeViews` of a canceled statement, whose reply says whether it came in time."""

    statement_id: str


class ViewsChanged(_Message, frozen=True):
    """The newest `build` of the view that was defined, or the SQLSTATE, message and hint of a refusal.

    `dropped_builds` has the newest build of each view that was dropped, by name.
    """

    build: int | None = None
    error: tuple[str, str, str | None] | None = None
    dropped_builds: dict[str, int] = {}
    is_withdrawn: bool = False


class ReadHead(_Message, frozen=True):
    """Asks for the head of a shard's log. A gateway sends it, and the coordinator relays it to capture."""

    shard_id: ShardId


class HeadRead(_Message, frozen=True):
    """A log offset that includes every commit before the request.

    If the source was unreachable, `offset` is None and `generation` is the latest that capture knows.
    """

    generation: int
    offset: int | None


class ReadClock(_Message, frozen=True):
    pass


class ClockRead(_Message, frozen=True):
    unix_time: float


class ReportSettings(_Message, frozen=True):
    """Asks a node to read its file again, on behalf of `crossfeed apply`. See `settings_check`."""

    public_key: bytes


class SettingsReport(_Message, frozen=True):
    """The settings that a node uses.

    Attributes:
        has_users: Whether `fingerprints` covers the gateway's users, of which there may be none.
        needs_all_sources: Whether the node needs the URLs of every source, as a coordinator does.
        restart_keys: The settings that differ in the node's own file, and cannot change while it runs.
        file_error: Why that file cannot be loaded.
    """

    node_name: str
    public_key: bytes
    fingerprints: dict[str, bytes]
    has_users: bool
    needs_all_sources: bool
    restart_keys: list[str]
    file_error: str


class GatewayReport(_Message, frozen=True):
    """By build, the oldest manifest sequence number whose objects the gateway may still read.

    `checkpoint_pins` are those that it would need after a restart, so they briefly outlast its connection.
    """

    pins: dict[int, int]
    is_exporter: bool = False
    checkpoint_pins: dict[int, int] = {}
    unreadable_object_names: tuple[str, ...] = ()


class ServedReport(_Message, frozen=True):
    """What a gateway tells its readers about each view, by name. It is used only for monitoring."""

    address: Address
    views: dict[str, ViewStatus]
    queries: QueryReport = QueryReport()


class ViewReport(_Message, frozen=True):
    """A committed record with current `complete_at` times, and the backfill's progress or the error."""

    record: ViewRecord
    message: str
    is_stopped: bool
    access: tuple[AccessReport, ...] = ()


class GroupReport(_Message, frozen=True):
    """The reports of all views of a shared group, from one commit. `states` has their other fields."""

    records: PackedRecords
    states: list[tuple[str, bool, tuple[AccessReport, ...]]]

    @staticmethod
    def pack(reports: list[ViewReport]) -> "GroupReport":
        states = [(item.message, item.is_stopped, item.access) for item in reports]
        return GroupReport(PackedRecords.pack(item.record for item in reports), states)

    def unpack(self) -> list[ViewReport]:
        return [ViewReport(r, *state) for r, state in zip(self.records.unpack(), self.states, strict=True)]


class QueryNodeReport(_Message, frozen=True):
    """A query node's state, which it sends whenever that changes. The dictionaries are by build.

    Attributes:
        shard_index: None while the node holds no shard.
        served_sequences: The sequence number of the newest manifest that the node can answer at.
        pins: As in `GatewayReport`, like `checkpoint_pins`.
    """

    address: Address
    shard_count: int
    shard_index: int | None = None
    served_sequences: dict[int, int] = {}
    pins: dict[int, int] = {}
    errors: dict[int, str] = {}
    checkpoint_pins: dict[int, int] = {}
    unreadable_object_names: tuple[str, ...] = ()

    @property
    def shard(self) -> QueryShard | None:
        return None if self.shard_index is None else QueryShard(self.shard_index, self.shard_count)


class ShardAssignment(_Message, frozen=True):
    """All that a query node follows. Until the next one, each new target comes as a `ViewReport`.

    Attributes:
        view_names: The catalog's builds.
        targets: By build, the record to apply.
    """

    shard: QueryShard
    view_names: dict[int, str]
    next_build: int
    targets: dict[int, ViewRecord]
    served_ids: list[SnapshotId]


class RetainSnapshots(_Message, frozen=True):
    """Renews a gateway's leases. It fails unless the query node holds `shard`."""

    shard: QueryShard
    snapshot_ids: set[SnapshotId]


class RunFragment(_Message, frozen=True):
    """Run `plan`, which reads one view, on a query node's shard of it. See `serving.sharding.fragments`.

    Attributes:
        is_continuation: A part of the query has run, so the fragment must not be refused.
        can_decline: Another replica may be idle, so the fragment must not wait in a queue.
    """

    view_name: str
    snapshot_id: SnapshotId
    plan: bytes
    time_zone: str
    user_name: str = ""
    shard: QueryShard = QueryShard(0, 1)
    attempt_id: int = 0
    returns_summaries: bool = False
    row_filter: str = ""
    subtracted_id: SnapshotId | None = None
    is_continuation: bool = False
    can_decline: bool = False


class CancelFragment(_Message, frozen=True):
    attempt_id: int


class FragmentRows(_Message, frozen=True):
    """A compressed table with part of a fragment's result. `byte_count` is its uncompressed size."""

    attempt_id: int
    data: bytes
    byte_count: int


class FragmentDone(_Message, frozen=True):
    """The reply to `RunFragment`.

    Attributes:
        outcome: `unavailable` if the node has yet to reach the snapshot, and `lost` if it is past it.
            `interrupted` if the fragment's reader process has ended or is paused.
        error: The SQLSTATE, message and hint, if the query has `failed` or the node is `overloaded`.
        waiter_count: The length of the queue that has refused the fragment.
        methods: The flags of `serving.administration.usage.Method`.
        layout_id: Identifies the two versions in the node's memory, if the request has a `subtracted_id`.
    """

    outcome: Literal["complete", "failed", "unavailable", "lost", "overloaded", "interrupted"]
    last_rows: FragmentRows | None = None
    error: tuple[str, str, str | None] | None = None
    methods: int = 0
    cpu_seconds: float = 0.0
    layout_id: str = ""
    waiter_count: int = 0


class SynchronizeReplica(_Message, frozen=True):
    """Create the replica if necessary, end any step that it is running, and bring it to `head`.

    `plans` are those of the group's `plan_revision`. They are empty if the replica should have them already.
    """

    replica_id: ReplicaId
    plans: tuple[Plan, ...]
    head: ManifestRef
    plan_revision: int = 0


class ReleaseReplica(_Message, frozen=True):
    replica_id: ReplicaId


class LookupTarget(msgspec.Struct, frozen=True):
    """Where a step reads a partial mirror's table: the position of each shard, and the pages that are due."""

    table: TableSchema
    positions: list[Position]
    page_tokens: dict[int, bytes] = {}


STAGING_STEP_INDEX = -1
"""Marks the `ExchangeData` of a `StageInputs`."""
MAX_REVERSIBLE_STEP_COUNT = 2
"""The steps of one version that a replica can roll back without being loaded again."""


class RunStep(_Message, frozen=True):
    """Run one step of an attempt to get from the manifest `base` to `target`.

    Attributes:
        peers: By range index, the workers to which this range sends.
        reads: The segment parts that this range reads and distributes, in log order.
        lookup_targets: By mirror name, for the range that makes its lookups.
        committed_sequence: That of the newest committed manifest, if `base` is not committed yet.
        max_deferred_size: The largest share of a layer that the range may leave to the sender to write.
        plan_revision: That of the plans which the replica must have.
        narrowed_tables: By the name of a mirror, the columns that are still captured. The others become NULL.
        staged_attempt: That of the `StageInputs` whose rows replace `reads`.
        defers_writes: Whether the reply may precede the write of the range's last object. See `FlushWrites`.
    """

    replica_id: ReplicaId
    attempt: Attempt
    step_index: int
    base: ManifestRef
    target: ManifestRef
    peers: dict[int, Address]
    step: Step
    reads: list[tuple[Channel, Extent]]
    lookup_targets: dict[str, LookupTarget] = {}
    committed_sequence: int | None = None
    max_deferred_size: int = 0
    plan_revision: int = 0
    narrowed_tables: dict[str, TableSchema] = {}
    staged_attempt: Attempt | None = None
    defers_writes: bool = False


class StageInputs(_Message, frozen=True):
    """Read the inputs of a later step, and exchange them by key, while earlier steps run.

    That step has no partial moves, and may be sent before this request's reply. It discards the rows of lower
    attempts, and `SynchronizeReplica` discards all. The fields are those of `RunStep`.

    Attributes:
        peers: For a step that is not relayed.
        filtered_mirrors: The keys of the step's `partial_accesses`.
    """

    replica_id: ReplicaId
    attempt: Attempt
    peers: dict[int, Address]
    reads: list[tuple[Channel, Extent]]
    narrowed_tables: dict[str, TableSchema] = {}
    filtered_mirrors: frozenset[str] = frozenset()

    @property
    def step_index(self) -> int:
        return STAGING_STEP_INDEX


class FlushWrites(_Message, frozen=True):
    """Wait until the objects of the steps of `attempt` with `defers_writes` are durable. Send it once."""

    replica_id: ReplicaId
    attempt: Attempt


class MirrorActivity(msgspec.Struct, frozen=True, array_like=True):
    """What a step has done to one range of a mirror. A shard whose scan has ended has no next token."""

    inserted_count: int
    inserted_size: int
    deleted_count: int
    lookups: LookupTotals | None
    next_page_tokens: dict[int, bytes]


class StepDone(_Message, frozen=True):
    """The range's share of the step's layer, which is durable unless it is in `deferred_data`.

    See `StepResult` for the other fields. `errors` omits the views that have none.
    """

    pieces: Layer
    next_row_id: int
    mirrors: dict[str, MirrorActivity] = {}
    hot_key_reports: dict[str, HotKeyReport] = {}
    errors: dict[str, ViewErrors] = {}
    deferred_data: bytes = b""
    watermarks: dict[str, int] = {}


class RunGroupStep(_Message, frozen=True):
    """Forward each request to its worker, and write the shares that they defer.

    A forwarded request may arrive after a later one. That only costs time, because each names its base.
    """

    requests: list[tuple[Address, RunStep]]


class GroupStepDone(_Message, frozen=True):
    """The first of `results` has the pieces of all, which are durable."""

    results: list[StepDone]


class QueryReplica(_Message, frozen=True):
    replica_id: ReplicaId


class ReplicaActivity(_Message, frozen=True):
    """The time that the replica has worked on its last step, without waiting for other workers.

    `store_wait_seconds` is the age of the worker's oldest unanswered request to the object store.
    `cpu_seconds` is the part of `busy_seconds` in which the worker's process computed.
    """

    busy_seconds: float
    store_wait_seconds: float = 0.0
    cpu_seconds: float = 0.0


class ProbeNode(_Message, frozen=True):
    """Measure how much the node's host delays it. After `max_seconds`, reply with the delay so far."""

    max_seconds: float


class NodeProbed(_Message, frozen=True):
    delay_seconds: float


class ExchangeData(_Message, frozen=True):
    """One range's message to `replica_id` in one hop. The payload has its runs."""

    replica_id: ReplicaId
    attempt: Attempt
    step_index: int
    hop_index: int
    sender_index: int
    descriptions: dict[int, bytes]


class MergeLayers(_Message, frozen=True):
    layers: tuple[Layer, ...]
    partitions: PartitionRange
    name_prefix: str


class LayersMerged(_Message, frozen=True):
    pieces: Layer


class OriginColumns(msgspec.Struct, frozen=True):
    """`columns` of the mirror `mirror_name`, in the build with `plan` at `manifest`.

    If not `is_trusted`, repair checks the copied rows, so those that cannot be read may be left out.
    """

    plan: Plan
    manifest: ManifestRef
    mirror_name: str
    columns: tuple[str, ...]
    is_trusted: bool


class CopyMirror(_Message, frozen=True):
    """Write the initial copy of `table` for `partitions`.

    Attributes:
        scanned_table: The key and the columns that no origin build has. `chunks` has the shard and the name
            of each segment that holds them.
    """

    table: TableSchema
    origin_builds: list[OriginColumns]
    scanned_table: TableSchema | None
    chunks: list[tuple[int, str]]
    partitions: PartitionRange
    name_prefix: str


class MirrorCopied(_Message, frozen=True):
    segment_count: int


Message = (
    Done
    | Failure
    | WorkerHello
    | NodeState
    | HandoverDone
    | LeaseOverdue
    | CompactorHello
    | CaptureReport
    | RegisterBatch
    | RenewLease
    | RecordStored
    | CaptureHeartbeat
    | WaitForCaptureLoss
    | ReadViews
    | ViewsRead
    | LookUpRows
    | RowsFound
    | ChangeViews
    | WithdrawChange
    | ViewsChanged
    | ReadHead
    | HeadRead
    | ReadClock
    | ClockRead
    | ReportSettings
    | SettingsReport
    | GatewayReport
    | ServedReport
    | ViewReport
    | GroupReport
    | QueryNodeReport
    | ShardAssignment
    | RetainSnapshots
    | RunFragment
    | CancelFragment
    | FragmentRows
    | FragmentDone
    | SynchronizeReplica
    | ReleaseReplica
    | RunStep
    | StageInputs
    | FlushWrites
    | StepDone
    | RunGroupStep
    | GroupStepDone
    | QueryReplica
    | ReplicaActivity
    | ProbeNode
    | NodeProbed
    | ExchangeData
    | MergeLayers
    | LayersMerged
    | CopyMirror
    | MirrorCopied
)
