"""Fills Numba's cache before `make test`.

In a new checkout, every process of the first tests' pipelines would otherwise compile the same kernels
concurrently, which takes minutes of those tests' timeouts.
"""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

from crossfeed.config.pipeline import GatewayConfig
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.warmup import compile_serving_kernels
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.postgres.values import kernels


def compile_gateway_kernels():
    """They include the workers' kernels."""
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(QueryDatabase(GatewayConfig(), Path(directory))) as database,
    ):
        compile_serving_kernels(database)


if __name__ == "__main__":
    functions = [compile_gateway_kernels, kernels.compile_kernels, raw_bson.compile_kernels]
    with ProcessPoolExecutor(len(functions)) as pool:
        for future in list(map(pool.submit, functions)):
            future.result()
