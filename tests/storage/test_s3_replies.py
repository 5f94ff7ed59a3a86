"""The S3 client against a server that gives scripted replies in Amazon's format."""

import itertools
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.storage.s3 import S3ObjectStore

OPTIONS = {"access_key_id": "id", "secret_access_key": "secret", "region": "us-east-1", "allow_http": True}


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append((self.path, time.monotonic()))
        status, code = next(self.server.failures, (200, None))
        body = code and (
            f'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>{code}</Code><Message>The cause.</Message>'
            "<CanonicalRequest>x-amz-security-token:TOKEN</CanonicalRequest></Error>"
        )
        self.send_response_only(status)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(body or "")))
        self.end_headers()
        self.wfile.write((body or "").encode())


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.requests, server.failures = [], iter(())
        server.endpoint = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize(
    "name",
    ["endpoint", "endpoint_url", "aws_endpoint", "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"],
)
def test_barrier_follows_a_write_however_the_endpoint_is_named(server, monkeypatch, name):
    if name.isupper():
        monkeypatch.setenv(name, server.endpoint)
    S3ObjectStore("s3://bucket", OPTIONS | ({} if name.isupper() else {name: server.endpoint})).put("a", b"1")
    assert server.requests[0][0] == "/bucket/a"
    assert any(path.startswith("/bucket/barriers/") for path, _ in server.requests)


def test_throttled_write_backs_off(server):
    server.failures = itertools.repeat((503, "SlowDown"), 3)
    S3ObjectStore("s3://bucket", OPTIONS | {"endpoint": server.endpoint}).put("a", b"1")
    times = [received_at for path, received_at in server.requests if path == "/bucket/a"]
    assert times[3] - times[2] >= 2


def test_denied_write_names_the_cause_and_is_not_repeated(server):
    server.failures = itertools.repeat((403, "SignatureDoesNotMatch"))
    with pytest.raises(TransientError, match="403, SignatureDoesNotMatch: The cause") as failure:
        S3ObjectStore("s3://bucket", OPTIONS | {"endpoint": server.endpoint}).put("a", b"1")
    assert "TOKEN" not in str(failure.value)
    assert len(server.requests) <= 2, "the second is a hedge"


@pytest.mark.parametrize(
    ("status", "code", "hint"), [(400, "ExpiredToken", "credentials"), (404, "NoSuchBucket", "")]
)
def test_expired_token_and_missing_bucket_are_no_missing_object(server, status, code, hint):
    server.failures = itertools.repeat((status, code))
    with pytest.raises(TransientError, match=f"(?s){code}.*{hint}"):
        S3ObjectStore("s3://bucket", OPTIONS | {"endpoint": server.endpoint}).put("a", b"1")


def test_barriers_can_be_turned_off(server):
    S3ObjectStore("s3://bucket", OPTIONS | {"endpoint": server.endpoint, "write_barriers": False}).put(
        "a", b"1"
    )
    assert {path for path, _ in server.requests} == {"/bucket/a"}


class SlowHandler(BaseHTTPRequestHandler):
    """Sends 20 bytes a second, until the request is repeated."""

    def do_GET(self):
        self.server.requests.append(self.path)
        self.send_response(200)
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", self.date_time_string())
        self.send_header("Content-Length", "300")
        self.end_headers()
        with suppress(ConnectionError):
            for _ in range(300):
                self.wfile.write(b"x")
                time.sleep(0.05 if len(self.server.requests) == 1 else 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="received bytes do not count as progress")
def test_read_that_receives_bytes_is_not_repeated_on_the_same_link(server):
    server.RequestHandlerClass = SlowHandler
    assert len(S3ObjectStore("s3://bucket", OPTIONS | {"endpoint": server.endpoint}).get("a")) == 300
    assert len(server.requests) == 1
