"""Rate-limited access to the files of one Delta table, on a local disk or in an object store."""

import posixpath
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path, PurePosixPath
from urllib.parse import unquote, urlsplit

import duckdb
import msgspec
import pyarrow as pa
from deltalake.exceptions import DeltaError, TableNotFoundError
from deltalake.fs import DeltaStorageHandler
from pyarrow.fs import FileSelector, FileType

from crossfeed.config.sources import DeltaConfig
from crossfeed.model.errors import ConfigError, DataError, LogGapError, TransientError
from crossfeed.model.names import match_name
from crossfeed.sources.context import ShardContext
from crossfeed.sources.lake.stored_file import StoredFile
from crossfeed.sources.rate_limit import ResultT, ThrottledError

_DEFAULT_CLIENT_OPTIONS = {"connect_timeout": "5s", "read_timeout": "5s", "timeout": "5m", "max_retries": "1"}
_RESPONSE_HEADER_BYTE_COUNT = 590  # The library does not expose headers. MinIO's take 540 to 630 bytes.
_LISTING_ENTRY_BYTE_COUNT = 240
_LISTING_PAGE_SIZE = 1000
_ACCESS_DENIED_PATTERN = re.compile(r"403 Forbidden|401 Unauthorized|Permission denied|necessary privileges")
_THROTTLING_PATTERN = re.compile(r"503 Service Unavailable|429 Too Many Requests|<Code>SlowDown")
_INVALID_OPTION_PATTERN = re.compile(r"Generic Config error|URL scheme is not allowed")
_ANSI_ESCAPE_PATTERN = re.compile(r"\x1b\[[\d;]*m")


class MissingFileError(LogGapError):
    """A file that the log names has been removed."""


