"""The Delta Lake client of the fault test."""

import json
from contextlib import closing

import pyarrow as pa
import pytest
from deltalake import CommitProperties, write_deltalake

from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.testbed.checks.checker import check_export_endpoints
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.runner.deployment import Export
from crossfeed.testbed.runner.export_reader import ExportRecorder
from crossfeed.testbed.runner.history import FAILOVER_CLIENT, Fault, History, Read
from tests.waiting import wait_until


def create_table(tmp_path, minio):
    metadata = {"userMetadata": json.dumps({"view_name": "view", "version": 1, "positions": []})}
    write_deltalake(tmp_path, pa.table({"id": [1]}), commit_properties=CommitProperties(metadata))
    url, name = f"{minio.url}/{tmp_path.name}", f"_delta_log/{0:020}.json"
    S3ObjectStore(url, minio.options).put(name, (tmp_path / name).read_bytes())
    return url


def test_read_after_a_failure_uses_the_next_endpoint(tmp_path, minio):
    url = create_table(tmp_path, minio)
    with Proxy(minio.port) as proxy:
        proxy.cut()
        options = minio.options | {"endpoint": [proxy.rewrite_url(minio.endpoint), minio.endpoint]}
        with closing(ExportRecorder(Export(url, options, float("inf")), history := History())):
            wait_until(lambda: len(history.export_reads) >= 3)
    assert [read.error is None for read in history.export_reads[:3]] == [False, True, True]
    assert [read.gateway_index for read in history.export_reads[:3]] == [0, 1, 1]


def test_client_stays_on_an_endpoint_that_fails_only_for_the_table(tmp_path, minio):
    url = f"{minio.url}/{tmp_path.name}"
    with Proxy(minio.port) as proxy:
        proxy.cut()
        options = minio.options | {"endpoint": [minio.endpoint, proxy.rewrite_url(minio.endpoint)]}
        with closing(ExportRecorder(Export(url, options, float("inf")), history := History())):
            wait_until(lambda: len(history.export_reads) >= 3)
    first_error = history.export_reads[0].error
    assert first_error and {read.error for read in history.export_reads} == {first_error}


@pytest.mark.parametrize(
    ("fault", "violation_count"),
    [(Fault("pause:minio", 0, 15), 0), (Fault("pause:minio", 0, 5), 1), (Fault("pause:worker", 0, 15), 1)],
)
def test_only_a_fault_of_the_store_permits_another_endpoint(fault, violation_count):
    reads = [Read(FAILOVER_CLIENT, 0, 10, 20, error="timeout"), Read(FAILOVER_CLIENT, 1, 30, 31)]
    assert len(check_export_endpoints(reads, [fault])) == violation_count
