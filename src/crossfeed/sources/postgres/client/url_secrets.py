"""A form of a URL that can be stored, with a salted hash for each secret.

The hash lets a configured password be used at a previous URL only if that URL had it. Any other would be
disclosed to a host that may have a new owner.
"""

import hashlib
from collections.abc import Iterable
from contextlib import suppress

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from crossfeed.sources.context import ShardContext
from crossfeed.sources.postgres.client.connection import parse_url

_SECRET_KEYS = {"password", "sslpassword", "scram_client_key", "scram_server_key", "oauth_client_secret"}


def redact_url(context: ShardContext) -> str:
    """Implement `Source.redact_url`."""
    parameters = parse_url(context)
    hashes = {key: _hash_secret(context, parameters[key]) for key in _SECRET_KEYS & parameters.keys()}
    return make_conninfo(**parameters | hashes)


def restore_url(context: ShardContext, known_urls: Iterable[str]) -> str:
    """Implement `Source.restore_url`. Without a password, libpq looks in its password file."""
    parameters = conninfo_to_dict(context.url)
    hashes = {key: parameters.pop(key) for key in _SECRET_KEYS & parameters.keys()}
    secrets: set[tuple[str, str]] = set()
    for url in known_urls:
        with suppress(psycopg.Error, UnicodeError):
            secrets |= {(key, str(value)) for key, value in conninfo_to_dict(url).items() if key in hashes}
    parameters |= {key: value for key, value in secrets if _hash_secret(context, value) == hashes[key]}
    return make_conninfo("", **parameters)


def _hash_secret(context: ShardContext, secret: str) -> str:
    return hashlib.scrypt(secret.encode(), salt=context.pipeline_id.encode(), n=1 << 14, r=8, p=1).hex()
