"""Objects in an S3 bucket.

Object stores have long tails, and a paused node holds requests for as long as it is paused. So a slow
request is hedged: it is sent again, to the next endpoint if there are several, and the first answer wins.
Writing an object twice is harmless, because both writes have the same contents.
"""

import random
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

import obstore
from obstore.exceptions import BaseError, NotFoundError
from obstore.store import S3Store

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore, ObjectStoreUnreachableError

ResultT = TypeVar("ResultT")

_ATTEMPT_COUNT = 5
_FIRST_HEDGE_DELAY = 0.5
_EXPECTED_BYTES_PER_SECOND = 20e6
_FIRST_RETRY_DELAY = 0.05
_BARRIER_COUNT = 1024


def _create_client(url: str, options: Mapping[str, Any], endpoint: str | None) -> S3Store:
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
        configured = options.get("endpoint")
        endpoints: list[Any] = configured if isinstance(configured, list) and configured else [configured]
        self._clients = [_create_client(url, options, endpoint) for endpoint in endpoints]
        self._preferred_index = random.randrange(len(self._clients))
        self._needs_barrier = any(endpoint and "amazonaws.com" not in endpoint for endpoint in endpoints)
        self._executor = ThreadPoolExecutor(256)

    def put(self, name: str, data: bytes) -> None:
        def write_barrier(client: S3Store) -> None:
            obstore.put(client, f"barriers/{random.randrange(_BARRIER_COUNT)}", b"1")

        self._request(
            "write", name, len(data), lambda client: obstore.put(client, name, data, use_multipart=False)
        )
        if self._needs_barrier:
            # MinIO syncs an object's contents but not the rename that publishes it. The next write's sync
            # commits the file system's journal, and the rename with it.
            self._request("write", name, 0, write_barrier)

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

    def delete(self, names: Sequence[str]) -> None:
        if names:
            self._request("delete", names[0], 100 << 20, lambda client: obstore.delete(client, list(names)))

    def _request(self, action: str, name: str, size: int, send: Callable[[S3Store], ResultT]) -> ResultT:
        """Return the first successful result of `send`. `size` is the transfer that the delays allow for.

        A missing object is tried again too: a MinIO node that has just restarted denies for up to a
        second that recent objects exist.
        """
        pending: dict[Future[ResultT], int] = {}
        first_index, error, is_missing = self._preferred_index, None, False
        for attempt in range(_ATTEMPT_COUNT):
            index = (first_index + attempt) % len(self._clients)
            pending[self._executor.submit(send, self._clients[index])] = index
            hedge_delay = (_FIRST_HEDGE_DELAY + size / _EXPECTED_BYTES_PER_SECOND) * 2**attempt
            finished, _ = wait(pending, hedge_delay, FIRST_COMPLETED)
            for future in finished:
                index = pending.pop(future)
                try:
                    result = future.result()
                except (BaseError, OSError) as failure:
                    error = failure
                    is_missing |= isinstance(failure, NotFoundError | FileNotFoundError)
                else:
                    self._preferred_index = index
                    return result
            if finished and attempt + 1 < _ATTEMPT_COUNT:
                time.sleep(_FIRST_RETRY_DELAY * 2**attempt)
        if is_missing and not pending:
            raise ObjectNotFoundError(f"cannot {action} the object {name}: it does not exist") from error
        if error is None:
            raise ObjectStoreUnreachableError(f"cannot {action} the object {name}: the store does not answer")
        raise TransientError(f"cannot {action} the object {name}: {str(error).splitlines()[0]}") from error
