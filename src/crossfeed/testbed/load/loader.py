"""Loads the initial rows of a data set into its stores, in parallel chunks."""

import multiprocessing
import os
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from contextlib import closing
from itertools import chain

import numpy as np

from crossfeed.model.concurrency import count_cores
from crossfeed.testbed.freight.dataset import Dataset, TableState
from crossfeed.testbed.freight.tables import ORDERS, TABLES, FreightTable
from crossfeed.testbed.record import CommitRecord, annotate_rows
from crossfeed.testbed.stores import create_writer
from crossfeed.testbed.stores.postgres import OrdersWriter

_CHUNK_ROW_COUNT = 50_000
_MAX_THREAD_COUNT, _MAX_PROCESS_COUNT = 8, 16
_MIN_SHIPMENTS_FOR_PROCESSES = 1_000_000
_SHIPMENT_DELAY_ORDERS = 1_000


def load_dataset(dataset: Dataset, report_progress: Callable[[str], None]) -> None:
    """Create the tables and load them. The rows depend only on the data set's seed and size."""
    writers = {
        name: [create_writer(name, url) for url in dataset.urls[table.source]]
        for name, table in dataset.tables.items()
    }
    executor = _create_executor(dataset)
    try:
        for writer in chain(*writers.values()):
            writer.create_table()
            if dataset.order_partition_bounds and isinstance(writer, OrdersWriter):
                writer.create_partitions(dataset.order_partition_bounds)
        CommitRecord(dataset.record_directory).append_commit_lsns(0, [])
        for table in dataset.tables.values():
            TableState(dataset, table)  # Creates the file, which the chunks then map concurrently.
        row_counts = {name: dataset.get_row_count(name) for name in dataset.tables}
        # All stores load at the same time. Orders finish first, so that their index is built meanwhile.
        chunks = sorted(
            (first_key / row_count / (4 if name == ORDERS.name else 1), name, first_key)
            for name, row_count in row_counts.items()
            for first_key in range(0, row_count, _CHUNK_ROW_COUNT)
        )
        futures = {
            executor.submit(_load_chunk, dataset, TABLES[name], first_key): name
            for _, name, first_key in chunks
        }
        loaded_counts = Counter[str]()
        for future in as_completed(futures):
            name = futures[future]
            loaded_counts[name] += future.result()
            report_progress(
                f"Loading the sources: {loaded_counts.total():,} of {sum(row_counts.values()):,} rows"
            )
            if loaded_counts[name] == row_counts[name]:
                for writer in writers[name]:
                    writer.finish_loading()
    finally:
        executor.shutdown(cancel_futures=True)
        for writer in chain(*writers.values()):
            writer.close()


def _create_executor(dataset: Dataset) -> Executor:
    """Building BSON documents holds the GIL, so many shipments are worth the start-up time of processes."""
    core_count = count_cores()
    if "shipments" not in dataset.tables or dataset.get_row_count("shipments") < _MIN_SHIPMENTS_FOR_PROCESSES:
        return ThreadPoolExecutor(min(_MAX_THREAD_COUNT, core_count))
    return ProcessPoolExecutor(
        min(_MAX_PROCESS_COUNT, core_count), multiprocessing.get_context("spawn"), _exit_with_parent
    )


def _exit_with_parent() -> None:
    def wait_for_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    threading.Thread(target=wait_for_parent, daemon=True).start()


def _load_chunk(dataset: Dataset, table: FreightTable, first_key: int) -> int:
    row_count = dataset.get_row_count(table.name)
    keys = np.arange(first_key, min(first_key + _CHUNK_ROW_COUNT, row_count))
    random = np.random.default_rng([dataset.seed, list(TABLES).index(table.name), first_key])
    order_ids = keys * dataset.size.orders // row_count
    order_ids = np.abs(order_ids - random.integers(_SHIPMENT_DELAY_ORDERS, size=len(keys)))
    codes = dataset.generate_codes(table, random, order_ids)
    urls = dataset.urls[table.source]
    shards = random.integers(len(urls), size=len(keys))
    rows = dataset.render_rows(table, keys, codes)
    for shard, url in enumerate(urls):
        if shard in shards:
            with closing(create_writer(table.name, url)) as writer:
                writer.load_rows(rows.filter(shards == shard))
    TableState(dataset, table).set_rows(keys, shards, codes)
    CommitRecord(dataset.record_directory).append_rows(table.name, annotate_rows(rows, shards))
    return len(keys)
