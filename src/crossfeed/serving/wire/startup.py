"""The start of a connection: TLS, the startup message and SCRAM authentication."""

import hmac
import ipaddress
import secrets
import ssl
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from scramp import ScramException, ScramMechanism

from crossfeed.config.gateway import GatewayConfig, UserConfig
from crossfeed.model.errors import ConfigError
from crossfeed.model.names import fold_case
from crossfeed.serving.errors import FatalSqlError, SqlState
from crossfeed.serving.wire.protocol import (
    MAX_STARTUP_MESSAGE_BYTES,
    ClientSocket,
    MessageBody,
    decode_text,
    encode_string,
)

DATABASE_NAME = "crossfeed"
DEFAULT_USER_NAME = "crossfeed"
STARTUP_TIMEOUT_SECONDS = 10.0
_PROTOCOL_VERSION = 3 << 16
_CANCEL_REQUEST, _SSL_REQUEST, _GSS_REQUEST = 80877102, 80877103, 80877104
CANCEL_REQUEST_PREFIX = (16).to_bytes(4) + _CANCEL_REQUEST.to_bytes(4)
_AUTHENTICATION_OK, _SASL, _SASL_CONTINUE, _SASL_FINAL = (code.to_bytes(4) for code in (0, 10, 11, 12))


@dataclass(frozen=True)
class Login:
    """An authenticated client. `view_names` are the views that it may read; None means all."""

    user_name: str
    view_names: frozenset[str] | None
    parameters: dict[str, str]
    is_anonymous: bool = False
    is_admin: bool = False
    can_define_views: bool = False
    row_filters: Mapping[str, str] = field(default_factory=dict)
    """By the view's name in folded case."""

    def can_read(self, view_name: str) -> bool:
        return self.view_names is None or view_name in self.view_names

    def get_row_filter(self, view_name: str) -> str:
        return self.row_filters.get(fold_case(view_name), "")


@dataclass(frozen=True)
class CancelRequest:
    """`key` is the process id and secret that BackendKeyData gave."""

    key: bytes


class _Account(NamedTuple):
    user: UserConfig
    verifier: tuple[bytes, bytes, bytes, int]


