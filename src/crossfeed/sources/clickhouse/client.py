"""Rate-limited queries over ClickHouse's HTTP interface, with Arrow results."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, cast
from urllib.parse import parse_qsl, unquote, urlsplit

import clickhouse_connect
import pyarrow as pa
from clickhouse_connect.driver.binding import format_str
from clickhouse_connect.driver.exceptions import ClickHouseError, ProgrammingError
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError

from crossfeed.config.sources import ClickHouseConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.rate_limit import ResultT, ThrottledError
from crossfeed.storage.temporary_files import open_temporary_file

SERVER_ID = "concat('server ', toString(serverUUID()))"

_MAX_QUERY_BYTES = 4 << 20
_QUERY_SETTINGS = {
    # Reads ReplacingMergeTree and the other merging engines as if all parts were merged.
    "final": 1,
    # Without it, a query sees a mutation in some parts and not in others.
    "apply_mutations_on_fly": 1,
    # Both scans of the diff query read the same parts.
    "enable_shared_storage_snapshot_in_query": 1,
    # A limit in the user's profile must fail a query, since a shortened scan has a consistent checksum.
    **{
        f"{name}_overflow_mode": "throw"
        for name in ("read", "timeout", "result", "group_by", "sort", "set", "join", "distinct", "transfer")
    },
    "read_overflow_mode_leaf": "throw",
    "use_query_cache": 0,
    "join_use_nulls": 0,
    "max_query_size": _MAX_QUERY_BYTES,
    "output_format_arrow_compression_method": "zstd",
    "output_format_arrow_low_cardinality_as_dictionary": 0,
    # Strings are arbitrary bytes. They are validated when they are cast to text.
    "output_format_arrow_string_as_string": 0,
}
_CLIENT_OPTIONS: dict[str, Any] = {
    "client_name": "crossfeed",
    "compress": False,
    "connect_timeout": 10,
    # While a query runs, the server sends a progress header every 10 seconds.
    "send_receive_timeout": 15,
    "query_retries": 0,
    "autogenerate_session_id": False,
    "dedicated_pool": True,
}
_URL_PARAMETERS = (
    "user",
    "password",
    "database",
    "secure",
    "verify",
    "ca_cert",
    "client_cert",
    "client_cert_key",
    "connect_timeout",
    "send_receive_timeout",
    "replica_tag",
)
_NATIVE_PROTOCOL_PORTS = (9000, 9440)
_URL_HINT = (
    "Use the HTTP interface: http://USER:PASSWORD@HOST:8123/DATABASE, or https:// with port 8443. "
    "Percent-encode special characters in the password."
)
ONE_REPLICA_HINT = (
    "Point it at one replica. On ClickHouse Cloud, use a service with one replica, or turn on replica-aware "
    "routing and add replica_tag=crossfeed to the URL"
)
_CREDENTIALS_HINT = "Correct the user name and password in urls."
_SETTINGS_HINT = "Use a recent ClickHouse release, and a user whose readonly setting is 0 or 2."
_TOO_MANY_SIMULTANEOUS_QUERIES = 202
_HINTS_BY_ERROR_CODE = {
    81: "Correct the database name in urls.",
    115: _SETTINGS_HINT,
    164: _SETTINGS_HINT,
    192: _CREDENTIALS_HINT,
    193: _CREDENTIALS_HINT,
    194: _CREDENTIALS_HINT,
    452: _SETTINGS_HINT,
    497: "Run: GRANT SELECT ON DATABASE.TABLE TO USER",
    516: _CREDENTIALS_HINT,
}


class QueryError(TransientError):
    """The server has answered a query with an error, so it may still answer those of other tables."""


class Client:
    """A connection pool that several threads may use.

    Attributes:
        server_condition: True in SQL, but fails its query on any other server than `server_id`. As a scalar
            subquery, it is evaluated even if the query reads no row.
    """

    def __init__(self, context: ShardContext[ClickHouseConfig], server_id: str = "") -> None:
        self.label = context.label
        message = format_str(f"the URL has led to another replica than {server_id}. {ONE_REPLICA_HINT}")
        guard = f"(SELECT throwIf({SERVER_ID} != {format_str(server_id)}, {message})) = 0"
        self.server_condition = guard if server_id else "true"
        self._context = context
        options = _parse_url(context.url, self.label)
        self._client = self._send_request(
            lambda: clickhouse_connect.get_client(**(_CLIENT_OPTIONS | options))
        )
        self._check_settings()

    def close(self) -> None:
        self._client.close()

    def fetch_table(self, query: str) -> pa.Table:
        """Return a result that fits in memory."""
        with self.spool_result(query) as result:
            return result.read_all()

    @contextmanager
    def spool_result(self, query: str) -> Iterator[pa.ipc.RecordBatchFileReader]:
        """Download a result to a temporary file, so that a slow consumer does not hold up the server."""
        with open_temporary_file() as file:
            settings = {**_QUERY_SETTINGS, "wait_end_of_query": 1}
            settings["max_query_size"] = max(_MAX_QUERY_BYTES, 2 * len(query.encode()))
            body = self._send_request(lambda: self._client.raw_stream(query, None, settings, "Arrow"))
            headers = cast(BaseHTTPResponse, body).headers.items()
            self._context.record_bytes(
                len("HTTP/1.1 200 OK\r\n\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers))
            )
            with self._translate_errors(), body:
                while data := cast(BinaryIO, body).read(1 << 20):
                    self._context.record_bytes(file.write(data))
            try:
                # Only a complete result has the footer.
                result = pa.ipc.open_file(file)
            except (pa.ArrowInvalid, OSError):
                file.seek(max(0, file.seek(0, os.SEEK_END) - 500))
                tail = file.read().decode(errors="replace")
                raise TransientError(
                    f"{self.label}: a query result is incomplete. It ends: {tail!r}"
                ) from None
            yield result

    def _send_request(self, request: Callable[[], ResultT]) -> ResultT:
        return self._context.send_request(self._translate_errors()(request))

    def _check_settings(self) -> None:
        """Refuse a server that cannot apply a setting, which the driver might otherwise omit."""
        for name, value in _QUERY_SETTINGS.items():
            setting = self._client.server_settings.get(name)
            if setting is None or (setting.readonly and setting.value != str(value)):
                self.close()
                problem = "the server does not have" if setting is None else "the user may not change"
                raise ConfigError(f"{self.label}: {problem} the setting {name}", _SETTINGS_HINT)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (ClickHouseError, HTTPError, OSError) as error:
            message = f"{self.label}: {str(error)[:1000]}"
            code = getattr(error, "code", None) or 0
            if code == _TOO_MANY_SIMULTANEOUS_QUERIES:
                raise ThrottledError(message) from None
            if hint := _HINTS_BY_ERROR_CODE.get(code):
                raise ConfigError(message, hint) from None
            if isinstance(error, ProgrammingError):
                raise ConfigError(message, _URL_HINT) from None
            raise (QueryError if code else TransientError)(message) from None


def list_batches(result: pa.ipc.RecordBatchFileReader) -> Iterator[pa.Table]:
    """Yield each batch of a spooled `result`."""
    return (pa.table(result.get_batch(index)) for index in range(result.num_record_batches))


def _parse_url(url: str, label: str) -> dict[str, Any]:
    """Return the driver's options. Errors quote no part of `url`, which may hold a password anywhere."""
    try:
        parts = urlsplit(url)
        port = parts.port
        is_valid = parts.scheme in ("http", "https", "clickhouse") and parts.hostname and not parts.fragment
    except ValueError:
        is_valid = False
    if not is_valid or port in _NATIVE_PROTOCOL_PORTS or "@" in parts.path:
        raise ConfigError(f"{label}: the URL is not that of a ClickHouse HTTP interface", _URL_HINT)
    parameters = dict(parse_qsl(parts.query, keep_blank_values=True))
    if not parameters.keys() <= set(_URL_PARAMETERS):
        raise ConfigError(
            f"{label}: the URL has an unknown parameter", f"The parameters are: {', '.join(_URL_PARAMETERS)}."
        )
    tag = parameters.pop("replica_tag", "")
    return {
        "headers": {"X-ClickHouse-Replica-Tag": tag} if tag else None,
        "host": parts.hostname,
        "port": port,
        "secure": parts.scheme == "https",
        "username": parameters.pop("user", unquote(parts.username or "default")),
        "password": unquote(parts.password or ""),
        "database": unquote(parts.path.strip("/")) or None,
        **parameters,
    }


def quote_name(name: str) -> str:
    """Quote an identifier for ClickHouse, which treats a backslash as an escape character."""
    return "`" + name.replace("\\", "\\\\").replace("`", "\\`") + "`"
