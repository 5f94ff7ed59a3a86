"""A MinIO node whose peer is paused answers no read until it has received a large write."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from crossfeed.config.export import ExportConfig
from crossfeed.export.endpoints import EndpointProber
from crossfeed.export.exporter import TableExporter
from crossfeed.model.errors import ConfigError
from crossfeed.storage.s3 import S3ObjectStore
from tests.export.views import RandomView
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


class BlockedNodeHandler(BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.server.is_unblocked.wait()

    def do_PUT(self):
        if len(self.rfile.read(int(self.headers["Content-Length"]))) > self.server.buffer_size:
            self.server.is_unblocked.set()
        self.send_response(200)
        self.send_header("ETag", '"0"')
        self.end_headers()


@pytest.mark.parametrize("buffer_size", [256 << 10, 16 << 20])
def test_endpoint_whose_reads_hang_gets_a_large_write(storage, minio, buffer_size):
    url = f"{minio.url}/blocked-{buffer_size}"
    RandomView(storage).commit_changes(10)
    TableExporter(storage, "view", ExportConfig(url=url, options=minio.options), 1).export_latest_version()
    prober = EndpointProber(storage.metadata)
    with ThreadingHTTPServer(("127.0.0.1", 0), BlockedNodeHandler) as node:
        node.is_unblocked, node.buffer_size = threading.Event(), buffer_size
        threading.Thread(target=node.serve_forever, daemon=True).start()
        options = minio.options | {"endpoint": [minio.endpoint, f"http://127.0.0.1:{node.server_port}"]}
        config = SimpleNamespace(exports={"view": ExportConfig(url=url, options=options)})
        try:
            wait_until(lambda: prober.unblock_endpoints(config) or node.is_unblocked.wait(5))
        finally:
            node.is_unblocked.set()
            node.shutdown()


def test_location_without_an_exported_version_is_not_probed(storage, minio, monkeypatch):
    export = ExportConfig(url=f"{minio.url}/unclaimed", options=minio.options)
    TableExporter(storage, "view", export, 1)
    monkeypatch.setattr(S3ObjectStore, "unblock_endpoints", probe := Mock())
    EndpointProber(storage.metadata).unblock_endpoints(SimpleNamespace(exports={"view": export}))
    probe.assert_not_called()


@pytest.mark.parametrize(
    "template", ["{}", "http://{} ", "http://{}x", "http://[{}", "http://{}/a b", "http://{0},http://{0}"]
)
def test_malformed_endpoint_is_an_error_of_its_export(storage, minio, template):
    options = minio.options | {"endpoint": template.format(minio.endpoint.removeprefix("http://"))}
    exporter = TableExporter(storage, "view", ExportConfig(url=f"{minio.url}/malformed", options=options), 1)
    with pytest.raises(ConfigError, match="endpoint"):
        exporter.export_latest_version()
