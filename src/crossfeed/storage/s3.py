"""Objects in an S3 bucket."""

import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import Any

import obstore
from obstore.exceptions import BaseError, NotFoundError

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore

# A MinIO node that has just restarted denies for up to a second that recent objects exist.
_NOT_FOUND_RETRY_DELAYS = (0.1, 0.4, 1.0)


@contextmanager
def _translate_errors(action: str, name: str) -> Iterator[None]:
    try:
        yield
    except (NotFoundError, FileNotFoundError) as error:
        raise ObjectNotFoundError(f"cannot {action} the object {name}: it does not exist") from error
    except (BaseError, OSError) as error:
        raise TransientError(f"cannot {action} the object {name}: {str(error).splitlines()[0]}") from error


class S3ObjectStore(ObjectStore):
    """`options` are obstore's S3 settings."""

    def __init__(self, url: str, options: Mapping[str, Any]) -> None:
        settings = dict(options)
        endpoint = str(settings.get("endpoint", ""))
        client_options = {
            "allow_http": settings.pop("allow_http", endpoint.startswith("http://")),
            "connect_timeout": "2s",
            "timeout": "30s",
        } | settings.pop("client_options", {})
        retry_config = {"max_retries": 3, "retry_timeout": timedelta(seconds=10)}
        settings |= {"client_options": client_options, "retry_config": retry_config}
        try:
            self._store = obstore.store.from_url(url, **settings)
        except BaseError as error:
            raise ConfigError(f"storage.options: {str(error).splitlines()[0]}") from None
        self._needs_barrier = bool(endpoint) and "amazonaws.com" not in endpoint

    def put(self, name: str, data: bytes) -> None:
        with _translate_errors("write", name):
            obstore.put(self._store, name, data, use_multipart=False)
            if self._needs_barrier:
                # MinIO syncs an object's contents but not the rename that publishes it. The next write's
                # sync commits the file system's journal, and the rename with it.
                obstore.put(self._store, f"barriers/{hash(name) % 256}", b"1")

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        for delay in _NOT_FOUND_RETRY_DELAYS:
            with suppress(ObjectNotFoundError):
                return self._read_range(name, offset, size)
            time.sleep(delay)
        return self._read_range(name, offset, size)

    def _read_range(self, name: str, offset: int, size: int | None) -> bytes:
        with _translate_errors("read", name):
            if size is None:
                return bytes(obstore.get(self._store, name).bytes())
            return bytes(obstore.get_range(self._store, name, start=offset, length=size))

    def list_names(self, prefix: str) -> list[str]:
        with _translate_errors("list", prefix):
            return [item["path"] for page in obstore.list(self._store, prefix) for item in page]

    def delete(self, names: Sequence[str]) -> None:
        if names:
            with _translate_errors("delete", names[0]):
                obstore.delete(self._store, list(names))
