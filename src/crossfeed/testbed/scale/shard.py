"""One source shard: its store, its data, its load, and its share of the check.

Shard `i` of `n` generates the keys equal to `i` modulo `n`. The view is a left join from orders, so its
checksum is the sum over the shards of orders, each joined with the other tables at the sampled positions.
A shipment's `order_id` equals its shard's number modulo the greatest common divisor of the two shard
counts. So a shard of orders needs the rows of only some shards of shipments. The pipeline knows none of this.
"""

import functools
import io
import math
import os
import threading
from typing import NamedTuple

import msgspec
import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from crossfeed.model.addresses import Address
from crossfeed.testbed.benchmark.lag import Observation, compute_lag_seconds, find_seen_times, read_commits
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.environment import (
    DEFAULT_LIMITS,
    FREIGHT_VIEW_NAME,
    PROXY_PROTOCOLS,
    build_server,
)
from crossfeed.testbed.freight.loader import load_dataset
from crossfeed.testbed.freight.tables import RATES, SHIPMENTS, TIERS
from crossfeed.testbed.limits import WAREHOUSE_LIMITS
from crossfeed.testbed.load.generator import LoadGenerator, TableLoad
from crossfeed.testbed.oracle import Oracle, SourceShard
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.remote.sources import LOAD_PORT_OFFSET
from crossfeed.testbed.scale.configuration import get_source_url, get_warehouse_options
from crossfeed.testbed.scale.context import HostContext
from crossfeed.testbed.scale.scenario import SOURCE_TABLES, Member
from crossfeed.testbed.servers import MinioServer, Server
from crossfeed.testbed.servers.ports import get_bind_host

# A small host also holds the shard's load generator, capture and oracle.
_CACHE_DIVISOR = 4
_MONGO_CACHE_GIGABYTES = "1.5"


class ShardLoad(msgspec.Struct, frozen=True):
    load: TableLoad
    last_position: int
    backfill_egress_bytes: float


class LagCount(NamedTuple):
    """How many commits of one second of the load had a lag of `lag_seconds`, rounded up to 10 ms."""

    second: int
    lag_seconds: float
    commit_count: int


class ShardLag(msgspec.Struct, frozen=True):
    histogram: list[LagCount]
    unseen_commit_count: int
    fanout_seconds: list[float]


def _get_bind_address(address: Address) -> Address:
    return Address(get_bind_host(address.host), address.port)


