"""A REST catalog, imitated over the SQL one, that gives out the credentials of a table in MinIO."""

import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.testbed.servers import MinioServer
from tests.sources.iceberg.warehouse import Warehouse, build_items

pytestmark = pytest.mark.integration


def create_handler(warehouse):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            path, status = self.path.partition("?")[0], 200
            if self.headers["Authorization"] != "Bearer sesame":
                status, body = 403, {"error": {"message": "denied", "type": "Forbidden", "code": 403}}
            elif path == "/v1/config":
                body = {"defaults": {}, "overrides": {}}
            elif path.endswith("/tables"):
                body = {"identifiers": [{"namespace": ["finance"], "name": "items"}]}
            else:
                table = warehouse.catalog.load_table("finance.items")
                metadata = json.loads(table.metadata.model_dump_json())
                body = {
                    "metadata-location": table.metadata_location,
                    "metadata": metadata,
                    "config": warehouse.options,
                }
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    return Handler


def test_table_is_followed_with_the_catalogs_credentials(tmp_path):
    with MinioServer(tmp_path / "minio") as minio:
        options = {
            "s3.endpoint": minio.endpoint,
            "s3.region": "us-east-1",
            "s3.access-key-id": minio.options["access_key_id"],
            "s3.secret-access-key": minio.options["secret_access_key"],
        }
        warehouse = Warehouse(tmp_path / "catalog", minio.url, options)
        table = warehouse.create_table()
        table.append(build_items([1, 2]))
        with ThreadingHTTPServer(("127.0.0.1", 0), create_handler(warehouse)) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            urls = [f"http://127.0.0.1:{server.server_port}"]
            with pytest.raises(ConfigError, match="denies access"):
                warehouse.create_source(urls=urls, catalog_options={"token": "other"}).describe_table(
                    ["items"]
                )
            warehouse.source = warehouse.create_source(urls=urls, catalog_options={"token": "sesame"})
            with warehouse.open_replica() as replica:
                replica.backfill()
                table.delete("id = 1")
                replica.catch_up()
                assert list(replica.rows["items"]) == [(2,)]
            server.shutdown()
        with pytest.raises(TransientError):
            warehouse.source.describe_table(["items"])


def test_first_token_request_has_a_timeout(warehouse, monkeypatch):
    monkeypatch.setattr("crossfeed.sources.iceberg.catalog._TIMEOUT_SECONDS", 0.2)
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        urls = [f"http://127.0.0.1:{silent_server.getsockname()[1]}"]
        source = warehouse.create_source(urls=urls, catalog_options={"credential": "id:sesame"})
        with pytest.raises(TransientError, match="timed out"):
            source.describe_table(["items"])
