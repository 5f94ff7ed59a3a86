"""The parts of a source's URL. A message quotes none of them, since the URL may hold a password."""

import ssl
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote, unquote_to_bytes, urlsplit

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError

TLS_HINT = (
    "Set ssl_ca in the URL to the file of the CA that signed the server's certificate. If that has "
    "another host name, add ssl_mode=verify_ca. On a trusted network, set ssl_mode=preferred instead."
)
_DEFAULT_PORT = 3306
_SSL_MODES = ("disabled", "preferred", "required", "verify_ca", "verify_identity")
_URL_OPTIONS = ("replicas", "ssl_mode", "ssl_ca", "ssl_cert", "ssl_key")
_URL_HINT = (
    "Write mysql://USER:PASSWORD@HOST:PORT/DATABASE, with special characters percent-encoded. The options "
    f"are {', '.join(_URL_OPTIONS)}. replicas is HOST:PORT,HOST:PORT, and ssl_mode is one of "
    f"{', '.join(_SSL_MODES)}."
)


class MySqlUrl(NamedTuple):
    address: Address
    replica_addresses: list[Address]
    user: str
    password: bytes
    database: str
    options: dict[str, str]

    def get_ssl_mode(self, address: Address) -> str:
        is_exempt = address.is_loopback and "ssl_ca" not in self.options
        return self.options.get("ssl_mode", "preferred" if is_exempt else "verify_identity").lower()


def parse_url(label: str, text: str) -> MySqlUrl:
    try:
        url = urlsplit(text)
        options = dict(parse_qsl(url.query, strict_parsing=bool(url.query)))
        locations = [url.netloc, *filter(None, options.get("replicas", "").split(","))]
        address, *replica_addresses = map(_parse_address, locations)
    except ValueError:
        raise ConfigError(f"{label}: the URL is malformed", _URL_HINT) from None
    database, password = unquote(url.path.removeprefix("/")), unquote_to_bytes(url.password or "")
    parsed = MySqlUrl(address, replica_addresses, unquote(url.username or ""), password, database, options)
    has_all_parts = url.scheme in ("mysql", "mariadb") and parsed.user and database
    is_ambiguous = url.fragment or "@" in url.path + url.query
    has_known_options = parsed.get_ssl_mode(address) in _SSL_MODES and options.keys() <= {*_URL_OPTIONS}
    if not has_all_parts or is_ambiguous or not has_known_options:
        raise ConfigError(f"{label}: the URL lacks a part, or has an unknown option", _URL_HINT)
    return parsed


def build_driver_arguments(label: str, url: MySqlUrl, address: Address) -> dict[str, Any]:
    """Return PyMySQL's arguments for `address`. With `ssl`, it refuses a server that offers no TLS."""
    mode, options = url.get_ssl_mode(address), url.options
    arguments = {
        "host": address.host,
        "port": address.port,
        "user": url.user,
        "password": url.password,
        "database": url.database,
        "ssl_disabled": mode == "disabled",
    }
    if mode == "disabled" or (mode == "preferred" and "ssl_cert" not in options):
        return arguments
    try:
        tls = ssl.create_default_context(cafile=options.get("ssl_ca"))
        if "ssl_cert" in options:
            tls.load_cert_chain(options["ssl_cert"], options.get("ssl_key"))
    except OSError as error:
        raise ConfigError(f"{label}: cannot load ssl_ca, ssl_cert or ssl_key: {error}") from None
    tls.check_hostname = mode == "verify_identity"
    tls.verify_mode = ssl.CERT_REQUIRED if mode.startswith("verify") else ssl.CERT_NONE
    return arguments | {"ssl": tls}


def _parse_address(location: str) -> Address:
    parts = urlsplit(f"//{location}")
    if not parts.hostname or parts.path:
        raise ValueError("the location is not HOST or HOST:PORT")
    return Address(parts.hostname, parts.port or _DEFAULT_PORT)
