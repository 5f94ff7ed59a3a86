"""Read-only access to a catalog, and to the files of its tables, within the query budget."""

import functools
import io
import re
import time
import zlib
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import requests
import sqlalchemy
from pyiceberg import exceptions
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io import FileIO, InputFile, InputStream
from pyiceberg.io.pyarrow import PyArrowFile, PyArrowFileIO
from pyiceberg.serializers import FromInputFile
from pyiceberg.table.metadata import TableMetadata

from crossfeed.config.sources import IcebergConfig
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError, DataError, LogGapError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.lake.stored_file import StoredFile
from crossfeed.sources.rate_limit import ResultT, ThrottledError

Context = ShardContext[IcebergConfig]

_TIMEOUT_SECONDS = 10
_CONNECTION_LIFETIME_SECONDS = 5.0
_LOAD_THREAD_COUNT = 8
_DEFAULT_OPTIONS = {"snapshot-loading-mode": "refs", "s3.connect-timeout": "5", "s3.request-timeout": "10"}
_REST_SCHEMES = ("http://", "https://")
_URL_HINT = "Write a REST catalog's http(s):// URL, sqlite:////ABSOLUTE/PATH, or postgresql+psycopg://USER:PASSWORD@HOST/DATABASE."
_LOCATION_QUERY = sqlalchemy.text(
    "SELECT table_name, metadata_location FROM iceberg_tables "
    "WHERE catalog_name = :catalog AND table_namespace = :namespace AND table_name IN :names"
).bindparams(sqlalchemy.bindparam("names", expanding=True))
_ACCESS_DENIED_PATTERN = re.compile("ACCESS_DENIED|INVALID_ACCESS_KEY|SIGNATURE_DOES_NOT|Permission denied")
_THROTTLING_PATTERN = re.compile("SLOW_DOWN|THROTTLING|RESTError 429")


class MissingFileError(LogGapError):
    """A file of a snapshot has been removed."""


class _RestCatalog(RestCatalog):
    """The library sets no timeout, and would import any class that a table's properties name."""

    def _config_headers(self, session: requests.Session) -> None:
        """Each new session is passed here before it requests its first token."""
        super()._config_headers(session)
        session.request = functools.partial(session.request, timeout=_TIMEOUT_SECONDS)  # type: ignore[method-assign]

    def _load_file_io(self, properties: Any = None, location: str | None = None) -> FileIO:
        return _create_file_io(self.properties | (properties or {}))


@dataclass(frozen=True)
class CatalogTable:
    """One version of a table's metadata, and the access to its files."""

    catalog: "Catalog"
    name: str
    metadata_location: str
    metadata: TableMetadata
    file_io: FileIO

    @property
    def label(self) -> str:
        return f"{self.catalog.context.label}: table {self.name!r}"

    def open_file(self, location: str) -> StoredFile:
        if _is_local(location) and not _is_local(self.metadata_location):
            raise DataError(f"{self.label} is in an object store, but refers to the local file {location}")
        return self.catalog.open_file(self.file_io, location)

    def fetch_file(self, location: str) -> InputFile:
        return _FetchedFile(location, self.open_file(location))

    def fetch_modification_time(self, location: str) -> int:
        """Return it in nanoseconds, on the clock of the file's store."""
        file = self.file_io.new_input(location)
        assert isinstance(file, PyArrowFile)
        return self.catalog.send_request(file._file_info).mtime_ns


class _FetchedFile(InputFile):
    """A whole file in memory, for the library's parsers."""

    def __init__(self, location: str, file: StoredFile) -> None:
        super().__init__(location)
        self._content = file.fetch_range(0, file.size)

    def __len__(self) -> int:
        return len(self._content)

    def exists(self) -> bool:
        return True

    def open(self, seekable: bool = True) -> InputStream:
        return io.BytesIO(self._content)


