"""A proxy for MinIO that can reject writes as a full store does. Reads and deletions still succeed."""

import http.client
import threading
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class _Handler(BaseHTTPRequestHandler):
    def forward_request(self):
        body, minio = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.server.minio
        with suppress(OSError), closing(http.client.HTTPConnection(minio.host, minio.port)) as connection:
            if self.command == "PUT" and self.server.rejects_write(self.path):
                self.send_error(507)
                return
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = forward_request

    def log_message(self, *arguments):
        pass


class BucketProxy(ThreadingHTTPServer):
    """It has the `url` and `options` of a `MinioServer`. `rejects_write` gets the path of each PUT."""

    request_queue_size = 128

    def __init__(self, minio):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.minio, self.url = minio, minio.url
        self.options = minio.options | {"endpoint": f"http://127.0.0.1:{self.server_port}"}
        self.rejects_write = lambda path: False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        self.server_close()
