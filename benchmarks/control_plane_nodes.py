"""The processes of `control_plane.py`: the `crossfeed` command, with a generated log in place of MySQL.

`captures CONFIG SHARD...` runs the captures of many shards in one process. Each has its own connection to the
coordinator, its own lease and its own threads. Every process counts its requests to the object store.
"""

import asyncio
import logging
import os
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.sources import registry
from crossfeed.sources.base import Source
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.reads import Chunk
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.storage.object_store import LocalObjectStore

COUNTER_DIRECTORY_VARIABLE = "CONTROL_PLANE_COUNTERS"
COUNTED_METHODS = ("put", "get", "list_names", "delete")
CHANGE_INTERVAL_MICROSECONDS = 20_000
KEYS_PER_SHARD = 500


def _get_offset() -> int:
    return time.time_ns() // 1000


class GeneratedSession(SourceSession):
    """Offsets are Unix times in microseconds. Change `n` sets one row's `value` to `n`."""

    def __init__(self, shard: int, request: SessionRequest) -> None:
        self._shard = shard
        self._table = request.tables[0]
        self._generation = request.first_generation
        self._offset = request.checkpoint.position.offset if request.checkpoint else _get_offset()

    def read_log(self, duration: float) -> LogBatch:
        time.sleep(duration)
        start, self._offset = self._offset, _get_offset()
        numbers = np.arange(*(offset // CHANGE_INTERVAL_MICROSECONDS + 1 for offset in (start, self._offset)))
        changes = {self._table.name: Changes.from_rows(self._build_rows(numbers))} if len(numbers) else {}
        position = Position(self._generation, self._offset, str(self._offset))
        return LogBatch(changes, Checkpoint(position, bytes(100)))

    def fetch_head(self) -> LogOffset:
        return (self._generation, _get_offset())

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        return [b""]

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        end = _get_offset() // CHANGE_INTERVAL_MICROSECONDS + 1
        return Chunk(self._build_rows(np.arange(end - KEYS_PER_SHARD, end)), self.fetch_head())

    def close(self) -> None:
        pass

    def _build_rows(self, numbers: np.ndarray) -> pa.Table:
        keys = self._shard * KEYS_PER_SHARD + numbers % KEYS_PER_SHARD
        return pa.table([keys, numbers], schema=self._table.arrow_schema)


class GeneratedSource(Source[Any]):
    def describe_table(self, name_parts: Sequence[str]) -> TableDescription:
        columns = (Column("id", "BIGINT"), Column("value", "BIGINT"))
        # The estimate has the table partitioned over all workers.
        return TableDescription(TableSchema(self.context.source_name, "orders", columns, ("id",)), 10**7)

    def fetch_identity(self, table_names: Sequence[str], checkpoint: Any = None) -> SourceIdentity:
        return SourceIdentity(frozenset([self.context.url]))

    def open_session(self, request: SessionRequest) -> SourceSession:
        return GeneratedSession(self.context.shard, request)

    def check_prerequisites(self, tables: Sequence[TableSchema]) -> None:
        pass

    def discover_tables(self) -> Iterator[Any]:
        raise NotImplementedError

    def open_table_reader(self, table: TableSchema) -> Any:
        raise NotImplementedError

    def create_head_check(self, table: TableSchema, position: Position) -> Any:
        raise NotImplementedError


def count_object_requests() -> None:
    path = Path(os.environ[COUNTER_DIRECTORY_VARIABLE]) / str(os.getpid())
    counts = np.memmap(path, np.int64, "w+", shape=len(COUNTED_METHODS))

    def add_counter(index: int, method: Callable[..., Any]) -> Callable[..., Any]:
        def call_method(*arguments: Any, **options: Any) -> Any:
            counts[index] += 1
            return method(*arguments, **options)

        return call_method

    for index, name in enumerate(COUNTED_METHODS):
        setattr(LocalObjectStore, name, add_counter(index, getattr(LocalObjectStore, name)))


async def run_captures(config_path: Path, shards: Sequence[int]) -> None:
    from crossfeed.cli.pipeline import _REPLACEMENT_CHECK_INTERVAL
    from crossfeed.cluster.capture.role import run_capture
    from crossfeed.cluster.configuration.reload import ConfigWatcher
    from crossfeed.cluster.runtime.node import Node
    from crossfeed.cluster.transport.network import Network
    from crossfeed.model.addresses import Address
    from crossfeed.storage.pipeline_guard import PipelineGuard
    from crossfeed.storage.pipeline_storage import open_storage
    from crossfeed.storage.records import ShardId

    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(4 * len(shards)))
    config = ConfigWatcher(config_path).config
    storage, tasks = open_storage(config), []
    for shard in shards:
        node = Node(config, storage, Network(config.cluster, storage.pipeline_id), Address("127.0.0.1", 0))
        tasks += [
            run_capture(node, ConfigWatcher(config_path, "capture", "erp", shard), ShardId("erp", shard)),
            PipelineGuard(storage).raise_on_replacement(_REPLACEMENT_CHECK_INTERVAL * config.polling_scale),
        ]
    await asyncio.gather(*tasks)


if __name__ == "__main__":
    registry._CONNECTOR_CLASSES["mysql"] = "__main__:GeneratedSource"
    count_object_requests()
    if sys.argv[1] == "captures":
        logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
        asyncio.run(run_captures(Path(sys.argv[2]), list(map(int, sys.argv[3:]))))
    else:
        from crossfeed.cli.main import main

        main()