class Catalog:
    """The configured namespace of the catalog at the shard's URL. Construction does no I/O."""

    def __init__(self, context: Context) -> None:
        self.context = context
        self._options = _DEFAULT_OPTIONS | context.config.catalog_options
        self._namespace = tuple(context.config.namespace.split("."))
        self._tables: dict[str, CatalogTable] = {}
        self._connected_at = time.monotonic()

    @property
    def has_atomic_readings(self) -> bool:
        """Whether `load_tables` returns the versions of one moment."""
        return not self.context.url.startswith(_REST_SCHEMES)

    def list_table_names(self) -> list[str]:
        with self.translate_errors():
            return sorted(
                item[-1] for item in self.send_request(lambda: self._client.list_tables(self._namespace))
            )

    def load_table(self, name: str) -> CatalogTable:
        """Return the current version. It is the previous result if the table has not changed."""
        return self._load_version(name, self._start_reading([name]))

    def load_tables(self, names: Collection[str]) -> dict[str, CatalogTable | ConfigError]:
        """Like `load_table` for each name, but return the errors that concern only one table."""

        def load_or_fail(name: str) -> CatalogTable | ConfigError:
            try:
                return self._load_version(name, locations)
            except MissingFileError as error:  # Later commits have removed the metadata file.
                raise TransientError(error.message) from None
            except (ConfigError, DataError) as error:
                return ConfigError(error.message, error.hint)

        try:
            locations = self._start_reading(names)
        except (ConfigError, DataError) as error:
            return dict.fromkeys(names, ConfigError(error.message, error.hint))
        thread_count = 0 if len(names) < 2 or self.has_atomic_readings else _LOAD_THREAD_COUNT
        return dict(zip(names, map_in_threads(load_or_fail, names, thread_count), strict=True))

    def _start_reading(self, names: Collection[str]) -> dict[str, str]:
        """Return a SQL catalog's metadata locations. The library would also parse unchanged metadata."""
        with self.translate_errors():
            client = self._client
            self._close_old_connections(client)
            if isinstance(client, RestCatalog):
                return {}
            parameters = {
                "catalog": client.name,
                "namespace": self.context.config.namespace,
                "names": [*names],
            }

            def fetch_locations() -> dict[str, str]:
                with client.engine.connect() as connection:
                    return {row[0]: row[1] for row in connection.execute(_LOCATION_QUERY, parameters)}

            return self.send_request(fetch_locations)

    def _close_old_connections(self, client: RestCatalog | SqlCatalog) -> None:
        """An open connection stays with its server or its SQLite file, wherever the URL leads by now."""
        is_file = self.context.url.startswith("sqlite:")
        if is_file or time.monotonic() - self._connected_at > _CONNECTION_LIFETIME_SECONDS:
            self._connected_at = time.monotonic()
            if isinstance(client, RestCatalog):
                client._session.close()
            else:
                client.engine.pool.dispose()

    def _load_version(self, name: str, locations: dict[str, str]) -> CatalogTable:
        try:
            return self._fetch_table(name, locations.get(name))
        except TypeError as error:  # The library raises it for a column's default that it cannot parse.
            label = f"{self.context.label}: table {name!r}"
            raise DataError(f"{label} has metadata that PyIceberg cannot load: {error}") from None

    def _fetch_table(self, name: str, location: str | None) -> CatalogTable:
        with self.translate_errors():
            client, previous = self._client, self._tables.get(name)
            if isinstance(client, RestCatalog):  # Its reply can renew the credentials for the files.
                loaded = self.send_request(lambda: client.load_table((*self._namespace, name)))
                return CatalogTable(self, name, loaded.metadata_location, loaded.metadata, loaded.io)
            if not location:
                raise exceptions.NoSuchTableError(
                    f"table {self.context.config.namespace}.{name} does not exist"
                )
            if not previous or previous.metadata_location != location:
                metadata = FromInputFile.table_metadata(
                    _FetchedFile(location, self.open_file(self._file_io, location))
                )
                self._tables[name] = CatalogTable(self, name, location, metadata, self._file_io)
            return self._tables[name]

    def open_file(self, file_io: FileIO, location: str) -> StoredFile:
        file = self.send_request(lambda: file_io.new_input(location).open())
        return StoredFile(file, self.context, self.send_request)

    def send_request(self, request: Callable[[], ResultT]) -> ResultT:
        def detect_throttling() -> ResultT:
            try:
                return request()
            except (OSError, exceptions.RESTError) as error:
                if _THROTTLING_PATTERN.search(text := self._format_error(error)):
                    raise ThrottledError(f"{self.context.label} is throttling requests: {text}") from None
                raise

        return self.context.send_request(detect_throttling)

    @contextmanager
    def translate_errors(self) -> Iterator[None]:
        """Replace the exceptions of the libraries by those of the connector interface."""
        label = self.context.label
        try:
            yield
        except FileNotFoundError as error:
            raise MissingFileError(
                f"{label} lacks a file that capture needs, as after the expiry of its snapshot: "
                f"{self._format_error(error)}",
                "Keep snapshots for longer than any outage.",
            ) from None
        except ImportError as error:  # The library imports optional packages at their first use.
            raise ConfigError(f"{label} needs a package: {self._format_error(error)}") from None
        except (exceptions.NoSuchTableError, exceptions.NoSuchNamespaceError) as error:
            hint = "Check the source's catalog and namespace, and that the table exists."
            raise ConfigError(f"{label}: {self._format_error(error)}", hint) from None
        except (exceptions.ForbiddenError, exceptions.UnauthorizedError, exceptions.OAuthError) as error:
            hint = "Set credential or token in catalog_options, and let that principal read the tables."
            raise ConfigError(
                f"{label}: the catalog denies access: {self._format_error(error)}", hint
            ) from None
        except (
            OSError,
            exceptions.RESTError,
            sqlalchemy.exc.SQLAlchemyError,
            duckdb.OperationalError,
        ) as error:
            text = self._format_error(error)
            if isinstance(error, PermissionError) or _ACCESS_DENIED_PATTERN.search(text):
                hint = "Grant permission to read the table's files, or correct catalog_options."
                raise ConfigError(f"{label}: access is denied: {text}", hint) from None
            raise TransientError(f"{label} cannot be read: {text}") from None
        except (
            pa.ArrowException,
            duckdb.DataError,
            exceptions.ValidationError,
            exceptions.ResolveError,
            ValueError,
            EOFError,
            zlib.error,
        ) as error:
            raise DataError(
                f"{label} has a file that cannot be decoded: {self._format_error(error)}"
            ) from None

    @functools.cached_property
    def _file_io(self) -> FileIO:
        return _create_file_io(self._options)

    @functools.cached_property
    def _client(self) -> RestCatalog | SqlCatalog:
        url, name = self.context.url, self.context.config.catalog
        if url.startswith(_REST_SCHEMES):
            client = _RestCatalog(name, **self._options | {"uri": url})
            client._session.hooks["response"].append(
                lambda reply, **_: self.context.record_bytes(len(reply.content))
            )
            return client
        if url.startswith("sqlite:////"):
            if not Path(path := url.removeprefix("sqlite:///")).is_file():  # The driver would create it.
                raise ConfigError(f"{self.context.label}: the catalog {path} does not exist", _URL_HINT)
        elif not url.startswith("postgresql+psycopg://"):
            raise ConfigError(f"{self.context.label}: the URL is not that of a supported catalog", _URL_HINT)
        return SqlCatalog(name, **self._options | {"uri": url, "init_catalog_tables": "false"})

    def _format_error(self, error: Exception) -> str:
        text = " ".join(str(error).split())
        secrets = [
            value
            for key, value in self._options.items()
            if re.search("secret|token|credential|password", key)
        ]
        for secret in filter(None, secrets + re.findall(r"//[^:/]*:(.+)@", self.context.url)):
            text = text.replace(secret, "***")
        return text[:500]


def _create_file_io(options: dict[str, str]) -> FileIO:
    """Without a region, the library asks Amazon for it, even if there is another endpoint."""
    has_other_endpoint = "s3.endpoint" in options and "client.region" not in options
    defaults = {"s3.region": "us-east-1"} if has_other_endpoint else {}
    return PyArrowFileIO(
        defaults | {key: value for key, value in options.items() if not key.endswith("-impl")}
    )


def _is_local(location: str) -> bool:
    return location.startswith("file:") or "://" not in location
