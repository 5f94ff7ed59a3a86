"""A RESP2 connection that raises only Crossfeed's errors.

The replication stream needs the raw socket, which client libraries do not expose.
"""

import contextlib
import socket
import ssl
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import hiredis

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.keepalive import enable_keepalive
from crossfeed.sources.valkey.urls import URL_HINT, Login

TIMEOUT_SECONDS = 10.0
_ACL_COMMANDS = (
    "+psync +replconf +info +select +dbsize +scan +type +multi +exec +hget +hmget +hlen +mget +eval_ro "
    "+command|info +cluster|nodes +asking"
)

# hiredis moves its unread buffer after every kilobyte that it parses, so large reads are slower.
_RECEIVE_SIZE = 16384

Request = tuple[bytes | str | int, ...]

encode_command: Callable[[Any], bytes] = hiredis.pack_command


class Connection:
    """An authenticated connection to the URL's database. Only `close` may be called concurrently."""

    def __init__(
        self, context: ShardContext, address: Address, login: Login, timeout: float = TIMEOUT_SECONDS
    ) -> None:
        self.address = address
        self.login = login
        self.label = f"{context.label} ({address})"
        self._timeout = timeout
        self._context = context
        self.open()

    def open(self) -> None:
        """Connect. May be called again after `close`."""
        address, login = self.address, self.login
        self._reader = hiredis.Reader()
        with self._translate_errors():
            self._socket = socket.create_connection(address, self._timeout)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            enable_keepalive(self._socket)
            if login.tls_context:
                self._socket = login.tls_context.wrap_socket(self._socket, server_hostname=address.host)
        try:
            self._authenticate()
            self._select_database()
        except CrossfeedError:
            self.close()
            raise

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()

    def execute(self, *request: bytes | str | int) -> Any:
        """Return the reply to one command. Raises for an error reply."""
        (reply,) = self.execute_pipeline([request])
        if isinstance(reply, hiredis.ReplyError):
            raise self.translate_error_reply(request[0], str(reply))
        return reply

    def execute_pipeline(self, requests: Sequence[Request]) -> list[Any]:
        """Return the replies to `requests`, error replies included, in one round trip."""
        self.start_pipeline(requests)
        return self.finish_pipeline(requests)

    def start_pipeline(self, requests: Sequence[Request]) -> None:
        """Send `requests` as one query. The next call must be `finish_pipeline`."""
        self._context.charge_request()
        try:
            self.send(requests)
        except CrossfeedError:
            self.close()
            raise

    def finish_pipeline(self, requests: Sequence[Request]) -> list[Any]:
        replies: list[Any] = []
        try:
            while len(replies) < len(requests):
                if not (data := self.poll(self._timeout)):
                    raise TransientError(f"{self.label} has not replied for {self._timeout:g} seconds.")
                replies += self.parse(data)
        except CrossfeedError:
            # A late reply must not be taken for the reply to another thread's request.
            self.close()
            if replies and isinstance(replies[0], hiredis.ReplyError):  # Why the server disconnected.
                raise self.translate_error_reply(requests[0][0], str(replies[0])) from None
            raise
        return replies

    def send(self, requests: Sequence[Request]) -> None:
        with self._translate_errors():
            self._socket.settimeout(self._timeout)
            self._socket.sendall(b"".join(map(encode_command, requests)))

    def poll(self, timeout: float) -> bytes:
        """Return the next bytes from the server, or no bytes after the positive `timeout`."""
        with self._translate_errors():
            self._socket.settimeout(timeout)
            try:
                data = self._socket.recv(_RECEIVE_SIZE)
            except TimeoutError:
                return b""
            if not data:
                raise ConnectionError("the server closed the connection")
            self._context.record_bytes(len(data))
            return data

    def parse(self, data: bytes) -> list[Any]:
        """Return the RESP values that `data` completes."""
        self._reader.feed(data)
        try:
            values = []
            while (value := self._reader.gets()) is not False:
                values.append(value)
        except hiredis.ProtocolError:
            raise ConfigError(
                f"{self.label} does not reply in the Valkey protocol.", "Check the URL's host and port."
            ) from None
        return values

    def translate_error_reply(self, command_name: object, reply: str) -> CrossfeedError:
        """Return the exception for the error `reply` to `command_name`."""
        code = reply.partition(" ")[0]
        message = f"{self.label} rejected {command_name}: {reply}"
        if code == "NOAUTH":
            return ConfigError(f"{self.label} requires a password.", URL_HINT)
        if code == "NOPERM":
            user = self.login.username or "default"
            rules = _ACL_COMMANDS if "to run" in reply else "%R~*"
            return ConfigError(message, f"Run: ACL SETUSER {user} {rules}")
        if reply.startswith("ERR unknown command"):
            return ConfigError(
                message,
                f"Enable {command_name}: remove its rename-command line from the server's configuration, or "
                "ask the provider of a managed service. Otherwise use a self-hosted server."
                + " If the provider gives it another name, add psync_command=NAME to the URL."
                * (command_name == "PSYNC"),
            )
        if code == "DENIED":
            return ConfigError(message, "Set a password on the server, and add it to the URL.")
        return TransientError(message)

    def _authenticate(self) -> None:
        username, password = self.login.username, self.login.password
        if not (username or password):
            return
        (reply,) = self.execute_pipeline([("AUTH", username, password) if username else ("AUTH", password)])
        if not isinstance(reply, hiredis.ReplyError):
            return
        # The reply is not quoted, because "unknown command" replies repeat the arguments.
        if "max number of clients" in str(reply):
            raise TransientError(f"{self.label} has reached its maxclients limit.")
        if "without any password configured" in str(reply):
            raise ConfigError(
                f"{self.label} has no password configured.", "Remove the password from the URL."
            )
        raise ConfigError(
            f"{self.label} rejected the password of user {username or 'default'!r}.",
            f"Correct the user name and password in the URL. {URL_HINT}",
        )

    def _select_database(self) -> None:
        database = self.login.database
        if database == 0:
            return
        (reply,) = self.execute_pipeline([("SELECT", database)])
        if not isinstance(reply, hiredis.ReplyError):
            return
        if "out of range" in str(reply) or "cluster mode" in str(reply):
            raise ConfigError(
                f"{self.label} has no database {database}: {reply}", "Correct the URL's database number."
            )
        raise self.translate_error_reply("SELECT", str(reply))

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except ssl.SSLCertVerificationError as error:
            raise ConfigError(
                f"{self.label} has an untrusted TLS certificate: {error.verify_message}",
                "Use the certificate's host name in the URL, and add ?ssl_ca_certs=PATH for a private CA.",
            ) from None
        except (OSError, UnicodeError) as error:
            raise TransientError(
                f"{self.label} is unreachable: {error}.",
                "Check that the server is running, and the URL's host, port and scheme (valkeys:// for TLS).",
            ) from None
