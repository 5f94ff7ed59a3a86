"""Turns the lookups of one step into requests to capture, and counts their cost."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Generator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import LookUpRows, LookupTarget, RowsFound
from crossfeed.engine.distribution.routing import Round
from crossfeed.engine.mirrors.partial_mirror import Lookups
from crossfeed.engine.step import StepResult
from crossfeed.model.access import LookupTotals
from crossfeed.storage.encoding import compress_table, decompress_table
from crossfeed.storage.records import ShardId


@dataclass(frozen=True)
class LookupBatch:
    requests: Sequence[LookUpRows]

    async def send_requests(self, coordinator: Connection) -> list[RowsFound]:
        return await asyncio.gather(*(coordinator.request(request, RowsFound) for request in self.requests))


Request = Round | LookupBatch
"""What a step needs from other nodes."""


class StepLookups:
    """`totals` and `next_page_tokens` are by mirror name."""

    def __init__(self, targets: Mapping[str, LookupTarget]) -> None:
        self._targets = targets
        self.totals: dict[str, LookupTotals] = defaultdict(LookupTotals)
        self.next_page_tokens: dict[str, dict[int, bytes]] = defaultdict(dict)

    def serve(
        self, rounds: Generator[Round | Lookups, Any, StepResult]
    ) -> Generator[Request, Any, StepResult]:
        """Run `rounds`, and pass its exchanges through."""
        reply = None
        while True:
            try:
                request = rounds.send(reply)
            except StopIteration as stop:
                return stop.value
            reply = (yield from self._read_rows(request)) if isinstance(request, Lookups) else (yield request)

    def _read_rows(self, lookups: Lookups) -> Generator[Request, Any, list[tuple[int, pa.Table]]]:
        name, target = lookups.mirror_name, self._targets[lookups.mirror_name]

        def build_request(shard: int, keys: bytes, page_token: bytes | None) -> LookUpRows:
            shard_id = ShardId(target.table.source, shard)
            return LookUpRows(shard_id, target.table, target.positions[shard], keys, page_token)

        requests = [build_request(shard, compress_table(keys), None) for shard, keys in lookups.keys]
        requests += [build_request(shard, b"", token) for shard, token in target.page_tokens.items()]
        if not requests:
            return []
        started_at = time.monotonic()
        replies: list[RowsFound] = yield LookupBatch(requests)
        seconds = time.monotonic() - started_at
        results = []
        for request, reply in zip(requests, replies, strict=True):
            results.append((request.shard_id.shard, decompress_table(reply.rows)))
            if reply.next_page_token is not None:
                self.next_page_tokens[name][request.shard_id.shard] = reply.next_page_token
        self.totals[name] = LookupTotals(
            key_count=sum(keys.num_rows for _, keys in lookups.keys),
            row_count=sum(rows.num_rows for _, rows in results),
            query_count=sum(reply.query_count for reply in replies),
            source_byte_count=sum(reply.source_byte_count for reply in replies),
            seconds=seconds,
        )
        return results
