"""Rate-limited access to the files of one Delta table, on a local disk or in an object store."""

import hashlib
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import duckdb
import msgspec
import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, DeltaProtocolError, TableNotFoundError
from deltalake.fs import DeltaStorageHandler
from pyarrow.fs import FileSelector, FileType

from crossfeed.config.sources import DeltaConfig
from crossfeed.model.errors import ConfigError, DataError, LogGapError, TransientError
from crossfeed.sources.base import ShardContext
from crossfeed.sources.rate_limit import ResultT, ThrottledError

_DEFAULT_CLIENT_OPTIONS = {"connect_timeout": "5s", "read_timeout": "5s", "timeout": "5m", "max_retries": "1"}
_FINGERPRINT_BYTE_COUNT = 512
_ACCESS_DENIED_PATTERN = re.compile(r"403 Forbidden|401 Unauthorized|Permission denied|necessary privileges")
_THROTTLING_PATTERN = re.compile(r"503 Service Unavailable|429 Too Many Requests|<Code>SlowDown")
_INVALID_OPTION_PATTERN = re.compile(r"Generic Config error|URL scheme is not allowed")
_UNDECODABLE_LOG_PATTERN = re.compile(r"Kernel error: (Unsupported|Json error)")
_ANSI_ESCAPE_PATTERN = re.compile(r"\x1b\[[\d;]*m")


class TableDirectory:
    """The directory `name` under the shard's URL. Construction does no I/O."""

    def __init__(self, context: ShardContext[DeltaConfig], name: str) -> None:
        self.name = name
        self.label = f"{context.label}: table {name!r}"
        self.parent_url = context.url.rstrip("/") or "/"
        self.url = f"{self.parent_url}/{name}"
        self.context = context
        self._configured_options = context.config.storage_options
        configured_keys = {key.lower().removeprefix("aws_") for key in self._configured_options}
        self._options = self._configured_options | {
            key: value for key, value in _DEFAULT_CLIENT_OPTIONS.items() if key not in configured_keys
        }

    @cached_property
    def _handler(self) -> DeltaStorageHandler:
        return self._create_handler(self.url)

    def _create_handler(self, url: str) -> DeltaStorageHandler:
        # The handler would create a missing local directory.
        if "://" not in url and not Path(url).is_dir():
            raise FileNotFoundError(f"directory {url} does not exist")
        return DeltaStorageHandler(url, self._options)

    def send_request(self, request: Callable[[], ResultT]) -> ResultT:
        """Call the library within the query budget, and again while the store throttles it."""

        def detect_throttling() -> ResultT:
            try:
                return request()
            except (OSError, DeltaError) as error:
                if _THROTTLING_PATTERN.search(text := self._format_error(error)):
                    raise ThrottledError(f"{self.label}: the store is throttling requests: {text}") from None
                raise

        return self.context.send_request(detect_throttling)

    def list_siblings(self) -> list[str]:
        """Return the names of all directories under the shard's URL."""
        handler = self._create_handler(self.parent_url)
        entries = self.send_request(lambda: handler.get_file_info_selector(FileSelector("")))
        return sorted(entry.base_name for entry in entries if entry.type == FileType.Directory)

    def load_table(self, version: int | None = None) -> DeltaTable:
        """Load the table at `version`, or at its head."""
        return self.send_request(lambda: DeltaTable(self.url, version, self._options))

    def open_file(self, uri: str) -> pa.PythonFile:
        """Open a file that the log names by `uri`."""
        path = unquote(uri)
        if re.match(r"[a-z][a-z\d+.-]*:/|/", uri):
            raise DataError(
                f"{self.label} refers to the file {path} by an absolute path, as a shallow clone does",
                "Capture the original table, or a deep clone of it.",
            )
        file = self.send_request(lambda: self._handler.open_input_file(path))
        return pa.PythonFile(_RateLimitedFile(file, self), "r")

    def open_commit(self, version: int) -> pa.PythonFile:
        return self.open_file(f"_delta_log/{version:020}.json")

    def has_commit(self, version: int) -> bool:
        try:
            self.open_commit(version)
        except FileNotFoundError:
            return False
        return True

    def fetch_fingerprint(self, version: int) -> str | None:
        """Return a hash that identifies the commit, or None if its file is missing.

        A commit file starts with a timestamp, a table id or a unique file name.
        """
        try:
            file = self.open_commit(version)
            prefix = file.read(min(file.size(), _FINGERPRINT_BYTE_COUNT))
        except FileNotFoundError:
            return None
        return f"{file.size()}:{hashlib.sha256(prefix).hexdigest()[:16]}"

    def find_last_version(self, version: int) -> int:
        """Return the last of the consecutive commits after `version`, by exponential search."""
        step = 1
        while self.has_commit(version + step):
            version, step = version + step, step * 2
        while step := step // 2:
            if self.has_commit(version + step):
                version += step
        return version

    @contextmanager
    def translate_errors(self) -> Iterator[None]:
        """Replace the exceptions of the libraries by those of the connector interface."""
        try:
            yield
        except (FileNotFoundError, TableNotFoundError) as error:
            raise LogGapError(
                f"{self.label} lacks a file that capture needs, because VACUUM, log cleanup or a deletion "
                f"removed it: {self._format_error(error)}",
                "Keep the table's retention periods longer than any outage.",
            ) from None
        except (
            pa.ArrowException,
            duckdb.DataError,
            duckdb.InvalidInputException,
            msgspec.DecodeError,
            DeltaProtocolError,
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
            if _UNDECODABLE_LOG_PATTERN.search(text):
                raise DataError(f"{self.label} has a log that cannot be decoded: {text}") from None
            raise TransientError(f"{self.label} cannot be read: {text}") from None

    def _format_error(self, error: Exception) -> str:
        text = " ".join(_ANSI_ESCAPE_PATTERN.sub("", str(error)).replace("↳", "").split())
        for key, value in self._configured_options.items():
            if value and re.search("secret|token|password", key, re.IGNORECASE):
                text = text.replace(value, "***")
        return text[:500]


class _RateLimitedFile:
    """A file for `pyarrow.PythonFile` that counts each read as one request."""

    def __init__(self, file: pa.PythonFile, directory: TableDirectory) -> None:
        self._file = file
        self._directory = directory

    def read(self, byte_count: int | None = None) -> bytes:
        data = self._directory.send_request(lambda: self._file.read(byte_count))
        self._directory.context.record_bytes(len(data))
        return data

    def __getattr__(self, name: str) -> Any:
        if name == "read_buffer":
            raise AttributeError(name)
        return getattr(self._file, name)
