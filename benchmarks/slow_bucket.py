"""Times rounds of 32 concurrent writes and reads of 50 kB on 8 MinIO buckets, of which one may be slow.

python -m benchmarks.slow_bucket
"""

import itertools
import os
import signal
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np

from crossfeed.model.concurrency import map_concurrently
from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.storage.sharded_store import ShardedObjectStore
from crossfeed.testbed.runner.clients import run_in_threads
from crossfeed.testbed.servers import MinioServer

_NUMBERS = itertools.count()


def open_bucket(server: MinioServer) -> S3ObjectStore:
    options = {
        "endpoint": server.endpoint,
        "access_key_id": server.settings["MINIO_ROOT_USER"],
        "secret_access_key": server.settings["MINIO_ROOT_PASSWORD"],
        "region": "us-east-1",
    }
    return S3ObjectStore(f"s3://{server.bucket}", options)


def time_round(store: ShardedObjectStore) -> float:
    names, data = [f"views/builds/1/{next(_NUMBERS)}" for _ in range(32)], os.urandom(50_000)
    started_at = time.monotonic()
    map_concurrently(lambda name: store.put(name, data), names)
    assert map_concurrently(store.get, names) == [data] * len(names)
    return time.monotonic() - started_at


def main() -> None:
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        servers = [MinioServer(directory / str(index)) for index in range(8)]
        for server in servers:
            resources.callback(server.kill)
            server.start()

        def starve_server(stop_event: threading.Event) -> None:
            while not stop_event.wait(0.01):
                os.kill(servers[0].pid, signal.SIGSTOP)
                time.sleep(0.5)
                os.kill(servers[0].pid, signal.SIGCONT)

        for is_slow, _, delay in itertools.product([False, True], range(3), [3600, 0.1]):
            store = ShardedObjectStore(list(map(open_bucket, servers)))
            with (
                patch("crossfeed.storage.sharded_store._MIN_HEDGE_DELAY", delay),
                run_in_threads([starve_server] * is_slow),
            ):
                seconds = [time_round(store) for _ in range(12)]
            print(f"{is_slow=}, hedged={delay < 1}: {np.median(seconds):.2f} s, at most {max(seconds):.2f} s")


if __name__ == "__main__":
    main()
