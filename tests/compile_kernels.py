"""Fills Numba's cache before `make test`.

In a new checkout, every process of the first tests' pipelines would otherwise compile the same kernels
concurrently, which takes minutes of those tests' timeouts.
"""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

from crossfeed.config.pipeline import GatewayConfig
from crossfeed.engine import warmup as engine_warmup
from crossfeed.serving import warmup
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mysql import warm_up as mysql_warmup
from crossfeed.sources.postgres.values import kernels


def compile_table_kernels():
    with tempfile.TemporaryDirectory() as directory:
        warmup.compile_table_kernels(BufferPool(Path(directory), 2**30))


def compile_gateway_kernels():
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(QueryDatabase(GatewayConfig(), Path(directory))) as database,
    ):
        warmup.compile_serving_kernels(database)


INDEPENDENT_FUNCTIONS = (
    engine_warmup.compile_kernels,
    warmup.compile_scan_kernel,
    warmup.compile_result_kernels,
    compile_table_kernels,
    kernels.compile_kernels,
    raw_bson.compile_kernels,
    mysql_warmup.compile_kernels,
)

if __name__ == "__main__":
    with ProcessPoolExecutor(len(INDEPENDENT_FUNCTIONS)) as pool:
        for future in list(map(pool.submit, INDEPENDENT_FUNCTIONS)):
            future.result()
    compile_gateway_kernels()