class TableDirectory:
    """The directory `name` under the shard's URL. Construction does no I/O."""

    def __init__(self, context: ShardContext[DeltaConfig], name: str) -> None:
        self.name = name
        self.label = f"{context.label}: table {name!r}"
        self.parent_url = context.url.rstrip("/") or "/"
        self.url = f"{self.parent_url}/{name}"
        self.context = context
        section = context.config.tables.get(match_name(name, context.config.tables) or "")
        self.partition_time_zone = (section.partition_time_zone if section else None) or ""
        self._configured_options = context.config.storage_options
        self._is_remote = self.url.startswith(("s3://", "s3a://"))
        self._opened_location: str | None = None
        configured_keys = {key.lower().removeprefix("aws_") for key in self._configured_options}
        self._options = self._configured_options | {
            key: value for key, value in _DEFAULT_CLIENT_OPTIONS.items() if key not in configured_keys
        }

    @cached_property
    def _handler(self) -> DeltaStorageHandler:
        location = self.resolve_location()
        handler, self._opened_location = self._create_handler(self.url), location
        return handler

    @cached_property
    def _parent_handler(self) -> DeltaStorageHandler:
        return self._create_handler(self.parent_url)

    def _create_handler(self, url: str) -> DeltaStorageHandler:
        # The handler would create a missing local directory.
        if "://" not in url and not Path(url).is_dir():
            raise FileNotFoundError(f"directory {url} does not exist")
        return DeltaStorageHandler(url, self._options)

    def send_request(self, request: Callable[[], ResultT]) -> ResultT:
        """Call the library within the query budget, and again while the store throttles it."""

        def detect_throttling() -> ResultT:
            self.context.record_bytes(_RESPONSE_HEADER_BYTE_COUNT * self._is_remote)
            try:
                return request()
            except (OSError, DeltaError) as error:
                if _THROTTLING_PATTERN.search(text := self._format_error(error)):
                    raise ThrottledError(f"{self.label}: the store is throttling requests: {text}") from None
                raise

        return self.context.send_request(detect_throttling)

    def resolve_location(self) -> str:
        """Return one text for all spellings of the directory's URL."""
        if self._is_remote:
            return str(_normalize_uri(self.url))
        return str(Path(unquote(urlsplit(self.url).path) if "://" in self.url else self.url).resolve())

    def check_location(self) -> None:
        """Raise `TransientError` if a symbolic link has been changed. The library follows one only once."""
        if self._opened_location not in (None, location := self.resolve_location()):
            raise TransientError(
                f"{self.label} is now in {location}, and no longer in {self._opened_location}"
            )

    def list_siblings(self) -> list[str]:
        """Return the names of all directories under the shard's URL."""
        handler = self._parent_handler
        entries = self.send_request(lambda: handler.get_file_info_selector(FileSelector("")))
        return sorted(entry.base_name for entry in entries if entry.type == FileType.Directory)

    def list_log(self) -> list[str]:
        """Return the names in `_delta_log`."""
        selector = FileSelector("_delta_log", allow_not_found=True)
        entries = self.send_request(lambda: self._handler.get_file_info_selector(selector))
        for _ in range(len(entries) // _LISTING_PAGE_SIZE):
            self.context.charge_request()
        self.context.record_bytes(len(entries) * _LISTING_ENTRY_BYTE_COUNT * self._is_remote)
        return [entry.base_name for entry in entries]

    def open_file(self, uri: str) -> StoredFile:
        """Open a file that the log names by `uri`."""
        path, handler = posixpath.normpath(unquote(uri)), self._handler
        if re.match(r"[a-z][a-z\d+.-]*:/|/", uri):
            # The log must not direct this process's credentials to files that the source does not include.
            is_url = "://" in self.parent_url
            root = _normalize_uri(self.parent_url if is_url else Path(self.parent_url).absolute().as_uri())
            if not _normalize_uri(uri).is_relative_to(root):
                raise DataError(
                    f"{self.label} refers to the file {unquote(uri)}, which is outside {self.parent_url}",
                    "Capture the original table, or a deep clone of it.",
                )
            path, handler = str(_normalize_uri(uri).relative_to(root)), self._parent_handler
        return StoredFile(
            self.send_request(lambda: handler.open_input_file(path)), self.context, self.send_request
        )

    @contextmanager
    def translate_errors(self) -> Iterator[None]:
        """Replace the exceptions of the libraries by those of the connector interface."""
        try:
            yield
        except (FileNotFoundError, TableNotFoundError) as error:
            raise MissingFileError(
                f"{self.label} lacks a file that capture needs, because VACUUM, log cleanup or a deletion "
                f"removed it: {self._format_error(error)}",
                "Keep the table's retention periods longer than any outage.",
            ) from None
        except (
            pa.ArrowException,
            duckdb.DataError,
            duckdb.InvalidInputException,
            msgspec.DecodeError,
            ValueError,
        ) as error:
            raise DataError(f"{self.label} cannot be decoded: {self._format_error(error)}") from None
        except (OSError, DeltaError, duckdb.OperationalError) as error:
            text = self._format_error(error)
            if _ACCESS_DENIED_PATTERN.search(text):
                raise ConfigError(
                    f"{self.label}: access to {self.url} is denied: {text}",
                    "Grant permission to list and read it, or correct the credentials in storage_options.",
                ) from None
            if _INVALID_OPTION_PATTERN.search(text):
                raise ConfigError(
                    f"{self.label}: storage_options is invalid: {text}",
                    'Correct the value. An http:// endpoint needs allow_http = "true".',
                ) from None
            raise TransientError(f"{self.label} cannot be read: {text}") from None

    def _format_error(self, error: Exception) -> str:
        text = " ".join(_ANSI_ESCAPE_PATTERN.sub("", str(error)).replace("↳", "").split())
        for key, value in self._configured_options.items():
            if value and re.search("secret|token|password", key, re.IGNORECASE):
                text = text.replace(value, "***")
        return text[:500]


def _normalize_uri(uri: str) -> PurePosixPath:
    """Return the scheme, the bucket and the path of the absolute `uri` as one path without `..`."""
    scheme, bucket, path, *_ = urlsplit(uri)
    scheme = {"": "file", "s3a": "s3"}.get(scheme, scheme)
    return PurePosixPath(f"{scheme}:{bucket}", posixpath.normpath(f"/{unquote(path)}").lstrip("/"))
