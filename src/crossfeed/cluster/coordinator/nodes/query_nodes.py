"""Assigns shards to query nodes, and chooses the versions that they all apply.

Nodes that each skipped to the newest version might never have one in common. So each build has one *target*,
which moves to the newest committed version only when a node of every shard has applied it. It is then
*served*: its record is written to the metadata store, where gateways read it. While some shard has no node
that could apply the target, it moves freely, so that the other nodes keep up and release old objects.

The targets of a shared group's views move together, and are served by one record.

A served record is only replaced by a later one, also when a new coordinator takes it over.
Its write waits while the object store fails. The targets then stay, but nodes are still assigned and listed,
and keep the versions that the stored records name.
"""

import asyncio
import functools
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from msgspec.structs import replace

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.shard_placement import ShardPlacement
from crossfeed.cluster.runtime.node import retry_transient_errors, wait_for_event
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import HandoverDone, QueryNodeReport, ShardAssignment, ViewReport
from crossfeed.model.status import LOADING_MESSAGE, SnapshotId
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.packed_records import PackedRecords
from crossfeed.storage.records import Catalog, ViewRecord
from crossfeed.storage.serving_records import (
    DIRECTORY_KEY,
    SERVED_GROUP_PREFIX,
    SERVED_RECORD_PREFIX,
    SERVING_PREFIX,
    QueryNodeEntry,
    QueryShard,
    ServedGroup,
    ServingDirectory,
    decode_served_records,
    get_served_key,
    get_served_rank,
)

_ASSIGNMENT_INTERVAL = 1.0
# Lets the reports of many nodes accumulate, since each pass reads them all.
_PASS_DELAY_PER_NODE = 50e-6
_REBALANCE_DELAY = 10.0
_RECONNECTION_TIMEOUT = 3.0
_PROBLEM_REPORT_DELAY = 5.0
_logger = logging.getLogger(__name__)


def find_missing_shard(shards: Iterable[QueryShard]) -> QueryShard | None:
    """Return None if `shards` has all shards of some count, and otherwise one that the commonest lacks."""
    present = set(shards)
    counts = Counter(shard.shard_count for shard in present) or Counter({1: 0})
    if any(shard_count == present_count for shard_count, present_count in counts.items()):
        return None
    [(shard_count, _)] = counts.most_common(1)
    return min({QueryShard(index, shard_count) for index in range(shard_count)} - present)