def is_loopback_address(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback


class Authenticator:
    """Takes connections through the protocol's start-up phase.

    Unless it `allows_anonymous`, nobody can log in while there are no users.
    """

    def __init__(self, config: GatewayConfig, allows_anonymous: bool = True) -> None:
        self._allows_anonymous = allows_anonymous
        self._mechanism = ScramMechanism()
        self._salt_key = secrets.token_bytes()
        self._accounts: dict[str, _Account] = {}
        self.set_users(config.users)
        self._tls_context: ssl.SSLContext | None = None
        self._channel_binding: tuple[str, str] | None = None
        if config.tls_certificate_file:
            self._tls_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            self._tls_context.set_alpn_protocols(["postgresql"])
            try:
                self._tls_context.load_cert_chain(config.tls_certificate_file, config.tls_key_file, "")
                self._channel_binding = ("tls-server-end-point", config.tls_certificate_file.read_text())
                self._mechanism.make_server(lambda _: None, self._channel_binding)
            except ScramException:
                # RFC 5929 defines no binding for a signature without a hash function, such as Ed25519.
                self._channel_binding = None
            except OSError as error:
                raise ConfigError(
                    f"cannot load {config.tls_certificate_file} and {config.tls_key_file}: {error}",
                    "gateway.tls_certificate_file and gateway.tls_key_file name unencrypted PEM files",
                ) from None

    def set_users(self, users: Mapping[str, UserConfig]) -> None:
        def create_account(name: str, user: UserConfig) -> _Account:
            if (known := self._accounts.get(name)) and known.user == user:
                return known
            return _Account(user, self._mechanism.make_auth_info(user.password.get_secret_value()))

        self._accounts = {name: create_account(name, user) for name, user in users.items()}

    def is_revoked(self, login: Login) -> bool:
        """Return whether `login` has a right that a new one would lack. A new password revokes none."""
        accounts = self._accounts
        if login.is_anonymous:
            return bool(accounts)
        if (account := accounts.get(login.user_name)) is None:
            return True
        current = _build_login(login.user_name, account.user, login.parameters)
        if login.is_admin > current.is_admin or login.can_define_views > current.can_define_views:
            return True
        return current.view_names is not None and (
            login.view_names is None
            or not login.view_names <= current.view_names
            or any(
                current.row_filters.get(name) not in (None, login.row_filters.get(name))
                for name in map(fold_case, login.view_names)
            )
        )

    def accept_client(self, client: ClientSocket) -> Login | CancelRequest:
        """Read the startup message and authenticate its user. Raises SqlError to refuse the client."""
        code, body = self._negotiate_encryption(client)
        if code == _CANCEL_REQUEST:
            return CancelRequest(body.read_remainder())
        parameters = _read_startup_parameters(client, code, body)
        is_encrypted = isinstance(client.socket, ssl.SSLSocket)
        if self._tls_context and not is_encrypted and not is_loopback_address(client.socket.getpeername()[0]):
            raise FatalSqlError(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "TLS is required",
                "connect with sslmode=require",
            )
        user_name = parameters.pop("user", "")
        accounts = self._accounts
        if accounts or not self._allows_anonymous:
            binding = self._channel_binding if is_encrypted else None
            self._check_password(client, user_name, accounts.get(user_name), binding)
        elif user_name != DEFAULT_USER_NAME:
            raise FatalSqlError(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                f'user "{user_name}" does not exist',
                f"connect as user {DEFAULT_USER_NAME}",
            )
        client.write_message(b"R", _AUTHENTICATION_OK)
        if (database_name := parameters.pop("database", "") or user_name) != DATABASE_NAME:
            raise FatalSqlError(
                SqlState.INVALID_CATALOG_NAME,
                f'database "{database_name}" does not exist',
                f"connect to database {DATABASE_NAME}",
            )
        if not accounts:
            return Login(user_name, None, parameters, is_anonymous=True, is_admin=True)
        return _build_login(user_name, accounts[user_name].user, parameters)

    def _negotiate_encryption(self, client: ClientSocket) -> tuple[int, MessageBody]:
        """Answer each kind of encryption request once, and return the first other message."""
        open_requests = {_SSL_REQUEST, _GSS_REQUEST}
        while True:
            body = client.read_startup_message()
            code = body.read_int32()
            if code not in open_requests:
                return code, body
            open_requests.remove(code)
            context = self._tls_context if code == _SSL_REQUEST else None
            client.write_bytes(b"S" if context else b"N")
            client.flush()
            if context:
                client.start_tls(context)

    def _check_password(
        self, client: ClientSocket, user_name: str, account: _Account | None, binding: tuple[str, str] | None
    ) -> None:
        # An unknown user goes through the same exchange, with a stable salt and keys that match nothing.
        salt = hmac.digest(self._salt_key, user_name.encode(), "sha256")
        unknown_user = (salt, secrets.token_bytes(), secrets.token_bytes(), 4096)
        verifier = account.verifier if account else unknown_user
        names = ["SCRAM-SHA-256-PLUS", "SCRAM-SHA-256"] if binding else ["SCRAM-SHA-256"]
        try:
            response = _exchange_sasl(client, _SASL + b"".join(map(encode_string, [*names, ""])))
            if (name := response.read_string()) not in names:
                raise FatalSqlError(SqlState.PROTOCOL_VIOLATION, f"SASL mechanism {name} was not offered")
            server = ScramMechanism(name).make_server(lambda _: verifier, binding)
            # PostgreSQL clients leave SCRAM's user name empty, which scramp refuses. The proof covers the
            # message as it was sent.
            client_first = decode_text(response.read_value() or b"")
            server.set_client_first(client_first.replace(",n=,", ",n=user,", 1))
            server.client_first_bare = client_first.split(",", 2)[2]
            response = _exchange_sasl(client, _SASL_CONTINUE + server.get_server_first().encode())
            server.set_client_final(decode_text(response.read_remainder()))
            client.write_message(b"R", _SASL_FINAL + server.get_server_final().encode())
        except ScramException:
            raise FatalSqlError(
                SqlState.INVALID_PASSWORD, f'password authentication failed for user "{user_name}"'
            ) from None


def _build_login(user_name: str, user: UserConfig, parameters: dict[str, str]) -> Login:
    row_filters = {fold_case(name): text for name, text in user.row_filters.items()}
    return Login(
        user_name,
        user.readable_views,
        parameters,
        is_admin=user.is_admin,
        can_define_views=user.can_define_views,
        row_filters=row_filters,
    )


def _exchange_sasl(client: ClientSocket, challenge: bytes) -> MessageBody:
    client.write_message(b"R", challenge)
    client.flush()
    message_type, response = client.read_message(MAX_STARTUP_MESSAGE_BYTES)
    if message_type != b"p":
        raise FatalSqlError(SqlState.PROTOCOL_VIOLATION, "expected a SASL response")
    return response


def _read_startup_parameters(client: ClientSocket, version: int, body: MessageBody) -> dict[str, str]:
    if version >> 16 != _PROTOCOL_VERSION >> 16:
        raise FatalSqlError(
            SqlState.FEATURE_NOT_SUPPORTED,
            f"protocol version {version >> 16} is not supported; use version 3",
        )
    parameters = {name: body.read_string() for name in iter(body.read_string, "")}
    extensions = [name for name in parameters if name.startswith("_pq_.")]
    if version != _PROTOCOL_VERSION or extensions:
        header = _PROTOCOL_VERSION.to_bytes(4) + len(extensions).to_bytes(4)
        client.write_message(b"v", header + b"".join(map(encode_string, extensions)))
    return {name: value for name, value in parameters.items() if name not in extensions}
