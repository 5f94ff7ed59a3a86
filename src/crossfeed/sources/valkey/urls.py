"""The URL of a Valkey source: one server, the nodes of a cluster, or the Sentinels of a service."""

import ssl
from dataclasses import dataclass, field
from urllib.parse import parse_qsl, unquote, urlsplit

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError

URL_HINT = (
    "Write valkey://[USER:PASSWORD@]HOST[:PORT][/DATABASE], or valkeys:// for TLS, and percent-encode "
    "the characters / ? # [ ] in the password."
)
_SENTINEL_PARAMETERS = ("sentinel_service", "sentinel_username", "sentinel_password")
_TLS_PARAMETERS = ("ssl_ca_certs", "ssl_certfile", "ssl_keyfile")


@dataclass(frozen=True)
class Login:
    """All that a connection needs apart from its address."""

    database: int
    username: str
    password: str = field(repr=False)
    tls_context: ssl.SSLContext | None
    psync_command: str = field(default="PSYNC", repr=False)


@dataclass(frozen=True)
class SourceUrl:
    """With `sentinel_service`, the `addresses` are Sentinels, and `login` is for their primary."""

    addresses: list[Address]
    login: Login
    sentinel_service: str | None
    sentinel_login: Login


def parse_url(url: str, label: str) -> SourceUrl:
    """Parse `url`. Errors quote no part of it, because a malformed URL has its password in any part."""
    try:
        parts = urlsplit(url.strip())
        parameters = dict(parse_qsl(parts.query))
        database = int(parameters.pop("db", None) or parts.path.strip("/") or 0)
        service, sentinel_username, sentinel_password = (parameters.pop(n, "") for n in _SENTINEL_PARAMETERS)
        psync_command = parameters.pop("psync_command", "PSYNC")
        hosts = [urlsplit(f"//{text.strip()}") for text in parts.netloc.rpartition("@")[2].split(",")]
        addresses = [
            Address(host.hostname or "", host.port or (26379 if service else 6379)) for host in hosts
        ]
    except ValueError:
        raise ConfigError(f"{label}: the URL has an invalid port or database number.", URL_HINT) from None
    has_hosts = all(address.host for address in addresses)
    if parts.scheme not in ("valkey", "valkeys", "redis", "rediss") or not has_hosts or parts.fragment:
        raise ConfigError(f"{label}: the URL is not a Valkey URL.", URL_HINT)
    uses_tls = parts.scheme in ("valkeys", "rediss")
    if not set(parameters) <= set(_TLS_PARAMETERS if uses_tls else ()):
        raise ConfigError(
            f"{label}: the URL has an unsupported query parameter.",
            f"Supported are db, psync_command, {', '.join(_SENTINEL_PARAMETERS)} and, with valkeys:// or "
            f"rediss://, {', '.join(_TLS_PARAMETERS)}.",
        )
    tls_context = _create_tls_context(parameters, label) if uses_tls else None
    username, password = unquote(parts.username or ""), unquote(parts.password or "")
    if parts.password is None:  # valkey-cli reads a lone user-info component as the password.
        username, password = "", username
    return SourceUrl(
        addresses,
        Login(database, username, password, tls_context, psync_command),
        service or None,
        Login(0, sentinel_username, sentinel_password, tls_context),
    )


def _create_tls_context(parameters: dict[str, str], label: str) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=parameters.get("ssl_ca_certs"))
        if "ssl_certfile" in parameters:
            context.load_cert_chain(parameters["ssl_certfile"], parameters.get("ssl_keyfile"))
    except OSError as error:
        raise ConfigError(
            f"{label}: cannot load the TLS files {parameters}: {error}.", "Each must be a readable PEM file."
        ) from None
    return context
