"""Workers whose disks flip bits."""

from contextlib import suppress

import numpy as np
import psutil
import pytest

from crossfeed.config.loader import load_config
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.oracle import read_sample
from tests.columnar.cache_files import flip_bits, list_cache_files
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_flipped_bits_in_mapped_files_never_reach_a_version():
    random, samples = np.random.default_rng(1), []

    def read_version():
        pipeline.wait_until_served("freight")
        with pipeline.connect() as connection:
            samples.append(read_sample(connection, "freight", fetch_rows=False))
        return samples[-1].version

    def corrupt_files():
        directory = load_config(environment.config_path).local_directory
        # Pausing keeps each descriptor on its file.
        with pipeline.pause_role("worker"):
            wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
            for path in list_cache_files(directory, worker.pid):
                with suppress(ValueError):  # A new file has no non-zero byte.
                    flip_bits(path, random, 400)

    with (
        FreightEnvironment(FreightSize(orders=700_000, shipments=20_000)) as environment,
        ObservedPipeline(environment.config_path, worker_count=1) as pipeline,
    ):
        read_version()
        [worker] = pipeline.get_role_processes()["worker"]
        with environment.create_load():
            for _ in range(2):
                corrupt_files()
                last_version = read_version() + 20
                wait_until(lambda last_version=last_version: read_version() >= last_version)
        with environment.open_oracle() as oracle:
            pipeline.wait_until_served("freight", oracle.get_last_positions())
            read_version()
            for sample in samples[::-8]:
                oracle.check_sample(sample)
        assert pipeline.get_role_processes()["worker"] == [worker]
        assert "is corrupt, and is discarded" in pipeline.log_path.read_text()
