"""Starts the DuckDB instance and locks its configuration.

Analysts' SQL runs inside gateways and query nodes, behind four layers:

1. This module disables file access, extensions and Python replacement scans, and locks the settings,
   apart from those that sessions and the memory budget change.
2. `transaction` runs every query in a read-only transaction.
3. `commands` handles transaction control and SET itself, and lets only queries reach DuckDB.
4. `emitter` writes a query's SQL, or else `access` checks its tables and functions against allow-lists.
"""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from importlib import resources
from pathlib import Path

import duckdb

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.concurrency import count_cores
from crossfeed.model.exact.quotients import register_quotient_function
from crossfeed.model.private_database import Optimizer, open_database, open_private_database
from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.sql.system_catalog import CATALOG_SCHEMA, STATUS_SCHEMA

QUERY_NICENESS = 5
"""That of the pools, which one query can occupy. Their threads take the GIL, so with a higher value one that
waits for a core would stall the process."""
_SPILL_DIRECTORY_NAME = "spill"
_MEMORY_LIMIT_PER_PROCESS = 2**30


@dataclass(frozen=True)
class QueryLimits:
    """What the queries of all readers may use together.

    Attributes:
        slot_count: How many queries of views run at once.
        large_query_count: How many of them are expected to use `memory_bytes`.
        large_slot_count: How many that need much memory run at once, if the node has it.
        memory_bytes: The memory beyond which one query's sorts and hash tables spill to disk.
        unspillable_bytes: The total for state that cannot spill, such as that of `list` and `median`.
        total_bytes: `memory_limit`.
        process_count: How many readers the node may have.
    """

    slot_count: int
    large_query_count: int
    large_slot_count: int
    memory_bytes: int
    unspillable_bytes: int
    thread_count: int
    total_bytes: int
    process_count: int


def open_instance(config: GatewayConfig, cache_directory: Path) -> duckdb.DuckDBPyConnection:
    """Create a database in `cache_directory` that holds the system catalog and no view."""
    create_spill_directory(cache_directory)
    # DuckDB's pool inherits the niceness of the thread that creates it.
    with ThreadPoolExecutor(1, initializer=os.nice, initargs=(QUERY_NICENESS,)) as executor:
        instance = executor.submit(_create_instance, config, cache_directory).result()
    instance.execute(f"""
        SET GLOBAL python_enable_replacements = false;
        SET GLOBAL memory_limit = {quote_literal(config.memory_limit)};
        SET GLOBAL immediate_transaction_mode = true;
        SET GLOBAL default_transaction_invalidation_policy = 'SYNTACTIC_ERRORS_DO_NOT_INVALIDATE';
    """)
    for schema in (VIEW_SCHEMA, STATUS_SCHEMA, CATALOG_SCHEMA):
        instance.execute(f"CREATE SCHEMA {schema}")
    instance.execute(f"USE memory.{CATALOG_SCHEMA}")
    instance.execute(resources.files(__package__).joinpath("catalog.sql").read_text())
    instance.execute("""
        SET allowed_configs = [
            'TimeZone', 'search_path', 'errors_as_json', 'nested_loop_join_threshold',
            'operator_memory_limit', 'memory_limit'
        ];
        SET enable_external_access = false;
        SET lock_configuration = true;
    """)
    return instance


def create_spill_directory(cache_directory: Path) -> None:
    """Call before each query: the cache may be deleted at any time, and DuckDB creates this only once."""
    with suppress(OSError):  # On a full disk, only a query that spills fails.
        (cache_directory / _SPILL_DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)


def _create_instance(config: GatewayConfig, cache_directory: Path) -> duckdb.DuckDBPyConnection:
    instance = open_database(
        Optimizer.SAFE,
        ":memory:",
        allow_community_extensions=False,
        async_threads=0,  # By default there are four for each core, and only spilling reads files.
        temp_directory=str(cache_directory / _SPILL_DIRECTORY_NAME),
        **({"threads": config.threads} if config.threads else {}),
    )
    register_quotient_function(instance)
    if not config.threads:  # DuckDB's default follows a cgroup's limit, but not the CPU affinity.
        instance.execute(f"SET threads = least(current_setting('threads'), {count_cores()})")
    return instance


