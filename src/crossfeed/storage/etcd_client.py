"""Requests to etcd's JSON gateway: failover between members, TLS, authentication and the types of errors."""

import json
import random
import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import urllib3

from crossfeed.config.pipeline import MetadataConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.metadata_store import MetadataRefusedError

_TIMEOUT = urllib3.Timeout(connect=1.0, read=1.5)
_AUTHENTICATION_TIMEOUT = urllib3.Timeout(connect=1.0, read=10.0)  # etcd checks the password with bcrypt.
_STREAM_TIMEOUT = urllib3.Timeout(connect=1.0, read=10.0)
_SLOW_RESPONSE_SECONDS = 0.15
_INVALID_ARGUMENT, _PERMISSION_DENIED, _UNAUTHENTICATED = 3, 7, 16
_ACCESS_HINT = "Check the credentials in [metadata], and that the user may read and write metadata.prefix."
_QUOTA_HINT = (
    "Run `etcdctl compact` with the current revision, `etcdctl defrag --cluster` and `etcdctl alarm disarm`. "
    "Then enable etcd's auto-compaction, since it may deny compaction to metadata.user."
)


class Credentials(NamedTuple):
    name: str
    password: str


class _ResponseError(Exception):
    """etcd's error, with its gRPC status `code`. The gateway's own errors are plain text."""

    def __init__(self, response: urllib3.BaseHTTPResponse) -> None:
        try:
            body = response.json()
            self.code, message = body["code"], body["message"]
        except (ValueError, KeyError, TypeError):
            self.code = _INVALID_ARGUMENT if response.status == 400 else None
            message = response.data.decode(errors="replace").strip()[:200]
        super().__init__(message)

    @property
    def needs_new_token(self) -> bool:
        return self.code == _UNAUTHENTICATED or str(self).endswith(
            ("user name is empty", "revision of auth store is old")
        )

    @property
    def exceeds_limit(self) -> bool:
        return any(text in str(self) for text in ("too large", "larger than max", "too many operations"))


def create_tls_context(config: MetadataConfig) -> ssl.SSLContext | None:
    if not (config.tls_ca_file or config.tls_certificate_file):
        return None
    try:
        context = ssl.create_default_context(cafile=config.tls_ca_file)
        if config.tls_certificate_file:
            context.load_cert_chain(config.tls_certificate_file, config.tls_key_file)
    except OSError as error:
        raise ConfigError(f"cannot load the TLS files in [metadata]: {error}") from None
    return context


class EtcdClient:
    """Thread-safe. It authenticates when etcd asks for that, so tokens may expire at any time."""

    def __init__(
        self, urls: Sequence[str], credentials: Credentials | None, tls_context: ssl.SSLContext | None
    ) -> None:
        self._endpoints = [url.replace("etcd", "http", 1).rstrip("/") for url in urls]
        self._endpoint_index = random.randrange(len(urls))
        self._credentials = credentials
        self._headers: dict[str, str] = {}
        self._pool = urllib3.PoolManager(maxsize=64, retries=False, ssl_context=tls_context)

    def send_request(self, path: str, body: dict[str, Any], is_idempotent: bool) -> dict[str, Any]:
        """Return the response. A member that fails or is slow is left, with a retry if `is_idempotent`."""
        for _ in range(len(self._endpoints) if is_idempotent else 1):
            index, started_at = self._endpoint_index, time.monotonic()
            try:
                response = self._send_authenticated(self._endpoints[index], path, body)
                if time.monotonic() - started_at > _SLOW_RESPONSE_SECONDS:
                    self._endpoint_index = (index + 1) % len(self._endpoints)
                return response
            except _ResponseError as error:
                cause, refusal = str(error), f"etcd at {self._endpoints[index]} refused a request: {error}"
                if error.exceeds_limit:
                    hint = "Give etcd at least its default --max-request-bytes and --max-txn-ops."
                    raise MetadataRefusedError(refusal, hint) from None
                if cause.endswith("database space exceeded"):
                    raise TransientError(
                        f"etcd at {self._endpoints[index]} is full: {cause}", _QUOTA_HINT
                    ) from None
                if error.code in (_INVALID_ARGUMENT, _PERMISSION_DENIED):
                    raise MetadataRefusedError(refusal, _ACCESS_HINT) from None
            except urllib3.exceptions.HTTPError as error:
                cause = str(error)
            self._endpoint_index = (index + 1) % len(self._endpoints)
        raise TransientError(f"etcd at {self._endpoints[index]} is unavailable: {cause}")

    def stream_responses(self, path: str, body: dict[str, Any]) -> Iterator[dict[str, Any]]:
        """Yield the results of a streaming call, until it fails or has long been silent."""
        url = f"{self._endpoints[self._endpoint_index]}/v3/{path}"
        options: dict[str, Any] = {"headers": self._headers, "timeout": _STREAM_TIMEOUT}
        with (
            suppress(urllib3.exceptions.HTTPError, OSError, ValueError, KeyError),
            self._pool.request("POST", url, json=body, preload_content=False, **options) as response,
        ):
            for line in response:
                yield json.loads(line)["result"]

    def _send_authenticated(self, endpoint: str, path: str, body: dict[str, Any]) -> dict[str, Any]:
        try:
            return self._post(f"{endpoint}/v3/{path}", body, self._headers, _TIMEOUT)
        except _ResponseError as error:
            if self._credentials is None or not error.needs_new_token:
                raise
        url = f"{endpoint}/v3/auth/authenticate"
        token = self._post(url, self._credentials._asdict(), {}, _AUTHENTICATION_TIMEOUT)["token"]
        self._headers = {"Authorization": token}
        return self._post(f"{endpoint}/v3/{path}", body, self._headers, _TIMEOUT)

    def _post(
        self, url: str, body: dict[str, Any], headers: dict[str, str], timeout: urllib3.Timeout
    ) -> dict[str, Any]:
        response = self._pool.request("POST", url, json=body, headers=headers, timeout=timeout)
        if response.status != 200:
            raise _ResponseError(response)
        return response.json()