class QueryNodeCoordinator:
    """Does nothing in a pipeline that has never had a query node. `metadata` must be fenced."""

    def __init__(
        self, membership: Membership, metadata: MetadataStore, epoch: int, get_catalog: Callable[[], Catalog]
    ) -> None:
        self._membership = membership
        self._metadata = metadata
        self._epoch = epoch
        self._get_catalog = get_catalog
        self._shards: dict[Connection, QueryShard] = {}
        self._targets: dict[int, ViewRecord] = {}
        self._served: dict[str, ViewRecord] = {}
        self._written: dict[str, ViewRecord] = {}
        self._stored_ids: set[SnapshotId] = set()
        self._stored_names: set[str] | None = None
        self._served_write: asyncio.Task[None] | None = None
        self._group_keys: set[str] = set()
        self._records: dict[str, OwnedRecord[Any]] = {}
        self._balanced_at: dict[int, float] = defaultdict(time.monotonic)
        self._healthy_at: dict[int, float] = defaultdict(time.monotonic)
        self._started_at = time.monotonic()
        self._expected_node_count = 0

    async def run(self) -> None:
        try:
            await self._coordinate_nodes()
        finally:
            if self._served_write:
                self._served_write.cancel()

    async def _coordinate_nodes(self) -> None:
        changed, assigned_at, assigned_catalog = self._membership.serving_changed, 0.0, None
        directory = await retry_transient_errors(
            lambda: asyncio.to_thread(read_record, self._metadata, DIRECTORY_KEY, ServingDirectory)
        )
        while not self._membership.query_nodes:
            if directory and time.monotonic() - self._started_at > _PROBLEM_REPORT_DELAY:
                self._healthy_at.update(dict.fromkeys(directory.view_names, self._started_at))
                break
            await asyncio.sleep(0.1)
        self._expected_node_count = len(directory.nodes) if directory else 0
        stored = await retry_transient_errors(
            lambda: asyncio.to_thread(self._metadata.get_prefix, SERVING_PREFIX)
        )
        self._written = decode_served_records(stored)
        self._stored_ids = _get_snapshot_ids(self._written.values())
        self._group_keys = {key for key in stored if key.startswith(SERVED_GROUP_PREFIX)}
        while True:
            changed.clear()
            catalog, reports = self._get_catalog(), dict(self._membership.query_nodes)
            names = catalog.collect_view_names()
            self._targets = {build: item for build, item in self._targets.items() if build in names}
            self._served = {name: item for name, item in self._served.items() if name in names.values()}
            is_new = catalog is not assigned_catalog or reports.keys() != self._shards.keys()
            groups: dict[int, list[ViewRecord]] = defaultdict(list)
            for build in sorted(names.keys() & self._membership.view_reports.keys()):
                is_new |= build not in self._targets
                groups[(record := self._membership.view_reports[build].record).group].append(record)
            for records in groups.values():
                if self._served_write:
                    self._targets = {record.build: record for record in records} | self._targets
                else:
                    self._advance_targets(records, reports)
            if is_new or time.monotonic() - assigned_at >= _ASSIGNMENT_INTERVAL:
                assigned_at, assigned_catalog = time.monotonic(), catalog
                self._assign_shards(reports)
                self._send_assignments(names, catalog.next_build)
                await self._write_directory(catalog, reports)
            write = self._served_write or asyncio.create_task(self._write_served_records(set(names.values())))
            self._served_write = write
            await asyncio.wait([write], timeout=_ASSIGNMENT_INTERVAL)
            if not write.done():
                continue
            self._served_write = None
            write.result()
            self._release_stopping_nodes(reports)
            await asyncio.sleep(_PASS_DELAY_PER_NODE * len(reports))
            await wait_for_event(changed, _ASSIGNMENT_INTERVAL)

    def _advance_targets(
        self, committed: list[ViewRecord], reports: Mapping[Connection, QueryNodeReport]
    ) -> None:
        """`committed` are the records of one group. A view that is still being loaded delays no other."""
        targets = [self._targets.setdefault(record.build, record) for record in committed]
        pairs = zip(targets, committed, strict=True)
        if all(target.version is None or target.manifest == record.manifest for target, record in pairs):
            targets = [
                new if old.version is not None else old for old, new in zip(targets, committed, strict=True)
            ]
            self._targets |= {target.build: target for target in targets}
        applied, awaited = [], []
        for target in (item for item in targets if item.version is not None):
            build, sequence = target.build, target.manifest.sequence
            if not _find_uncovered(r for r in reports.values() if r.served_sequences.get(build) == sequence):
                applied.append(target)
            elif not _find_uncovered(report for report in reports.values() if build not in report.errors):
                awaited.append(build)
        loaded = (
            not _find_uncovered(
                r for r in reports.values() if build in r.served_sequences and build not in r.errors
            )
            for build in awaited
        )
        if awaited and (not applied or any(loaded)):
            return
        for target in applied:
            served = self._served.get(target.name)
            if served is None or get_served_rank(served) < get_served_rank(target):
                self._served[target.name] = target
                _logger.debug("view %r serves version %d", target.name, target.version)
        for record in committed:
            if get_served_rank(record) > get_served_rank(self._targets[record.build]):
                self._targets[record.build] = record
                for connection in self._shards:
                    connection.notify(ViewReport(_drop_positions(record), "", False))

    async def _write_served_records(self, view_names: set[str]) -> None:
        """A view leaves its group's record only after a later build of it has been written."""
        groups: dict[int, dict[str, ViewRecord]] = defaultdict(dict)
        for name, record in self._written.items():
            if record.shared_group and name in view_names:
                groups[record.shared_group][name] = record
        self._written = {name: item for name, item in self._written.items() if name in view_names}
        values: dict[str, ViewRecord | ServedGroup] = {}
        for name, record in self._served.items():
            written = self._written.get(name, record)
            self._written[name] = newest = max(record, written, key=get_served_rank)
            if not record.shared_group:
                values[get_served_key(name)] = record  # `_write_record` keeps a later one.
            elif newest is record:
                groups[record.shared_group][name] = record
        values |= {
            f"{SERVED_GROUP_PREFIX}{g}": ServedGroup(self._epoch, PackedRecords.pack(items.values()))
            for g, items in groups.items()
        }
        await asyncio.gather(*(self._write_record(key, value) for key, value in values.items()))
        for key in self._group_keys - values.keys():
            self._records.pop(key, None)
            await retry_transient_errors(functools.partial(asyncio.to_thread, self._metadata.delete, key))
        self._group_keys = {key for key in values if key.startswith(SERVED_GROUP_PREFIX)}
        self._stored_ids = _get_snapshot_ids(self._written.values())
        if view_names != self._stored_names:
            stored = await asyncio.to_thread(self._metadata.get_prefix, SERVED_RECORD_PREFIX)
            for key in stored.keys() - set(map(get_served_key, view_names)):
                self._records.pop(key, None)
                await asyncio.to_thread(self._metadata.delete, key)
            self._stored_names = view_names

    def _assign_shards(self, reports: Mapping[Connection, QueryNodeReport]) -> None:
        """A node keeps its shard, unless `ShardPlacement` has long had a move for it."""
        shards = {key: self._shards.get(key, report.shard) for key, report in reports.items()}
        self._shards = {key: shard for key, shard in shards.items() if shard}
        # Until its predecessor's nodes have reconnected, a coordinator cannot count a shard's replicas.
        is_starting = time.monotonic() - self._started_at < _RECONNECTION_TIMEOUT
        if is_starting and len(reports) < self._expected_node_count:
            return
        for shard_count in {report.shard_count for report in reports.values()}:
            self._place_nodes(shard_count, reports)

    def _place_nodes(self, shard_count: int, reports: Mapping[Connection, QueryNodeReport]) -> None:
        domains = {
            key: self._membership.get_failure_domain(key, report.address)
            for key, report in reports.items()
            if report.shard_count == shard_count
        }
        indexes = {key: shard.shard_index for key, shard in self._shards.items() if key in domains}
        placement = ShardPlacement(shard_count, domains, indexes)
        for connection in [key for key in domains if key not in indexes]:
            placement.add_node(connection)
        for index, replicas in enumerate(placement.replicas):
            self._shards |= dict.fromkeys(replicas, QueryShard(index, shard_count))
        ready_nodes = {key for key in domains if self._is_ready(key, reports[key])}
        while moves := placement.find_moves(ready_nodes):
            if time.monotonic() - self._balanced_at[shard_count] < _REBALANCE_DELAY:
                return
            placement.apply_moves(moves)
            ready_nodes -= moves.keys()
            self._shards |= {key: QueryShard(index, shard_count) for key, index in moves.items()}
        self._balanced_at[shard_count] = time.monotonic()

    def _is_ready(self, connection: Connection, report: QueryNodeReport) -> bool:
        """Return whether the node can answer for its assigned shard of every served view, and will stay."""
        return (
            report.shard == self._shards.get(connection)
            and all(record.build in report.served_sequences for record in self._served.values())
            and not self._membership.is_stopping(connection)
        )

    def _release_stopping_nodes(self, reports: Mapping[Connection, QueryNodeReport]) -> None:
        """A node waits while the other replicas of its shard are loading."""
        for connection in filter(self._membership.is_stopping, reports):
            replicas = [
                key
                for key, shard in self._shards.items()
                if shard == self._shards.get(connection) and not self._membership.is_stopping(key)
            ]
            if not replicas or any(self._is_ready(key, reports[key]) for key in replicas):
                connection.notify(HandoverDone())

    def _send_assignments(self, names: dict[int, str], next_build: int) -> None:
        targets = {build: _drop_positions(record) for build, record in self._targets.items()}
        served_ids = sorted(self._stored_ids | _get_snapshot_ids(self._served.values()))
        for connection, shard in self._shards.items():
            connection.notify(ShardAssignment(shard, names, next_build, targets, served_ids))

    def _find_problem(self, build: int, reports: Iterable[QueryNodeReport]) -> str | None:
        """Return why some shard has long had no node with a current table of the published `build`."""
        reports = list(reports)
        missing = _find_uncovered(r for r in reports if build in r.served_sequences and build not in r.errors)
        if missing is None:
            self._healthy_at[build] = time.monotonic()
        if time.monotonic() - self._healthy_at[build] < _PROBLEM_REPORT_DELAY:
            return None
        if absent := _find_uncovered(reports):
            return f"no query node holds {absent}" if reports else "no query node is running"
        errors = (f"query node {r.address}: {r.errors[build]}" for r in reports if build in r.errors)
        return next(errors, LOADING_MESSAGE)

    async def _write_directory(self, catalog: Catalog, reports: Mapping[Connection, QueryNodeReport]) -> None:
        builds = {record.name: build for build, record in sorted(self._targets.items()) if record.version}
        problems = {
            name: problem
            for name, build in builds.items()
            if (problem := self._find_problem(build, reports.values()))
        }
        nodes = sorted(
            QueryNodeEntry(report.address, report.shard) for report in reports.values() if report.shard
        )
        names, unbuilt_views = catalog.collect_view_names(), catalog.collect_unbuilt_views()
        dropped = {
            name: build for name, build in catalog.last_dropped_builds.items() if name in names.values()
        }
        directory = ServingDirectory(self._epoch, names, tuple(nodes), problems, unbuilt_views, dropped)
        await self._write_record(DIRECTORY_KEY, directory)

    async def _write_record(self, key: str, value: ViewRecord | ServedGroup | ServingDirectory) -> None:
        def is_behind(stored: Any) -> bool:
            return (
                bool(stored)
                and isinstance(value, ViewRecord)
                and get_served_rank(value) < get_served_rank(stored)
            )

        def claim(stored: Any) -> Any:
            return replace(stored, epoch=value.epoch) if is_behind(stored) else value

        if key not in self._records:
            self._records[key] = await asyncio.to_thread(
                OwnedRecord.acquire, self._metadata, key, type(value), claim
            )
        elif (
            (current := self._records[key].value) is not value and current != value and not is_behind(current)
        ):
            await asyncio.to_thread(self._records[key].write, value)


def _find_uncovered(reports: Iterable[QueryNodeReport]) -> QueryShard | None:
    return find_missing_shard(report.shard for report in reports if report.shard)


def _get_snapshot_ids(records: Iterable[ViewRecord]) -> set[SnapshotId]:
    return {SnapshotId(record.build, record.manifest.sequence) for record in records}


def _drop_positions(record: ViewRecord) -> ViewRecord:
    """Return what a query node needs of `record`. The rest grows with the number of source shards."""
    return ViewRecord(
        record.name, record.build, record.epoch, record.stored_view, record.version, record.manifest
    )
