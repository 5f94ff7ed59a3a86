"""Objects in an S3 bucket.

Object stores have long tails, and a paused node holds requests for as long as it is paused. So a slow
request is hedged: it is sent again, to the next endpoint if there are several, and the first answer wins.
Writing an object twice is harmless, because both writes have the same contents.

When every node loads at once, all requests are slow, and hedging them all would keep the store overloaded.
So hedges have a budget, and a read waits for as long as the store answers any request of this process.
While the store throttles requests, none is hedged, and retries back off for seconds.
"""

import functools
import html
import os
import random
import re
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, as_completed, wait
from typing import Any, TypeVar
from urllib.parse import urlsplit

import obstore
from obstore.exceptions import BaseError, NotFoundError, PermissionDeniedError, UnauthenticatedError
from obstore.store import S3Store

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.object_store import (
    LARGE_PROBE_SIZE,
    ObjectNotFoundError,
    ObjectStore,
    ObjectStoreError,
)

ResultT = TypeVar("ResultT")

_ATTEMPT_COUNT = 5
_FIRST_HEDGE_DELAY = 0.5
_EXPECTED_BYTES_PER_SECOND = 20e6
_FIRST_RETRY_DELAY = 0.05
_FIRST_THROTTLED_DELAY = 0.5
_BARRIER_COUNT = 1024
_HEDGES_PER_SECOND = 2.0
_HEDGE_BURST = 8.0
_SMALL_WRITE_SIZE = 2 << 20
# A write that hangs in MinIO locks its name until the client disconnects, also after it has been given up.
_SMALL_WRITE_TIMEOUT = "20s"
_PROBE_TIMEOUT = "1500ms"
# A node sends each peer its share of an object, and MinIO's sockets buffer 8 MB by default.
_UNBLOCKING_WRITE_SIZE = 32 << 20
_UNBLOCKING_PROBE_NUMBERS = (2, 8, 32, 128)
_STATUS_PATTERN = re.compile(r"status code: (\d{3})")
_CAUSE_PATTERN = re.compile(r"<Code>(.*?)</Code>\s*(?:<Message>(.*?)</Message>)?", re.DOTALL)
_DENIED_HINT = "Check the credentials, their permissions on the bucket, the region and this machine's clock."
_DENIAL_PATTERN = re.compile("<Code>(ExpiredToken|InvalidToken|TokenRefreshRequired)<")


