"""One source shard: its store, its data, its load, and its share of the check.

Shard `i` of `n` generates the keys equal to `i` modulo `n`. A view's row has one order, so its
checksum is the sum over the shards of orders, each joined with the other tables at the sampled positions.
A shipment's `order_id` equals its shard's number modulo the greatest common divisor of the two shard
counts. So a shard of orders needs the rows of only some shards of shipments. The pipeline knows none of this.
"""

import functools
import io
import math
import os
import threading
import time

import pyarrow as pa
import pyarrow.parquet as pq

from crossfeed.model.addresses import Address
from crossfeed.model.types import quote_identifier
from crossfeed.testbed.deployments.hosts.configuration import get_source_url, get_warehouse_options
from crossfeed.testbed.deployments.hosts.context import HostContext
from crossfeed.testbed.deployments.hosts.layout import SOURCE_TABLES, Member
from crossfeed.testbed.deployments.source_server import LOAD_PORT_OFFSET
from crossfeed.testbed.environment import (
    DEFAULT_LIMITS,
    PROXY_PROTOCOLS,
    build_server,
    create_erp_database,
)
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.tables import RATES, SHIPMENTS, TIERS
from crossfeed.testbed.limits import WAREHOUSE_LIMITS
from crossfeed.testbed.load.generator import LoadGenerator
from crossfeed.testbed.load.loader import load_dataset
from crossfeed.testbed.oracle import Oracle, SourceShard
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.servers import MinioServer, Server
from crossfeed.testbed.servers.ports import get_bind_host

# A small host also holds the shard's load generator, capture and oracle.
_CACHE_DIVISOR = 4
_STORE_SETTINGS = {"erp": {"max_wal_size": "512MB"}, "tms": {"wiredTigerCacheSizeGB": "1.25"}}


def encode_table(table: pa.Table) -> bytes:
    buffer = io.BytesIO()
    pq.write_table(table, buffer, compression="zstd")
    return buffer.getvalue()


def decode_table(data: bytes) -> pa.Table:
    return pq.read_table(pa.BufferReader(data))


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
        generator = LoadGenerator(dataset, scenario.load, scenario.duration_seconds)
        for late in (late for late in scenario.late_logs if late.source == member.role):
            self._schedule_delay(late.start_seconds, late.delay_seconds)
            self._schedule_delay(late.end_seconds, 0)
        generator.start(self._start_time)
        [load] = generator.wait_until_finished().values()
        with Oracle(self._record, {}) as oracle:
            [last_position] = oracle.get_last_positions().values()
        context.publish_value(member, "load", load)
        context.publish_value(member, "last_position", last_position)

        publish = context.results.publish_function
        publish(f"{member.name}/commits", lambda _: self._encode_commits(), None)
        publish(f"{member.name}/rows", self._read_rows, tuple[int, int])
        publish(f"{member.name}/checksum", self._compute_checksum, tuple[str, dict[SourceShard, int]])
        publish(f"{member.name}/view", self._encode_view, tuple[str, dict[SourceShard, int], str])

    def _schedule_delay(self, load_seconds: float, delay_seconds: float) -> None:
        wait_seconds = self._start_time + load_seconds - time.time()
        timer = threading.Timer(wait_seconds, self._proxy.set_delay, [delay_seconds], {"log_only": True})
        self._context.resources.callback(timer.cancel)
        timer.start()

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
        server.settings.update(_STORE_SETTINGS.get(member.role, {}))
        self._start_server(server)
        return create_erp_database(server) if member.role == "erp" else server.url

    def _start_server(self, server: Server) -> None:
        context, member = self._context, self._member
        context.resources.callback(server.discard)
        server.start()
        self._proxy = proxy = Proxy(
            server.port, _get_bind_address(member.address), PROXY_PROTOCOLS.get(member.role, "other")
        )
        limits = DEFAULT_LIMITS | {"warehouse": WAREHOUSE_LIMITS} | self._scenario.limits
        context.resources.enter_context(proxy).set_limits(limits[member.role])
        context.usage.process_ids[member.name] = server.pid
        context.usage.proxies.setdefault(member.role, []).append(proxy)

    def _encode_commits(self) -> bytes:
        with Oracle(self._record, {}) as oracle:
            [commits] = oracle.commits.values()
        _, *arrays = commits._replace(shards=commits.shards + self._member.number)
        return encode_table(pa.table(arrays, names=commits._fields[1:]))

    def _read_rows(self, argument: tuple[int, int]) -> bytes:
        """Return, as Parquet, the rows at a position that can join one shard of orders."""
        position, order_shard = argument
        with self._oracle_lock:
            return self._encode_rows_once(position, order_shard if self._table is SHIPMENTS else None)

    def _compute_rows(self, position: int) -> pa.Table:
        with Oracle(self._record, {"rows": f"FROM {self._table.source}.{self._table.name}"}) as oracle:
            return oracle.compute_table("rows", {(self._member.role, 0): position})

    def _encode_rows(self, position: int, order_shard: int | None) -> bytes:
        rows = self._compute_rows_once(position)
        if order_shard is not None:
            order_ids = rows.column("order_id").fill_null(0).to_numpy()
            rows = rows.filter(order_ids % len(self._members["erp"]) == order_shard)
        return encode_table(rows)

    def _compute_checksum(self, argument: tuple[str, dict[SourceShard, int]]) -> tuple[int, str]:
        view_name, positions = argument
        with self._open_oracle(positions) as oracle:
            return oracle.compute_checksum(view_name, self._get_own_position(positions))

    def _encode_view(self, argument: tuple[str, dict[SourceShard, int], str]) -> bytes:
        view_name, positions, condition = argument
        with self._open_oracle(
            positions, selected=f"FROM {quote_identifier(view_name)} WHERE {condition}"
        ) as oracle:
            return encode_table(oracle.compute_table("selected", self._get_own_position(positions)))

    def _get_own_position(self, positions: dict[SourceShard, int]) -> dict[SourceShard, int]:
        return {(self._member.role, 0): positions[self._member.role, self._member.number]}

    def _open_oracle(self, positions: dict[SourceShard, int], **extra_views: str) -> Oracle:
        """Return an oracle for this shard's orders, with the other tables at `positions`."""
        member, stride = self._member, self._order_id_stride

        def fetch_rows(shard: Member) -> pa.Table:
            argument = (positions.get((shard.role, shard.number), 0), member.number)
            return decode_table(self._context.fetch_value(shard, "rows", bytes, argument))

        shards = {table.name: self._members[table.source] for table in (TIERS, RATES)}
        shards[SHIPMENTS.name] = self._members[SHIPMENTS.source][member.number % stride :: stride]
        tables = {name: pa.concat_tables(map(fetch_rows, members)) for name, members in shards.items()}
        return Oracle(self._record, self._scenario.views | extra_views, tables)