def get_query_limits(
    instance: duckdb.DuckDBPyConnection, config: GatewayConfig, process_count: int
) -> QueryLimits:
    """Return limits that leave half of the memory to rows.

    Sessions are not spread evenly over the readers, so it takes more slots than readers to keep all busy.
    """
    [(thread_count, memory_bytes)] = instance.execute(
        "SELECT system.current_setting('threads'), "
        "parse_formatted_bytes(system.current_setting('memory_limit'))"
    ).fetchall()
    large_count = config.max_concurrent_queries or max(2, thread_count // 2)
    slot_count = config.max_concurrent_queries or max(large_count, 2 * process_count)
    return QueryLimits(
        slot_count,
        large_count,
        config.max_concurrent_queries or max(2, thread_count),
        memory_bytes // 4 // large_count,
        memory_bytes // 4,
        thread_count,
        memory_bytes,
        process_count,
    )


def get_row_bytes(config: GatewayConfig, memory_bytes: int) -> int:
    return memory_bytes // 2 if config.max_resident_bytes is None else config.max_resident_bytes


def choose_process_count(config: GatewayConfig) -> int:
    """Return how many readers a node may have. Each needs some hundred megabytes for its caches."""
    with duckdb.connect(config={"async_threads": 0}) as database:  # It knows a cgroup's limit.
        [(thread_count,)] = database.execute("SELECT current_setting('threads')").fetchall()
    affordable_count = read_memory_limit(config) // _MEMORY_LIMIT_PER_PROCESS
    return config.process_count or max(
        min(count_cores(), config.threads or thread_count, affordable_count), 1
    )


def open_expression_database(limits: QueryLimits) -> duckdb.DuckDBPyConnection:
    """Create the database in which scans evaluate expressions, as workers do: without an optimizer."""
    database = open_private_database(
        memory_limit=f"{limits.unspillable_bytes}B", arrow_large_buffer_size=True
    )
    register_quotient_function(database)
    return database.execute("""
        SET GLOBAL python_enable_replacements = false;
        SET allowed_configs = ['TimeZone'];
        SET enable_external_access = false;
        SET lock_configuration = true;
    """)


def read_memory_limit(config: GatewayConfig) -> int:
    return _resolve_memory_limit(config.memory_limit)


def read_default_memory_limit() -> int:
    """Return 80% of the memory of the machine, or of the cgroup."""
    return _resolve_memory_limit("80%")


@cache
def _resolve_memory_limit(text: str) -> int:
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as database:
        database.execute(f"SET memory_limit = {quote_literal(text)}")
        sql = "SELECT parse_formatted_bytes(current_setting('memory_limit'))"
        return int(database.execute(sql).fetchall()[0][0])


def measure_memory(cursor: duckdb.DuckDBPyConnection, tag_pattern: str = "%") -> float:
    """Return the bytes that DuckDB uses under the tags that are LIKE `tag_pattern`."""
    sql = f"SELECT sum(memory_usage_bytes) FROM duckdb_memory() WHERE tag LIKE {quote_literal(tag_pattern)}"
    try:
        return float(cursor.execute(sql).fetchall()[0][0])
    except duckdb.OutOfMemoryException:
        return math.inf


def open_cursor(instance: duckdb.DuckDBPyConnection) -> duckdb.DuckDBPyConnection:
    """Return a connection on which the catalog's tables and macros hide DuckDB's own of the same name."""
    cursor = instance.cursor()
    cursor.execute(f"SET search_path = 'memory.{VIEW_SCHEMA},memory.{CATALOG_SCHEMA}'")
    return cursor