class _HedgeBudget:
    """A token bucket for hedged requests. A hedge that wins is refunded, so only useless ones are limited."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._token_count = _HEDGE_BURST
        self._updated_at = time.monotonic()

    def try_acquire(self) -> bool:
        with self._lock:
            now = time.monotonic()
            available = min(_HEDGE_BURST, self._token_count + (now - self._updated_at) * _HEDGES_PER_SECOND)
            self._token_count, self._updated_at = available - (available >= 1), now
            return available >= 1

    def refund(self) -> None:
        with self._lock:
            self._token_count += 1


def _normalize_options(options: Mapping[str, Any]) -> dict[str, Any]:
    """Return `options` with the endpoint that obstore uses as `endpoint`, by whichever name it was given."""
    aliases = [name for name in options if re.fullmatch("(aws_)?endpoint(_url)?", name, re.IGNORECASE)]
    if len(aliases) > 1:
        raise ConfigError(f"storage.options: {' and '.join(aliases)} are the same option", "Remove one.")
    endpoint = (
        os.environ.get("AWS_ENDPOINT_URL_S3")
        or (aliases and options[aliases[0]])
        or os.environ.get("AWS_ENDPOINT_URL")
        or os.environ.get("AWS_ENDPOINT")
    )
    return {name: value for name, value in options.items() if name not in aliases} | {"endpoint": endpoint}


def _has_durable_writes(endpoint: str | None) -> bool:
    return not endpoint or (urlsplit(endpoint).hostname or "").endswith(
        (".amazonaws.com", ".amazonaws.com.cn", ".r2.cloudflarestorage.com", "storage.googleapis.com")
    )


def _is_http_url(text: str) -> bool:
    try:
        parts = urlsplit(text)
        _ = parts.port  # Raises unless it is absent or a port number.
    except ValueError:
        return False
    return parts.scheme in ("http", "https") and bool(parts.hostname) and not re.search(r"\s", text)


def _create_client(url: str, options: Mapping[str, Any], endpoint: str | None) -> S3Store:
    if endpoint and not _is_http_url(str(endpoint)):  # obstore would panic at the first request.
        raise ConfigError(
            f"an endpoint of {url} is not an HTTP URL", "Write it as http://HOST:PORT or https://HOST:PORT."
        )
    settings = {**options, "endpoint": endpoint} if endpoint else dict(options)
    client_options = {
        "allow_http": settings.pop("allow_http", (endpoint or "").startswith("http://")),
        "connect_timeout": "2s",
        "timeout": "120s",
    } | settings.pop("client_options", {})
    settings |= {"client_options": client_options, "retry_config": {"max_retries": 0}}
    try:
        return S3Store.from_url(url, **settings)
    except BaseError as error:
        raise ConfigError(f"storage.options: {str(error).splitlines()[0]}") from None


class S3ObjectStore(ObjectStore):
    """`options` are obstore's S3 settings, in which `endpoint` may be a list of equivalent endpoints."""

    def __init__(self, url: str, options: Mapping[str, Any]) -> None:
        options = _normalize_options(options)
        write_barriers = options.pop("write_barriers", None)
        configured = options["endpoint"]
        endpoints: list[Any] = configured if isinstance(configured, list) and configured else [configured]
        self._url, self._options, self._endpoints = url, options, endpoints
        self._clients = [_create_client(url, options, endpoint) for endpoint in endpoints]
        self._get_clients = functools.cache(self._create_clients)
        self._preferred_index = random.randrange(len(self._clients))
        is_durable = all(map(_has_durable_writes, endpoints))
        self._needs_barrier = (
            not is_durable if write_barriers is None else str(write_barriers).lower() != "false"
        )
        self._executor = ThreadPoolExecutor(256)
        self._hedge_budget = _HedgeBudget()
        self._last_success_at = 0.0
        self._throttled_until = 0.0
        self._failed_probe_counts = [0] * len(endpoints)
        self._request_start_times: list[float] = []

    def put(self, name: str, data: bytes) -> None:
        self._request(
            "write", name, len(data), lambda client: obstore.put(client, name, data, use_multipart=False)
        )
        if self._needs_barrier:
            # MinIO syncs an object's contents but not the rename that publishes it. The next write's sync
            # commits the file system's journal, and the rename with it.
            self._request("write", name, 0, _write_barrier)

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        def read_range(client: S3Store) -> bytes:
            if size is None:
                return bytes(obstore.get(client, name).bytes())
            return bytes(obstore.get_range(client, name, start=offset, length=size))

        return self._request("read", name, size or 16 << 20, read_range)

    def list_names(self, prefix: str) -> list[str]:
        def list_paths(client: S3Store) -> list[str]:
            return [item["path"] for page in obstore.list(client, prefix) for item in page]

        return self._request("list", prefix, 100 << 20, list_paths)

    def list_directories(self) -> list[str]:
        """List the directories directly below the store's URL."""
        return self._request(
            "list", "", 100 << 20, lambda client: list(obstore.list_with_delimiter(client)["common_prefixes"])
        )

    def delete(self, names: Sequence[str]) -> None:
        if names:
            self._request("delete", names[0], 100 << 20, lambda client: obstore.delete(client, list(names)))

    def get_wait_seconds(self) -> float:
        now = time.monotonic()
        return now - min(self._request_start_times, default=now)

    def probe_writes(self, size: int = 1) -> bool:
        probes = [
            self._executor.submit(_write_barrier, client, size)
            for client in self._get_clients(_PROBE_TIMEOUT)
        ]
        return any(probe.exception() is None for probe in as_completed(probes))

    def unblock_endpoints(self) -> None:
        """In the background, send a large write to each of several endpoints that does not answer a read.

        A MinIO node waits for a paused peer in every read and large write, until a connection to that peer
        has timed out. That needs more data than the peer's kernel accepts. No hedged request helps, since
        all nodes wait (journal/decisions/storage/paused-node.md).
        """
        for index in range(len(self._clients)) if len(self._clients) > 1 else ():
            self._executor.submit(self._unblock_endpoint, index)

    def _unblock_endpoint(self, index: int) -> None:
        """Each probe writes: a large write has no effect on a node that took none before the pause."""
        client = self._get_clients(_PROBE_TIMEOUT)[index]
        try:
            obstore.head(client, _write_barrier(client))
            self._failed_probe_counts[index] = 0
        except BaseError:
            self._failed_probe_counts[index] += 1
            # The store may only be overloaded, so the largest writes become ever rarer.
            if self._failed_probe_counts[index] in _UNBLOCKING_PROBE_NUMBERS:
                client, data = self._get_clients(_SMALL_WRITE_TIMEOUT)[index], bytes(_UNBLOCKING_WRITE_SIZE)
                obstore.put(client, f"barriers/large-{index}", data, use_multipart=False)
            else:
                _write_barrier(client, LARGE_PROBE_SIZE)

    def _create_clients(self, timeout: str) -> list[S3Store]:
        client_options = self._options.get("client_options", {}) | {"timeout": timeout}
        options = {**self._options, "client_options": client_options}
        return [_create_client(self._url, options, endpoint) for endpoint in self._endpoints]

    def _request(self, action: str, name: str, size: int, send: Callable[[S3Store], ResultT]) -> ResultT:
        self._request_start_times.append(started_at := time.monotonic())
        try:
            return self._send_hedged(action, name, size, send)
        except ObjectStoreError:
            self._last_failure_at = time.monotonic()
            raise
        finally:
            self._request_start_times.remove(started_at)

    def _send_hedged(self, action: str, name: str, size: int, send: Callable[[S3Store], ResultT]) -> ResultT:
        """Return the first successful result of `send`. `size` is the transfer that the delays allow for."""
        pending: dict[Future[ResultT], int] = {}
        errors: list[Exception] = []
        hedge_delay = _FIRST_HEDGE_DELAY + size / _EXPECTED_BYTES_PER_SECOND
        first_index, attempt_count = self._preferred_index, 0
        # Concurrent writes of one name contend for its lock, which also blocks the object's readers.
        max_pending_count = 2 if action == "write" else _ATTEMPT_COUNT
        is_small_write = action == "write" and size <= _SMALL_WRITE_SIZE
        clients = self._get_clients(_SMALL_WRITE_TIMEOUT) if is_small_write else self._clients
        started_at = next_attempt_at = time.monotonic()
        while len(errors) < _ATTEMPT_COUNT and sum(map(_is_denied, errors)) < len(clients):
            now = time.monotonic()
            # A write can be blocked by a lock on its name, so its caller should try another name soon.
            may_be_queued = action != "write" and not errors
            waiting_since = max(started_at, self._last_success_at) if may_be_queued else started_at
            if now - waiting_since > hedge_delay * 2**_ATTEMPT_COUNT:
                self._preferred_index = (first_index + 1) % len(self._clients)
                break
            if attempt_count == _ATTEMPT_COUNT and _is_missing(errors) and now >= next_attempt_at:
                break  # The remaining attempts went to an endpoint that does not answer.
            is_due = now >= next_attempt_at and attempt_count < _ATTEMPT_COUNT
            may_hedge = len(pending) < max_pending_count and now >= self._throttled_until
            if is_due and (not pending or (may_hedge and self._hedge_budget.try_acquire())):
                client = clients[(first_index + attempt_count) % len(clients)]
                pending[self._executor.submit(send, client)] = attempt_count
                next_attempt_at = now + hedge_delay * 2 ** (len(pending) - 1)
                attempt_count += 1
            timeout = max(next_attempt_at - now, _FIRST_RETRY_DELAY)
            if not pending:
                time.sleep(timeout)
            for future in wait(pending, timeout, FIRST_COMPLETED).done:
                attempt = pending.pop(future)
                try:
                    result = future.result()
                except (BaseError, OSError) as error:
                    errors.append(error)
                    next_attempt_at = self._schedule_retry(errors)
                    continue
                if pending and attempt > min(pending.values()):
                    self._hedge_budget.refund()
                self._preferred_index = (first_index + attempt) % len(self._clients)
                self._last_success_at = time.monotonic()
                return result
        raise _build_error(action, name, errors)

    def _schedule_retry(self, errors: Sequence[Exception]) -> float:
        """Return the monotonic time of the attempt after `errors`. Other endpoints are tried promptly."""
        excess_count = sum(map(_is_throttled, errors)) - len(self._clients)
        if excess_count < 0:
            return time.monotonic() + _FIRST_RETRY_DELAY * 2 ** (len(errors) - 1)
        retry_at = time.monotonic() + _FIRST_THROTTLED_DELAY * 2**excess_count * random.uniform(1, 1.5)
        self._throttled_until = max(self._throttled_until, retry_at)
        return retry_at


