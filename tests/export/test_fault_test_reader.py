"""The Delta Lake client of the fault test."""

import json
from contextlib import closing

import pyarrow as pa
from deltalake import CommitProperties, write_deltalake

from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.runner.deployment import Export
from crossfeed.testbed.runner.export_reader import ExportRecorder
from crossfeed.testbed.runner.history import History
from tests.waiting import wait_until


def test_read_after_a_failure_uses_the_next_endpoint(tmp_path, minio):
    metadata = {"userMetadata": json.dumps({"view_name": "view", "version": 1, "positions": []})}
    write_deltalake(tmp_path, pa.table({"id": [1]}), commit_properties=CommitProperties(metadata))
    url, name = f"{minio.url}/{tmp_path.name}", f"_delta_log/{0:020}.json"
    S3ObjectStore(url, minio.options).put(name, (tmp_path / name).read_bytes())
    with Proxy(minio.port) as proxy:
        proxy.cut()
        options = minio.options | {"endpoint": [proxy.rewrite_url(minio.endpoint), minio.endpoint]}
        with closing(ExportRecorder(Export(url, options, float("inf")), history := History())):
            wait_until(lambda: len(history.export_reads) >= 3)
    assert [read.error is None for read in history.export_reads[:3]] == [False, True, True]