class SourceShardRunner:
    def __init__(self, context: HostContext, member: Member) -> None:
        self._context = context
        self._member = member
        self._members = context.layout.members
        self._scenario = context.layout.scenario
        self._table = SOURCE_TABLES[member.role]
        self._directory = context.directory / member.name
        self._record = CommitRecord(self._directory / "record")
        self._order_id_stride = math.gcd(len(self._members["erp"]), len(self._members["tms"]))
        self._oracle_lock = threading.Lock()
        self._compute_rows_once = functools.lru_cache(1)(self._compute_rows)
        self._encode_rows_once = functools.lru_cache(2)(self._encode_rows)
        self._start_time = 0.0

    def run_shard(self) -> None:
        context, member, scenario = self._context, self._member, self._scenario
        self._directory.mkdir()
        dataset = Dataset(
            str(self._directory),
            scenario.seed << 16 | member.number,
            scenario.size,
            {member.role: [self._start_store()]},
            len(self._members[member.role]),
            member.number,
            self._order_id_stride,
        )
        load_dataset(dataset, ProgressPrinter(interval_seconds=30).print_message)
        context.publish_value(member, "loaded", True)

        self._start_time = context.fetch_start_time("load")
        egress_bytes = context.usage.counters.get(member.name, dict)().get("egress bytes", 0)
        generator = LoadGenerator(dataset, scenario.load, scenario.duration_seconds)
        generator.start(self._start_time)
        [load] = generator.wait_until_finished().values()
        with Oracle(self._record, {}) as oracle:
            [last_position] = oracle.get_last_positions().values()
        context.publish_value(member, "load", ShardLoad(load, last_position, egress_bytes))

        publish = context.results.publish_function
        publish(f"{member.name}/lag", self._compute_lag, tuple[list[Observation], float])
        publish(f"{member.name}/rows", self._read_rows, tuple[int, int])
        publish(f"{member.name}/checksum", self._compute_checksum, dict[SourceShard, int])

    def _start_store(self) -> str:
        """Return the URL for the load. The pipeline connects through a proxy, which enforces the limits."""
        context, member = self._context, self._member
        if self._table is RATES:
            if member.number == 0:
                load_address = member.address._replace(port=member.address.port + LOAD_PORT_OFFSET)
                bucket = MinioServer(self._directory)
                self._start_server(bucket)
                context.resources.enter_context(Proxy(bucket.port, _get_bind_address(load_address)))
                context.publish_value(member, "started", True)
            context.fetch_value(self._members[member.role][0], "started", bool)
            os.environ.update(get_warehouse_options(context.layout, LOAD_PORT_OFFSET))
            return get_source_url(member)
        cache_divisor = _CACHE_DIVISOR * len(self._members[member.role])
        server = build_server(member.role, self._directory, self._scenario.size, cache_divisor)
        if self._table is SHIPMENTS:
            server.settings["wiredTigerCacheSizeGB"] = _MONGO_CACHE_GIGABYTES
        self._start_server(server)
        if member.role != "erp":
            return server.url
        with psycopg.connect(server.url, autocommit=True) as connection:
            connection.execute("CREATE DATABASE erp")
        return f"{server.url.rpartition('/')[0]}/erp"

    def _start_server(self, server: Server) -> None:
        context, member = self._context, self._member
        context.resources.callback(server.discard)
        server.start()
        proxy = Proxy(
            server.port, _get_bind_address(member.address), PROXY_PROTOCOLS.get(member.role, "other")
        )
        limits = DEFAULT_LIMITS | {"warehouse": WAREHOUSE_LIMITS} | self._scenario.limits
        context.resources.enter_context(proxy).set_limits(limits[member.role])
        context.usage.process_ids[member.name] = server.pid
        context.usage.counters[member.name] = lambda: {
            "egress bytes": proxy.get_byte_counts().from_server,
            "refused requests": sum(proxy.get_request_counts().refusal_counts.values()),
        }

    def _compute_lag(self, argument: tuple[list[Observation], float]) -> ShardLag:
        observations, end_time = argument
        with self._record.connect() as connection:
            commits = read_commits(connection, self._table, 0.0)
        seen_times = find_seen_times(commits, {(self._member.role, 0): observations})
        lags = compute_lag_seconds(commits, seen_times, end_time)
        bins = np.column_stack([commits.times - self._start_time, np.ceil(lags * 100)]).astype(np.int64)
        values, counts = np.unique(bins, axis=0, return_counts=True)
        histogram = [
            LagCount(second, centiseconds / 100, count)
            for (second, centiseconds), count in zip(values.tolist(), counts.tolist(), strict=True)
        ]
        return ShardLag(histogram, int(np.isinf(seen_times).sum()), lags[commits.is_fanout].tolist())

    def _read_rows(self, argument: tuple[int, int]) -> bytes:
        """Return, as Parquet, the rows at a position that can join one shard of orders."""
        position, order_shard = argument
        with self._oracle_lock:
            return self._encode_rows_once(position, order_shard if self._table is SHIPMENTS else None)

    def _compute_rows(self, position: int) -> pa.Table:
        with Oracle(self._record, {"rows": f"FROM {self._table.source}.{self._table.name}"}) as oracle:
            return oracle.compute_table("rows", {(self._member.role, 0): position})

    def _encode_rows(self, position: int, order_shard: int | None) -> bytes:
        rows, buffer = self._compute_rows_once(position), io.BytesIO()
        if order_shard is not None:
            order_ids = rows.column("order_id").fill_null(0).to_numpy()
            rows = rows.filter(order_ids % len(self._members["erp"]) == order_shard)
        pq.write_table(rows, buffer, compression="zstd")
        return buffer.getvalue()

    def _compute_checksum(self, positions: dict[SourceShard, int]) -> tuple[int, str]:
        """Return the row count and the checksum of the view's rows for this shard's orders."""
        member, stride = self._member, self._order_id_stride

        def fetch_rows(shard: Member) -> pa.Table:
            argument = (positions[shard.role, shard.number], member.number)
            return pq.read_table(pa.BufferReader(self._context.fetch_value(shard, "rows", bytes, argument)))

        shards = {table.name: self._members[table.source] for table in (TIERS, RATES)}
        shards[SHIPMENTS.name] = self._members[SHIPMENTS.source][member.number % stride :: stride]
        tables = {name: pa.concat_tables(map(fetch_rows, members)) for name, members in shards.items()}
        with Oracle(self._record, {FREIGHT_VIEW_NAME: self._scenario.view_sql}, tables) as oracle:
            own_position = {(member.role, 0): positions[member.role, member.number]}
            return oracle.compute_checksum(FREIGHT_VIEW_NAME, own_position)