def _write_barrier(client: S3Store, size: int = 1) -> str:
    """Return the name of the object."""
    obstore.put(client, name := f"barriers/{random.randrange(_BARRIER_COUNT)}", bytes(size))
    return name


def _is_missing(errors: Sequence[Exception]) -> bool:
    """Most attempts must agree: a MinIO node that has just rejoined denies that objects exist."""
    missing = [error for error in errors if isinstance(error, NotFoundError | FileNotFoundError)]
    return 2 * sum("<Code>NoSuchBucket<" not in str(error) for error in missing) > _ATTEMPT_COUNT


def _is_denied(error: Exception) -> bool:
    is_refusal = isinstance(error, PermissionDeniedError | UnauthenticatedError)
    return is_refusal or bool(_DENIAL_PATTERN.search(str(error)))


def _is_throttled(error: Exception) -> bool:
    status = _STATUS_PATTERN.search(str(error))
    return status is not None and status[1] in ("429", "503")


def _describe_failure(error: Exception) -> str:
    """Return S3's code and message. The rest of its reply can quote the signed request, with its token."""
    text = str(error).partition("\nDebug source:")[0]
    if (status := _STATUS_PATTERN.search(text)) and (cause := _CAUSE_PATTERN.search(text)):
        return f"HTTP {status[1]}, " + html.unescape(": ".join(filter(None, cause.groups())))
    return " ".join(text.split())[:500]


def _build_error(action: str, name: str, errors: Sequence[Exception]) -> TransientError:
    prefix = f"cannot {action} the object {name}"
    if _is_missing(errors):
        return ObjectNotFoundError(f"{prefix}: it does not exist", name)
    if not errors:
        return ObjectStoreError(f"{prefix}: the store does not answer")
    hint = _DENIED_HINT if _is_denied(errors[-1]) else None
    return ObjectStoreError(f"{prefix}: {_describe_failure(errors[-1])}", hint)
