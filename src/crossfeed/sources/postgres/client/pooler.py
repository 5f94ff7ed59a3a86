"""Recognition of a connection pooler, without a change to the server session that it shares.

Crossfeed's session settings would reach a pooler's other clients, and its temporary slots would outlive it.

A connection is direct if it was told its server process's PID, and that process has `application_name` from
its startup packet. Most poolers report another PID, but so does a proxy that only routes cancellations.
Unlike a pooler, that starts a server session with the client's parameters.
"""

import secrets

from crossfeed.model.errors import ConfigError

TOKEN_SETTING = "crossfeed.connection_token"
REFUSED_PARAMETER_PATTERN = r"unsupported startup parameter(: replication|: options$|.*crossfeed\.)"
"""PgBouncer's error for the token, and before version 1.23 for a replication connection."""


def add_token(options: str) -> tuple[str, str]:
    """Return a random token, and the libpq `options` that also start the session with it."""
    token = secrets.token_hex(8)
    return token, f"{options} -c {TOKEN_SETTING}={token}".lstrip()


class PoolerError(ConfigError):
    """The URL leads to a connection pooler."""


def build_pooler_error(label: str) -> PoolerError:
    return PoolerError(
        f"{label}: the URL leads to a connection pooler, such as PgBouncer, whose other clients would "
        "inherit Crossfeed's session settings and temporary replication slots",
        "Give the source's URL the host and port of the server itself, or of a TCP proxy.",
    )
