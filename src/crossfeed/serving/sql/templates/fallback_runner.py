"""Evaluates the calls that have no template in the private PostgreSQL, one vector at a time."""

import threading
from collections import OrderedDict
from collections.abc import Sequence
from weakref import WeakValueDictionary

import duckdb
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError, SqlState, encode_error
from crossfeed.serving.sql.postgres.connection import list_rows
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.sql.values.time_zones import OFFSET_FUNCTION, load_rules

FALLBACK_FUNCTION = "crossfeed_call_postgres"
MAX_ROW_COUNT = 1_000_000
"""How many rows of arguments one query may send to PostgreSQL from one process."""

_ROLE_NAME = "crossfeed fallback"
_MAX_QUERY_COUNT = 4096
_MAX_HASH_COUNT = 8 * MAX_ROW_COUNT
_MAX_VECTOR_BYTES = 128 * 2**20
_MAX_CACHE_BYTES = 64 * 2**20
_CACHE_ENTRY_OVERHEAD_BYTES = 150


class FallbackRequest(msgspec.Struct, frozen=True, array_like=True):
    """`name` describes the function in an error message. `expression` reads the `jsonb` value `item`."""

    name: str
    expression: str
    time_zone: str
    date_style: str


def register_zone_offsets(instance: duckdb.DuckDBPyConnection, server: PostgresServer) -> None:
    """Define `OFFSET_FUNCTION`."""

    def run_query(sql: str) -> list[list[str | None]]:
        with server.borrow_connection(_ROLE_NAME, {}) as connection:
            return [
                [None if value is None else value.decode() for value in row]
                for row in list_rows(connection.run_statement(sql))
            ]

    def find_offsets(zones: pa.ChunkedArray, flags: pa.ChunkedArray, times: pa.ChunkedArray) -> pa.Array:
        if not len(times):  # DuckDB has removed the rows with NULL.
            return pa.array([], pa.int64())
        rules = load_rules(zones[0].as_py(), run_query)
        return pa.array(rules.find_offsets(times.to_numpy() // 10**6, flags[0].as_py()) * 10**6)

    instance.create_function(  # type: ignore[call-overload]
        OFFSET_FUNCTION, find_offsets, ["VARCHAR", "BOOLEAN", "BIGINT"], "BIGINT", type="arrow"
    )


def register_fallback(instance: duckdb.DuckDBPyConnection, server: PostgresServer) -> "FallbackRunner":
    """Define `FALLBACK_FUNCTION(request, connection id, query id, item, row count)`."""
    runner = FallbackRunner(server)
    instance.create_function(  # type: ignore[call-overload]
        FALLBACK_FUNCTION,
        runner.evaluate_vector,
        ["VARCHAR", "UBIGINT", "UBIGINT", "VARCHAR", "BIGINT"],
        "VARCHAR",
        type="arrow",
        null_handling="special",
    )
    return runner


class _Usage(msgspec.Struct):
    """What one query has sent. `hashes` identify the items, which may have left the cache, and ascend."""

    hashes: np.ndarray
    row_count: int = 0


class FallbackRunner:
    """Sends each distinct item of a query once, while its result stays in a cache of bounded size."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._lock = threading.Lock()
        self._usage_by_query: OrderedDict[int, _Usage] = OrderedDict()
        self._hash_count = 0
        self._caches: dict[tuple[int, str], dict[str, bytes | None]] = {}
        self._cache_bytes = 0
        self._cancellations: WeakValueDictionary[int, Cancellation] = WeakValueDictionary()

    def attach_cancellation(self, cursor: duckdb.DuckDBPyConnection, cancellation: Cancellation) -> None:
        """Let `cancellation` interrupt the calls of `cursor`. DuckDB itself stops only between vectors."""
        [(connection_id,)] = cursor.execute("SELECT current_connection_id()").fetchall()
        self._cancellations[connection_id] = cancellation

    def evaluate_vector(
        self,
        requests: pa.ChunkedArray,
        connection_ids: pa.ChunkedArray,
        query_ids: pa.ChunkedArray,
        items: pa.ChunkedArray,
        row_counts: pa.ChunkedArray,
    ) -> pa.Array:
        query_id, request_text = query_ids[0].as_py(), requests[0].as_py()
        encoded = items.combine_chunks().dictionary_encode()
        distinct_items = encoded.dictionary.to_pylist()
        cache = self._caches.setdefault((query_id, request_text), {})
        new_items = [item for item in distinct_items if item not in cache]
        request = msgspec.json.decode(request_text, type=FallbackRequest)
        try:
            hashes = np.unique(np.array([hash((request_text, item)) for item in new_items], np.int64))
            self._count_rows(query_id, request, hashes, int((row_counts.to_numpy() - 1).clip(0).sum()))
            cancellation = self._cancellations.get(connection_ids[0].as_py()) or Cancellation()
            results = self._fetch_results(request, new_items, cancellation) if new_items else []
            cache.update(zip(new_items, results, strict=True))
            self._limit_caches(new_items, results)
            texts = pa.array([cache[item] for item in distinct_items], pa.large_string())
            if pc.sum(pc.binary_length(texts).take(encoded.indices), min_count=0).as_py() > _MAX_VECTOR_BYTES:
                raise _build_size_error(request)
        except SqlError as error:
            raise ValueError(encode_error(error.state, error.message, error.hint)) from None
        return texts.take(encoded.indices)

    def _count_rows(
        self, query_id: int, request: FallbackRequest, hashes: np.ndarray, extra_count: int
    ) -> None:
        with self._lock:
            usage = self._usage_by_query.setdefault(query_id, _Usage(hashes[:0]))
            self._usage_by_query.move_to_end(query_id)
            indexes = np.searchsorted(usage.hashes, hashes)
            is_new = indexes == np.searchsorted(usage.hashes, hashes, "right")
            if new_count := int(is_new.sum()):
                usage.hashes = np.insert(usage.hashes, indexes[is_new], hashes[is_new])
            usage.row_count += new_count + extra_count
            self._hash_count += new_count
            while len(self._usage_by_query) > _MAX_QUERY_COUNT or self._hash_count > _MAX_HASH_COUNT:
                self._hash_count -= len(self._usage_by_query.popitem(last=False)[1].hashes)
        if usage.row_count > MAX_ROW_COUNT:
            raise SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                f"{request.name} is limited to {MAX_ROW_COUNT:,} distinct rows of arguments in one query",
                "filter or aggregate the rows first, or SET crossfeed.dialect = 'duckdb'",
            )

    def _fetch_results(
        self, request: FallbackRequest, items: Sequence[str], cancellation: Cancellation
    ) -> list[bytes | None]:
        settings = {"timezone": request.time_zone, "datestyle": request.date_style}
        with (
            self._server.borrow_connection(_ROLE_NAME, settings) as connection,
            cancellation.allow_interrupt(connection.interrupt),
        ):
            results_sql = f"SELECT {request.expression} FROM jsonb_array_elements($1) items(item)"
            sql = f"""
                SELECT result FROM (
                    SELECT result, sum(pg_column_size(result)) OVER (ROWS UNBOUNDED PRECEDING) AS byte_count
                    FROM ({results_sql} OFFSET 0) results(result)
                ) sized WHERE coalesce(byte_count, 0) <= {_MAX_VECTOR_BYTES}
            """
            result = connection.run_statement(sql, [f"[{','.join(items)}]".encode()])
        if result.ntuples < len(items):
            raise _build_size_error(request)
        return [value for (value,) in list_rows(result)]

    def _limit_caches(self, items: Sequence[str], results: Sequence[bytes | None]) -> None:
        size = sum(map(len, [*items, *filter(None, results)])) + _CACHE_ENTRY_OVERHEAD_BYTES * len(items)
        with self._lock:
            self._cache_bytes += size
            if self._cache_bytes > _MAX_CACHE_BYTES:
                self._caches, self._cache_bytes = {}, 0


def _build_size_error(request: FallbackRequest) -> SqlError:
    """DuckDB's memory limit does not count these results."""
    message = f"the results of {request.name} are limited to {_MAX_VECTOR_BYTES >> 20} MiB for 2,048 rows"
    return SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, message)
